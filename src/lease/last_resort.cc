#include "lease/last_resort.h"

#include "lease/sampling.h"

namespace qfence {

void LastResortTimer::record_live_collector(HostId collector, MonotonicTime now) {
  // A collector also receives its own rounds during a blackout.
  if (collector != context_.options.self) {
    live_collector_ = collector;
    collector_heard_time_ = now;
  }
}

void LastResortTimer::record_direct_answer(HostId voter, MonotonicTime send_time,
                                           MonotonicTime now) {
  if (voter != context_.options.self && send_time > answered_send_time_) {
    answered_send_time_ = send_time;
    direct_round_trip_ = now - send_time;
  }
}

Duration LastResortTimer::estimate_round_trip() const {
  return answered_send_time_ > contact_.get_progress_time() ? direct_round_trip_
                                                            : contact_.get_round_trip();
}

std::optional<HostId> LastResortTimer::find_live_collector(MonotonicTime now) const {
  const bool is_in_window = holder_.get_slack(now).value_or(Duration::max()) <= get_window();
  return is_in_window && has_recent_collector() ? std::optional(live_collector_) : std::nullopt;
}

bool LastResortTimer::take_due_flag(MonotonicTime now) {
  if (now < get_due_time()) {
    return false;
  }
  send_time_ = now;
  // This thread may have stalled until after the stop time.
  return holder_.get_slack(now).has_value();
}

MonotonicTime LastResortTimer::get_due_time() const {
  // On a congested network the answers would be late, and the renewal would only add load.
  if (!context_.uses_aggregated_rounds() || estimate_round_trip() > get_window()) {
    return kDistantFuture;
  }
  const MonotonicTime stop_time = holder_.get_stop_time();
  const MonotonicTime earliest_time = stop_time - get_window();
  const MonotonicTime latest_time = stop_time - context_.timers.retry_interval;
  const MonotonicTime own_time =
      earliest_time + get_host_phase(context_.options.self, latest_time - earliest_time);
  const MonotonicTime due_time =
      std::max(has_recent_collector() ? latest_time : own_time, send_time_ + get_window());
  return due_time < stop_time ? due_time : kDistantFuture;
}

}  // namespace qfence
