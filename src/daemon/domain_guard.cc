#include "daemon/domain_guard.h"

#include <sys/eventfd.h>
#include <sys/inotify.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <map>
#include <utility>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/process.h"
#include "base/os/task_queue.h"
#include "base/os/threads.h"
#include "daemon/domain_images.h"
#include "daemon/log.h"
#include "daemon/managed_domains.h"
#include "daemon/version_2_disk_list.h"
#include "formats/domain_xml/definition.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

constexpr Duration kGuardInterval = 2s;
constexpr Duration kListInterval = 100ms;
constexpr Duration kReadPollInterval = 20ms;
// The share of one core that encoding the list may take in a large cluster is the inverse of this.
constexpr int kListIdleFactor = 100;
// Until libvirtd's child has become QEMU, which needs far longer to reach the guest's first write.
constexpr Duration kExecutionPollInterval = 5ms;

class DomainGuard {
 public:
  DomainGuard(HostRuntimeOptions options, const std::filesystem::path& state_directory,
              CurrentStateSource get_state, ReadSubmitter submit_read)
      : options_(std::move(options)),
        list_path_(state_directory / kManagedDomainsFileName),
        get_state_(std::move(get_state)),
        submit_read_(std::move(submit_read)) {}

  void run_until_stop(const std::stop_token& stop) {
    const FileDescriptor stop_event(::eventfd(0, EFD_CLOEXEC));
    const std::stop_callback wake(stop, [&] { ::eventfd_write(stop_event.get(), 1); });
    const FileDescriptor changes(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    MonotonicTime check_time;
    MonotonicTime request_time;
    while (!stop.stop_requested()) {
      const bool has_changes = take_unsupervised_change(changes);
      if (const MonotonicTime now = read_monotonic_time(); now >= list_time_) {
        update_list();
      }
      if (read_monotonic_time() >= request_time) {
        answer_list_requests();
        request_time = read_monotonic_time() + (read_outcome_ ? kReadPollInterval : kListInterval);
      }
      if (has_changes || read_monotonic_time() >= check_time) {
        // Repeated, because libvirtd may create the directory later.
        ::inotify_add_watch(changes.get(), options_.libvirt_pid_directory.c_str(), IN_MOVED_TO);
        check_time = read_monotonic_time() + check_domains();
      }
      wait_until_readable({changes.get(), stop_event.get()},
                          std::min({check_time, list_time_, request_time}));
    }
  }

 private:
  enum class ReadOutcome { kPending, kSucceeded, kFailed };

  // Returns whether an event of `changes` may be the status of a domain without a supervisor.
  // libvirtd rewrites a supervised domain's status for each of its periodic queries.
  bool take_unsupervised_change(const FileDescriptor& changes) const {
    std::array<char, 1 << 14> events{};
    const ssize_t byte_count = ::read(changes.get(), events.data(), events.size());
    inotify_event event{};
    for (std::size_t offset = 0; std::cmp_less(offset, byte_count);
         offset += sizeof(event) + event.len) {
      std::memcpy(&event, &events.at(offset), sizeof(event));
      if (event.len == 0 ||
          !has_supervisor(options_,
                          std::filesystem::path(&events.at(offset + sizeof(event))).stem())) {
        return true;
      }
    }
    return false;
  }

  // Returns whether list_ is current.
  bool update_list() {
    const Duration start_cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    const std::shared_ptr<const ClusterState> state = get_state_();
    const bool is_current = state != nullptr;
    if (const auto listed = std::exchange(listed_state_, state);
        is_current && !(listed && (listed->get_revision() == state->get_revision() ||
                                   have_equal_domain_lists(*listed, *state)))) {
      const std::string previous =
          std::exchange(list_, encode_managed_domains(*state, options_.watchdog_directory));
      is_list_stored_ &= previous == list_;
      const std::string previous_disks =
          std::exchange(disks_, has_disk_list_ ? encode_version_2_disk_list(*state) : "");
      are_disks_stored_ &= previous_disks == disks_;
    }
    if (is_current && !are_disks_stored_) {
      are_disks_stored_ =
          write_file_atomically(options_.watchdog_directory / kVersion2DiskListName, disks_)
              .has_value();
    }
    if (is_current && !is_list_stored_) {
      is_list_stored_ = write_file_atomically(list_path_, list_).has_value();
    }
    const Duration cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time;
    list_time_ = read_monotonic_time() + std::max(kListInterval, kListIdleFactor * cpu_time);
    return is_current;
  }

  void answer_list_requests() {
    std::error_code error;
    if (read_outcome_ && *read_outcome_ == ReadOutcome::kPending) {
      return;
    }
    if (read_outcome_) {
      is_list_stored_ &= read_file(list_path_, kMaxManagedDomainsBytes) == list_;
    }
    if (read_outcome_ && *read_outcome_ == ReadOutcome::kSucceeded && update_list() &&
        is_list_stored_ && are_disks_stored_) {
      for (const std::filesystem::path& request : requests_) {
        std::filesystem::remove(request, error);
      }
    }
    read_outcome_.reset();
    requests_.clear();
    const std::filesystem::path directory = options_.watchdog_directory / kListRequestDirectoryName;
    std::filesystem::create_directory(directory, error);
    for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
         entry.increment(error)) {
      requests_.push_back(entry->path());
    }
    if (!requests_.empty()) {
      read_outcome_ = std::make_shared<std::atomic<ReadOutcome>>(ReadOutcome::kPending);
      submit_read_([outcome = read_outcome_](const Status& status) {
        *outcome = status ? ReadOutcome::kSucceeded : ReadOutcome::kFailed;
      });
    }
  }

