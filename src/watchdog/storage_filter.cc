#include "watchdog/storage_filter.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/threads.h"
#include "base/text.h"
#include "watchdog/connection_reset.h"
#include "watchdog/interface_seal.h"
#include "watchdog/protocol/packet_socket.h"
#include "watchdog/scheduling.h"

namespace qfence {
namespace {

constexpr const char* kDeadlineMapPath = "/sys/fs/bpf/qfence/deadline_ns";
constexpr const char* kDeviceProgramPath = "/sys/fs/bpf/qfence/filter_device";
constexpr std::uint32_t kDeadlineKey = 0;
// These tell a filter that a watchdog has closed from a deadline that has passed.
constexpr std::uint64_t kClosedDeadline = 1;
constexpr std::uint64_t kClosedExceptNfsDeadline = 2;
constexpr Duration kInstallTimeout = 60s;
// A sealed filter is sealed again at this interval, for new interfaces and restarted services.
constexpr Duration kResealInterval = 5s;
constexpr Duration kFilterRetryInterval = 200ms;

// Creates a cgroup below this process's, appends its pattern to `patterns`, and opens its
// cgroup.procs. A socket belongs to the cgroup of its creator, so no guest's connection is in it.
Result<FileDescriptor> create_slot_writer_cgroup(std::vector<std::string>& patterns) {
  constexpr std::string_view kPrefix = "\n0::/";
  constexpr std::ptrdiff_t kMaxLevel = 4;  // kMaxCgroupLevel of the BPF program.
  const std::string table = "\n" + read_file("/proc/self/cgroup", 1 << 16).value_or("");
  const std::size_t row_index = table.find(kPrefix);
  if (row_index == std::string::npos) {
    return make_error(ErrorCode::kConflict, "qfence-watchdog is in no cgroup of version 2");
  }
  const std::size_t path_index = row_index + kPrefix.size();
  const std::filesystem::path cgroup =
      std::filesystem::path(table.substr(path_index, table.find('\n', path_index) - path_index)) /
      "slot-writers";
  if (std::ranges::distance(cgroup) > kMaxLevel) {
    return make_error(ErrorCode::kConflict, "the cgroup {} has more than {} levels",
                      cgroup.string(), kMaxLevel);
  }
  const std::filesystem::path directory = "/sys/fs/cgroup" / cgroup;
  ::mkdir(directory.c_str(), 0755);
  FileDescriptor processes(::open((directory / "cgroup.procs").c_str(), O_WRONLY | O_CLOEXEC));
  if (!processes.is_open()) {
    return make_errno_error("create the cgroup " + directory.string());
  }
  patterns.push_back(cgroup);
  return processes;
}

}  // namespace

Result<StorageFilter> StorageFilter::install(const std::filesystem::path& script,
                                             const std::vector<std::string>& exempt_cgroups,
                                             int lock_descriptor) {
  StorageFilter filter;
  filter.arguments_ = {script, ""};
  filter.arguments_.insert(filter.arguments_.end(), exempt_cgroups.begin(), exempt_cgroups.end());
  filter.slot_writer_cgroup_ = create_slot_writer_cgroup(filter.arguments_);
  filter.lock_descriptor_ = lock_descriptor;
  Result<ChildProcess> child = filter.launch_script("install");
  QFENCE_RETURN_IF_ERROR(child);
  if (!child->get_process().wait_for_exit(kInstallTimeout)) {
    child->get_process().send_signal(SIGKILL);
    child->get_process().wait_for_exit(kInstallTimeout);
  }
  if (const std::string status = child->collect_exit_status(); !child->has_succeeded()) {
    return make_error(ErrorCode::kConflict, "{} install: {}", script.string(),
                      sanitize_text(receive_packet(child->get_socket()).value_or("") + status));
  }
  filter.deadline_map_.reset(::bpf_obj_get(kDeadlineMapPath));
  std::uint64_t deadline = 0;
  if (::bpf_map_lookup_elem(filter.deadline_map_.get(), &kDeadlineKey, &deadline) != 0) {
    return make_errno_error(fmt::format("read {}", kDeadlineMapPath));
  }
  filter.is_pinned_ = deadline == kClosedDeadline || deadline == kClosedExceptNfsDeadline;
  // At normal priority it could be preempted with a lock that the main thread or a thaw needs.
  filter.monitor_ = start_thread("watchdog-tcp", [](const std::stop_token& stop_token) {
    std::ignore = set_real_time_priority();
    monitor_back_off(stop_token);
  });
  return filter;
}

void StorageFilter::apply_output(const WatchdogOutput& output, EventPoller& poller) {
  const std::optional<MonotonicTime> block_time = output.block_time;
  // CLOCK_BOOTTIME is read first, so a stall here cannot delay the block.
  const Duration boot_time = read_clock(CLOCK_BOOTTIME);
  const MonotonicTime now = read_monotonic_time();
  const bool should_close = block_time && *block_time <= now;
  if (!should_close && (!is_closed_ || has_reached(Goal::kDisconnect))) {
    write_deadline(block_time ? (boot_time + (*block_time - now)).count() : 0);
    is_closed_ = should_restore_ = false;
    goal_ = Goal::kNone;
    return;
  }
  if (should_close) {
    write_deadline(output.passes_nfs ? kClosedExceptNfsDeadline : kClosedDeadline);
    is_closed_ = true;
  }
  should_discard_ = output.discards_writes;
  should_restore_ |= should_discard_;
  const Goal goal = should_close ? Goal::kSeal : Goal::kDisconnect;
  if (std::exchange(goal_, goal) != goal) {
    is_script_current_ = is_task_current_ = is_goal_reached_ = false;
    next_script_time_ = next_task_time_ = now;
  }
  if ((should_close || !should_restore_) && !task_.valid() && now >= next_task_time_) {
    start_task();
  }
  if ((should_close || should_restore_) && !script_ && now >= next_script_time_) {
    start_script(poller);
  }
}

bool StorageFilter::check_seal() {
  if (script_ && script_->get_process().has_exited()) {
    script_->collect_exit_status();
    if (is_script_current_) {
      should_restore_ &= goal_ != Goal::kDisconnect || !script_->has_succeeded();
      next_script_time_ =
          read_monotonic_time() + (goal_ == Goal::kSeal ? kResealInterval : kFilterRetryInterval);
    }
    script_.reset();
  }
  if (task_.valid() && task_.wait_for(0s) == std::future_status::ready) {
    if (const Status status = task_.get(); is_task_current_) {
      is_goal_reached_ |= status.has_value();
      next_task_time_ =
          read_monotonic_time() + (is_goal_reached_ ? kResealInterval : kFilterRetryInterval);
    }
  }
  return has_reached(Goal::kSeal);
}

Result<ChildProcess> StorageFilter::launch_script(const std::string& command) const {
  std::vector<std::string> arguments = arguments_;
  arguments[1] = command;
  return ChildProcess::launch(arguments, lock_descriptor_);
}

// A loaded host can need over a second to start one process, while the reset counts down or the
// guests wait for their storage.
void StorageFilter::start_task() {
  is_task_current_ = true;
  task_ = run_real_time_task("watchdog-filter", [goal = goal_, should_purge = !is_goal_reached_] {
    return goal == Goal::kSeal
               ? seal_interfaces(kDeviceProgramPath, should_purge).and_then(check_storage_routes)
               : reset_storage_connections();
  });
}

void StorageFilter::start_script(EventPoller& poller) {
  const char* const seal_command = should_discard_ ? "discard" : "exempt";
  if (Result<ChildProcess> child = launch_script(goal_ == Goal::kSeal ? seal_command : "restore")) {
    ::setpriority(PRIO_PROCESS, child->get_process().get_pid(), PRIO_MIN);
    script_ = std::move(*child);
    is_script_current_ = true;
    poller.add_descriptor(script_->get_process().get_descriptor(), EPOLLIN | EPOLLONESHOT);
  }
}

void StorageFilter::write_deadline(std::uint64_t boot_time_ns) const {
  const int result =
      ::bpf_map_update_elem(deadline_map_.get(), &kDeadlineKey, &boot_time_ns, BPF_ANY);
  QFENCE_CHECK(result == 0, "cannot write deadline_ns={}: errno={}", boot_time_ns, errno);
}

}  // namespace qfence
