// The steps of a rolling maintenance. Each one is atomic with its drain or undrain, and only the
// current runner can take it, so two runners never drain two batches.

#include <algorithm>

#include "base/text.h"
#include "core/state/commands/handlers.h"
#include "core/state/roll.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::ChangeRoll;
using cluster_pb::Roll;

Status validate_runner(const std::string& runner) {
  if (runner.empty() || sanitize_text(runner, kMaxNameLength) != runner) {
    return make_error(ErrorCode::kInvalidArgument,
                      "runner must have 1 to {} printable ASCII characters", kMaxNameLength);
  }
  return {};
}

void emit_roll_event(Transaction& transaction, std::string_view text) {
  transaction.emit_event(ClusterEventKind::kSettingsChanged, fmt::format("roll {}", text));
}

void accept_failures(const ClusterState& state, Roll& roll) {
  roll.set_accepted_revision(state.get_revision().get_value());
  roll.clear_unready_vms();
  for (const Vm& vm : state.get_vms()) {
    if (vm.readiness == Readiness::kNotReady) {
      roll.add_unready_vms(vm.id.get_value());
    }
  }
}

bool is_unserviced(const Roll& roll, const Host& host) {
  return !contains_host(roll.serviced_hosts(), host);
}

// The hosts that the roll has drained, and that must return to service.
std::set<HostId> collect_drained_hosts(const ClusterState& state, const Roll& roll,
                                       bool includes_serviced) {
  std::set<HostId> ids;
  for (const Host* host : list_batch_hosts(state, roll)) {
    if (contains_host(roll.drained_hosts(), *host) &&
        (includes_serviced || is_unserviced(roll, *host))) {
      ids.insert(host->id);
    }
  }
  return ids;
}

// Returns an unserviced host of the batch that is not empty and drained, or nullptr.
const Host* find_occupied_host(const ClusterState& state, const Roll& roll) {
  const std::vector<const Host*> hosts = list_batch_hosts(state, roll);
  const auto occupied = std::ranges::find_if(hosts, [&](const Host* host) {
    return is_unserviced(roll, *host) && !(host->has_active_drain() && host->vm_ids->empty());
  });
  return occupied != hosts.end() ? *occupied : nullptr;
}

void drain_batch(Transaction& transaction, Roll& roll) {
  std::set<HostId> ids;
  std::set<HostId> new_ids;
  for (const Host* host : list_batch_hosts(transaction.get_state(), roll)) {
    if (!is_unserviced(roll, *host)) {
      continue;
    }
    if (host->state != HostState::kOnline) {
      roll.add_skipped_hosts(host->id.get_value());
      continue;
    }
    ids.insert(host->id);
    if (!host->is_drained && !contains_host(roll.drained_hosts(), *host)) {
      new_ids.insert(host->id);
      roll.add_drained_hosts(host->id.get_value());
    }
  }
  forget_earlier_drains(transaction, new_ids);
  drain_hosts(transaction, ids);
  roll.set_phase(Roll::DRAINING);
}

Status begin_service(const ClusterState& state, Roll& roll) {
  if (const Host* host = find_occupied_host(state, roll)) {
    return make_error(ErrorCode::kConflict, "host {} is not empty", host->get_name());
  }
  roll.set_service_revision(state.get_revision().get_value());
  roll.set_phase(Roll::SERVICING);
  return {};
}

Status record_service(const ClusterState& state, const ChangeRoll& command, Roll& roll) {
  for (const std::string& name : command.hosts()) {
    const Result<const Host*> host = resolve_host(state, name);
    QFENCE_RETURN_IF_ERROR(host);
    if (std::ranges::count(list_batch_hosts(state, roll), *host) == 0) {
      return make_error(ErrorCode::kConflict, "host {} is not in the current batch", name);
    }
    if (is_unserviced(roll, **host)) {
      roll.add_serviced_hosts((*host)->id.get_value());
      roll.add_reboot_revisions(roll.service_revision());
    }
  }
  return {};
}

