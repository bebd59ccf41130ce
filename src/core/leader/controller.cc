#include "core/leader/controller.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/leader/revocation_policy.h"
#include "core/state/commands.h"
#include "core/state/guests/guest_status.h"
#include "core/state/readiness/readiness.h"
#include "core/state/short_lease.h"

namespace qfence {
namespace {

// Reports accumulate while they wait for a large request or an exclusive plan.
constexpr std::ptrdiff_t kMaxReportsPerStep = 2048;
constexpr std::int64_t kTimeRecordIntervalMs = 10'000;

// A host repeats a report until it commits. Appending the repetitions would lengthen the log
// fastest when commits are slowest.
bool is_new_report(const ClusterState& state, HostId origin, const cluster_pb::Command& command) {
  if (command.has_report_instance()) {
    const cluster_pb::ReportInstance& report = command.report_instance();
    return state.is_report_needed(
        origin, {VmId(report.vm()), Epoch(report.epoch()),
                 static_cast<InstancePhase>(report.phase()), StopCause::kNone, report.detail()});
  }
  if (command.has_report_guest()) {
    return is_guest_report_needed(state, command.report_guest());
  }
  if (command.has_claim_images() || command.has_release_images()) {
    return !ClusterState(state)
                .apply_speculatively(command, state.get_cluster_time_ms())
                .changed_vms.empty();
  }
  if (command.has_report_readiness()) {
    return is_readiness_report_needed(state, command.report_readiness());
  }
  return (command.has_report_storage() || command.has_report_datastore() ||
          command.has_report_hypervisor() || command.has_leave() ||
          command.has_acknowledge_arming() || command.has_enable_short_lease() ||
          command.has_disable_short_lease() || command.has_report_long_lease()) &&
         !ClusterState(state)
              .apply_speculatively(command, state.get_cluster_time_ms())
              .changed_hosts.empty();
}

}  // namespace

Controller::Controller(HostId self, RaftNode& raft, BackgroundTasks& tasks,
                       const EntryApplier& applier, MonotonicTime now)
    : raft_(raft),
      term_(raft.get_term()),
      log_(raft, applier, now),
      requests_(self, raft, tasks),
      monitor_(self,
               [&raft](HostId host, MonotonicTime now) {
                 return raft.get_last_follower_contact(host) >
                        now - 2 * raft.get_election_timeout();
               }),
      launch_monitor_(term_, tasks),
      slot_marker_(self, term_),
      planner_(self, raft, tasks, log_, health_, launch_monitor_, requests_) {}

void Controller::handle_proposal(HostId origin, node_pb::Proposal proposal,
                                 std::int64_t cluster_time_ms) {
  if (Term(proposal.term()) != term_ || cluster_time_ms > proposal.expiry_cluster_time_ms()) {
    return;
  }
  auto& commands = *proposal.mutable_entry()->mutable_commands();
  if (!proposal.compressed_inventory().empty() ||
      (commands.size() == 1 && is_operator_command(commands[0]))) {
    proposal.mutable_entry()->clear_state_delta();  // Only the leader evaluates.
    requests_.add_request(origin, std::move(proposal), cluster_time_ms);
    return;
  }
  // Reports can be reordered on different paths. The host repeats those that are still true.
  std::int64_t& latest_time_ns = report_send_times_ns_[{origin, proposal.join_token()}];
  if (proposal.send_time_ns() < latest_time_ns) {
    return;
  }
  latest_time_ns = proposal.send_time_ns();
  for (cluster_pb::Command& command : commands) {
    if (command.has_join()) {
      joins_.add_join(origin, std::move(command), proposal.expiry_cluster_time_ms());
    } else if (raft_.can_propose() && is_new_report(log_.get_state(), origin, command)) {
      reports_.push_back(std::move(command));
    }
  }
}

void Controller::append_entries(const ClusterState& applied,
                                const std::shared_ptr<const LeaseReport>& report,
                                const LeaderTimes& times) {
  const LogIndex initial_index = raft_.get_last_index();
  log_.raise_feature_version_if_supported(times);
  if (!raft_.can_propose()) {
    return;
  }
  log_.share_records_if_idle(applied, times.cluster_time_ms);
  const bool is_report_new = std::exchange(handled_report_, report) != report;
  if (is_report_new) {
    const HostHealth previous_health = health_.get_health();
    const bool was_waiting = health_.awaits_service_link_reports();
    const std::set<HostId> unconfirmed_hosts = health_.get_unconfirmed_hosts();
    health_.handle_report(applied, *report);
    std::ranges::move(health_.take_reconnections(), std::back_inserter(reports_));
    if (health_.get_unconfirmed_hosts() != unconfirmed_hosts ||
        health_.get_health() != previous_health || was_waiting) {
      planner_.schedule_plan();
    }
  }
  if (!reports_.empty() && !requests_.is_preparing() && !planner_.is_exclusive()) {
    const auto end = reports_.begin() + std::min(std::ssize(reports_), kMaxReportsPerStep);
    log_.append_commands({std::move_iterator(reports_.begin()), std::move_iterator(end)}, times);
    reports_.erase(reports_.begin(), end);
    if (CommandList reservations = launch_monitor_.reserve_destinations(log_.get_state());
        !reservations.empty()) {
      log_.append_commands(std::move(reservations), times);
    }
  }
  if (is_report_new && !requests_.is_preparing() && !planner_.is_planning() &&
      !log_.get_state().get_data().definition_index.get_outdated_vms().empty()) {
    CommandList refresh(1);
    refresh.front().mutable_refresh_summaries();
    log_.append_commands(std::move(refresh), times);
  }
  planner_.append_checked_move(times);
  const bool was_exclusive = planner_.is_exclusive();
  if (!was_exclusive) {
    requests_.append_requests(log_, health_.get_health(), times);
  }
  CommandList commands;
  if (is_report_new) {
    add_lease_decisions(applied, *report, times, commands);
    slot_marker_.handle_report(log_.get_state(), *report, times);
    fence_append_time_ = times.now;
  }
  slot_marker_.advance_candidates(log_.get_state(), *report, times, commands);
  bool has_deferred_fence = false;
  if (times.now >= fence_append_time_) {
    const std::size_t previous_count = commands.size();
    fence_append_time_ = add_fences(log_.get_state(), *report, times, commands);
    has_deferred_fence = defer_excess_fences(log_.get_state(), commands);
    if (commands.size() > previous_count) {
      planner_.handle_fence();
    }
  }
  if (!commands.empty()) {
    log_.append_commands(std::move(commands), times);
  }
  if (CommandList joins = joins_.take_due_joins(log_.get_state(), *report, times); !joins.empty()) {
    log_.append_commands(std::move(joins), times);
  }

  if (raft_.get_last_index() != initial_index) {
    planner_.schedule_plan();
  }
  if (!has_deferred_fence) {
    planner_.append_due_commands(times);
  }
  is_step_due_ = !planner_.is_exclusive() &&
                 (was_exclusive || (!reports_.empty() && !requests_.is_preparing()));
  launch_monitor_.request_withdrawals(log_.get_state(), health_.get_health(), times);
  record_time_if_due(times);
  if (!planner_.is_planning() && !was_exclusive) {
    requests_.start_due_preparation(log_, health_.get_health(), times);
  }
}

// If every daemon restarts at once, the cluster time continues from the last entry. That would
// erase the downtime of a VM that waits or boots while the log is idle.
void Controller::record_time_if_due(const LeaderTimes& times) {
  const ClusterState& state = log_.get_state();
  if (times.cluster_time_ms <
      std::max(state.get_cluster_time_ms(), time_check_ms_) + kTimeRecordIntervalMs) {
    return;
  }
  time_check_ms_ = times.cluster_time_ms;
  if (std::ranges::any_of(state.get_vms(), [](const Vm& vm) {
        return vm.failure_id != 0 || vm.readiness == Readiness::kBooting;
      })) {
    log_.append_empty_entry(times);
  }
}

void Controller::add_lease_decisions(const ClusterState& applied, const LeaseReport& report,
                                     const LeaderTimes& times, CommandList& commands) {
  const ClusterState& state = log_.get_state();
  monitor_.handle_report(applied, report, health_, &state);
  if (times.now - report.time <= kMaxLeaseReportAge) {
    add_revocations(state, report.revocable, report, commands);
    add_revocations(
        state, select_revocations(state, monitor_.get_unresponsive_hosts(), times.cluster_time_ms),
        report, commands);
  }
  // Without this entry, a voter would assume a former, longer lease after every reboot.
  if (state.get_data().metadata->longest_lease_ms > state.get_settings().lease_ms() &&
      report.sole_lease_generation == raft_.get_latest_configuration().configuration.generation) {
    commands.emplace_back().mutable_expire_longer_leases();
  }
  if (has_expired_hold(state, times.cluster_time_ms)) {
    commands.emplace_back().mutable_expire_holds();
  }
}

MonotonicTime Controller::get_next_wakeup() const {
  if (!raft_.can_propose()) {
    return MonotonicTime::max();
  }
  return std::min({is_step_due_ ? MonotonicTime() : planner_.get_next_wakeup(), fence_append_time_,
                   planner_.is_exclusive() ? MonotonicTime::max() : requests_.get_next_wakeup(),
                   slot_marker_.get_next_wakeup()});
}

}  // namespace qfence
