#pragma once

#include <optional>
#include <string>
#include <vector>

#include "daemon/host/helper_process.h"

namespace qfence {

// Runs one subcommand of qfence-libvirt repeatedly. Loading libvirt's libraries costs several times
// as much as a probe, so the process stays after a run (libvirt/probes/probe_loop.h).
// No method blocks.
class ProbeProcess {
 public:
  // Only `uri` and `input` may differ between the calls. `input` is the run's standard input.
  // Precondition: !is_running().
  void start_run(std::vector<std::string> arguments, const std::string& uri,
                 const std::string& input = {});
  bool is_running() const { return is_running_; }
  // Returns the run's output or its error message once, when it has ended.
  std::optional<Result<std::string>> take_result();
  // Kills the process.
  void abort_run();

  // These describe the current or the latest run. Precondition: it was not aborted.
  std::string read_output() const { return process_->read_output(); }
  Duration get_cpu_time() const { return process_->get_cpu_time() - start_cpu_time_; }

 private:
  std::unique_ptr<HelperProcess> process_;
  FileDescriptor socket_;
  Duration start_cpu_time_{};
  bool is_running_ = false;
};

}  // namespace qfence