// A recovery may need the capacity of a batch whose service has not begun.
void stop_roll(Transaction& transaction, std::string_view reason, Roll& roll) {
  roll.clear_runner();
  roll.set_stop_reason(sanitize_text(reason));
  emit_roll_event(transaction, "stopped: " + roll.stop_reason());
  if (roll.phase() == Roll::DRAINING) {
    undrain_hosts(transaction, collect_drained_hosts(transaction.get_state(), roll, false), false);
    roll.set_phase(Roll::PENDING);
  }
}

// The batch returns to service also after a failure elsewhere, which then stops the roll.
Status restore_batch(Transaction& transaction, Roll& roll) {
  const ClusterState& state = transaction.get_state();
  for (const Host* host : list_batch_hosts(state, roll)) {
    if (is_unserviced(roll, *host) || host->state != HostState::kOnline) {
      return make_error(ErrorCode::kConflict, "host {} is not serviced, or not online",
                        host->get_name());
    }
  }
  const std::optional<std::string> failure = find_roll_failure(state, roll);
  undrain_hosts(transaction, collect_drained_hosts(state, roll, true), true);
  roll.set_accepted_revision(state.get_revision().get_value());
  roll.set_phase(Roll::RESTORING);
  if (failure) {
    stop_roll(transaction, *failure, roll);
  }
  return {};
}

// A VM that could not return must not move during a later batch.
void finish_batch(Transaction& transaction, Roll& roll) {
  const ClusterState& state = transaction.get_state();
  const std::set<HostId> restored_hosts = collect_drained_hosts(state, roll, true);
  std::set<HostId> homes;
  for (const VmId id : state.get_data().drained_vm_ids.list_ids()) {
    if (const HostId home = state.find_vm(id)->drained_from;
        restored_hosts.contains(home) && !state.find_host(home)->is_drained) {
      homes.insert(home);
    }
  }
  undrain_hosts(transaction, homes, false);
  roll.set_batch_index(roll.batch_index() + 1);
  roll.set_phase(Roll::PENDING);
  roll.clear_drained_hosts();
  roll.clear_serviced_hosts();
  roll.clear_reboot_revisions();
  roll.clear_service_revision();
}

Status resume_roll(Transaction& transaction, const ChangeRoll& command, Roll& roll) {
  const ClusterState& state = transaction.get_state();
  QFENCE_RETURN_IF_ERROR(validate_runner(command.runner()));
  const auto skipped = resolve_selectors(state, {command.hosts().begin(), command.hosts().end()});
  QFENCE_RETURN_IF_ERROR(skipped);
  for (const HostId id : *skipped) {
    if (!contains_host(roll.skipped_hosts(), *state.find_host(id))) {
      roll.add_skipped_hosts(id.get_value());
    }
  }
  roll.set_runner(command.runner());
  roll.clear_stop_reason();
  if (roll.service_revision() != 0) {
    roll.set_service_revision(state.get_revision().get_value());
  }
  accept_failures(state, roll);
  if (roll.phase() == Roll::DRAINING ||
      (roll.phase() == Roll::SERVICING && find_occupied_host(state, roll) != nullptr)) {
    roll.set_phase(Roll::PENDING);
  }
  emit_roll_event(transaction, "resumed");
  return {};
}

// A host whose service may have begun stays drained.
void cancel_roll(Transaction& transaction, const Roll& roll) {
  if (roll.service_revision() == 0) {
    undrain_hosts(transaction, collect_drained_hosts(transaction.get_state(), roll, false), true);
  }
  emit_roll_event(transaction, "cancelled");
}

