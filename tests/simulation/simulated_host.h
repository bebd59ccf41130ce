#pragma once

#include "simulation/simulated_daemon.h"

namespace qfence {

// One machine: a clock, a watchdog with its VMs, and a daemon with its state disk.
class SimulatedHost {
 public:
  SimulatedHost(Environment& environment, HostId id, Resources capacity,
                const DaemonOptions& options, Duration device_countdown)
      : environment_(environment),
        watchdog_(environment, id, capacity, device_countdown, clock_,
                  {[this] { cut_power(); },
                   [this](const auto& status, const auto& reports) {
                     daemon_.handle_watchdog_output(status, reports);
                   }}),
        daemon_(environment, id, options, clock_, watchdog_) {
    daemon_.set_min_lease(get_min_lease(device_countdown));
  }

  // Starts whatever is down. Each boot draws a clock rate at one of the drift bounds, or exact.
  void start_processes() {
    if (!std::exchange(has_power_, true)) {
      Random& random = environment_.random;
      clock_ = {environment_.get_time() - random.draw_duration(1s, 100s),
                random.draw_element<std::int64_t>({-1000, 0, 1000})};
    }
    if (!watchdog_.get_thread().is_alive()) {
      watchdog_.start_process();
      daemon_.handle_watchdog_reconnect();
    }
    if (daemon_.find_node() == nullptr) {
      daemon_.start_process();
    }
  }

  void cut_power() {
    has_power_ = false;
    daemon_.kill_process();
    daemon_.erase_runtime_directory();
    watchdog_.cut_power();
  }

  void kill_watchdog() {
    watchdog_.kill_process();
    daemon_.handle_watchdog_reconnect();
  }

  bool is_recovered() const {
    return daemon_.find_node() != nullptr && !daemon_.find_node()->get_raft().is_recovering();
  }
  SimulatedWatchdog& get_watchdog() { return watchdog_; }
  SimulatedDaemon& get_daemon() { return daemon_; }

 private:
  Environment& environment_;
  DriftingClock clock_;
  SimulatedWatchdog watchdog_;
  SimulatedDaemon daemon_;
  bool has_power_ = false;
};

}  // namespace qfence
