#include "api/model_backend.h"

#include "core/placement/admission.h"
#include "core/state/request_log.h"
#include "security/tokens.h"

namespace qfence {
namespace {

constexpr Resources kVmSize = {1024, 1};
constexpr Resources kHostCapacity = {64 * kVmSize.memory_mib, 64 * kVmSize.vcpus};

cluster_pb::Command make_token_command(const char* name, const char* secret,
                                       cluster_pb::ApiToken::Role role) {
  cluster_pb::Command command;
  cluster_pb::ApiToken& token = *command.mutable_create_api_token()->mutable_token();
  token.set_name(name);
  token.set_secret_hash(hash_token(secret));
  token.set_role(role);
  return command;
}

}  // namespace

ModelBackend::ModelBackend(int rack_count, int hosts_per_rack, int vm_count)
    : model(make_uniform_hosts(rack_count, hosts_per_rack, kHostCapacity)) {
  model.execute(make_token_command("root", kAdminToken, cluster_pb::ApiToken::ADMIN));
  model.execute(make_token_command("viewer", kReadOnlyToken, cluster_pb::ApiToken::READ_ONLY));
  std::vector<cluster_pb::VmSpec> specs;
  for (int number = 1; number <= vm_count; ++number) {
    specs.push_back(make_vm_spec(fmt::format("vm-{}", number), kVmSize));
  }
  model.execute(make_apply_command(specs));
  model.settle();
}

void ModelBackend::submit_observed_change(ChangeRequest request, ChangeCallback done) {
  if (const auto command = std::exchange(concurrent_command, std::nullopt)) {
    model.execute(*command);
  }
  AppliedChangePointer change;
  const Result<LogIndex> revision = check_quorum().and_then([&] {
    cluster_pb::Entry entry;
    entry.set_actor(request.actor);
    entry.set_idempotency_key(request.idempotency_key);
    cluster_pb::Command& command = *entry.add_commands() = std::move(request.command);
    Status status = prepare_request(model.get_state(), model.get_health(), command);
    if (status && !find_earlier_outcome(model.get_state().get_data(), entry)) {
      status = check_preconditions(model.get_state(), command, request.preconditions).and_then([&] {
        return check_admission(model.get_state(), model.get_health(), command);
      });
    }
    return status.and_then([&] {
      const ClusterState before = model.get_state();
      ApplyResult result = model.apply_entry(std::move(entry));
      change = std::make_shared<AppliedChange>(
          AppliedChange{before, model.get_state(), result.changed_vms});
      publish_events(std::move(result.events));
      return result.status.map([&] { return result.revision; });
    });
  });
  done(revision, change);
}

void ModelBackend::submit_read(StatusCallback done) {
  if (const auto command = std::exchange(unapplied_command, std::nullopt)) {
    submit_change({*command, "admin"}, [](const Result<LogIndex>& /*revision*/) {});
  }
  done(is_behind ? make_error(ErrorCode::kNoQuorum, "this host is behind") : check_quorum());
}

void ModelBackend::accept_bare_majority(StatusCallback done) { done(check_quorum()); }

void ModelBackend::read_uncommitted_state(std::function<void(UncommittedState)> done) {
  done({.state = get_local_state(), .last_term = Term(1), .is_log_verified = true});
}

std::shared_ptr<const ClusterState> ModelBackend::get_local_state() {
  return std::make_shared<const ClusterState>(model.get_state());
}

LocalView ModelBackend::get_local_view() {
  const HostId self(model.get_state().get_next_host_id().get_value() - 1);
  return {.state = get_local_state(),
          .self = self,
          .node = {.raft = {.role = RaftRole::kLeader,
                            .term = Term(1),
                            .leader = self,
                            .is_recovering = false},
                   .is_synchronized = true},
          .cluster_time_ms = model.get_time_ms(),
          .lease = make_lease_report(),
          .watchdog = WatchdogStatus{}};
}

void ModelBackend::mark_rack_unreachable(std::string_view rack) {
  for (const Host& host : model.get_state().get_hosts()) {
    if (host.spec->rack() == rack) {
      model.mark_host_unreachable(host.get_name());
    }
  }
}

std::shared_ptr<const LeaseReport> ModelBackend::make_lease_report() {
  const std::size_t voter_count = model.get_state().get_hosts().size();
  const std::set<HostId>& unreachable_hosts = model.get_health().unreachable_hosts;
  LeaseReport report{.reached_voter_count = voter_count - unreachable_hosts.size(),
                     .needed_voter_count = voter_count / 2 + 1};
  report.time = lease_report_time;
  report.hosts.resize(model.get_state().get_next_host_id().get_value(),
                      {.min_remaining_lease = 38s, .tolerated_blackout = tolerated_blackout});
  for (const HostId id : unreachable_hosts) {
    report.hosts[id.get_value()] = {.is_unreachable = true,
                                    .estimated_fence_time = MonotonicTime(30s)};
  }
  for (const HostId id : presumed_alive_hosts) {
    report.hosts[id.get_value()].is_presumed_alive = true;
  }
  return std::make_shared<const LeaseReport>(std::move(report));
}

Status ModelBackend::check_quorum() {
  if (2 * model.get_health().unreachable_hosts.size() >= model.get_state().get_hosts().size()) {
    return make_error(ErrorCode::kNoQuorum, "this host is in a minority");
  }
  return {};
}

}  // namespace qfence
