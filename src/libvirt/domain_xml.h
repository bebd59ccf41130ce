#pragma once

// Checks and rewrites libvirt domain XML. Performs no I/O.

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace qfence {

// The namespace of the metadata element that marks a domain as managed.
constexpr const char* kMetadataNamespace = "urn:qfence:instance:1";

struct DomainOwner {
  std::string host;
  Epoch epoch;
  std::vector<std::string> storage_addresses;  // The block service's shards, as seen from `host`.
};

// Returns the operator's XML with the VM's name, the managed marker, the owner in each export name
// of the block service, and no host page cache for other disks. Fails, naming the remedy, if a disk
// could be written after the fence.
Result<std::string> prepare_launch_xml(const std::string& xml, const std::string& vm_name,
                                       const DomainOwner& owner, bool storage_enforces_epochs);

// Applies the checks of prepare_launch_xml() to a running domain that is adopted at `epoch`.
Status check_adopted_xml(const std::string& xml, Epoch epoch, bool storage_enforces_epochs);

// Returns the XML of a running domain of `source`, changed to open its disks as target's standby.
Result<std::string> prepare_target_xml(const std::string& xml, const DomainOwner& source,
                                       const DomainOwner& target);

// Returns no epoch for an unmanaged domain.
Epoch get_managed_epoch(const std::string& xml);

// Returns the UUID in libvirt's notation, or an empty string if `xml` has no valid one.
std::string get_domain_uuid(const std::string& xml);

struct DomainSize {
  std::uint64_t memory_kib = 0;
  std::uint32_t vcpus = 0;
};
// Precondition: libvirt formatted `xml`, so that its memory unit is KiB.
DomainSize get_domain_size(const std::string& xml);

}  // namespace qfence
