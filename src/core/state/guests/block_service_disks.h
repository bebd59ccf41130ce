#pragma once

// What the state knows about a libvirt VM's disks on the block service, by their names.

#include <string>
#include <vector>

#include "core/state/vm.h"

namespace qfence {

class ClusterState;

std::vector<std::string> list_shard_exports(const Vm& vm);
// Sets Vm::opened_exports to the disks of Vm::spec. A shard creates any image that it lacks, so
// only this record tells a new disk from one whose shard a host no longer lists.
void record_opened_exports(Vm& vm);

// The exports that `spec` writes on a server that it names. Only a host knows if that is a shard.
std::vector<std::string> list_server_exports(const cluster_pb::VmSpec& spec);
// Those of the VM that have the name of another VM's disk. Only releases up to 0.5.0 store one.
std::vector<std::string> list_contested_exports(const ClusterState& state, const Vm& vm);
// Those, and the backing images of the VM that another VM has too. A start must own none of them.
std::vector<std::string> list_foreign_exports(const ClusterState& state, const Vm& vm);

}  // namespace qfence
