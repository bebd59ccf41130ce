#include "libvirt/proxy/proxy_inserter.h"

#include "libvirt/proxy/libvirtd_restart.h"

namespace qfence {
namespace {

constexpr Duration kInsertionTimeout = 15s;

class ProxyInserter : public SupervisorModule {
 public:
  explicit ProxyInserter(SupervisedDomain& domain) : domain_(domain) {}

  MonotonicTime update(MonotonicTime now) override {
    if (domain_.get_operation_status().has_connected) {
      domain_.set_problem("proxy", "");
      report_adoption();
      return MonotonicTime::max();
    }
    if (!deadline_) {
      deadline_ = now + kInsertionTimeout;
      // The libvirtd of a migration's target may be about to connect.
      if (QmpProxy& proxy = domain_.get_proxy(); !proxy.is_in_use()) {
        interception_ = proxy.intercept_process(domain_.get_qemu().get_pid());
        if (interception_) {
          restart_.emplace(domain_.get_options());
        }
      }
    }
    const MonotonicTime restart_time = restart_ ? restart_->update(now) : MonotonicTime::max();
    if (interception_ && now < *deadline_) {
      return std::min(restart_time, *deadline_);
    }
    const std::string cause = restart_        ? restart_->get_blocker()
                              : interception_ ? ""
                                              : interception_.error().message;
    domain_.set_problem("proxy",
                        "its disks can change before they are stored, until libvirtd restarts" +
                            (cause.empty() ? "" : ": " + cause));
    report_adoption();
    return restart_time;
  }

 private:
  void report_adoption() {
    if (std::exchange(is_report_due_, false)) {
      ControlChannel::send_line("running");
    }
  }

  SupervisedDomain& domain_;
  bool is_report_due_ = domain_.get_options().is_adoption;
  std::optional<MonotonicTime> deadline_;
  Status interception_;
  std::optional<LibvirtdRestart> restart_;
};

}  // namespace

std::unique_ptr<SupervisorModule> make_proxy_inserter(SupervisedDomain& domain) {
  return std::make_unique<ProxyInserter>(domain);
}

}  // namespace qfence
