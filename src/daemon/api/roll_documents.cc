#include "daemon/api/roll_documents.h"

#include <algorithm>

#include "core/placement/drain_check.h"
#include "core/placement/queue.h"
#include "core/placement/roll_preview.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/readiness/readiness.h"
#include "core/state/roll.h"
#include "daemon/api/json_values.h"
#include "daemon/api/vm_readiness.h"

namespace qfence {
namespace {

using cluster_pb::Roll;

constexpr std::size_t kMaxListedReasonCount = 20;

// Collects the conditions of the roll's next step.
class RollAssessment {
 public:
  RollAssessment(const ClusterView& view, const Roll& roll)
      : view_(view), state_(view.get_state()), roll_(roll) {
    for (const Host* host : list_batch_hosts(state_, roll)) {
      batch_.insert(host->id);
      has_unserviced_host_ |= !contains_host(roll.serviced_hosts(), *host);
    }
    if (roll.phase() == Roll::SERVICING && !has_unserviced_host_) {
      add_serviced_hosts();  // They return to service whatever else has failed.
      return;
    }
    if (const auto failure = find_roll_failure(state_, roll)) {
      failures.push_back(*failure);
    }
    add_hosts_in_service();
    if (roll.phase() == Roll::SERVICING) {
      add_unserviced_hosts();
    }
    add_vms();
    if (roll.phase() == Roll::DRAINING || roll.phase() == Roll::SERVICING) {
      if (const Status status = check_majority_without_drained_hosts(state_, view.get_health());
          !status) {
        blockers.push_back(status.error().message);
      }
    }
  }

  std::vector<std::string> failures;    // Each stops the roll at once.
  std::vector<std::string> blockers;    // Each stops it unless it ends within seconds.
  std::vector<std::string> waits;       // They end by themselves.
  std::vector<std::string> unreturned;  // The VMs that stay on another host.

 private:
  // Returns an empty text for a host that has its storage and its hypervisor.
  std::string describe_host_fault(const Host& host) const {
    if (!host.has_storage || host.is_hypervisor_unresponsive) {
      return host.has_storage ? "has no responsive libvirtd" : "does not reach its storage";
    }
    for (const Datastore& datastore : get_datastores(state_).datastores) {
      const auto is_available = [&](const Host& other) {
        return other.state == HostState::kOnline &&
               find_unavailable_datastore(state_, {datastore.id}, other.id) == nullptr;
      };
      if (includes_host(datastore.spec, *host.spec) && !is_available(host) &&
          std::ranges::any_of(state_.get_hosts(), is_available)) {
        return "does not reach datastore " + datastore.spec.name();
      }
    }
    return {};
  }

  // Returns an empty text for an online host that holds its lease.
  std::string describe_absence(const Host& host) const {
    const LeaseHostReport& report = view_.get_lease_report(host);
    if (host.state != HostState::kOnline) {
      return fmt::format("is {}", get_state_name(host.state));
    }
    if (host.is_leaving || view_.get_health().unreachable_hosts.contains(host.id)) {
      return host.is_leaving ? "is shutting down" : "is silent";
    }
    return report.lacks_lease || report.is_presumed_alive ? "has no lease" : "";
  }

  static void add_host_reason(const Host& host, const std::string& text,
                              std::vector<std::string>& reasons) {
    if (!text.empty()) {
      reasons.push_back(fmt::format("host {} {}", host.get_name(), text));
    }
  }

  void add_serviced_hosts() {
    for (const HostId id : batch_) {
      const Host& host = *state_.find_host(id);
      std::string text = describe_absence(host);
      if (text.empty()) {
        text = roll_.expects_reboot() && !has_rebooted(roll_, host) ? "has not rebooted yet"
                                                                    : describe_host_fault(host);
      }
      add_host_reason(host, text, waits);
    }
  }

  // The Join after an earlier reboot must not count as the effect of the repeated work.
  void add_unserviced_hosts() {
    for (const HostId id : batch_) {
      if (const Host& host = *state_.find_host(id);
          roll_.expects_reboot() && !contains_host(roll_.serviced_hosts(), host)) {
        add_host_reason(host, describe_absence(host), waits);
      }
    }
  }

  void add_hosts_in_service() {
    for (const Host& host : state_.get_hosts()) {
      if (host.spec->is_witness() || host.is_retired || is_out_of_service(roll_, host) ||
          (host.state != HostState::kOnline && host.vm_ids->empty())) {
        continue;
      }
      if (const std::string absence = describe_absence(host); !absence.empty()) {
        add_host_reason(host, absence, waits);
      } else if (!host.is_drained) {
        add_host_reason(host, describe_host_fault(host), blockers);
      }
    }
  }

  bool is_new(const Vm& vm) const {
    return !vm.history.empty() && vm.history.back().revision > LogIndex(roll_.accepted_revision());
  }

  // A guest that survives goes from kMigrating through kStarting to kRunning.
  bool has_restarted_in_migration(const Vm& vm) const {
    bool is_migrating = false;
    for (const VmTransition& transition : vm.history) {
      if (transition.state == VmState::kMigrating || transition.state == VmState::kRunning) {
        is_migrating = transition.state == VmState::kMigrating;
      } else if (transition.state != VmState::kStarting && std::exchange(is_migrating, false) &&
                 transition.revision > LogIndex(roll_.accepted_revision()) &&
                 (transition.cause == VmCause::kCrashed ||
                  transition.cause == VmCause::kMigrationAborted ||
                  transition.cause == VmCause::kStartFailed)) {
        return true;
      }
    }
    return false;
  }

