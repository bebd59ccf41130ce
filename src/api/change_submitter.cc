#include "api/change_submitter.h"

#include "api/inventory_errors.h"
#include "base/text.h"
#include "cluster/request_log.h"
#include "cluster/validation.h"

namespace qfence {
namespace {

using cluster_pb::Command;

// A cached headroom of up to this age may exempt a request for one VM from the warning check.
// Requests refresh it at half this age, so under steady load none waits for it.
constexpr Duration kMaxHeadroomAge = 10s;

using Warning = std::optional<std::string>;

Status validate_idempotency_key(const std::string& key) {
  if (sanitize_text(key, kMaxIdempotencyKeyBytes) != key) {
    return make_error(ErrorCode::kInvalidArgument,
                      "Idempotency-Key must have at most {} printable ASCII characters",
                      kMaxIdempotencyKeyBytes);
  }
  return {};
}

InventoryDifference compare_inventory(const ClusterState& state,
                                      const cluster_pb::ApplyVms& command) {
  InventoryDifference difference;
  for (const cluster_pb::VmSpec& spec : command.vms()) {
    const Vm* vm = state.find_vm(spec.name());
    if (vm == nullptr) {
      difference.added.push_back(spec.name());
      continue;
    }
    cluster_pb::VmSpec stored = fill_vm_defaults(spec);
    stored.clear_enabled();
    if ((spec.has_enabled() && spec.enabled() != vm->is_enabled) ||
        stored.SerializeAsString() != vm->get_latest_spec().SerializeAsString()) {
      difference.updated.push_back(spec.name());
    } else {
      ++difference.unchanged_count;
    }
  }
  return difference;
}

Result<Warning> check_headroom(const ClusterState& state, const HeadroomPointer& cached,
                               const Command& command) {
  if (!is_admission_check_needed(state, {}, command)) {
    return std::nullopt;
  }
  const bool is_current = cached && cached->revision == state.get_revision();
  return check_admission(state, is_current ? cached->headroom : compute_headroom(state), command);
}

Status simulate_command(const ClusterView& view, Command command) {
  ClusterState copy = view.get_state();
  QFENCE_RETURN_IF_ERROR(prepare_request(copy, view.get_health(), command));
  return copy.apply_speculatively(command, view.get_cluster_time_ms()).status;
}

// Whether the whole cluster is taking more than 160 requests a second. A check would then add its
// 10 ms or more to the latency of many of them.
bool is_under_load(const ClusterState& state, Duration time_since_last_event) {
  constexpr std::size_t kRequestCount = 16;
  constexpr Duration kWindow = 100ms;
  const StateData& data = state.get_data();
  if (data.audit_record_count < kRequestCount || time_since_last_event > 1s) {
    return false;
  }
  const auto get_time_ms = [&](std::size_t age) {
    return data.audit_records.find((data.audit_record_count - age) % kAuditCapacity)->wall_time_ms;
  };
  return get_time_ms(1) - get_time_ms(kRequestCount) < to_milliseconds(kWindow);
}

bool is_retry(const ClusterState& state, const ChangeRequest& request) {
  cluster_pb::Entry entry;
  entry.set_actor(request.actor);
  entry.set_idempotency_key(request.idempotency_key);
  *entry.add_commands() = request.command;
  return find_earlier_outcome(state.get_data(), entry).has_value();
}

Result<Warning> check_request(const ClusterView& view, const HeadroomPointer& cached,
                              const ChangeRequest& request, bool is_dry_run) {
  if (is_dry_run) {
    QFENCE_RETURN_IF_ERROR(simulate_command(view, request.command));
  } else if (is_retry(view.get_state(), request)) {
    return std::nullopt;  // It must get the first attempt's outcome, not a refusal.
  }
  return check_headroom(view.get_state(), cached, request.command);
}

bool is_refused_inventory(const Command& command, const Status& status) {
  constexpr std::array kElementErrorCodes = {ErrorCode::kInvalidArgument, ErrorCode::kNotFound,
                                             ErrorCode::kConflict, ErrorCode::kNoCapacity};
  return command.has_apply_vms() && !command.apply_vms().create_only() && !status &&
         std::ranges::count(kElementErrorCodes, status.error().code) > 0;
}

}  // namespace

struct ChangeSubmitter::Change {
  RouteCallPointer call;
  ChangeRequest request;  // Never modified, because the background thread reads it.
  ChangeReceipt receipt;
  Status status;
  int pending_step_count = 1;

