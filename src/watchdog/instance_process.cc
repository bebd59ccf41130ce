#include "watchdog/instance_process.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/signals.h"
#include "base/text.h"
#include "watchdog/connection_reset.h"
#include "watchdog/protocol/packet_socket.h"
#include "watchdog/transport/storage_transport.h"

namespace qfence {
namespace {

StoragePath parse_storage_path(std::string_view name) {
  const auto* const position = std::ranges::find(kStoragePathNames, name);
  return position == kStoragePathNames.end()
             ? StoragePath::kUnfiltered
             : static_cast<StoragePath>(position - kStoragePathNames.begin());
}

}  // namespace

InstanceProcess::InstanceProcess(const InstanceRequest& request, ChildProcess child,
                                 const RuntimeDirectory& directory, EventPoller& poller)
    : report_{request.vm, request.epoch},
      is_guest_(request.launch.is_guest),
      child_(std::move(child)),
      directory_(directory),
      poller_(poller) {
  poller_.add_descriptor(child_.get_socket(), EPOLLIN | EPOLLET);
  poller_.add_descriptor(child_.get_process().get_descriptor(), EPOLLIN | EPOLLET);
  if (!request.launch.input.empty()) {
    send_packet(child_.get_socket(), request.launch.input);
  }
  send_attributes(request.attributes);
}

void InstanceProcess::perform_action(const InstanceAction& action) {
  send_attributes(action.request.attributes);
  switch (action.operation) {
    case InstanceOperation::kSend:
      return send_line("send " + action.request.send_arguments);
    case InstanceOperation::kResume:
      return send_line("resume");
    case InstanceOperation::kShutDown:
      return is_guest_ ? send_line("shutdown") : send_signal(SIGKILL);
    case InstanceOperation::kKill:
      update_storage_path();
      freeze_.is_io_drained |= is_before_creation();
      return send_signal(SIGKILL);
    case InstanceOperation::kFreeze:
      return freeze_instance();
    case InstanceOperation::kBlock:
      send_line("blocked");
      return send_signal(SIGSTOP);
    case InstanceOperation::kThaw:
      return thaw_instance();
    case InstanceOperation::kUpdate:
    case InstanceOperation::kLaunch:
    case InstanceOperation::kLaunchStandby:
      return;
  }
}

bool InstanceProcess::has_descriptor(int descriptor) const {
  return descriptor == child_.get_socket() || descriptor == child_.get_process().get_descriptor() ||
         descriptor == guest_.get_descriptor() || descriptor == helper_.get_descriptor();
}

std::vector<InstanceReport> InstanceProcess::collect_reports() {
  // Sampled first, so that every line of an exited child is read below.
  const bool has_child_exited = child_.get_process().has_exited();
  std::vector<InstanceReport> reports = read_lines();
  // A change of the guest's devices causes a report, and a QEMU that crashes cannot be inspected.
  if (!reports.empty() || has_child_exited) {
    update_storage_path();
    prepare_guest_sockets();
  }
  const bool has_stopped = has_child_exited && finish_stop();
  if (!discard_writes_after_crash() || !has_stopped) {
    return reports;
  }
  const std::string exit_status = child_.collect_exit_status();
  const bool needs_detail = stop_detail_.empty() && stop_cause_ != StopCause::kMigrated;
  reports.push_back({report_.vm, report_.epoch, InstancePhase::kStopped, stop_cause_,
                     needs_detail ? exit_status : stop_detail_, report_.attributes});
  return reports;
}

std::vector<InstanceReport> InstanceProcess::read_lines() {
  std::vector<InstanceReport> reports;
  while (true) {
    FileDescriptor attachment;
    const std::string line = receive_packet(child_.get_socket(), attachment).value_or("");
    if (line.empty()) {
      return reports;
    }
    if (line.starts_with("set ") ? store_attribute(std::string_view(line).substr(4))
                                 : handle_line(line.substr(0, line.find('\n')), attachment)) {
      reports.push_back(report_);
    }
  }
}

bool InstanceProcess::finish_stop() {
  for (const Process* process : {&guest_, &helper_}) {
    if (!process->is_open()) {
      continue;
    }
    if (!process->has_exited()) {
      send_signal(SIGKILL);
      return false;
    }
    directory_.remove_guest_record(*process);
  }
  return true;
}

// A child answers only once it has attached its guest, so until then the watchdog answers for it.
void InstanceProcess::freeze_instance() {
  send_line(fmt::format("freeze {}", ++freeze_sequence_));
  update_storage_path();
  if (is_before_creation()) {
    send_signal(SIGSTOP);
    child_.get_process().send_signal(SIGSTOP);
    freeze_.is_io_drained = true;
  }
}

bool InstanceProcess::is_before_creation() const {
  return is_guest_ && !is_creating_guest_ && !guest_.is_open() &&
         (report_.phase == InstancePhase::kStarting || report_.phase == InstancePhase::kStandby);
}

// The watchdog reads the path itself, because the child may get no CPU during a freeze.
void InstanceProcess::update_storage_path() {
  if (!guest_.is_open() || (is_stopped_or_killed() && freeze_.path != StoragePath::kUnfiltered)) {
    return;
  }
  const auto guest = inspect_storage_transport(guest_.get_pid());
  const auto helper = helper_.is_open() ? inspect_storage_transport(helper_.get_pid()) : guest;
  // The id of an exited process may have been reused.
  if (guest && helper && !guest_.has_exited()) {
    freeze_.path = combine_storage_paths(guest->path, helper->path);
  }
}

void InstanceProcess::prepare_guest_sockets() {
  if (!guest_.is_open()) {
    return;
  }
  const std::vector<std::string> peers = guest_.enable_reset_on_exit();
  guest_peers_.insert(peers.begin(), peers.end());
  // QEMU still had its sockets, and opens no other, so its exit needs no search for them.
  if (last_signal_ == SIGKILL && !peers.empty()) {
    guest_peers_.clear();
  }
}

bool InstanceProcess::discard_writes_after_crash() {
  constexpr Duration kDiscardRetryInterval = 1s;
  if (guest_peers_.empty() || !guest_.has_exited()) {
    return true;
  }
  const MonotonicTime now = read_monotonic_time();
  if (discard_retry_time_ != MonotonicTime::max() && now < discard_retry_time_) {
    return false;
  }
  if (!discard_unsent_data(guest_peers_)) {
    discard_retry_time_ = now + kDiscardRetryInterval;
    return false;
  }
  guest_peers_.clear();
  discard_retry_time_ = MonotonicTime::max();
  return true;
}

void InstanceProcess::thaw_instance() {
  ++freeze_sequence_;
  freeze_.is_io_drained = false;
  send_signal(SIGCONT);
  child_.get_process().send_signal(SIGCONT);
  send_line("thaw");
}

std::optional<StoragePath> InstanceProcess::get_guest_storage_path() const {
  return is_creation_requested_ || is_creating_guest_ || guest_.is_open()
             ? std::optional(freeze_.path)
             : std::nullopt;
}

void InstanceProcess::permit_creation() {
  if (!is_stopped_or_killed() && std::exchange(is_creation_requested_, false)) {
    is_creating_guest_ = true;
    send_line("proceed");
  }
}

void InstanceProcess::repeat_stop_signal() const {
  if (last_signal_ == SIGSTOP) {
    get_vm_process().send_signal(SIGSTOP);
  }
}

void InstanceProcess::send_line(const std::string& line) const {
  send_packet(child_.get_socket(), line + "\n");
}

void InstanceProcess::send_attributes(const InstanceAttributes& attributes) {
  for (const auto& [key, value] : attributes) {
    if (std::exchange(sent_attributes_[key], value) != value) {
      send_line(fmt::format("set {} {}", key, value));
    }
  }
}

bool InstanceProcess::store_attribute(std::string_view assignment) {
  const std::size_t key_size = assignment.find(' ');
  if (key_size == std::string_view::npos || !assignment.ends_with('\n')) {
    return false;
  }
  InstanceAttributes attributes = report_.attributes;
  attributes[std::string(assignment.substr(0, key_size))] =
      assignment.substr(key_size + 1, assignment.size() - key_size - 2);
  std::size_t byte_count = 0;
  for (const auto& [key, value] : attributes) {
    byte_count += key.size() + value.size();
  }
  if (byte_count > kMaxAttributeBytes) {
    attributes = report_.attributes;
    attributes["oversized_attribute"] = assignment.substr(0, std::min<std::size_t>(key_size, 64));
  }
  return std::exchange(report_.attributes, attributes) != attributes;
}

// A child that is creating a guest stays alive: only it can learn whether libvirtd has started a
// process.
void InstanceProcess::send_signal(int signal_number) {
  last_signal_ = last_signal_ == SIGKILL ? SIGKILL : signal_number;
  prepare_guest_sockets();
  get_vm_process().send_signal(signal_number);
  if (helper_.is_open()) {
    helper_.send_signal(signal_number);
  }
  if (signal_number == SIGKILL && is_creating_guest_) {
    send_line("abort");
  } else if (signal_number == SIGKILL && is_guest_) {
    child_.get_process().send_signal(SIGKILL);
  }
}

bool InstanceProcess::handle_line(std::string_view line, FileDescriptor& /*attachment*/) {
  const std::string_view keyword = line.substr(0, line.find(' '));
  const std::string argument =
      sanitize_text(line.substr(std::min(keyword.size() + 1, line.size())));
  if (keyword == "running" || keyword == "standby") {
    stop_cause_ = StopCause::kCrashed;
    report_.phase = keyword == "running" ? InstancePhase::kRunning : InstancePhase::kStandby;
    report_.detail = argument;
    return true;
  }
  if (keyword == "send_failed") {
    report_.phase = InstancePhase::kSendFailed;
    report_.detail = argument;
    return true;
  }
  if (keyword == "migrated") {
    stop_cause_ = StopCause::kMigrated;
  } else if (keyword == "released" && is_guest_ && last_signal_ != SIGKILL) {
    stop_cause_ = StopCause::kMigrated;  // The guest continues, so no drain time applies.
    detach_processes();
  } else if (keyword == "frozen" && argument == fmt::format("{} drained", freeze_sequence_)) {
    send_signal(SIGSTOP);
    freeze_.is_io_drained = true;
  } else if (keyword == "error") {
    stop_detail_ = argument;
  } else if (keyword == "create") {
    freeze_.path = parse_storage_path(argument);
    is_creation_requested_ = true;
  } else if (keyword == "freeze_hazard") {
    freeze_hazard_ = argument;
  } else if (keyword == "helper" && is_guest_ && !helper_.is_open()) {
    if (const Status status =
            attach_process(std::atoi(argument.c_str()), helper_, helper_kill_pipe_);
        !status) {
      abort_launch(status.error());
    }
  } else if (keyword == "attach" && is_guest_ && !guest_.is_open()) {
    is_creating_guest_ = false;
    const Status status = attach_process(std::atoi(argument.c_str()), guest_, guest_kill_pipe_);
    if (status) {
      stop_cause_ = StopCause::kCrashed;  // The guest may run before the child reports that.
      update_storage_path();
      send_signal(last_signal_);
      send_line("attached");
    } else {
      abort_launch(status.error());
    }
  }
  return false;
}

void InstanceProcess::detach_processes() {
  send_signal(SIGCONT);
  for (const KillPipe* kill_pipe : {&guest_kill_pipe_, &helper_kill_pipe_}) {
    for (const FileDescriptor& pipe_end : *kill_pipe) {
      ::fcntl(pipe_end.get(), F_SETFL, 0);
    }
  }
  for (Process* process : {&guest_, &helper_}) {
    directory_.remove_guest_record(std::exchange(*process, {}));
  }
}

void InstanceProcess::abort_launch(const Error& error) {
  stop_detail_ = error.message;
  child_.get_process().send_signal(SIGKILL);
}

Status InstanceProcess::attach_process(pid_t pid, Process& process, KillPipe& kill_pipe) {
  const std::string operation = fmt::format("attach process {}", pid);
  process = Process(pid);
  if (!process.is_open()) {
    return make_errno_error(operation);
  }
  poller_.add_descriptor(process.get_descriptor(), EPOLLIN | EPOLLET);
  std::array<int, 2> pipe_ends{};
  if (!process.send_signal(0) || ::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_errno_error(operation);
  }
  kill_pipe = {FileDescriptor(pipe_ends[0]), FileDescriptor(pipe_ends[1])};
  for (const int pipe_end : pipe_ends) {
    if (!enable_kill_on_event(pipe_end, pid)) {
      return make_errno_error(operation);
    }
  }
  return directory_.add_guest_record(process);
}

}  // namespace qfence