  void add_vms() {
    const bool is_draining = roll_.phase() == Roll::DRAINING;
    const bool is_restoring = roll_.phase() == Roll::RESTORING;
    BlockedMoves blocked_moves(state_, view_.get_health());
    for (const Vm& vm : state_.get_vms()) {
      const Host* home =
          batch_.contains(vm.drained_from) ? state_.find_host(vm.drained_from) : nullptr;
      if (vm.state == VmState::kError && is_new(vm)) {
        failures.push_back(describe_vm(vm));
      } else if (has_restarted_in_migration(vm)) {
        failures.push_back(
            fmt::format("the live migration of VM {} has ended in a restart", vm.get_name()));
      } else if (is_draining && (batch_.contains(vm.host) || batch_.contains(vm.target_host))) {
        add_move(vm, blocked_moves.explain_move(vm), "cannot leave its host", blockers);
      } else if (!vm.is_active()) {
        continue;
      } else if (is_restoring && home != nullptr && !home->is_drained) {
        add_move(vm, explain_blocked_return(state_, view_.get_health(), vm), "cannot return",
                 unreturned);
      } else if ((is_draining && home != nullptr) || vm.failure_id != 0 ||
                 vm.unready_failure_id != 0 ||
                 (is_restoring && batch_.contains(vm.get_assigned_host()) &&
                  vm.cause == VmCause::kReturned)) {
        add_arrival(vm);
      }
    }
  }

  void add_move(const Vm& vm, const std::optional<std::string>& obstacle, std::string_view effect,
                std::vector<std::string>& reasons) {
    if (obstacle) {
      reasons.push_back(fmt::format("VM {} {}: {}", vm.get_name(), effect, *obstacle));
    } else {
      waits.push_back(fmt::format("VM {} has yet to move", vm.get_name()));
    }
  }

  // A VM that the roll has moved, or that recovers from a failure, must run and be ready.
  void add_arrival(const Vm& vm) {
    if (vm.state == VmState::kQueued) {
      if (is_new(vm)) {
        blockers.push_back(describe_vm(vm));
      }
      return;
    }
    if (!is_guest_running(vm)) {
      waits.push_back(fmt::format("VM {} is {}", vm.get_name(), get_state_name(vm.state)));
      return;
    }
    if (!has_readiness(*vm.spec) ||
        std::ranges::binary_search(roll_.unready_vms(), vm.id.get_value())) {
      return;
    }
    if (const Readiness readiness = get_readiness(vm, view_.get_cluster_time_ms());
        readiness == Readiness::kNotReady) {
      failures.push_back(
          fmt::format("VM {} is not ready: {}", vm.get_name(), explain_unreadiness(vm)));
    } else if (readiness == Readiness::kBooting) {
      waits.push_back(fmt::format("VM {} is booting", vm.get_name()));
    }
  }

  std::string describe_vm(const Vm& vm) const {
    return fmt::format("VM {} is in state {}: {}", vm.get_name(), get_state_name(vm.state),
                       explain_vm_state(state_, view_.get_health(), vm));
  }

  const ClusterView& view_;
  const ClusterState& state_;
  const Roll& roll_;
  std::set<HostId> batch_;
  bool has_unserviced_host_ = false;
};

Json encode_reasons(std::vector<std::string> reasons) {
  const std::size_t count = reasons.size();
  reasons.resize(std::min(count, kMaxListedReasonCount));
  return {{"count", count}, {"reasons", std::move(reasons)}};
}

Json encode_roll(const ClusterView& view, const Roll& roll) {
  constexpr std::array kPhaseNames{"pending", "draining", "servicing", "restoring"};
  const auto encode_host = [&](const Host* host) {
    return Json{{"name", host->get_name()},
                {"rack", host->spec->rack()},
                {"serviced", contains_host(roll.serviced_hosts(), *host)}};
  };
  Json skipped_hosts = Json::array();
  for (const Host& host : view.get_state().get_hosts()) {
    if (contains_host(roll.skipped_hosts(), host)) {
      skipped_hosts.push_back(host.get_name());
    }
  }
  const RollAssessment assessment(view, roll);
  return {{"runner", encode_text(roll.runner())},
          {"stop_reason", encode_text(roll.stop_reason())},
          {"batch_number", roll.batch_index() + 1},
          {"batch_count", roll.batches_size()},
          {"phase", kPhaseNames.at(roll.phase())},
          {"reboot", roll.expects_reboot()},
          {"hosts", encode_array(list_batch_hosts(view.get_state(), roll), encode_host)},
          {"skipped_hosts", std::move(skipped_hosts)},
          {"failures", encode_reasons(assessment.failures)},
          {"blockers", encode_reasons(assessment.blockers)},
          {"waits", encode_reasons(assessment.waits)},
          {"unreturned", encode_reasons(assessment.unreturned)}};
}

}  // namespace

HttpResponse render_roll(const ClusterView& view) {
  const Roll* roll = find_roll(view.get_state());
  return make_read_response(view, {{"roll", roll != nullptr ? encode_roll(view, *roll) : Json()}});
}

HttpResponse render_roll_preview(const ClusterView& view, const cluster_pb::StartRoll& command) {
  const ClusterState& state = view.get_state();
  const auto previews = preview_roll(state, view.get_health(), command);
  if (!previews) {
    return make_error_response(previews.error());
  }
  const auto encode_batch = [&](const BatchPreview& batch) {
    return Json{
        {"hosts", view.list_host_names(batch.hosts)},
        {"migrated_vm_count", batch.migrated_vm_count},
        {"restarted_vms",
         encode_array(batch.restarted_vms, [&](VmId id) { return state.find_vm(id)->get_name(); })},
        {"move_time_ms", batch.move_time_ms},
        {"checked", batch.is_checked},
        {"refusal", encode_text(batch.refusal)}};
  };
  return make_read_response(view, {{"batches", encode_array(*previews, encode_batch)}});
}

}  // namespace qfence
