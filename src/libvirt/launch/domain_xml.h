#pragma once

// Checks and rewrites libvirt domain XML. Performs no I/O.

#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "formats/domain_xml/definition.h"

namespace qfence {

// The namespace of the metadata element that marks a domain as managed.
constexpr const char* kMetadataNamespace = "urn:qfence:instance:1";

struct DiskLocation {
  std::size_t shard_index = 0;
  bool is_missing = false;  // No shard is known to have the image, and this one lacks it.
  // The shard answers no query without TLS, but knows ExportName::must_exist.
  bool is_checked_at_open = false;
};

struct DomainOwner {
  std::string host;
  Epoch epoch;
  std::vector<std::string> storage_addresses;  // The block service's shards, as seen from `host`.
  // Finds a disk in storage_addresses. If it is empty, nbd::choose_shard() applies.
  std::function<Result<DiskLocation>(const std::string& disk)> locate_shard;
  std::vector<std::string> opened_exports;       // The disks that a shard must not create.
  std::vector<std::string> conflicting_exports;  // The disks of other VMs.
};

// Returns the result of check_definition() with the VM's name, the managed marker, the owner in
// each export name of the block service, and the modes that fencing needs for other disks.
Result<std::string> prepare_launch_xml(const std::string& xml, const DefinitionContext& context,
                                       const DomainOwner& owner);

// Fails if a failover of a domain that is adopted at `epoch` would not continue it from stored_xml.
Status check_adopted_xml(const std::string& live_xml, const std::string& stored_xml, Epoch epoch);

// Returns the XML of a running domain of `source`, changed to open its disks as target's standby.
Result<std::string> prepare_target_xml(const std::string& xml, const DomainOwner& source,
                                       const DomainOwner& target);

// Returns the XML from which a running domain can start again.
std::string prepare_persistent_xml(const std::string& live_xml);

// Returns no epoch for an unmanaged domain.
Epoch get_managed_epoch(const std::string& xml);

}  // namespace qfence