Status check_step(const ClusterState& state, const ChangeRoll& command, const Roll& roll) {
  if (roll.runner().empty()) {
    return make_error(ErrorCode::kConflict, "the roll has stopped: {}", roll.stop_reason());
  }
  if (command.runner() != roll.runner()) {
    return make_error(ErrorCode::kConflict, "another runner has resumed the roll");
  }
  static const std::map<ChangeRoll::Action, Roll::Phase> phases{
      {ChangeRoll::DRAIN, Roll::PENDING},
      {ChangeRoll::SERVICE, Roll::DRAINING},
      {ChangeRoll::SERVICED, Roll::SERVICING},
      {ChangeRoll::RESTORE, Roll::SERVICING},
      {ChangeRoll::FINISH, Roll::RESTORING}};
  const auto phase = phases.find(command.action());
  if (phase == phases.end()) {
    return {};
  }
  const bool is_service = command.action() == ChangeRoll::SERVICE;
  if (roll.phase() != phase->second && !(is_service && roll.phase() == Roll::SERVICING)) {
    return make_error(ErrorCode::kConflict, "action {} needs phase {}, but the roll is in phase {}",
                      ChangeRoll::Action_Name(command.action()), Roll::Phase_Name(phase->second),
                      Roll::Phase_Name(roll.phase()));
  }
  if (const auto failure = find_roll_failure(state, roll);
      failure && (is_service || roll.phase() != Roll::SERVICING)) {
    return make_error(ErrorCode::kConflict, "{}", *failure);
  }
  return {};
}

Status take_step(Transaction& transaction, const ChangeRoll& command, Roll& roll) {
  const ClusterState& state = transaction.get_state();
  QFENCE_RETURN_IF_ERROR(check_step(state, command, roll));
  switch (command.action()) {
    case ChangeRoll::DRAIN:
      drain_batch(transaction, roll);
      return {};
    case ChangeRoll::SERVICE:
      return begin_service(state, roll);
    case ChangeRoll::SERVICED:
      return record_service(state, command, roll);
    case ChangeRoll::RESTORE:
      return restore_batch(transaction, roll);
    case ChangeRoll::FINISH:
      finish_batch(transaction, roll);
      return {};
    case ChangeRoll::STOP:
      stop_roll(transaction, command.reason(), roll);
      return {};
    default:
      return make_error(ErrorCode::kInvalidArgument, "action is missing or unknown");
  }
}

}  // namespace

Status apply_command(Transaction& transaction, const cluster_pb::StartRoll& command) {
  const ClusterState& state = transaction.get_state();
  QFENCE_RETURN_IF_ERROR(validate_runner(command.runner()));
  if (const Roll* current = find_roll(state)) {
    return make_error(
        ErrorCode::kConflict,
        "another roll is unfinished, at batch {} of {}; continue it with `qfence host "
        "roll --resume`, or end it with --cancel",
        current->batch_index() + 1, current->batches_size());
  }
  const Result<std::vector<Roll::Batch>> batches = make_roll_batches(state, command);
  QFENCE_RETURN_IF_ERROR(batches);
  Roll& roll = transaction.get_data().metadata.get_mutable().roll.emplace();
  roll.set_runner(command.runner());
  roll.set_expects_reboot(command.reboot());
  roll.mutable_batches()->Assign(batches->begin(), batches->end());
  accept_failures(state, roll);
  emit_roll_event(transaction, "started");
  return {};
}

Status apply_command(Transaction& transaction, const ChangeRoll& command) {
  const Roll* current = find_roll(transaction.get_state());
  if (current == nullptr) {
    return make_error(ErrorCode::kConflict, "no roll is in progress");
  }
  std::optional<Roll> roll = *current;
  if (command.action() == ChangeRoll::CANCEL) {
    cancel_roll(transaction, *roll);
    roll.reset();
  } else {
    QFENCE_RETURN_IF_ERROR(command.action() == ChangeRoll::RESUME
                               ? resume_roll(transaction, command, *roll)
                               : take_step(transaction, command, *roll));
    if (std::cmp_equal(roll->batch_index(), roll->batches_size())) {
      emit_roll_event(transaction, "finished");
      roll.reset();
    }
  }
  transaction.get_data().metadata.get_mutable().roll = std::move(roll);
  return {};
}

}  // namespace qfence
