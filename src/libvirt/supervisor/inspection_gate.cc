#include "libvirt/supervisor/inspection_gate.h"

namespace qfence {
namespace {

// The guest then runs without a record, so its successor would wait for the drain time.
constexpr Duration kInspectionTimeout = 5s;

class InspectionGate : public SupervisorModule {
 public:
  explicit InspectionGate(SupervisedDomain& domain) : domain_(domain) {}

  MonotonicTime update(MonotonicTime now) override {
    if (!domain_.get_control().get_directives().awaits_inspection() || domain_.has_run() ||
        !domain_.get_options().standby_uri.empty()) {
      domain_.set_hold("inspection", false);
      return MonotonicTime::max();
    }
    domain_.get_control().update_status(
        [](SupervisorStatus& status) { status.set_awaits_inspection(true); });
    deadline_ = std::min(deadline_, now + kInspectionTimeout);
    const bool is_held = now < deadline_;
    domain_.set_hold("inspection", is_held);
    return is_held ? deadline_ : MonotonicTime::max();
  }

 private:
  SupervisedDomain& domain_;
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace

std::unique_ptr<SupervisorModule> make_inspection_gate(SupervisedDomain& domain) {
  return std::make_unique<InspectionGate>(domain);
}

}  // namespace qfence
