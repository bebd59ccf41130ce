#include "ready/guest_agent.h"

#include <libvirt/libvirt-qemu.h>
#include <libvirt/virterror.h>

#include <cstdlib>
#include <future>
#include <nlohmann/json.hpp>

#include "base/os/clock.h"
#include "base/os/threads.h"

namespace qfence {
namespace {

constexpr std::chrono::seconds kReplyTimeout = 2s;
constexpr std::chrono::seconds kSilentReplyTimeout = 5s;
constexpr Duration kExitTimeout = 10s;
constexpr Duration kExitPollInterval = 200ms;
// Another process starts beside one that has run for this long.
constexpr Duration kMaxProcessTime = 60s;
// After a timeout, another silent agent gets the permit.
constexpr Duration kSilentAgentPause = 1s;
// The supervisor counts a ping towards guest_timeout_ms only if no other request has delayed it.
constexpr Duration kHangDetectionMargin = 15s;

tl::unexpected<Error> make_call_error() {
  const bool is_local = virGetLastErrorDomain() == VIR_FROM_RPC;
  return make_error(is_local ? ErrorCode::kUnknownOutcome : ErrorCode::kConflict, "{}",
                    virGetLastErrorMessage());
}

Json get_member(const Json& object, const char* key) {
  return object.contains(key) ? object.at(key) : Json();
}

Status check_exit_status(const Json& status) {
  const Json code = get_member(status, "exitcode");
  if (!code.is_number_integer()) {
    return make_error(ErrorCode::kConflict, "the command was killed by a signal");
  }
  return code == 0 ? Status()
                   : make_error(ErrorCode::kConflict, "the command exited with status {}",
                                code.get<std::int64_t>());
}

}  // namespace

Status GuestAgent::ping_agent(const std::stop_token& stop_token) {
  return call_agent({{"execute", "guest-ping"}}, stop_token).map([](const Json&) {});
}

Status GuestAgent::run_command(const std::string& command, const std::stop_token& stop_token) {
  if (!pid_ || read_monotonic_time() > process_start_time_ + kMaxProcessTime) {
    const Result<Json> process =
        call_agent({{"execute", "guest-exec"},
                    {"arguments", {{"path", "/bin/sh"}, {"arg", Json::array({"-c", command})}}}},
                   stop_token);
    QFENCE_RETURN_IF_ERROR(process);
    if (!get_member(*process, "pid").is_number_integer()) {
      return make_error(ErrorCode::kConflict, "the agent's reply to guest-exec has no pid");
    }
    pid_ = process->at("pid");
    process_start_time_ = read_monotonic_time();
  }
  const MonotonicTime deadline = read_monotonic_time() + kExitTimeout;
  while (sleep_unless_stopped(stop_token, kExitPollInterval) && read_monotonic_time() < deadline) {
    const Result<Json> status =
        call_agent({{"execute", "guest-exec-status"}, {"arguments", {{"pid", *pid_}}}}, stop_token);
    if (!status && !silence_time_) {
      pid_.reset();  // A restarted agent does not know the process.
    }
    QFENCE_RETURN_IF_ERROR(status);
    if (get_member(*status, "exited") == true) {
      pid_.reset();
      return check_exit_status(*status);
    }
  }
  return make_error(ErrorCode::kConflict, "the command has not exited within {} ms",
                    to_milliseconds(kExitTimeout));
}

Result<Json> GuestAgent::call_agent(const Json& request, const std::stop_token& stop_token) {
  const std::string text = dump_json(request);
  return (silence_time_ ? call_silent_agent(text) : call_responsive_agent(text, stop_token))
      .and_then(parse_json)
      .map([](const Json& document) { return get_member(document, "return"); });
}

Result<std::string> GuestAgent::call_responsive_agent(const std::string& request,
                                                      const std::stop_token& stop_token) {
  const auto task = std::make_shared<std::packaged_task<Result<std::string>()>>([&] {
    return stop_token.stop_requested()
               ? make_error(ErrorCode::kUnknownOutcome, "the check was cancelled")
               : send_request(request);
  });
  std::future<Result<std::string>> reply = task->get_future();
  limits_.responsive_pool.post_task([task] { (*task)(); });
  return reply.get();
}

Result<std::string> GuestAgent::call_silent_agent(const std::string& request) {
  const Duration pause =
      guest_timeout_ > 0s ? guest_timeout_ + kHangDetectionMargin : kSilentAgentPause;
  if (read_monotonic_time() < *silence_time_ + pause || !limits_.silent_permits.try_acquire()) {
    return make_error(ErrorCode::kConflict, "the guest's agent does not answer");
  }
  Result<std::string> reply = send_request(request);
  limits_.silent_permits.release();
  return reply;
}

Result<std::string> GuestAgent::send_request(const std::string& request) {
  QFENCE_RETURN_IF_ERROR(open_domain());
  const MonotonicTime start_time = read_monotonic_time();
  const std::chrono::seconds timeout = silence_time_ ? kSilentReplyTimeout : kReplyTimeout;
  const std::unique_ptr<char, decltype(&std::free)> reply(
      virDomainQemuAgentCommand(domain_.get(), request.c_str(), static_cast<int>(timeout.count()),
                                0),
      std::free);
  // libvirt has one error code for an agent that is silent and one that is not connected.
  const MonotonicTime now = read_monotonic_time();
  silence_time_ =
      !reply && now - start_time > kReplyTimeout / 2 ? std::optional(now) : std::nullopt;
  if (reply) {
    return std::string(reply.get());
  }
  const tl::unexpected<Error> error = make_call_error();
  if (virConnectIsAlive(virDomainGetConnect(domain_.get())) != 1) {
    domain_.reset();
    return make_error(ErrorCode::kUnknownOutcome, "{}", error.value().message);
  }
  return error;
}

Status GuestAgent::open_domain() {
  if (domain_) {
    return {};
  }
  const std::unique_ptr<virConnect, decltype(&virConnectClose)> connection(
      virConnectOpen(uri_.c_str()), virConnectClose);
  if (!connection) {
    return make_error(ErrorCode::kUnknownOutcome, "{}", virGetLastErrorMessage());
  }
  domain_.reset(virDomainLookupByName(connection.get(), domain_name_.c_str()));
  return domain_ ? Status() : make_call_error();
}

}  // namespace qfence