  void add_warning(const Result<Warning>& warning) {
    if (warning && *warning) {
      receipt.warnings.push_back(**warning);
    }
  }
};

void ChangeSubmitter::submit_command(const RouteCallPointer& call, Command command,
                                     ChangeReceipt receipt) {
  const StatePointer state = context_.backend.get_local_state();
  receipt.is_dry_run = find_flag(call->query, "dry_run").value_or(false);
  if (command.has_apply_vms()) {
    receipt.difference = compare_inventory(*state, command.apply_vms());
  }
  const auto change = std::make_shared<Change>(Change{
      call, {std::move(command), call->actor, call->request.idempotency_key}, std::move(receipt)});
  const Command& submitted = change->request.command;
  if (const Status status = validate_idempotency_key(call->request.idempotency_key); !status) {
    complete_step(change, status);
  } else if (change->receipt.is_dry_run) {
    check_then_commit(change);
  } else if (state->get_settings().admission_control() &&
             is_admission_check_needed(*state, {}, submitted)) {
    enqueue_for_admission(change);
  } else if (is_warning_check_needed(state, submitted)) {
    commit_with_warning(change, state);
  } else {
    commit_change(change);
  }
}

bool ChangeSubmitter::is_warning_check_needed(const StatePointer& state, const Command& command) {
  Analyzer& analyzer = context_.analyzer;
  if (!is_admission_check_needed(*state, {}, command) || !analyzer.check_capacity()) {
    return false;
  }
  const bool is_frequent = command.has_enable_vm() || command.has_relocate_vm() ||
                           command.has_migrate_vm() || command.apply_vms().vms_size() == 1;
  if (!is_frequent) {
    return true;
  }
  if (is_under_load(*state, context_.scheduler.get_time() - context_.last_event_time)) {
    return false;
  }
  const HeadroomPointer cached = analyzer.get_headroom();
  const Duration age = cached && cached->revision >= context_.events.get_inventory_revision()
                           ? context_.scheduler.get_time() - cached->time
                           : Duration::max();
  const bool can_analyze = analyzer.has_spare_time() && analyzer.get_pending_count() <= 1;
  if (age > kMaxHeadroomAge / 2) {
    analyzer.refresh_headroom(state, [] {});
  }
  return can_analyze &&
         (age > kMaxHeadroomAge || is_admission_check_needed(*state, cached->headroom, command));
}

// The check runs during the commit, and delays only the response.
void ChangeSubmitter::commit_with_warning(const ChangePointer& change, const StatePointer& state) {
  ++change->pending_step_count;
  context_.analyzer.run_analysis([this, change, state, cached = context_.analyzer.get_headroom()] {
    return [this, change, warning = check_headroom(*state, cached, change->request.command)] {
      change->add_warning(warning);
      complete_step(change, {});
    };
  });
  commit_change(change);
}

void ChangeSubmitter::commit_change(const ChangePointer& change) {
  context_.backend.submit_change(
      change->request,
      context_.bind_to_api_thread([this, change](const Result<LogIndex>& revision) {
        complete_step(change,
                      revision.map([&](LogIndex index) { change->receipt.revision = index; }));
      }));
}

void ChangeSubmitter::check_then_commit(const ChangePointer& change) {
  context_.backend.submit_read(context_.bind_to_api_thread([this,
                                                            change](const Status& read_status) {
    if (const Status status = read_status ? context_.analyzer.check_capacity() : read_status;
        !status) {
      complete_step(change, status);
      return;
    }
    const ClusterView view = context_.make_view(false);
    const bool is_dry_run = change->receipt.is_dry_run;
    change->receipt.revision = view.get_state().get_revision();
    context_.analyzer.run_analysis([=, this, cached = context_.analyzer.get_headroom()] {
      return [this, change, warning = check_request(view, cached, change->request, is_dry_run)] {
        handle_check_result(change, warning);
      };
    });
  }));
}

void ChangeSubmitter::handle_check_result(const ChangePointer& change,
                                          const Result<Warning>& warning) {
  change->add_warning(warning);
  if (!warning) {
    complete_step(change, tl::unexpected(warning.error()));
  } else if (change->receipt.is_dry_run) {
    complete_step(change, {});
  } else {
    commit_change(change);
  }
}

void ChangeSubmitter::enqueue_for_admission(const ChangePointer& change) {
  if (const Status status = context_.analyzer.check_capacity(admission_queue_.size()); !status) {
    complete_step(change, status);
    return;
  }
  admission_queue_.push_back(change);
  if (admission_queue_.size() == 1) {
    check_then_commit(change);
  }
}

void ChangeSubmitter::send_response(const ChangePointer& change) {
  if (!is_refused_inventory(change->request.command, change->status) ||
      !context_.analyzer.check_capacity()) {
    change->call->respond(
        change->status.map([&] { return make_change_response(change->receipt); }));
    return;
  }
  context_.analyzer.run_analysis([change, state = context_.backend.get_local_state()] {
    return [change, details = list_inventory_errors(*state, change->request.command.apply_vms())] {
      change->call->respond(make_error_response(change->status.error(), details));
    };
  });
}

void ChangeSubmitter::complete_step(const ChangePointer& change, const Status& status) {
  if (!status) {
    change->status = status;
  }
  if (--change->pending_step_count > 0) {
    return;
  }
  send_response(change);
  if (!admission_queue_.empty() && admission_queue_.front() == change) {
    admission_queue_.pop_front();
    if (!admission_queue_.empty()) {
      check_then_commit(admission_queue_.front());
    }
  }
}

}  // namespace qfence
