#include "daemon/api/change_submitter.h"

#include "base/text.h"
#include "core/placement/admission.h"
#include "core/state/request_log.h"
#include "core/state/validation.h"
#include "daemon/api/definition_checks.h"
#include "daemon/api/inventory_errors.h"
#include "daemon/api/patch_checks.h"
#include "daemon/api/request_retries.h"

namespace qfence {
namespace {

using cluster_pb::Command;

// A check takes 3 us or more for each VM. When a burst of requests begins, each host that receives
// one starts a check before any commit reveals the load.
constexpr std::size_t kMaxOptionalCheckVmCount = 10'000;

Status validate_idempotency_key(const std::string& key) {
  if (sanitize_text(key, kMaxIdempotencyKeyBytes) != key) {
    return make_error(ErrorCode::kInvalidArgument,
                      "Idempotency-Key must have at most {} printable ASCII characters",
                      kMaxIdempotencyKeyBytes);
  }
  return {};
}

// Returns whether the request would change anything.
Result<bool> simulate_request(const ClusterView& view, ChangeRequest request) {
  ClusterState copy = view.get_state();
  Command& command = request.command;
  QFENCE_RETURN_IF_ERROR(check_preconditions(copy, command, request.preconditions));
  QFENCE_RETURN_IF_ERROR(prepare_request(copy, view.get_health(), command));
  const ApplyResult result = copy.apply_speculatively(command, view.get_cluster_time_ms());
  QFENCE_RETURN_IF_ERROR(result.status);
  if (command.has_apply_vms() && result.events.empty() && result.changed_vms.empty()) {
    return false;
  }
  return check_admission(view.get_state(), view.get_health(), command).map([] { return true; });
}

// Precondition: `state` is from a linearizable read.
Status check_against_state(const ClusterState& state, const ChangeRequest& request,
                           const RouteCall& call) {
  if (request.command.has_set_rule()) {
    QFENCE_RETURN_IF_ERROR(validate_rule(request.command.set_rule().rule()));
  }
  return check_empty_fields(state, request.command, call.request.body);
}

// Whether the whole cluster is taking more than 160 requests a second. A check would then add its
// 10 ms or more to the latency of many of them.
bool is_under_load(const ApiContext& context, const ClusterState& state) {
  constexpr std::size_t kRequestCount = 16;
  constexpr Duration kWindow = 100ms;
  const auto& records = state.get_data().audit_records;
  if (records.size() < kRequestCount ||
      context.scheduler.get_time() - context.last_event_time > 1s) {
    return false;
  }
  const auto get_time_ms = [&](std::size_t age) {
    return records.read_record(records.get_slot(age)).wall_time_ms;
  };
  return std::abs(get_time_ms(0) - get_time_ms(kRequestCount - 1)) < to_milliseconds(kWindow);
}

// Whether `command` changes a single VM, and so may go without a warning check.
bool is_frequent_command(const ClusterState& state, const Command& command) {
  const auto& specs = command.apply_vms().vms();
  return command.has_enable_vm() || command.has_relocate_vm() || command.has_migrate_vm() ||
         (specs.size() == 1 && has_free_capacity(state, specs[0]));
}

bool is_refused_inventory(const Command& command, const Status& status) {
  constexpr std::array kElementErrorCodes = {ErrorCode::kInvalidArgument, ErrorCode::kNotFound,
                                             ErrorCode::kConflict, ErrorCode::kNoCapacity};
  return command.has_apply_vms() && !command.apply_vms().create_only() && !status &&
         std::ranges::count(kElementErrorCodes, status.error().code) > 0;
}

std::optional<InventoryDifference> compare_command(const ClusterState& state,
                                                   const Command& command) {
  if (command.has_apply_vms()) {
    return compare_inventory(state, command.apply_vms());
  }
  return command.has_change_vms() ? std::optional(compare_selection(state, command.change_vms()))
                                  : std::nullopt;
}

bool has_reported_effects(const Command& command) {
  return command.has_apply_vms() || command.has_change_vms() || command.has_set_rule() ||
         command.has_set_host() || command.has_undrain_host();
}

// Describes what the entry did at its position in the log, which other changes may have preceded.
void record_effects(const AppliedChange& applied, const Command& command, ChangeReceipt& receipt) {
  receipt.is_replayed = receipt.revision <= applied.before.get_revision();
  receipt.difference = compare_command(applied.before, command);
  receipt.moved_vms = list_displaced_vms(applied);
  std::ranges::move(list_undrain_warnings(applied.after, command),
                    std::back_inserter(receipt.warnings));
  if (command.undrain_host().restore()) {
    receipt.returning_vms = list_returning_vms(applied.after, command.undrain_host());
  }
}

}  // namespace

struct ChangeSubmitter::Change {
  RouteCallPointer call;
  ChangeRequest request;  // Not modified while the background thread reads it.
  ChangeReceipt receipt;
  Status status;
  int pending_step_count = 1;
};

void ChangeSubmitter::submit_command(const RouteCallPointer& call, Command command,
                                     ChangeReceipt receipt) {
  const HttpRequest& request = call->request;
  receipt.is_dry_run = find_flag(call->query, "dry_run").value_or(false);
  const auto change = std::make_shared<Change>(Change{call,
                                                      {std::move(command),
                                                       call->actor,
                                                       request.idempotency_key,
                                                       kFeatureVersion,
                                                       {call->token_hash, request.if_match}},
                                                      std::move(receipt)});
  change->request.is_observed = has_reported_effects(change->request.command);
  if (const Status status = validate_idempotency_key(request.idempotency_key); !status) {
    complete_step(change, status);
  } else if (change->receipt.is_dry_run) {
    read_state(change, &ChangeSubmitter::simulate_change);
  } else if (change->request.command.has_apply_vms() || change->request.command.has_change_vms() ||
             is_patch_command(change->request.command) ||
             has_fingerprint(*call, change->request.command)) {
    read_state(change, &ChangeSubmitter::commit_change);
  } else {
    commit_change(change);
  }
}

void ChangeSubmitter::read_state(const ChangePointer& change,
                                 void (ChangeSubmitter::*next_step)(const ChangePointer&)) {
  context_.backend.submit_read(
      context_.bind_to_api_thread([this, change, next_step](const Status& status) {
        if (!status) {
          complete_step(change, status);
          return;
        }
        if (check_change(change, *context_.backend.get_local_state())) {
          (this->*next_step)(change);
        }
      }));
}

bool ChangeSubmitter::check_change(const ChangePointer& change, const ClusterState& state) {
  const RouteCall& call = *change->call;
  Command& command = change->request.command;
  ChangeReceipt& receipt = change->receipt;
  const auto replay_outcome = [&] {
    const auto outcome = find_retry_outcome(state, call, command);
    if (!outcome || (receipt.is_dry_run && call.request.idempotency_fingerprint.empty())) {
      return false;
    }
    receipt.revision = outcome->revision;
    receipt.is_replayed = true;
    complete_step(change, outcome->status);
    return true;
  };
  const std::uint64_t request_hash = compute_request_hash(call, command);
  // A request that 0.5.0 stored has the hash of the corrected command.
  if (replay_outcome() ||
      (command.has_apply_vms() && (!correct_change(change, state) || replay_outcome()))) {
    return false;
  }
  if (!call.request.idempotency_key.empty()) {
    command.set_request_hash(request_hash);
  }
  if (const Status status = check_against_state(state, change->request, call); !status) {
    complete_step(change, status);
    return false;
  }
  if (receipt.is_dry_run) {
    receipt.revision = state.get_revision();
    receipt.difference = compare_command(state, command);
    std::ranges::move(list_undrain_warnings(state, command), std::back_inserter(receipt.warnings));
  }
  return true;
}

// The response's warnings list the corrections of the VMs' definitions.
bool ChangeSubmitter::correct_change(const ChangePointer& change, const ClusterState& state) {
  cluster_pb::ApplyVms& inventory = *change->request.command.mutable_apply_vms();
  DefinitionFindings findings =
      correct_definitions(state, context_.limits.requires_libvirt_xml, inventory);
  if (findings.errors.empty()) {
    change->receipt.warnings = std::move(findings.corrections);
  } else if (inventory.create_only() && inventory.vms_size() == 1) {
    change->call->respond(
        make_error(ErrorCode::kInvalidArgument, "{}", findings.errors.front().message));
  } else {
    change->call->respond(make_invalid_vms_response(inventory.vms_size(), findings.errors));
  }
  return findings.errors.empty();
}

void ChangeSubmitter::simulate_change(const ChangePointer& change) {
  if (const Status status = context_.analyzer.check_capacity(); !status) {
    complete_step(change, status);
    return;
  }
  if (!change->call->request.prefers_validation_only) {
    start_check(change);
  }
  context_.analyzer.run_analysis([this, change, view = context_.make_view(false)] {
    const Command& command = change->request.command;
    const Result<bool> has_effect = simulate_request(view, change->request);
    const bool needs_preview =
        has_effect.value_or(false) && !change->call->request.prefers_validation_only;
    return [this, change, status = has_effect.map([](bool) {}),
            moved_vms = needs_preview ? list_displaced_vms(view.get_state(), command)
                                      : std::vector<std::string>(),
            preview = needs_preview ? preview_change(view.get_state(), view.get_health(), command)
                                    : ChangePreview()] {
      change->receipt.moved_vms = moved_vms;
      change->receipt.preview = preview;
      complete_step(change, status);
    };
  });
}

// The check runs during the commit, and delays only the response.
void ChangeSubmitter::commit_change(const ChangePointer& change) {
  Analyzer& analyzer = context_.analyzer;
  if (const StatePointer state = context_.backend.get_local_state();
      can_reduce_headroom(*state, change->request.command)) {
    const bool is_frequent = is_frequent_command(*state, change->request.command);
    const bool is_check_optional = is_frequent && !change->call->request.prefers_headroom_check;
    change->receipt.is_check_skipped =
        !analyzer.check_capacity() ||
        ((is_frequent || change->request.command.has_change_vms()) &&
         analyzer.is_recovery_launching(*state)) ||
        (is_check_optional && (state->get_vms().size() > kMaxOptionalCheckVmCount ||
                               is_under_load(context_, *state) || !analyzer.has_spare_time()));
    if (!change->receipt.is_check_skipped) {
      start_check(change);
    }
  }
  context_.backend.submit_observed_change(
      change->request,
      context_.bind_to_api_thread(
          [this, change](const Result<LogIndex>& revision, const AppliedChangePointer& applied) {
            if (revision) {
              context_.last_event_time = context_.scheduler.get_time();
              change->receipt.revision = *revision;
              if (change->request.is_observed) {
                record_effects(*applied, change->request.command, change->receipt);
              }
            }
            complete_step(change, revision.map([](LogIndex) {}));
          }));
}

void ChangeSubmitter::start_check(const ChangePointer& change) {
  ++change->pending_step_count;
  context_.analyzer.run_analysis([this, change, view = context_.make_view(false)] {
    const Command& command = change->request.command;
    return [this, change,
            warnings = list_request_warnings(view.get_state(), view.get_health(), command)] {
      change->receipt.warnings.insert(change->receipt.warnings.end(), warnings.begin(),
                                      warnings.end());
      complete_step(change, {});
    };
  });
}

void ChangeSubmitter::send_response(const ChangePointer& change) {
  if (ChangeReceipt& receipt = change->receipt; receipt.is_replayed) {
    const Command& command = change->request.command;
    receipt = {.revision = receipt.revision, .is_replayed = true};
    if (command.has_apply_vms() || command.has_change_vms()) {
      receipt.difference.emplace();
    }
  }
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
  if (--change->pending_step_count == 0) {
    send_response(change);
  }
}

}  // namespace qfence
