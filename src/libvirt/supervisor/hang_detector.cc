#include "libvirt/supervisor/hang_detector.h"

#include <libvirt/libvirt-qemu.h>
#include <libvirt/virterror.h>

#include <cstdlib>

namespace qfence {
namespace {

constexpr Duration kAgentProbeInterval = 2s;
constexpr int kAgentReplyTimeoutSeconds = 5;
// A probe that takes longer was delayed by libvirtd, so it says nothing about the guest.
constexpr Duration kMaxProbeDuration = std::chrono::seconds(kAgentReplyTimeoutSeconds) + 1500ms;
// QEMU answers `stop` once its I/O has ended, and nothing while its watchdog's pause waits for I/O.
constexpr Duration kHealthyIoDrainTime = 2s;
// A guest needs this long after a storage outage to catch up.
constexpr Duration kOutageGracePeriod = 10s;

// kConflict means that libvirtd works and the agent does not.
Status ping_agent(const LibvirtDomain& domain) {
  const std::unique_ptr<char, decltype(&std::free)> reply(
      virDomainQemuAgentCommand(domain.get(), R"({"execute":"guest-ping"})",
                                kAgentReplyTimeoutSeconds, 0),
      std::free);
  if (!reply && virGetLastErrorCode() == VIR_ERR_AGENT_UNRESPONSIVE) {
    return make_error(ErrorCode::kConflict, "the agent does not answer");
  }
  return reply ? Status() : make_libvirt_error("reach the guest's agent");
}

}  // namespace

MonotonicTime HangDetector::update(bool is_shutting_down, MonotonicTime now) {
  const SupervisorDirectives& directives = domain_.get_control().get_directives();
  const DomainStatus& status = domain_.get_status();
  const Duration timeout = from_milliseconds(directives.guest_timeout_ms());
  start_time_ = std::min(start_time_, now);
  collect_probe(now);
  const bool has_outage = directives.has_lost_storage() || status.reason == "ioerror" ||
                          (io_drain_.is_pending() && now > io_drain_time_ + kHealthyIoDrainTime);
  outage_end_ = has_outage ? MonotonicTime::max() : std::min(outage_end_, now + kOutageGracePeriod);
  const MonotonicTime action_time = watchdog_action_.update(timeout != 0s, now);
  const bool is_excused = now < outage_end_ || is_shutting_down || domain_.is_held() ||
                          domain_.is_resume_due() || domain_.is_resuming() ||
                          !status.async_job.empty();
  if (is_excused || timeout == 0s || !has_agent_answered_ ||
      (status.state != "running" && !io_drain_.is_pending())) {
    answer_time_ = now;
  }
  const bool is_agent_silent = silence_time_ > answer_time_ && now > answer_time_ + timeout;
  is_hung_ = !is_excused && (has_watchdog_expired() || is_agent_silent);
  if (now < outage_end_ && has_watchdog_expired() && !domain_.is_resuming()) {
    domain_.request_resume();
  }
  restart_unless_io_hangs(is_hung_ && may_restart(now), now);
  if (timeout != 0s) {
    return std::min(action_time, start_probe(now));
  }
  return is_hung_ ? now + kAgentProbeInterval : action_time;
}

bool HangDetector::may_restart(MonotonicTime now) const {
  const SupervisorDirectives& directives = domain_.get_control().get_directives();
  return directives.restarts_guest() &&
         now >= start_time_ + from_milliseconds(directives.min_uptime_ms());
}

bool HangDetector::has_watchdog_expired() const {
  return domain_.get_status().state == "paused" && domain_.get_status().reason == "watchdog";
}

void HangDetector::collect_probe(MonotonicTime now) {
  if (probe_.is_pending() && now > probe_start_time_ + kMaxProbeDuration) {
    answer_time_ = now;
  }
  if (const std::optional<Status> result = probe_.take_result()) {
    has_agent_answered_ |= result->has_value();
    (!*result && result->error().code == ErrorCode::kConflict ? silence_time_ : answer_time_) = now;
  }
}

MonotonicTime HangDetector::start_probe(MonotonicTime now) {
  if (now < probe_time_) {
    return probe_time_;
  }
  probe_time_ = now + kAgentProbeInterval;
  if (!probe_.is_pending() && !domain_.is_held() && domain_.get_status().state == "running") {
    probe_start_time_ = now;
    probe_.start(domain_.get_options(), ping_agent);
  }
  return probe_time_;
}

// The drain also detects an outage of storage that no host probes.
void HangDetector::restart_unless_io_hangs(bool is_due, MonotonicTime now) {
  if (const std::optional<Status> result = io_drain_.take_result()) {
    if (*result && is_due) {
      domain_.get_control().exit_with_failure(
          supervisor_pb::Failure::GUEST_HUNG,
          has_watchdog_expired() ? "its watchdog device expired" : "its agent stopped answering");
    }
    answer_time_ = now;
    domain_.request_resume();
  } else if (is_due && !io_drain_.is_pending()) {
    io_drain_time_ = now;
    io_drain_.start([execute = domain_.get_monitor()] {
      return execute("stop", {}).map([](const nlohmann::json& /*reply*/) {});
    });
  }
}

}  // namespace qfence
