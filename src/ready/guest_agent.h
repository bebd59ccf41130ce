#pragma once

#include <libvirt/libvirt.h>

#include <memory>
#include <optional>
#include <semaphore>
#include <stop_token>
#include <string>

#include "base/os/thread_pool.h"
#include "base/result.h"
#include "base/time.h"
#include "formats/json/json.h"

namespace qfence {

// Each request to an agent occupies one of libvirtd's 20 workers until its reply or timeout. These
// limits leave most of them for launches, and keep silent agents from delaying the others.
struct AgentLimits {
  ThreadPool responsive_pool{"agent-call", 6};
  // For agents whose latest request timed out. An attempt that gets no permit fails at once.
  std::counting_semaphore<> silent_permits{2};
};

// The checks `agent` and `exec:` of one domain. Each method is a Probe.
class GuestAgent {
 public:
  // guest_timeout: VmSpec.guest_timeout_ms.
  GuestAgent(AgentLimits& limits, std::string uri, std::string domain_name, Duration guest_timeout)
      : limits_(limits),
        uri_(std::move(uri)),
        domain_name_(std::move(domain_name)),
        guest_timeout_(guest_timeout) {}

  Status ping_agent(const std::stop_token& stop_token);
  // Succeeds if `command` exits with status 0.
  Status run_command(const std::string& command, const std::stop_token& stop_token);

 private:
  // Returns the reply's `return` value.
  Result<Json> call_agent(const Json& request, const std::stop_token& stop_token);
  Result<std::string> call_responsive_agent(const std::string& request,
                                            const std::stop_token& stop_token);
  Result<std::string> call_silent_agent(const std::string& request);
  Result<std::string> send_request(const std::string& request);
  Status open_domain();

  AgentLimits& limits_;
  std::string uri_;
  std::string domain_name_;
  Duration guest_timeout_;
  std::unique_ptr<virDomain, decltype(&virDomainFree)> domain_{nullptr, virDomainFree};
  std::optional<MonotonicTime> silence_time_;  // Of the latest request, if that timed out.
  // The guest's process of an earlier attempt that has not exited. The agent cannot kill it.
  std::optional<std::int64_t> pid_;
  MonotonicTime process_start_time_;
};

}  // namespace qfence
