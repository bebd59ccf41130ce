#pragma once

// An offer is an object of a host that a domain can refer to, written "KIND NAME", as in
// "network default". A host's list also has the bare "KIND" of each kind that it has listed
// completely. A host is assumed to have every object of the other kinds.

#include <string>
#include <string_view>
#include <vector>

namespace qfence {

namespace offer_kind {

inline constexpr std::string_view kBridge = "bridge";
inline constexpr std::string_view kMachine = "machine-type";
inline constexpr std::string_view kNetwork = "network";
inline constexpr std::string_view kPool = "storage-pool";
inline constexpr std::string_view kSecret = "secret";  // Named by its UUID, and by its usage.

}  // namespace offer_kind

// The offers without which the domain cannot start, ascending. Empty if `xml` is malformed.
std::vector<std::string> list_required_offers(const std::string& xml);

// Sorts `offers`, and removes duplicates and those that are too long or not printable ASCII.
std::vector<std::string> normalize_offers(std::vector<std::string> offers);
// Returns the normalized offers of `text`, which has one on each line.
std::vector<std::string> parse_offers(const std::string& text);

// Precondition: host_offers is normalized.
bool lacks_offer(const std::vector<std::string>& host_offers, std::string_view offer);

}  // namespace qfence
