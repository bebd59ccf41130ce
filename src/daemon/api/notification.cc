#include "daemon/api/notification.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/text.h"
#include "core/state/checksum.h"
#include "core/state/readiness/readiness.h"
#include "daemon/api/json_values.h"
#include "daemon/api/recovery_summary.h"
#include "daemon/api/recovery_times.h"
#include "daemon/api/vm_formatter.h"
#include "daemon/api/vm_readiness.h"

namespace qfence {
namespace {

using cluster_pb::NotifiedConditions;

constexpr std::int64_t kRecoveryDeadlineMs = 120'000;
constexpr std::size_t kMaxListedVmCount = 50;

// Returns the failures that have become due for a message, and records them in `conditions`: a
// revoked host's at its fence, and any other once it takes no further VM. That can be in any order.
std::set<std::uint64_t> take_due_failures(const ClusterView& view, NotifiedConditions& conditions) {
  const ClusterState& state = view.get_state();
  const NotifiedConditions notified = conditions;
  std::set<std::uint64_t> due_ids;
  std::vector<std::uint64_t> unfenced_ids;
  for (const HostFailurePointer& failure : state.get_data().incidents.get_failures()) {
    if (failure->id() <= notified.last_failure_id() &&
        std::ranges::count(notified.unfenced_failure_ids(), failure->id()) == 0) {
      continue;
    }
    if (is_fence(*failure) ? failure->has_fenced_time_ms() || failure->is_host_removed()
                           : !is_open(*failure, view.get_cluster_time_ms())) {
      due_ids.insert(failure->id());
      conditions.set_last_failure_id(std::max(conditions.last_failure_id(), failure->id()));
    } else {
      unfenced_ids.push_back(failure->id());
    }
  }
  std::erase_if(unfenced_ids, [&](std::uint64_t id) { return id > conditions.last_failure_id(); });
  conditions.mutable_unfenced_failure_ids()->Assign(unfenced_ids.begin(), unfenced_ids.end());
  return due_ids;
}

// One event for each incident that has fences among due_ids, or without has_fences other failures.
void add_incident_events(const ClusterState& state, const std::set<std::uint64_t>& due_ids,
                         bool has_fences, Json& events) {
  for (const Incident& incident : state.get_data().incidents.list_incidents()) {
    std::set<std::string> hosts;
    std::set<std::string> racks;
    IncidentTimes times;
    const cluster_pb::HostFailure* last = nullptr;
    for (const HostFailurePointer& failure : incident) {
      if (due_ids.contains(failure->id()) && is_fence(*failure) == has_fences) {
        hosts.insert(failure->host());
        racks.insert(failure->rack());
        last = &*failure;
        times.add_failure(*failure);
      }
    }
    if (last == nullptr) {
      continue;
    }
    racks.erase("");  // Of a witness.
    const std::size_t unready_count = times.total.count_unready_vms();
    events.push_back(
        {{"type", has_fences ? "hosts_fenced" : "vms_interrupted"},
         {"text",
          fmt::format("incident {}: {} {}; {} of {} VMs run again{}",
                      incident.front()->incident_id(),
                      has_fences ? "fenced"
                                 : fmt::format("{} interrupted the VMs of", get_kind_name(*last)),
                      format_names(std::vector(hosts.begin(), hosts.end())),
                      times.total.count_running_vms(), times.total.count_vms(),
                      unready_count > 0 ? fmt::format(", {} not ready yet", unready_count) : "")},
         {"incident", incident.front()->incident_id()},
         {"kind", get_kind_name(*last)},
         {"is_planned", is_planned(*last)},
         {"reason", last->reason()},
         {"hosts", hosts},
         {"racks", racks}});
    events.back().update(encode_incident_times(times));
  }
}

// A VM that was reported stays unrecovered until it is recovered or disabled.
std::set<std::uint64_t> collect_unrecovered_vms(const ClusterView& view,
                                                const RecoverySummary& recovery,
                                                const NotifiedConditions& notified) {
  std::set<std::uint64_t> ids;
  for (const VmId id : recovery.unready_vms) {
    ids.insert(id.get_value());
  }
  for (const DownVm& down : recovery.down_vms) {
    if (down.needs_operator() || down.vm->state == VmState::kQueued ||
        down.downtime_ms > kRecoveryDeadlineMs) {
      ids.insert(down.vm->id.get_value());
    }
  }
  for (const VmId id : view.get_state().list_vm_ids(VmState::kError)) {
    ids.insert(id.get_value());
  }
  for (const std::uint64_t id : notified.unrecovered_vms()) {
    if (const Vm* vm = view.get_state().find_vm(VmId(id));
        vm != nullptr && vm->is_enabled &&
        (!is_guest_running(*vm) || vm->unready_failure_id != 0)) {
      ids.insert(id);
    }
  }
  return ids;
}

// The recovery summary omits the VMs of a failing host.
bool has_recovering_vm(const ClusterView& view, const RecoverySummary& recovery) {
  return recovery.starting_count + recovery.booting_count > 0 ||
         std::ranges::any_of(view.get_state().get_hosts(), [&](const Host& host) {
           return view.is_failing(host) && !host.vm_ids->empty();
         });
}

std::string format_vm_names(const ClusterView& view, const std::set<std::uint64_t>& ids) {
  std::vector<std::string> names;
  std::ranges::transform(ids, std::back_inserter(names), [&](std::uint64_t id) {
    return view.get_state().find_vm(VmId(id))->get_name();
  });
  return format_names(names);
}

Json encode_listed_vms(const ClusterView& view, const std::set<std::uint64_t>& ids) {
  return encode_array(ids | std::views::take(kMaxListedVmCount), [&](std::uint64_t id) {
    const Vm& vm = *view.get_state().find_vm(VmId(id));
    return Json{{"vm", vm.get_name()},
                {"state", get_state_name(vm.state)},
                {"reason", explain_vm(view, vm)}};
  });
}

// `events` has those of the new fences.
void add_vm_event(const ClusterView& view, NotifiedConditions& conditions, Json& events) {
  const RecoverySummary recovery = summarize_recovery(view);
  const std::set<std::uint64_t> ids = collect_unrecovered_vms(view, recovery, conditions);
  const bool was_pending = conditions.is_recovery_pending();
  const bool is_recovering = has_recovering_vm(view, recovery);
  conditions.set_is_recovery_pending((was_pending || !events.empty()) && is_recovering);
  const bool has_recovery_ended = was_pending && !conditions.is_recovery_pending();
  if ((is_recovering && ids.empty()) ||
      (!has_recovery_ended && std::ranges::equal(ids, conditions.unrecovered_vms()))) {
    return;
  }
  const bool has_new_vm = !std::ranges::includes(conditions.unrecovered_vms(), ids);
  conditions.mutable_unrecovered_vms()->Assign(ids.begin(), ids.end());
  events.push_back(
      {{"type", has_new_vm ? "vms_unrecovered" : "vms_recovered"},
       {"text", ids.empty() ? "no VM is down any more"
                            : "VMs that are still down: " + format_vm_names(view, ids)},
       {"down_count", ids.size()},
       {"vms", encode_listed_vms(view, ids)}});
  if (const std::optional<Incident>& incident = recovery.current_incident) {
    events.back()["incident"] = incident->front()->incident_id();
    events.back().update(encode_incident_times(compute_incident_times(*incident)));
  }
}

// A VM that was reported stays so until it is ready or disabled, or loses its check. The VMs of an
// unplanned incident are reported as unrecovered instead.
void add_readiness_event(const ClusterView& view, NotifiedConditions& conditions, Json& events) {
  std::set<std::uint64_t> ids;
  for (const Vm* vm : summarize_readiness(view).unready_vms) {
    if (vm->unready_failure_id == 0 ||
        view.get_state().get_data().incidents.is_planned_failure(vm->unready_failure_id)) {
      ids.insert(vm->id.get_value());
    }
  }
  for (const std::uint64_t id : conditions.unready_vms()) {
    if (const Vm* vm = view.get_state().find_vm(VmId(id)); vm != nullptr && vm->is_enabled &&
                                                           has_readiness(*vm->spec) &&
                                                           vm->readiness != Readiness::kReady) {
      ids.insert(id);
    }
  }
  if (std::ranges::equal(ids, conditions.unready_vms())) {
    return;
  }
  const bool has_new_vm = !std::ranges::includes(conditions.unready_vms(), ids);
  conditions.mutable_unready_vms()->Assign(ids.begin(), ids.end());
  events.push_back({{"type", has_new_vm ? "vms_not_ready" : "vms_ready"},
                    {"text", ids.empty() ? "no VM fails its ready check any more"
                                         : "VMs that are not ready: " + format_vm_names(view, ids)},
                    {"not_ready_count", ids.size()},
                    {"vms", encode_listed_vms(view, ids)}});
}

// Reports the errors that have ended before any message named their VMs.
void add_past_error_event(const ClusterState& state, const NotifiedConditions& notified,
                          NotifiedConditions& conditions, Json& events) {
  std::vector<std::string> names;
  for (const Vm& vm : state.get_vms()) {
    std::uint64_t revision = 0;
    for (const VmTransition& transition : vm.history) {
      revision = transition.state == VmState::kError ? transition.revision.get_value() : revision;
    }
    conditions.set_last_error_revision(std::max(conditions.last_error_revision(), revision));
    if (revision > notified.last_error_revision() &&
        !std::ranges::binary_search(notified.unrecovered_vms(), vm.id.get_value()) &&
        !std::ranges::binary_search(conditions.unrecovered_vms(), vm.id.get_value())) {
      names.push_back(vm.get_name());
    }
  }
  if (!names.empty()) {
    const std::string text = "VMs that were in the error state: " + format_names(names);
    names.resize(std::min(names.size(), kMaxListedVmCount));
    events.push_back({{"type", "vms_failed"}, {"text", text}, {"vm_names", names}});
  }
}

// Returns whether the headroom is lacking.
bool add_headroom_event(std::string_view domain, const std::vector<HeadroomShortfall>& shortfalls,
                        bool was_lacking, Json& events) {
  const bool is_lacking = !shortfalls.empty();
  if (is_lacking != was_lacking) {
    events.push_back(
        {{"type", is_lacking ? "headroom_lost" : "headroom_restored"},
         {"text", is_lacking ? describe_shortfall(domain, shortfalls.front())
                             : fmt::format("the loss of any one {} is survivable again", domain)},
         {"domain", domain}});
  }
  return is_lacking;
}

using VmIdList = google::protobuf::RepeatedField<std::uint64_t>;

std::vector<std::uint64_t> list_differing_vms(const VmIdList& left, const VmIdList& right) {
  std::vector<std::uint64_t> ids;
  std::ranges::set_symmetric_difference(left, right, std::back_inserter(ids));
  return ids;
}

// Whether a message about `current` would omit a change that the undelivered message reports.
bool omits_undelivered_change(const cluster_pb::Webhook& webhook,
                              const NotifiedConditions& current) {
  const NotifiedConditions& notified = webhook.notified();
  const NotifiedConditions& undelivered = webhook.undelivered_conditions();
  const auto is_reverted = [&](bool (NotifiedConditions::*get_flag)() const) {
    return (undelivered.*get_flag)() != (notified.*get_flag)() &&
           (current.*get_flag)() == (notified.*get_flag)();
  };
  const auto omits_vm = [&](const VmIdList& (NotifiedConditions::*get_ids)() const) {
    return !std::ranges::includes(
        list_differing_vms((notified.*get_ids)(), (current.*get_ids)()),
        list_differing_vms((notified.*get_ids)(), (undelivered.*get_ids)()));
  };
  return !webhook.undelivered_body().empty() &&
         (is_reverted(&NotifiedConditions::lacks_host_headroom) ||
          is_reverted(&NotifiedConditions::lacks_rack_headroom) ||
          omits_vm(&NotifiedConditions::unrecovered_vms) ||
          omits_vm(&NotifiedConditions::unready_vms));
}

}  // namespace

bool is_fence_scheduled(const ClusterView& view) {
  return std::ranges::any_of(view.get_state().get_hosts(), [&](const Host& host) {
    return view.get_time_until_fence(host) > Duration::zero();
  });
}

bool is_recovery_in_progress(const ClusterView& view) {
  return std::ranges::any_of(view.get_state().get_hosts(),
                             [&](const Host& host) { return view.is_failing(host); }) ||
         summarize_recovery(view).starting_count > 0;
}

std::optional<Notification> compose_notification(const ClusterView& view,
                                                 const Headroom* headroom) {
  const ClusterState& state = view.get_state();
  const cluster_pb::Webhook& webhook = state.get_data().metadata->webhook;
  NotifiedConditions conditions = webhook.notified();
  Json events = Json::array();
  const std::set<std::uint64_t> due_ids = take_due_failures(view, conditions);
  add_incident_events(state, due_ids, true, events);
  add_vm_event(view, conditions, events);
  add_incident_events(state, due_ids, false, events);
  add_readiness_event(view, conditions, events);
  add_past_error_event(state, webhook.notified(), conditions, events);
  if (headroom != nullptr) {
    conditions.set_lacks_host_headroom(add_headroom_event(
        "host", headroom->host_shortfalls, conditions.lacks_host_headroom(), events));
    conditions.set_lacks_rack_headroom(add_headroom_event(
        "rack", headroom->rack_shortfalls, conditions.lacks_rack_headroom(), events));
  }
  if (conditions.test_revision() != webhook.test_revision()) {
    conditions.set_test_revision(webhook.test_revision());
    events.push_back({{"type", "test"}, {"text", "this is a test of the webhook"}});
  }
  if (omits_undelivered_change(webhook, conditions)) {
    return Notification{webhook.undelivered_conditions(), webhook.undelivered_body()};
  }
  if (events.empty()) {
    if (webhook.error().empty()) {
      return std::nullopt;
    }
    // Below feature version 2 the failed message is not stored, and only a delivery ends the error.
    events.push_back({{"type", "test"}, {"text", "an earlier message was not delivered"}});
  }
  std::vector<std::string> texts;
  for (const Json& event : events) {
    texts.push_back(event.at("text"));
  }
  return Notification{
      conditions,
      dump_json({{"id", fmt::format("{}-{}-{:08x}", state.get_cluster_id(),
                                    webhook.delivered_count() + 1, compute_checksum(conditions))},
                 {"cluster", state.get_cluster_name()},
                 {"time_ms", view.get_wall_time_ms()},
                 {"text", fmt::format("qfence cluster {}: {}", state.get_cluster_name(),
                                      fmt::join(texts, ". "))},
                 {"events", std::move(events)}})};
}

}  // namespace qfence
