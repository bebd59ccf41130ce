#pragma once

// The syntax of VmSpec.ready_check.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "core/state/guests/stored_spec.h"

namespace qfence {

inline constexpr std::uint32_t kDefaultReadyTimeoutMs = 300'000;

struct ReadyCheck {
  enum class Kind { kAgent, kExec, kTcp, kHttp };

  Kind kind = Kind::kAgent;
  std::string target;  // The command, ADDRESS:PORT, or the URL with its scheme.
};

Result<ReadyCheck> parse_ready_check(std::string_view text);
// Checks ready_check and ready_timeout_ms, each by itself.
Status validate_readiness_fields(const cluster_pb::VmSpec& spec);
// Refuses a check that a stand-in VM can never pass.
Status validate_stand_in_check(const cluster_pb::VmSpec& spec);

inline bool has_agent_check(const StoredSpec& spec) {
  return spec.ready_check() == "agent" || spec.ready_check().starts_with("exec:");
}

inline std::int64_t get_ready_timeout_ms(const StoredSpec& spec) {
  if (spec.has_ready_timeout_ms()) {
    return spec.ready_timeout_ms();
  }
  return std::int64_t{kDefaultReadyTimeoutMs} + (spec.libvirt_xml().empty() ? spec.boot_ms() : 0);
}

}  // namespace qfence
