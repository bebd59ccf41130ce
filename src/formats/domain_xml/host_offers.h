#pragma once

// An offer is an object of a host that a domain can refer to, written "KIND NAME", as in
// "network default". A host's list also has the bare "KIND" of each kind that it has listed
// completely. A host is assumed to have every object of the other kinds.
// Objects of a probed kind cannot be listed. The host tests those that some VM needs, and adds
// "no OFFER" for each that it lacks, and "local OFFER" for a directory that it does not share.
// "shared OFFER" says that no local file system holds that directory, or one below it.
// With kSingleDirectorySuffix, it says nothing about those below.

#include <pugixml.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace qfence {

namespace offer_kind {

inline constexpr std::string_view kBridge = "bridge";
inline constexpr std::string_view kDomainType = "domain-type";
inline constexpr std::string_view kMachine = "machine-type";
inline constexpr std::string_view kNetwork = "network";
inline constexpr std::string_view kPool = "storage-pool";
inline constexpr std::string_view kSecret = "secret";  // Named by its UUID, and by its usage.

// Hosts with the same boot id run on one kernel, and so share their local directories.
inline constexpr std::string_view kBootId = "boot-id";
inline constexpr std::string_view kMigrationUri = "migration-uri";  // Probed by the other hosts.
inline constexpr std::string_view kShard = "shard";  // The address of one of the block service's.
// The default huge page size in KiB. A host that reports it also reports "capacity POOL MIB" for
// each limited pool of memory (resource_pools.h).
inline constexpr std::string_view kPageSize = "page-size";
inline constexpr std::string_view kCapacity = "capacity";
// The probed kinds.
inline constexpr std::string_view kCpuModel = "cpu-model";
inline constexpr std::string_view kDevice = "device";
inline constexpr std::string_view kDirectory = "directory";
inline constexpr std::string_view kUsbDevice = "usb-device";

}  // namespace offer_kind

inline constexpr std::string_view kMissingOfferPrefix = "no ";
inline constexpr std::string_view kLocalOfferPrefix = "local ";
inline constexpr std::string_view kSharedOfferPrefix = "shared ";
inline constexpr std::string_view kSingleDirectorySuffix = "/.";
// A directory offer may instead name a storage pool, or an optional disk's file. A host reports
// these only as shared, which an absent file also is, so they have no effect below feature
// version 2.
inline constexpr std::string_view kPoolDirectoryPrefix = "pool:";
inline constexpr std::string_view kOptionalFilePrefix = "optional:";
// Precedes an ancestor of a directory whose name no offer can hold. No host probes it, so it is
// shared only below a directory that is reported as shared.
inline constexpr std::string_view kTruncatedDirectoryPrefix = "truncated:";

// What the cluster asks a host to probe.
struct OfferQueries {
  std::vector<std::string> offers;
  std::vector<std::string> migration_uris;  // Of the online hosts, ascending.
};

inline std::string_view get_offer_kind(std::string_view offer) {
  return offer.substr(0, offer.find(' '));
}

// The offers without which the domain cannot start, ascending.
std::vector<std::string> list_required_offers(const pugi::xml_document& document);
struct BackingOffer {
  std::string image;  // A result of identify_source().
  std::string offer;
};
// The directory offers that the backing images of its writable disks would have as top images.
std::vector<BackingOffer> list_backing_offers(const pugi::xml_document& document);
// The directory offer of the image with this WritableDisk::identity. Empty unless it is a file or a
// pool's volume.
std::string describe_image_directory(const std::string& identity);
// The offer that a child of <devices> cannot start without, or an empty string.
std::string describe_device(const pugi::xml_node& device);

// An offer is printable ASCII, so it names a directory with "\xNN" for each byte above 0x7f.
std::string escape_path(std::string_view path);
std::string unescape_path(std::string_view name);

// Sorts `offers`, and removes duplicates and those that are too long or not printable ASCII.
std::vector<std::string> normalize_offers(std::vector<std::string> offers);
// Returns the normalized offers of `text`, which has one on each line.
std::vector<std::string> parse_offers(const std::string& text);

// Precondition of these: host_offers is normalized.
bool lacks_offer(const std::vector<std::string>& host_offers, std::string_view offer);
bool has_offer_entry(const std::vector<std::string>& host_offers, std::string_view prefix,
                     std::string_view offer);
// The name of the first offer of `kind`, or an empty string.
std::string find_offer_name(const std::vector<std::string>& host_offers, std::string_view kind);

}  // namespace qfence
