#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace qfence::cli {

struct ServicedHost {
  std::string name;
  std::string rack;
};

// Runs `command` with /bin/sh for all `hosts` at once, and calls handle_exit as each run ends. The
// shell gets the name as $1 and $QFENCE_HOST, and the rack as $QFENCE_RACK. Its input is empty, and
// its output goes to standard error.
void run_host_commands(const std::string& command, const std::vector<ServicedHost>& hosts,
                       const std::function<void(const ServicedHost&, const Status&)>& handle_exit);

}  // namespace qfence::cli
