#pragma once

#include <functional>
#include <string>
#include <vector>

#include "config/client_config.h"

namespace qfence {

struct RotationResult {
  std::vector<std::string> rotated_hosts;
  std::vector<std::string> failures;  // "HOST: cause" for each host that keeps a working old key.
};

// Receives one line before each step of a rotation, and at intervals during a long step.
using RotationReporter = std::function<void(const std::string& line)>;

// Gives each of host_names (empty: every host) a new key, and revokes its old one. Every
// intermediate state works, and a second call completes an interrupted one.
Result<RotationResult> rotate_host_keys(const ClientConfig& config,
                                        const std::vector<std::string>& host_names,
                                        const RotationReporter& report_progress);

// Rotates every host's key under a new CA. If no host fails, the cluster then stops trusting the
// old CA, and config.ca_file and config.ca_key_file are replaced.
Result<RotationResult> replace_authority(const ClientConfig& config,
                                         const RotationReporter& report_progress);

}  // namespace qfence
