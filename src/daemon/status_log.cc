#include "daemon/status_log.h"

#include "daemon/api/log_health.h"
#include "daemon/log.h"

namespace qfence {
namespace {

template <typename Value>
bool update_value(Value& stored, const Value& value) {
  return std::exchange(stored, value) != value;
}

std::string_view get_phase_name(WatchdogPhase phase) {
  constexpr std::array kNames = {"stopping", "unbound", "bound", "leased", "frozen"};
  return kNames[static_cast<std::size_t>(phase)];
}

}  // namespace

void StatusLog::log_changes(const LocalView& view) {
  if (update_value(leader_, view.node.raft.leader)) {
    const Host* leader = view.state->find_host(leader_);
    write_log(LogLevel::kInfo, leader_.is_set() ? "leader changed" : "no leader",
              {{"leader", leader != nullptr ? leader->get_name() : ""},
               {"term", view.node.raft.term.get_value()}});
  }
  if (update_value(ignored_voters_, view.node.raft.ignored_voters) && !ignored_voters_.empty()) {
    const ClusterView cluster(view, MonotonicTime(), true);
    write_log(LogLevel::kError, describe_ignored_voters(cluster.list_host_names(ignored_voters_)));
  }
  const LeaseReport& lease = *view.lease;
  if (update_value(has_quorum_, lease.needed_voter_count > 0 &&
                                    lease.reached_voter_count >= lease.needed_voter_count)) {
    write_log(has_quorum_ ? LogLevel::kInfo : LogLevel::kWarning,
              has_quorum_ ? "quorum reached" : "quorum lost",
              {{"reached", lease.reached_voter_count}, {"needed", lease.needed_voter_count}});
  }
  if (update_value(is_synchronized_, view.node.is_synchronized) && is_synchronized_) {
    write_log(LogLevel::kInfo, "state synchronized",
              {{"revision", view.state->get_revision().get_value()}});
  }
  const bool had_lease = watchdog_phase_ == WatchdogPhase::kLeased;
  if (!view.watchdog && update_value(watchdog_phase_, {})) {
    write_log(LogLevel::kWarning, "watchdog disconnected");
  } else if (view.watchdog && update_value(watchdog_phase_, {view.watchdog->phase})) {
    write_log(had_lease ? LogLevel::kWarning : LogLevel::kInfo, "watchdog phase changed",
              {{"phase", get_phase_name(view.watchdog->phase)},
               {"incarnation", view.watchdog->incarnation.get_value()},
               {"last_fence_reason", view.watchdog->last_fence_reason}});
  }
}

}  // namespace qfence
