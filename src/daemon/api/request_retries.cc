#include "daemon/api/request_retries.h"

#include <boost/crc.hpp>

namespace qfence {

bool has_fingerprint(const RouteCall& call, const cluster_pb::Command& command) {
  return !call.request.idempotency_fingerprint.empty() &&
         (command.has_apply_vms() || command.has_set_rule());
}

std::uint64_t compute_request_hash(const RouteCall& call, const cluster_pb::Command& command) {
  if (!has_fingerprint(call, command)) {
    return hash_command(command);
  }
  const std::string text = fmt::format("{} {} {}", static_cast<int>(command.kind_case()), call.name,
                                       call.request.idempotency_fingerprint);
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return crc.checksum();
}

std::optional<RecordedOutcome> find_retry_outcome(const ClusterState& state, const RouteCall& call,
                                                  const cluster_pb::Command& command) {
  cluster_pb::Entry entry;
  entry.set_actor(call.actor);
  entry.set_idempotency_key(call.request.idempotency_key);
  cluster_pb::Command& candidate = *entry.add_commands();
  if (!find_earlier_outcome(state.get_data(), entry)) {
    return std::nullopt;
  }
  // A request that was stored below feature version 2 has the hash of its command.
  for (const std::uint64_t hash : {compute_request_hash(call, command), hash_command(command)}) {
    candidate.set_request_hash(hash);
    if (auto outcome = find_earlier_outcome(state.get_data(), entry);
        outcome && outcome->is_same_request) {
      return outcome;
    }
  }
  return std::nullopt;
}

}  // namespace qfence
