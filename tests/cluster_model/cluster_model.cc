#include "cluster_model/cluster_model.h"

#include <stdexcept>

#include "base/check.h"
#include "core/placement/admission.h"
#include "core/placement/rebalancer.h"
#include "core/placement/speculation.h"
#include "core/state/commands.h"
#include "core/state/founding.h"
#include "core/state/readiness/readiness.h"
#include "core/state/state_delta.h"

namespace qfence {
namespace {

constexpr std::int64_t kFoundingWallTimeMs = 1'800'000'000'000;
constexpr int kMaxSettleRoundCount = 1000;
constexpr std::size_t kMaxVerifiedRecordCount = 100;  // The verification reads the whole state.

void require_success(const Status& status) {
  if (!status) {
    throw std::runtime_error(status.error().message);
  }
}

// Every test that uses the model thereby covers the state delta of its commands.
void check_delta_is_complete(ClusterState state, const cluster_pb::Entry& entry,
                             const EvaluatedEntry& evaluated) {
  const auto get_fields = [](const ApplyResult& result) {
    return std::tuple(result.status ? "" : result.status.error().message, result.revision,
                      result.events, result.changed_vms, result.changed_hosts,
                      result.has_membership_changed, result.have_settings_changed,
                      result.have_credentials_changed);
  };
  const ApplyResult result = state.apply(evaluated.state.get_revision(), entry);
  QFENCE_CHECK(get_fields(result) == get_fields(evaluated.result) &&
                   state.encode_snapshot() == evaluated.state.encode_snapshot(),
               "the state delta lacks an effect of {}", entry.ShortDebugString());
}

ClusterState found_cluster(const std::vector<cluster_pb::HostSpec>& hosts) {
  cluster_pb::Founding founding;
  founding.set_cluster_id("model");
  founding.mutable_hosts()->Assign(hosts.begin(), hosts.end());
  founding.mutable_settings()->set_lease_ms(8000);
  return make_founding_state(founding, kFoundingWallTimeMs).value();
}

}  // namespace

ClusterModel::ClusterModel(const std::vector<cluster_pb::HostSpec>& hosts)
    : ClusterModel(found_cluster(hosts)) {}

ClusterModel::ClusterModel(ClusterState founding_state) : state_(std::move(founding_state)) {
  for (const Host& host : ChunkedTable(state_.get_hosts())) {
    join_host(host.get_name());
  }
}

void ClusterModel::lower_feature_version(std::uint32_t version) {
  StateData data = state_.get_data();
  data.metadata.get_mutable().feature_version = version;
  state_ = ClusterState(std::move(data));
}

ApplyResult ClusterModel::apply_entry(cluster_pb::Entry entry) {
  entry.set_cluster_time_ms(now_ms_);
  entry.set_wall_time_ms(kFoundingWallTimeMs + now_ms_);
  const LogIndex index = state_.get_revision().get_next();
  entry.clear_state_delta();
  if (entry_observer_) {
    entry_observer_(index, entry);
  }
  if (!needs_state_delta(state_, entry)) {
    return state_.apply(index, entry);
  }
  Result<EvaluatedEntry> evaluated = evaluate_entry(state_, index, entry);
  QFENCE_CHECK(evaluated.has_value(), "{}", evaluated.error().message);
  if (state_.get_vms().size() + state_.get_data().audit_records.size() <= kMaxVerifiedRecordCount) {
    check_delta_is_complete(state_, entry, *evaluated);
  }
  state_ = std::move(evaluated->state);
  return std::move(evaluated->result);
}

ApplyResult ClusterModel::submit(const cluster_pb::Command& command,
                                 const std::string& idempotency_key) {
  cluster_pb::Entry entry;
  entry.set_actor("operator");
  entry.set_idempotency_key(idempotency_key);
  *entry.add_commands() = command;
  if (is_operator_command(command)) {
    require_success(prepare_request(state_, health_, *entry.mutable_commands(0)));
  }
  return apply_entry(std::move(entry));
}

ApplyResult ClusterModel::submit(const std::string& text, const std::string& idempotency_key) {
  return submit(parse_command(text), idempotency_key);
}

void ClusterModel::execute(const cluster_pb::Command& command) {
  require_success(submit(command).status);
}

void ClusterModel::execute(const std::string& text) { execute(parse_command(text)); }

void ClusterModel::add_vm(const std::string& name, const Resources& size, std::uint32_t priority,
                          const std::string& initial_host) {
  cluster_pb::VmSpec spec = make_vm_spec(name, size, priority);
  if (!initial_host.empty()) {
    spec.add_initial_hosts(initial_host);
  }
  execute(make_apply_command({spec}));
}

void ClusterModel::join_host(std::string_view name) {
  const Host& host = get_host(name);
  health_.unreachable_hosts.erase(host.id);
  execute(fmt::format("join {{ host: {} previous_incarnation: {} join_token: {} }}", host.id,
                      host.incarnation, ++last_join_token_));
}

void ClusterModel::revoke_host(std::string_view name) {
  require_success(submit_for_host("revoke", name, "reason: 'lease expired'").status);
}

void ClusterModel::fence_host(std::string_view name) {
  if (get_host(name).state == HostState::kOnline) {
    revoke_host(name);
  }
  require_success(submit_for_host("fenced", name).status);
}

void ClusterModel::fence_rack(std::string_view rack) {
  for (const Host& host : ChunkedTable(state_.get_hosts())) {
    if (host.spec->rack() == rack) {
      fence_host(host.get_name());
    }
  }
}

void ClusterModel::mark_host_unreachable(std::string_view name) {
  health_.unreachable_hosts.insert(get_host(name).id);
}

ApplyResult ClusterModel::submit_for_host(std::string_view operation, std::string_view name,
                                          std::string_view fields) {
  const Host& host = get_host(name);
  return submit(fmt::format("{} {{ host: {} incarnation: {} {} }}", operation, host.id,
                            host.incarnation, fields));
}

ApplyResult ClusterModel::report_instance(std::string_view host, std::string_view vm,
                                          InstancePhase phase, StopCause cause) {
  const Host& record = get_host(host);
  const VmId id = get_vm(vm).id;
  const Epoch epoch = state_.get_desired_instance(record.id, id).value().epoch;
  return submit(make_report_command(record.id, record.incarnation, {id, epoch, phase, cause}));
}

Plan ClusterModel::compute_plan() const {
  Plan plan = qfence::compute_plan(state_, health_, now_ms_, hints_);
  if (!plan.unchecked_move) {
    return plan;
  }
  const Status verdict = check_admission(state_, health_, *plan.unchecked_move);
  record_move_verdict(*plan.unchecked_move, verdict, now_ms_, plan.hints);
  return qfence::compute_plan(state_, health_, now_ms_, plan.hints);
}

void ClusterModel::apply_plan(const Plan& decisions) {
  hints_ = decisions.hints;
  cluster_pb::Entry entry;
  entry.mutable_commands()->Assign(decisions.commands.begin(), decisions.commands.end());
  require_success(apply_entry(std::move(entry)).status);
}

Plan ClusterModel::run_planner() {
  Plan result = compute_plan();
  apply_plan(result);
  return result;
}

std::size_t ClusterModel::run_agents() {
  cluster_pb::Entry entry;
  for (const Host& host : state_.get_hosts()) {
    if (health_.unreachable_hosts.contains(host.id)) {
      continue;
    }
    for (const VmId vm : *host.vm_ids) {
      const auto desired = state_.get_desired_instance(host.id, vm);
      if (desired && state_.is_report_needed(host.id, make_successful_report(vm, *desired))) {
        *entry.add_commands() =
            make_report_command(host.id, host.incarnation, make_successful_report(vm, *desired));
      }
      if (const Vm& record = *state_.find_vm(vm);
          record.is_boot_timed && record.host == host.id && record.spec->ready_check().empty() &&
          now_ms_ >= record.running_since_ms + record.spec->boot_ms() &&
          is_readiness_report_needed(state_,
                                     make_readiness_report(record, "").report_readiness())) {
        *entry.add_commands() = make_readiness_report(record, "");
      }
    }
  }
  apply_entry(entry);
  return entry.commands_size();
}

void ClusterModel::settle() {
  for (int round = 0; !run_planner().commands.empty() || run_agents() > 0; ++round) {
    if (round == kMaxSettleRoundCount) {
      throw std::runtime_error(fmt::format("the planner did not converge in {} rounds", round));
    }
  }
}

void ClusterModel::advance_time(std::int64_t duration_ms) {
  now_ms_ += duration_ms;
  apply_entry({});
}

const Vm& ClusterModel::get_vm(std::string_view name) const {
  const Vm* vm = state_.find_vm(name);
  QFENCE_CHECK(vm != nullptr, "VM {} does not exist", name);
  return *vm;
}

const Host& ClusterModel::get_host(std::string_view name) const {
  const Host* host = state_.find_host(name);
  QFENCE_CHECK(host != nullptr, "host {} does not exist", name);
  return *host;
}

std::string ClusterModel::locate_vm(std::string_view name) const {
  const Vm& vm = get_vm(name);
  return vm.state == VmState::kRunning ? state_.find_host(vm.host)->get_name()
                                       : std::string(get_state_name(vm.state));
}

}  // namespace qfence
