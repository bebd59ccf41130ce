#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "core/agent/instance_command.h"
#include "core/agent/supervisor_messages.h"
#include "core/raft/last_persisted_state.h"
#include "core/state/resources.h"
#include "core/watchdog/watchdog_core.h"
#include "simulation/environment.h"
#include "simulation/simulated_processors.h"
#include "simulation/simulated_slot_writers.h"

namespace qfence {

// The timers of a device that resets the host `countdown` after its last keepalive. With a
// countdown of 0, those of the lab's timer, which resets it at the requested time.
WatchdogCoreConfig make_watchdog_config(Duration countdown);
// The shortest lease that this device permits. 0 for the lab's timer.
Duration get_min_lease(Duration countdown);

// The production WatchdogCore with a reset timer and VM processes. Like QEMU under a hardware
// watchdog, the VMs outlive the watchdog process, and so does the timer.
class SimulatedWatchdog {
 public:
  struct Callbacks {
    Task reset_host;
    std::function<void(const std::optional<WatchdogStatus>&, const std::vector<InstanceReport>&)>
        notify_daemon;
  };

  SimulatedWatchdog(Environment& environment, HostId host, Resources capacity,
                    Duration device_countdown, const DriftingClock& clock, Callbacks callbacks);

  void start_process();
  void kill_process();
  void pause_process(Duration duration);
  void cut_power();
  void crash_vm();
  void crash_vm(VmId vm);
  // As the supervisor does, ends the instance unless it is younger than its min_uptime_ms.
  void hang_guest(VmId vm);
  // One of the guests switches to a new overlay, and its supervisor reports the devices.
  void snapshot_guest();
  // No launch finishes meanwhile.
  void set_hypervisor_hung(bool is_hung) { is_hypervisor_hung_ = is_hung; }
  // Launches then take their time on `processors`, instead of a short random time.
  void set_processors(SimulatedProcessors* processors) { processors_ = processors; }
  void set_capacity(Resources capacity) { capacity_ = capacity; }
  SimulatedThread& get_thread() { return thread_; }
  SimulatedSlotWriters& get_slot_writers() { return slot_writers_; }

  // Messages from the daemon. They arrive also if the daemon dies meanwhile.
  void send_connect();
  void send_policy(const WatchdogPolicy& policy);
  void send_extension(const LeaseExtension& extension);
  void send_command(const InstanceCommand& command);
  void send_mark(const LastPersistedRaftState& mark);
  std::optional<LastPersistedRaftState> get_mark() const {
    return thread_.is_paused() ? std::nullopt : mark_;
  }

 private:
  using ProcessKey = std::pair<VmId, Epoch>;
  struct Process {
    std::shared_ptr<const cluster_pb::VmSpec> spec;
    Incarnation incarnation;
    TrueTime launch_time{};
    Duration min_uptime{};
    bool is_executing = false;  // It has opened its disk, and no migration has paused it.
    StoragePath path = StoragePath::kUnfiltered;
    bool is_io_drained = false;
    bool is_writing = false;
    std::uint64_t operation_count = 0;  // A newer operation cancels a transfer.
    std::uint64_t freeze_count = 0;     // A thaw cancels a freeze.
    bool follows_devices = false;
    bool awaits_image_verdict = false;
    std::vector<std::string> overlay_paths;  // Those that it created, with the active one last.
    std::uint64_t device_sequence = 0;
    BootOrder boot_order;
    InstanceReport report;  // The supervisor's latest.
  };

  MonotonicTime get_now() const { return clock_.to_local_time(environment_.get_time()); }
  void run_step();
  void set_reset_timer(std::optional<MonotonicTime> reset_time);
  void schedule_reset(TrueTime time);
  bool has_open_device() const;
  ShortLeaseBlocker find_freeze_blocker() const;
  void set_filter(bool should_close);
  void report_freeze(ProcessKey key, const Process& process);
  void check_deadline() const;
  void perform_action(const InstanceAction& action);
  void launch_process(const InstanceRequest& request);
  void launch_on_processors(ProcessKey key, const std::function<void(Process&)>& start_executing);
  void begin_boot(ProcessKey key);
  void continue_release(ProcessKey key, SupervisorDirectives::ReleaseStep step);
  void start_transfer(ProcessKey key);
  // Runs `effect` after `delay` if the process still exists.
  void schedule_effect(ProcessKey key, Duration delay, const std::function<void(Process&)>& effect);
  // Like schedule_effect, but also waits while the VM has `fault`.
  void schedule_after_fault(ProcessKey key, bool VmFault::* fault, Duration delay,
                            const std::function<void(Process&)>& effect);
  Duration draw_operation_time(Duration usual_maximum);
  void update_writing(ProcessKey key, Process& process, Duration landing_delay = {});
  void end_process(ProcessKey key, StopCause cause, const std::string& detail = "");
  void send_report(const InstanceReport& report);
  void report_phase(ProcessKey key, InstancePhase phase, StopCause cause = StopCause::kNone,
                    const std::string& detail = "");

  Environment& environment_;
  HostId host_;
  Resources capacity_;
  Duration device_countdown_;
  const DriftingClock& clock_;
  Callbacks callbacks_;
  SimulatedThread thread_;
  SimulatedSlotWriters slot_writers_;
  std::optional<WatchdogCore> core_;
  std::optional<LastPersistedRaftState> mark_;
  std::map<VmId, std::shared_ptr<const cluster_pb::VmSpec>> specs_;
  std::map<ProcessKey, Process> processes_;
  SimulatedProcessors* processors_ = nullptr;
  bool is_hypervisor_hung_ = false;
  bool has_earlier_instances_ = false;
  // The host may write past its deadline from a disarm until it acknowledges a later generation.
  std::optional<std::uint64_t> disarmed_generation_;
  // The storage filter outlives the watchdog. Here it has no effect until it is sealed.
  bool is_filter_closed_ = false;
  bool is_filter_sealed_ = false;
  std::uint64_t filter_change_count_ = 0;
  // Of guests that exited behind the filter, whose writes the kernel sends once it opens.
  std::set<Incarnation> orphan_writers_;
  TrueTime reset_time_ = TrueTime::max();
};

}  // namespace qfence
