#pragma once

// What the state knows about a libvirt VM's disks on the block service, by their names.

#include <string>
#include <string_view>
#include <vector>

#include "core/state/guests/definition_index.h"

namespace qfence {

class ClusterState;

inline constexpr std::string_view kExportPrefix = "nbd:";  // Of a WritableDisk::identity.

// Returns an empty string unless `identity` is an export whose shard each start selects.
std::string get_shard_export(const std::string& identity);
std::vector<std::string> list_shard_exports(const DefinitionIndex& index, const Vm& vm);
// Sets Vm::opened_exports to the disks of Vm::spec. From feature version 3, only for a stand-in VM.
void record_opened_exports(const DefinitionIndex& index, Vm& vm);
// The exports that a shard must not create. It creates any other image that it lacks, so only this
// tells a new disk from one whose shard a host no longer lists.
std::vector<std::string> list_opened_exports(const ClusterState& state, const Vm& vm);

// Those of the VM's DefinitionSummary::server_exports that have the name of another VM's disk. Only
// releases up to 0.5.0 store one.
std::vector<std::string> list_conflicting_exports(const ClusterState& state, const Vm& vm);
// Those, and the backing images of the VM that another VM has too. A start must own none of them.
std::vector<std::string> list_foreign_exports(const ClusterState& state, const Vm& vm);

}  // namespace qfence