  // Returns the time until the next check.
  Duration check_domains() {
    Duration interval = kGuardInterval;
    const std::map<std::string, pid_t> previous_pids = std::exchange(tolerated_pids_, {});
    std::error_code error;
    for (std::filesystem::directory_iterator entry(options_.libvirt_pid_directory, error);
         entry != end(entry); entry.increment(error)) {
      const std::string name = entry->path().stem();
      pugi::xml_document status;
      if (entry->path().extension() != ".xml") {
        continue;
      }
      // A supervisor also holds the name while it refuses to replace an unmanaged domain.
      const bool is_supervised = has_supervisor(options_, name);
      const auto previous = previous_pids.find(name);
      if ((is_supervised && has_checked_) || !status.load_file(entry->path().c_str())) {
        if (previous != previous_pids.end()) {
          tolerated_pids_.insert(*previous);
        }
        continue;
      }
      const pid_t pid = status.child("domstatus").attribute("pid").as_int();
      if (is_supervised) {
        tolerated_pids_.emplace(name, pid);
        continue;
      }
      const std::string xml = format_node(status.child("domstatus").child("domain"));
      // Read after has_supervisor(), so that it reflects the release that ended a supervisor.
      const std::shared_ptr<const ClusterState> state = update_list() ? get_state_() : nullptr;
      const bool is_earlier =
          !has_checked_ || (previous != previous_pids.end() && previous->second == pid);
      const Vm* vm = nullptr;
      if (state) {
        auto& [resolved_xml, images] = domain_images_[name];
        if (std::exchange(resolved_xml, xml) != xml || !is_earlier) {
          images = resolve_domain_images(name, xml, options_.libvirt_pid_directory);
        }
        vm = is_earlier ? find_running_original(*state, name, xml, images)
                        : state->find_vm(find_original_vm(list_, name, images,
                                                          options_.libvirt_pid_directory));
      }
      if (vm == nullptr) {
        tolerated_pids_.emplace(name, pid);
      } else if (!kill_copy(Process(pid), name, xml, *vm)) {
        interval = is_earlier ? interval : kExecutionPollInterval;
      }
    }
    std::erase_if(domain_images_,
                  [&](const auto& entry) { return !tolerated_pids_.contains(entry.first); });
    has_checked_ = true;
    return interval;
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
      write_log(
          LogLevel::kWarning,
          "killed a domain without a supervisor that has a VM's name or disk; it came from virsh, "
          "or late from an aborted migration",
          {{"domain", name}, {"vm", vm.get_name()}});
    }
    return true;
  }

  HostRuntimeOptions options_;
  std::filesystem::path list_path_;
  CurrentStateSource get_state_;
  ReadSubmitter submit_read_;
  std::vector<std::filesystem::path> requests_;  // Those that preceded the read.
  std::shared_ptr<std::atomic<ReadOutcome>> read_outcome_;
  std::shared_ptr<const ClusterState> listed_state_;
  std::string list_;  // The result of encode_managed_domains() for the last listed_state_.
  bool is_list_stored_ = false;
  bool has_disk_list_ =
      ::access((options_.watchdog_directory / kVersion2DiskListName).c_str(), F_OK) == 0;
  std::string disks_;
  bool are_disks_stored_ = !has_disk_list_;
  MonotonicTime list_time_;
  std::map<std::string, pid_t> tolerated_pids_;  // By domain name.
  // By domain name, with the XML that they are of.
  std::map<std::string, std::pair<std::string, std::vector<storage_pb::ImageFacts>>> domain_images_;
  bool has_checked_ = false;
};

}  // namespace

std::jthread start_domain_guard(const HostRuntimeOptions& options,
                                const std::filesystem::path& state_directory,
                                CurrentStateSource get_state, ReadSubmitter submit_read) {
  return start_thread(
      "domain-guard",
      [guard = DomainGuard(options, state_directory, std::move(get_state), std::move(submit_read))](
          const std::stop_token& stop) mutable { guard.run_until_stop(stop); });
}

}  // namespace qfence
