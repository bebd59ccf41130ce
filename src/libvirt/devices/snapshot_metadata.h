#pragma once

// libvirt keeps the metadata of a domain's snapshots and checkpoints on one host, and discards it
// with a transient domain. `metadata` is a compressed supervisor_pb::SnapshotMetadata, or empty if
// the domain has neither. Every function blocks.

#include "libvirt/connection.h"

namespace qfence {

// Fails if the domain has ended, or the result would not fit into the supervisor's status.
Result<std::string> read_snapshot_metadata(const LibvirtDomain& domain);
// Defines each snapshot and checkpoint that the domain lacks, and skips those that libvirt refuses.
Status restore_snapshot_metadata(const std::string& metadata, const LibvirtDomain& domain);
// libvirt migrates no domain that has a snapshot. Deletes the snapshots' metadata, and no data, if
// stored_metadata can restore it.
Status remove_snapshot_metadata(const LibvirtDomain& domain, const std::string& stored_metadata);

}  // namespace qfence
