#include "core/raft/raft_context.h"

#include "core/raft/boot_check.h"

namespace qfence {
namespace {

raft_pb::Message& queue_message(RaftContext& context, HostId to) {
  std::vector<RaftMessage>& queue = to == context.options.self ? context.loopback : context.outbox;
  queue.emplace_back().to = to;
  raft_pb::Message& message = queue.back().message;
  message.set_term(context.hard_state.term.get_value());
  message.set_boot_id(context.hard_state.boot_id);
  const DiskStatus disk = context.get_disk_status();
  message.set_trust(static_cast<raft_pb::DiskTrust>(disk.trust));
  message.set_is_disk_copy(disk.is_copy);
  message.set_trusts_intact_disks(disk.trusts_intact_disks);
  message.set_has_disk_fault(context.has_disk_fault);
  const bool is_late_founder = context.options.has_never_run && context.options.has_never_run(to);
  message.set_is_founding_complete(!is_late_founder &&
                                   context.log.get_position(context.log.get_commit_index()).term >
                                       kFoundingTerm);
  message.set_has_committed_feature_version(
      context.log.get_configuration_at(context.log.get_commit_index())
          .configuration.feature_version > 0);
  message.set_supported_feature_version(context.options.supported_feature_version);
  if (const auto found = context.acknowledged_indexes.find(to);
      found != context.acknowledged_indexes.end()) {
    message.set_acknowledged_index(found->second.get_value());
  }
  return message;
}

}  // namespace

RaftContext::RaftContext(const RaftOptions& node_options, const StoredState& stored,
                         const std::optional<LastPersistedRaftState>& mark,
                         MonotonicTime start_time)
    : options(node_options),
      now(start_time),
      log(stored),
      hard_state(stored.hard_state),
      last_round(scramble_bits(~options.random_seed) >> 1) {
  hard_state.trust = assess_disk(stored.hard_state, mark);
  durable_hard_state = hard_state;
  if (hard_state.trust != DiskTrust::kVerified) {
    hard_state.boot_id = scramble_bits(options.random_seed) | 1;
    hard_state.is_copy |= stored.is_copy;
  }
}

QuorumCounter RaftContext::make_quorum_counter() const {
  return QuorumCounter(
      get_voters().size(),
      {accepts_bare_majority(), get_configuration().trusts_intact_disks,
       log.get_configuration_at(log.get_commit_index()).configuration.voters.size()});
}

raft_pb::Message& RaftContext::send_request(HostId to, std::uint64_t round) {
  raft_pb::Message& message = queue_message(*this, to);
  raft_pb::RequestTag& tag = *message.mutable_tag();
  tag.set_boot_id(hard_state.boot_id);
  tag.set_round(round);
  tag.set_send_time_ns(now.time_since_epoch().count());
  return message;
}

raft_pb::Message& RaftContext::send_response(HostId to, const raft_pb::RequestTag& tag) {
  raft_pb::Message& message = queue_message(*this, to);
  *message.mutable_tag() = tag;
  return message;
}

}  // namespace qfence
