#include "core/leader/admission_check.h"

#include "core/placement/planner.h"

namespace qfence {

void AdmissionCheck::compute_verdicts(const std::function<bool()>& may_continue) {
  ClusterState current = state;
  for (Item& item : items) {
    ClusterState next = current;
    cluster_pb::Command command = *item.command;
    item.predicted_status = prepare_request(next, health, command).and_then([&] {
      return next.apply_speculatively(std::move(command), health.get_time_ms(next)).status;
    });
    item.verdict =
        item.predicted_status ? check_admission(current, health, *item.command, *cache) : Status();
    if (item.predicted_status && *item.verdict) {
      current = std::move(next);
    }
    if (!may_continue()) {
      return;
    }
  }
}

}  // namespace qfence
