#pragma once

// The one place where the state reads a stored libvirt_xml for its indexes. From feature version 3,
// only the leader does so, and the summary is replicated with the XML.

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "core/state/guests/storage_profile.h"
#include "core/state/guests/stored_spec.h"
#include "formats/domain_xml/definition.h"
#include "formats/domain_xml/host_offers.h"
#include "formats/domain_xml/resource_pools.h"
#include "formats/domain_xml/writable_disks.h"

namespace qfence {

// Raise it whenever any XML gets another summary. Every replica keeps using the stored summary,
// whatever its own version, until a leader with a higher one replaces it (RefreshSummaries).
inline constexpr std::uint32_t kSummaryParserVersion = 1;

using WritableDiskSet = std::set<WritableDisk>;

inline DefinitionContext get_definition_context(const cluster_pb::VmSpec& spec) {
  return {spec.name(), spec.memory_mib(), spec.vcpus(), spec.storage_enforces_epochs()};
}

// A writable <disk> with a source.
struct DiskSummary {
  std::string target;
  std::vector<std::string> chain;  // Each WritableDisk::identity that it names, from the top down.
  bool is_chain_complete = false;  // An empty <backingStore> ends it.
  bool is_shareable = false;
  bool is_transient = false;
  std::string format;
  std::string layout;  // Of describe_disk_layout().

  const std::string& get_top_image() const { return chain.front(); }
};

// What follows from a libvirt_xml and its DefinitionContext.
struct DefinitionSummary {
  std::uint32_t parser_version = kSummaryParserVersion;
  std::string uuid;     // Of get_start_uuid().
  std::string refusal;  // Of check_definition(); empty if it succeeds.
  std::vector<std::string> required_offers;
  std::vector<BackingOffer> backing_offers;
  PoolAmounts pool_needs;
  // What the domain claims: its top images, job targets, backing images, UEFI variables and
  // secondary storage.
  WritableDiskSet claims;
  std::vector<DiskSummary> disks;
  // Of list_disk_images() without storage_enforces_epochs, except backing images.
  std::vector<WritableDisk> images;
  std::vector<std::string> shard_exports;
  // The exports that it writes on a server that it names. Only a host knows if that is a shard.
  std::vector<std::string> server_exports;
  StorageProfile storage_profile{.uses_shards = true};
  // See external_state.h. The first also holds for malformed XML.
  bool has_state_outside_disks = true;
  bool has_default_tpm = false;
  bool has_secondary_storage = false;

  // The top images of `claims`, each with ImageRole::kSource.
  WritableDiskSet collect_writable_disks() const;
  // Returns null if no disk has that top image.
  const DiskSummary* find_disk(std::string_view top_image) const;
};

// Whether `claim` only reserves the name of an export that the VM writes on a named server.
bool is_server_export_claim(const WritableDisk& claim);

// Parses `xml` once, and reads only the DefinitionContext of `spec`. All stand-in VMs share one
// summary.
SummaryPointer summarize_definition(const cluster_pb::VmSpec& spec, const std::string& xml);
inline SummaryPointer summarize_definition(const cluster_pb::VmSpec& spec) {
  return summarize_definition(spec, spec.libvirt_xml());
}

}  // namespace qfence
