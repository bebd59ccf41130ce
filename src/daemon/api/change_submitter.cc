#include "daemon/api/change_submitter.h"

#include <malloc.h>

#include "base/text.h"
#include "core/placement/admission.h"
#include "core/state/request_log.h"
#include "core/state/validation.h"
#include "daemon/api/inventory_errors.h"

namespace qfence {
namespace {

using cluster_pb::Command;

// A cached headroom of up to this age may exempt a request for one VM from the warning check.
// Requests refresh it at half this age, so under steady load none waits for it.
constexpr Duration kMaxHeadroomAge = 10s;
constexpr int kLargeInventoryVmCount = 1000;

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

Result<Warnings> simulate_command(const ClusterView& view, Command command) {
  ClusterState copy = view.get_state();
  QFENCE_RETURN_IF_ERROR(prepare_request(copy, view.get_health(), command));
  QFENCE_RETURN_IF_ERROR(copy.apply_speculatively(command, view.get_cluster_time_ms()).status);
  QFENCE_RETURN_IF_ERROR(check_admission(view.get_state(), view.get_health(), command));
  return list_request_warnings(view.get_state(), view.get_health(), command);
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
  return get_time_ms(0) - get_time_ms(kRequestCount - 1) < to_milliseconds(kWindow);
}

// Whether `command` changes a single VM, and so may go without a warning check.
bool is_frequent_command(const ClusterState& state, const Command& command) {
  const auto& specs = command.apply_vms().vms();
  return command.has_enable_vm() || command.has_relocate_vm() || command.has_migrate_vm() ||
         (specs.size() == 1 && has_free_capacity(state, specs[0]));
}

Duration get_headroom_age(const ApiContext& context) {
  const HeadroomPointer cached = context.analyzer.get_headroom();
  return cached && cached->revision >= context.events.get_inventory_revision()
             ? context.scheduler.get_time() - cached->time
             : Duration::max();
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
  ChangeRequest request;  // Not modified while the background thread reads it.
  ChangeReceipt receipt;
  Status status;
  int pending_step_count = 1;
  bool is_check_optional = false;
  std::optional<ClusterView> initial_view;  // For an optional check, which follows the commit.
  std::string encoded_inventory;  // Replaces the command of a large inventory during its commit.

  void add_warnings(const Warnings& warnings) {
    receipt.is_check_skipped = false;
    receipt.warnings.insert(receipt.warnings.end(), warnings.begin(), warnings.end());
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
  if (const Status status = validate_idempotency_key(call->request.idempotency_key); !status) {
    complete_step(change, status);
  } else if (change->receipt.is_dry_run) {
    simulate_change(change);
  } else if (change->request.command.apply_vms().vms_size() >= kLargeInventoryVmCount &&
             context_.analyzer.get_pending_count() <= 1) {
    // Each step takes several times the memory of the new VMs, and in a different malloc arena.
    run_check(change, context_.make_view(false), [this, change] {
      change->encoded_inventory = change->request.command.SerializeAsString();
      ::malloc_trim(0);
      commit_change(change, std::exchange(change->request, {}));
    });
  } else {
    start_check_if_needed(change, *state);
    commit_change(change, change->request);
  }
}

// The check delays only the response. A required one runs during the commit.
void ChangeSubmitter::start_check_if_needed(const ChangePointer& change,
                                            const ClusterState& state) {
  Analyzer& analyzer = context_.analyzer;
  const Command& command = change->request.command;
  if (!can_reduce_headroom(state, command)) {
    return;
  }
  change->is_check_optional =
      !change->call->request.prefers_headroom_check && is_frequent_command(state, command);
  if (change->is_check_optional && !is_under_load(context_, state) &&
      get_headroom_age(context_) <= kMaxHeadroomAge &&
      is_within_margin(state, analyzer.get_headroom()->headroom, command)) {
    return;
  }
  change->receipt.is_check_skipped = true;  // Until the check has ended.
  if (!change->is_check_optional) {
    add_check_step(change, context_.make_view(false));
  } else if (!is_under_load(context_, state)) {
    change->initial_view.emplace(context_.make_view(false));
  }
}

void ChangeSubmitter::add_check_step(const ChangePointer& change, ClusterView view) {
  if (context_.analyzer.check_capacity()) {
    ++change->pending_step_count;
    run_check(change, std::move(view), [this, change] { complete_step(change, {}); });
  }
}

void ChangeSubmitter::run_check(const ChangePointer& change, ClusterView view, Task done) {
  context_.analyzer.run_analysis([change, done = std::move(done), view = std::move(view)] {
    return [change, done,
            warnings = list_request_warnings(view.get_state(), view.get_health(),
                                             change->request.command)] {
      change->add_warnings(warnings);
      done();
    };
  });
}

// Load that began with this request shows only once it is committed. The refresh follows the check,
// which would otherwise wait for it.
void ChangeSubmitter::start_optional_check(const ChangePointer& change) {
  const StatePointer state = context_.backend.get_local_state();
  if (is_under_load(context_, *state)) {
    return;
  }
  if (change->initial_view && context_.analyzer.has_spare_time() &&
      context_.analyzer.get_pending_count() <= 1) {
    add_check_step(change, std::move(*change->initial_view));
  }
  if (get_headroom_age(context_) > kMaxHeadroomAge / 2) {
    context_.analyzer.refresh_headroom(state, [] {});
  }
}

void ChangeSubmitter::commit_change(const ChangePointer& change, ChangeRequest request) {
  context_.backend.submit_change(
      std::move(request),
      context_.bind_to_api_thread([this, change](const Result<LogIndex>& revision) {
        if (revision) {
          context_.last_event_time = context_.scheduler.get_time();
        } else if (!change->encoded_inventory.empty()) {
          change->request.command.ParseFromString(change->encoded_inventory);
        }
        if (revision && change->is_check_optional) {
          start_optional_check(change);
        }
        complete_step(change,
                      revision.map([&](LogIndex index) { change->receipt.revision = index; }));
      }));
}

void ChangeSubmitter::simulate_change(const ChangePointer& change) {
  context_.backend.submit_read(
      context_.bind_to_api_thread([this, change](const Status& read_status) {
        if (const Status status = read_status ? context_.analyzer.check_capacity() : read_status;
            !status) {
          complete_step(change, status);
          return;
        }
        const ClusterView view = context_.make_view(false);
        change->receipt.revision = view.get_state().get_revision();
        context_.analyzer.run_analysis([this, change, view] {
          return [this, change, warnings = simulate_command(view, change->request.command)] {
            complete_step(change, warnings.map(std::bind_front(&Change::add_warnings, change)));
          };
        });
      }));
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
  if (--change->pending_step_count == 0) {
    send_response(change);
  }
}

}  // namespace qfence
