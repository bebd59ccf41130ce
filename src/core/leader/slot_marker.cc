#include "core/leader/slot_marker.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/agent/host_identity.h"
#include "core/state/short_lease.h"
#include "core/watchdog/host_slots.h"

namespace qfence {
namespace {

// Storage returns unevenly. After an outage, the slot writer of an isolated host needs 2 s to
// replace a stalled connection, and 2.75 s for its write.
constexpr Duration kProbePeriodAfterFailure = 5s;
// A mark needs a probe that succeeded this recently.
constexpr Duration kMaxProbeAge = kSlotProbeInterval + 250ms;
// Marks within this interval share one request for each store, one Revoke entry, and so one round
// of storage fences.
constexpr Duration kMarkBatchWindow = 50ms;

bool is_markable(const ClusterState& state, const Host& host, const LeaderTimes& times) {
  return may_mark_slots(state, host, times.cluster_time_ms) && !host.short_lease.stores->empty();
}

}  // namespace

void SlotMarker::handle_report(const ClusterState& state, const LeaseReport& report,
                               const LeaderTimes& times) {
  has_new_input_ = true;
  std::map<HostId, Candidate> previous = std::exchange(candidates_, {});
  for (const Host& host : state.get_hosts()) {
    const std::optional<Duration> delay = get_failover_delay(state, host);
    if (!delay || !is_markable(state, host, times) ||
        (get_silence(report, host.id) < *delay / 4 && host.state != HostState::kRevoked)) {
      continue;
    }
    Candidate& candidate = candidates_[host.id] = std::move(previous[host.id]);
    if (candidate.incarnation != host.incarnation ||
        candidate.generation != host.short_lease.generation) {
      candidate = {.incarnation = host.incarnation, .generation = host.short_lease.generation};
      for (const SlotStoreId& store : *host.short_lease.stores) {
        candidate.slots[store] = {.success_time = times.now};
      }
    }
    candidate.failover_delay = *delay;
    candidate.is_revoked = host.state == HostState::kRevoked;
    candidate.is_silent =
        std::ranges::binary_search(report.silent, SilentIncarnation{host.id, host.incarnation});
  }
}

void SlotMarker::handle_reply(const node_pb::SlotReply& reply, MonotonicTime now) {
  has_new_input_ = true;
  for (const SlotResult& result : requester_.handle_reply(reply, now)) {
    const auto entry = candidates_.find(HostId(result.slot.host()));
    if (entry != candidates_.end() &&
        entry->second.incarnation == Incarnation(result.slot.incarnation()) &&
        entry->second.slots.contains(result.store)) {
      record_result(entry->second, entry->second.slots.at(result.store), result, now);
    }
  }
}

void SlotMarker::record_result(Candidate& candidate, Slot& slot, const SlotResult& result,
                               MonotonicTime now) {
  if (!result.content) {
    // The gap that a slow request leaves has been counted, and another host may have succeeded.
    if (!result.is_slow) {
      QFENCE_PROBE("slot_request_failed");
      slot.healthy_since.reset();
      slot.has_failed = true;
    }
    return;
  }
  const SlotGeneration generation(result.content->generation());
  if (generation == candidate.generation &&
      result.content->winner() == storage_pb::SlotContent::MARKED) {
    slot.is_marked = true;
  } else if (generation >= candidate.generation) {
    QFENCE_PROBE("slot_won_by_host");
    candidate.has_won = true;
  }
  const Duration success_gap = now - std::exchange(slot.success_time, now);
  slot.max_success_gap = std::max(slot.max_success_gap, success_gap);
  if (success_gap > kSlowSlotRequestTime + kSlotProbeInterval || result.is_slow) {
    QFENCE_PROBE("slot_request_slow");
    slot.healthy_since.reset();
    slot.has_failed = true;
  }
  slot.healthy_since = slot.healthy_since.value_or(now);
}

// The probes show that a live host with working storage has had the time to win its slot.
MonotonicTime SlotMarker::get_mark_time(const Candidate& candidate, MonotonicTime now) {
  if (candidate.has_won || !(candidate.is_silent || candidate.is_revoked)) {
    return MonotonicTime::max();
  }
  MonotonicTime mark_time = now;
  for (const auto& [store, slot] : candidate.slots) {
    if (slot.is_marked || candidate.is_revoked) {
      continue;
    }
    if (!slot.healthy_since || now - slot.success_time > kMaxProbeAge) {
      return MonotonicTime::max();
    }
    const Duration probe_period =
        std::max(candidate.failover_delay / 2, slot.has_failed ? kProbePeriodAfterFailure : 0s);
    mark_time = std::max(mark_time, *slot.healthy_since + probe_period);
  }
  return mark_time;
}

void SlotMarker::advance_candidates(const ClusterState& state, const LeaseReport& report,
                                    const LeaderTimes& times, CommandList& commands) {
  // A pass visits every slot of every candidate, and a busy leader has thousands of steps a second.
  if (!std::exchange(has_new_input_, false) && times.now < next_wakeup_) {
    return;
  }
  next_wakeup_ = MonotonicTime::max();
  std::erase_if(candidates_, [&](const auto& entry) {
    const Host* host = state.find_host(entry.first);
    return host == nullptr || host->incarnation != entry.second.incarnation ||
           host->short_lease.generation != entry.second.generation ||
           !is_markable(state, *host, times);
  });
  if (times.now - report.time <= kMaxLeaseReportAge) {
    for (const auto& [host, candidate] : candidates_) {
      add_revocation(host, candidate, report, commands);
      add_disable(*state.find_host(host), candidate, commands);
    }
    send_marks(state, report, times.now);
  }
  send_probes(state, report, times.now);
}

// Names the store whose probes may have delayed the Revoke.
std::string SlotMarker::describe_revocation(const Candidate& candidate) {
  std::string reason = "it was silent on the cluster network and on its storage";
  const auto slowest = std::ranges::max_element(candidate.slots, {}, [](const auto& entry) {
    return std::pair(entry.second.has_failed, entry.second.max_success_gap);
  });
  if (slowest->second.has_failed) {
    reason += fmt::format("; {} answered no probe for {} ms", describe_slot_store(slowest->first),
                          to_milliseconds(slowest->second.max_success_gap));
  }
  return reason;
}

void SlotMarker::add_revocation(HostId host, const Candidate& candidate, const LeaseReport& report,
                                CommandList& commands) const {
  const bool is_every_slot_marked = std::ranges::all_of(
      candidate.slots, [](const auto& entry) { return entry.second.is_marked; });
  if (is_every_slot_marked && (candidate.is_silent || candidate.is_revoked)) {
    QFENCE_PROBE("slot_marked_revocation");
    cluster_pb::Revoke& revoke = *commands.emplace_back().mutable_revoke() =
        make_revocation({host, candidate.incarnation, describe_revocation(candidate)}, report);
    revoke.set_marked_generation(candidate.generation.get_value());
  }
}

// No mark can revoke this generation any more, and its host may be unable to commit that itself.
// Until the entry, every host would report the failover time of the short lease.
void SlotMarker::add_disable(const Host& host, const Candidate& candidate, CommandList& commands) {
  if (!candidate.has_won || host.state != HostState::kOnline) {
    return;
  }
  QFENCE_PROBE("leader_disables_won_generation");
  identify_host(commands.emplace_back().mutable_disable_short_lease(), host)
      .set_generation(candidate.generation.get_value());
  identify_host(commands.emplace_back().mutable_report_long_lease(), host)
      .mutable_cause()
      ->set_kind(cluster_pb::LongLeaseCause::LATE_RENEWALS);
}

void SlotMarker::send_marks(const ClusterState& state, const LeaseReport& report,
                            MonotonicTime now) {
  SlotBatches batches;
  std::vector<Slot*> due_slots;
  bool may_batch_grow = false;
  for (auto& [host, candidate] : candidates_) {
    const MonotonicTime mark_time = get_mark_time(candidate, now);
    may_batch_grow |= mark_time > now && !candidate.has_won;
    for (auto& [store, slot] : candidate.slots) {
      if (slot.is_marked) {
        continue;
      }
      if (const MonotonicTime due_time = std::max(mark_time, slot.next_mark_time); due_time > now) {
        next_wakeup_ = std::min(next_wakeup_, due_time);
      } else {
        add_slot(batches[store], host, candidate.incarnation, candidate.generation)
            .set_should_mark(true);
        due_slots.push_back(&slot);
      }
    }
  }
  batch_start_time_ =
      batches.empty() ? std::nullopt : std::optional(batch_start_time_.value_or(now));
  if (batch_start_time_ && may_batch_grow && now < *batch_start_time_ + kMarkBatchWindow) {
    next_wakeup_ = std::min(next_wakeup_, *batch_start_time_ + kMarkBatchWindow);
    return;
  }
  batch_start_time_.reset();
  for (Slot* slot : due_slots) {
    slot->next_mark_time = now + kSlowSlotRequestTime;
    next_wakeup_ = std::min(next_wakeup_, slot->next_mark_time);
  }
  requester_.send_marks(state, report, std::move(batches), now);
}

void SlotMarker::send_probes(const ClusterState& state, const LeaseReport& report,
                             MonotonicTime now) {
  SlotBatches batches;
  for (const auto& [host, candidate] : candidates_) {
    for (const auto& [store, slot] : candidate.slots) {
      if (!slot.is_marked && !candidate.has_won) {
        add_slot(batches[store], host, candidate.incarnation, candidate.generation);
      }
    }
  }
  next_wakeup_ = std::min(next_wakeup_, requester_.send_due_probes(state, report, batches, now));
}

}  // namespace qfence
