#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "cli/client/api_client.h"
#include "daemon/host/host_checks.h"

namespace qfence {

// Checks the cluster, and this host if daemon_config_path is set. Changes nothing.
std::vector<HostCheck> run_doctor_checks(
    const Result<ApiClient*>& client,
    const std::optional<std::filesystem::path>& daemon_config_path);

}  // namespace qfence
