#include "libvirt/proxy/qmp_proxy.h"

#include <sys/signalfd.h>

#include <array>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/signals.h"
#include "base/os/threads.h"
#include "libvirt/supervisor/libvirt_call.h"

namespace qfence {
namespace {

constexpr int kLeaseSignal = SIGUSR2;

int get_poll_timeout_ms(MonotonicTime deadline) {
  return deadline == MonotonicTime::max()
             ? -1
             : static_cast<int>(std::max<std::int64_t>(
                   0, to_milliseconds(deadline - read_monotonic_time()) + 1));
}

}  // namespace

QmpProxy::QmpProxy(const LibvirtDriverOptions& options)
    : options_(options),
      lease_signals_(open_signal_descriptor({kLeaseSignal})),
      status_(std::make_shared<DiskOperationStatus>()) {
  start_thread("qmp-proxy", [this] { run_loop(); }).detach();
}

template <typename Value>
Value QmpProxy::call_on_thread(const std::function<Value()>& function) {
  const auto result = std::make_shared<std::promise<Value>>();
  tasks_.post_task([result, &function] { result->set_value(function()); });
  return result->get_future().get();
}

void QmpProxy::intercept_next_start() {
  call_on_thread<bool>([this] {
    if (Result<FileDescriptor> lease =
            lease_status_file(options_.pid_directory, options_.name, kLeaseSignal)) {
      lease_ = std::move(*lease);
    }
    return lease_.is_open();
  });
}

Status QmpProxy::intercept_process(pid_t pid) {
  return call_on_thread<Status>([this, pid] {
    lease_ = {};
    return monitor_ ? Status() : replace_socket(pid);
  });
}

Status QmpProxy::restore_monitor() {
  return call_on_thread<Status>([this]() -> Status {
    if (monitor_ && !is_restored_) {
      QFENCE_RETURN_IF_ERROR(monitor_->restore_socket());
      is_restored_ = true;
      machine_.set_enabled(false);
    }
    return Status();
  });
}

std::shared_ptr<const DiskOperationStatus> QmpProxy::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

void QmpProxy::post_input(std::function<void(DiskOperationMachine&)> input) {
  tasks_.post_task([this, input = std::move(input)] { input(machine_); });
}

bool QmpProxy::lock_disks(std::uint64_t sequence) {
  return call_on_thread<bool>([this, sequence] { return machine_.lock_disks(sequence); });
}

Result<QmpValue> QmpProxy::execute_command(const std::string& name, const QmpValue& arguments) {
  const auto promise = std::make_shared<std::promise<QmpValue>>();
  post_input([&, promise](DiskOperationMachine& machine) {
    machine.execute_command(name, arguments, [this, promise](const QmpValue& reply) {
      publish_status();  // The caller may ask for the events that have preceded the reply.
      promise->set_value(reply);
    });
  });
  const QmpValue reply = promise->get_future().get();
  if (!reply.contains("return")) {
    return make_error(ErrorCode::kSystem, "QEMU refused {}: {}", name,
                      get_text(get_member(reply, "error"), "desc"));
  }
  return reply["return"];
}

void QmpProxy::run_loop() {
  for (MonotonicTime deadline = MonotonicTime::max();;) {
    // Like QEMU, this serves one client at a time.
    const int listener = monitor_ && !client_.is_open() ? monitor_->get_descriptor() : -1;
    std::array requests{pollfd{tasks_.get_descriptor(), POLLIN, 0},
                        pollfd{lease_.is_open() ? lease_signals_.get() : -1, POLLIN, 0},
                        pollfd{listener, POLLIN, 0}, client_.get_poll_request(),
                        qemu_.get_poll_request()};
    ::poll(requests.data(), requests.size(), get_poll_timeout_ms(deadline));
    const auto& [tasks, lease, connection, client, qemu] = requests;
    if (tasks.revents != 0) {
      tasks_.run_tasks();
    }
    if (lease.revents != 0) {
      handle_lease_break();
    }
    if (client.revents != 0) {
      receive_from_client();
    }
    if (qemu.revents != 0) {
      receive_from_qemu();
    }
    if (connection.revents != 0 || (is_restored_ && monitor_ && !client_.is_open())) {
      accept_client();
    }
    deadline = machine_.advance(read_monotonic_time());
    // The supervisor must know of a switch before libvirtd can save its result.
    publish_status();
    QmpOutput output = machine_.take_output();
    qemu_.send_lines(std::move(output.to_qemu));
    client_.send_lines(std::move(output.to_client));
  }
}

Status QmpProxy::replace_socket(pid_t pid) {
  cpu_properties_.set_qemu(pid);
  return MonitorSocket::replace_socket(pid).map([this](MonitorSocket monitor) {
    monitor_ = std::move(monitor);
    is_in_use_ = true;
  });
}

void QmpProxy::handle_lease_break() {
  constexpr std::size_t kMaxPidBytes = 32;
  signalfd_siginfo signal{};
  std::ignore = ::read(lease_signals_.get(), &signal, sizeof(signal));
  if (const Result<std::string> pid =
          read_file(options_.pid_directory / (options_.name + ".pid"), kMaxPidBytes)) {
    std::ignore = replace_socket(std::atoi(pid->c_str()));  // intercept_process() repeats it.
  }
  lease_ = {};
}

void QmpProxy::accept_client() {
  if (!monitor_) {
    return;
  }
  client_ = QmpSocket(monitor_->accept_client());
  if (client_.is_open()) {
    machine_.handle_connect();
    if (!qemu_.is_open()) {
      qemu_ = QmpSocket(monitor_->connect_to_qemu());
    }
  }
  // QEMU has exited, or now accepts the next libvirtd.
  if (client_.is_open() ? !qemu_.is_open() : is_restored_) {
    client_ = {};
    qemu_ = {};
    monitor_.reset();
  }
}

void QmpProxy::receive_from_client() {
  for (QmpLine& line : client_.receive_lines()) {
    machine_.handle_client_line(std::move(line));
  }
  if (!client_.is_open()) {
    machine_.handle_disconnect();
  }
}

void QmpProxy::receive_from_qemu() {
  for (QmpLine& line : qemu_.receive_lines()) {
    machine_.handle_qemu_line(std::move(line.text));
  }
  if (!qemu_.is_open()) {
    client_ = {};
    monitor_.reset();
  }
}

void QmpProxy::publish_status() {
  if (*status_ == machine_.get_status() && is_in_use_ == monitor_.has_value()) {
    return;
  }
  auto status = std::make_shared<const DiskOperationStatus>(machine_.get_status());
  {
    const std::scoped_lock lock(mutex_);
    status_ = std::move(status);
  }
  is_in_use_ = monitor_.has_value();
  ::kill(::getpid(), kWakeupSignal);
}

}  // namespace qfence
