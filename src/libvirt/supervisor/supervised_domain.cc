#include "libvirt/supervisor/supervised_domain.h"

#include "base/text.h"

namespace qfence {
namespace {

constexpr Duration kResumeRetryInterval = 100ms;
// A domain that has never run is given up after this time, so that the VM can start anew.
constexpr Duration kFirstResumeTimeout = 20s;

Status resume_unless_running(const LibvirtDomain& domain) {
  int state = VIR_DOMAIN_NOSTATE;
  virDomainGetState(domain.get(), &state, nullptr, 0);
  // libvirt refuses to resume a guest that has suspended itself.
  return state == VIR_DOMAIN_RUNNING || state == VIR_DOMAIN_PMSUSPENDED
             ? Status()
             : check_call(virDomainResume(domain.get()), "resume the domain");
}

}  // namespace

void exit_with_line(const std::string& line) {
  ControlChannel::send_line(line);
  std::_Exit(line.starts_with("error") ? EXIT_FAILURE : EXIT_SUCCESS);
}

SupervisedDomain::SupervisedDomain(const LibvirtDriverOptions& options, ControlChannel& control,
                                   QmpProxy& proxy, Process qemu, std::string stored_xml)
    : options_(options),
      control_(control),
      proxy_(proxy),
      qemu_(std::move(qemu)),
      stored_xml_(std::move(stored_xml)) {}

QmpFunction SupervisedDomain::get_monitor() const {
  return [this](const std::string& command, const nlohmann::json& arguments) {
    if (proxy_.get_status()->has_connected) {
      return proxy_.execute_command(command, arguments);
    }
    return find_domain(options_.uri, options_.name).and_then([&](const LibvirtDomain& domain) {
      return execute_qmp(domain, command, arguments);
    });
  };
}

void SupervisedDomain::set_problem(const std::string& name, const std::string& text) {
  if (text.empty()) {
    problems_.erase(name);
  } else {
    problems_[name] = text;
  }
  control_.update_status([&](SupervisorStatus& status) {
    status.mutable_condition()->set_problem(
        problems_.empty() ? "" : sanitize_text(problems_.begin()->second));
  });
}

void SupervisedDomain::set_hold(const std::string& name, bool is_held) {
  if (is_held) {
    holds_.insert(name);
  } else {
    holds_.erase(name);
  }
}

void SupervisedDomain::request_resume(bool should_report) {
  if (!has_run_) {
    qemu_.enable_reset_on_exit();  // A migration target opens its disks after it is attached.
  }
  should_resume_ = true;
  should_report_ |= should_report;
}

void SupervisedDomain::reload_status() {
  // libvirtd rewrites the same text for each command to the guest's agent.
  std::optional<std::string> text = read_status_text(options_.pid_directory, options_.name);
  operation_status_ = proxy_.get_status();
  if (!text || *text == status_text_) {
    return;
  }
  if (std::optional<DomainStatus> status = parse_domain_status(*text)) {
    status_ = std::move(*status);
    status_text_ = std::move(*text);
  }
}

MonotonicTime SupervisedDomain::continue_resume(MonotonicTime now) {
  if (const std::optional<Status> result = resumption_.take_result()) {
    handle_resume_result(*result, now);
    return now;  // A module may wait for !is_resuming().
  }
  if (!should_resume_ && !is_resuming() && !is_report_held_ &&
      std::exchange(should_report_, false)) {
    ControlChannel::send_line("running");
  }
  if (is_held() || is_resuming()) {
    return MonotonicTime::max();
  }
  if (should_resume_ && now >= retry_time_) {
    should_resume_ = false;
    resumption_.start(options_, resume_unless_running);
  }
  return should_resume_ ? retry_time_ : MonotonicTime::max();
}

void SupervisedDomain::handle_resume_result(const Status& result, MonotonicTime now) {
  if (result) {
    has_run_ = true;
    return;
  }
  first_failure_time_ = first_failure_time_.value_or(now);
  if (!has_run_ && now - *first_failure_time_ > kFirstResumeTimeout) {
    exit_with_line("error " + result.error().message);
  }
  should_resume_ = true;
  retry_time_ = now + kResumeRetryInterval;
}

}  // namespace qfence
