#include "daemon/domain_guard.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>

#include <array>
#include <csignal>
#include <set>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/process.h"
#include "base/os/task_queue.h"
#include "base/os/threads.h"
#include "daemon/log.h"
#include "formats/domain_xml/definition.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

constexpr Duration kGuardInterval = 2s;
// Until libvirtd's child has become QEMU, which needs far longer to reach the guest's first write.
constexpr Duration kExecutionPollInterval = 5ms;

// Returns the VM of which the unsupervised domain is a copy, or null.
const Vm* find_original(const ClusterState& state, const std::string& name,
                        const std::string& xml) {
  const Vm* vm = state.find_vm(name);
  for (const WritableDisk& disk : list_writable_disks(xml, name, false)) {
    vm = vm != nullptr ? vm : state.find_vm(state.get_data().disk_claims.find_conflict({}, disk));
  }
  return vm != nullptr && vm->origin != InstanceOrigin::kAdoption &&
                 (vm->is_active() || vm->host.is_set())
             ? vm
             : nullptr;
}

class DomainGuard {
 public:
  DomainGuard(HostRuntimeOptions options, CurrentStateSource get_state)
      : options_(std::move(options)), get_state_(std::move(get_state)) {}

  void run_until_stop(const std::stop_token& stop) {
    const FileDescriptor stop_event(::eventfd(0, EFD_CLOEXEC));
    const std::stop_callback wake(stop, [&] { ::eventfd_write(stop_event.get(), 1); });
    const FileDescriptor changes(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    while (!stop.stop_requested()) {
      // Repeated, because libvirtd may create the directory later.
      ::inotify_add_watch(changes.get(), options_.libvirt_pid_directory.c_str(), IN_MOVED_TO);
      wait_until_readable({changes.get(), stop_event.get()},
                          read_monotonic_time() + check_domains());
      std::array<char, 1 << 14> events{};
      std::ignore = ::read(changes.get(), events.data(), events.size());
    }
  }

 private:
  // Returns the time until the next check.
  Duration check_domains() {
    const std::shared_ptr<const ClusterState> state = get_state_();
    Duration interval = kGuardInterval;
    const std::set<pid_t> previous_pids = std::exchange(tolerated_pids_, {});
    std::error_code error;
    for (std::filesystem::directory_iterator entry(options_.libvirt_pid_directory, error);
         entry != end(entry); entry.increment(error)) {
      const std::string name = entry->path().stem();
      pugi::xml_document status;
      if (entry->path().extension() != ".xml" || has_supervisor(name) ||
          !status.load_file(entry->path().c_str())) {
        continue;
      }
      const pid_t pid = status.child("domstatus").attribute("pid").as_int();
      const std::string xml = format_node(status.child("domstatus").child("domain"));
      const Vm* vm = state ? find_original(*state, name, xml) : nullptr;
      // A domain that ran before the VM was added or enabled is no second copy until the VM runs.
      const bool is_earlier = !has_checked_ || previous_pids.contains(pid);
      if (vm == nullptr || (is_earlier && vm->state != VmState::kRunning)) {
        tolerated_pids_.insert(pid);
      } else if (!kill_copy(Process(pid), name, xml, *vm)) {
        interval = is_earlier ? interval : kExecutionPollInterval;
      }
    }
    has_checked_ = true;
    return interval;
  }

  bool has_supervisor(const std::string& name) const {
    const FileDescriptor lock(
        ::open((options_.watchdog_directory / "domains" / (name + ".lock")).c_str(),
               O_RDONLY | O_CLOEXEC));
    return lock.is_open() && ::flock(lock.get(), LOCK_SH | LOCK_NB) != 0;
  }

  // Returns false if `process` exists but is not, or not yet, the domain's QEMU.
  static bool kill_copy(const Process& process, const std::string& name, const std::string& xml,
                        const Vm& vm) {
    constexpr std::size_t kMaxCommandLineBytes = 1 << 20;
    if (!process.is_open() || process.has_exited()) {
      return true;
    }
    const std::string uuid = get_domain_uuid(xml);
    if (uuid.empty() ||
        read_file(fmt::format("/proc/{}/cmdline", process.get_pid()), kMaxCommandLineBytes)
                .value_or("")
                .find(uuid) == std::string::npos) {
      return false;
    }
    if (process.send_signal(SIGKILL)) {
      write_log(LogLevel::kWarning,
                "killed a domain that was a second copy of a VM; start and migrate it with qfence, "
                "not virsh",
                {{"domain", name}, {"vm", vm.get_name()}});
    }
    return true;
  }

  HostRuntimeOptions options_;
  CurrentStateSource get_state_;
  std::set<pid_t> tolerated_pids_;
  bool has_checked_ = false;
};

}  // namespace

std::jthread start_domain_guard(const HostRuntimeOptions& options, CurrentStateSource get_state) {
  return start_thread("domain-guard",
                      [guard = DomainGuard(options, std::move(get_state))](
                          const std::stop_token& stop) mutable { guard.run_until_stop(stop); });
}

}  // namespace qfence
