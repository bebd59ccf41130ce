#pragma once

// Reads the record of a rolling maintenance. maintenance.proto describes it.

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/state/cluster_state.h"

namespace qfence {

inline const cluster_pb::Roll* find_roll(const ClusterState& state) {
  const std::optional<cluster_pb::Roll>& roll = state.get_data().metadata->roll;
  return roll ? &*roll : nullptr;
}

bool contains_host(const google::protobuf::RepeatedField<std::uint64_t>& ids, const Host& host);

// The batches that `command` selects, in the order of the hosts' ids. No batch has a witness.
Result<std::vector<cluster_pb::Roll::Batch>> make_roll_batches(
    const ClusterState& state, const cluster_pb::StartRoll& command);

// The hosts of the current batch that are neither skipped nor removed.
std::vector<const Host*> list_batch_hosts(const ClusterState& state, const cluster_pb::Roll& roll);

// Whether the roll has permitted `host` to be down.
bool is_out_of_service(const cluster_pb::Roll& roll, const Host& host);

// Whether `host` is serviced, and has joined since that work began.
bool has_rebooted(const cluster_pb::Roll& roll, const Host& host);

// Describes a host that was revoked or undrained against the roll's plan; empty if there is none.
std::optional<std::string> find_roll_failure(const ClusterState& state,
                                             const cluster_pb::Roll& roll);

}  // namespace qfence
