#include "daemon/api/resource_documents.h"

#include "core/placement/queue.h"
#include "core/state/commands/webhook_handlers.h"
#include "core/state/preconditions.h"
#include "core/state/probation.h"
#include "daemon/api/failover_documents.h"
#include "daemon/api/json_values.h"
#include "daemon/api/vm_formatter.h"
#include "daemon/api/vm_timeline.h"
#include "formats/domain_xml/secrets.h"
#include "formats/json/proto_json.h"

namespace qfence {
namespace {

// Json's own initializer list would build a temporary array for each field.
using Fields = Json::object_t;

Json encode_vm_spec(const Vm& vm) {
  cluster_pb::VmSpec spec = vm.get_latest_spec().make_message();
  spec.set_enabled(vm.is_enabled);
  return convert_to_json(spec);
}

Json encode_links(const ClusterView& view, const Host& host) {
  int link_index = 0;
  return encode_array(host.spec->addresses(), [&](const std::string& address) {
    return Fields{{"address", address}, {"up", view.is_link_up(host, link_index++)}};
  });
}

Json encode_host(const ClusterView& view, const Host& host) {
  const std::int64_t probation_ms =
      get_probation_end_ms(view.get_state(), host) - view.get_cluster_time_ms();
  const LeaseHostReport& report = view.get_lease_report(host);
  return Fields{{"name", host.get_name()},
                {"rack", encode_text(host.spec->rack())},
                {"labels", std::vector(host.spec->labels().begin(), host.spec->labels().end())},
                {"witness", host.spec->is_witness()},
                {"state", get_state_name(host.state)},
                {"incarnation", host.incarnation.get_value()},
                {"leader", host.id == view.get_local().node.raft.leader},
                {"silent", report.is_unreachable},
                {"draining", host.is_drained},
                {"leaving", host.is_leaving},
                {"retired", host.is_retired},
                {"quarantined", host.is_quarantined(view.get_cluster_time_ms())},
                {"probation_ms", probation_ms > 0 ? Json(probation_ms) : Json()},
                {"link_mbit_s", host.link_mbit_s != 0 ? Json(host.link_mbit_s) : Json()},
                {"storage_ok", host.has_storage},
                {"hypervisor_ok", !host.is_hypervisor_unresponsive},
                {"disarmed", view.get_state().is_disarmed()
                                 ? host.may_be_disarmed && view.has_confirmed_arming(host)
                                 : host.may_be_disarmed},
                {"memory_mib", host.capacity.memory_mib},
                {"vcpus", host.capacity.vcpus},
                {"used_memory_mib", host.reserved.memory_mib},
                {"used_vcpus", host.reserved.vcpus},
                {"vm_count", host.vm_ids->size()},
                {"lease_slack_ms", encode_milliseconds(report.min_remaining_lease)},
                {"fence_in_ms", encode_milliseconds(view.get_time_until_fence(host))},
                {"failover", encode_host_failover(view, host)},
                {"last_fence_reason",
                 encode_text(host.fences->empty() ? "" : describe_fence(host.fences->back()))},
                {"daemon_version", encode_text(*host.daemon_version)},
                {"watchdog_version", encode_text(*host.watchdog_version)},
                {"api_address", host.spec->api_address()},
                {"links", encode_links(view, host)}};
}

Json encode_named_event(std::string_view name, const ClusterEvent& event) {
  const bool is_vm_event = !event.vm.empty();
  const char* vm_type = is_readiness_event(event) ? "readiness" : "vm";
  const char* other_type = event.host.empty() ? "cluster" : "host";
  Json fields = Fields{{"revision", event.revision.get_value()},
                       {"time_ms", event.wall_time_ms},
                       {"type", is_vm_event ? vm_type : other_type},
                       {"event", name},
                       {"vm", encode_text(event.vm)},
                       {"host", encode_text(event.host)},
                       {"epoch", is_vm_event ? Json(event.epoch.get_value()) : Json()},
                       {"reason", encode_text(describe_reason(event))}};
  if (event.cause == VmCause::kDefragmented || event.cause == VmCause::kPreempted) {
    fields["displaced"] = true;
  }
  return fields;
}

Json encode_event(const ClusterEvent& event) {
  return encode_named_event(event.kind == ClusterEventKind::kVmChanged ? get_state_name(event.state)
                                                                       : get_event_name(event.kind),
                            event);
}

Json encode_history_entry(const HistoryEntry& entry) {
  return encode_named_event(entry.name, entry.event);
}

std::string format_audit_record(const AuditRecord& record) {
  Json fields = Fields{{"revision", record.revision.get_value()},
                       {"time_ms", record.wall_time_ms},
                       {"actor", record.actor},
                       {"action", fmt::format("{}{}{}", record.operation,
                                              record.subject.empty() ? "" : " ", record.subject)},
                       {"error", encode_text(redact_url_queries(std::string(record.error)))}};
  if (const Json changes = Json::parse(record.changes, nullptr, false); changes.is_object()) {
    fields.update(changes);
  }
  return dump_json(fields);
}

// Serializes one element at a time: a tree of 40,000 VMs would take several times the memory of its
// text.
template <typename Item, typename Formatter>
HttpResponse render_page(const ClusterView& view, const char* name, const Page<Item>& page,
                         Formatter format_item) {
  HttpResponse response =
      make_read_response(view, Fields{{"total_count", page.get_total_count()},
                                      {"next_cursor", encode_text(page.get_next_cursor())},
                                      {name, Json::array()}});
  std::string& body = response.body;
  const std::string suffix = body.substr(body.rfind(']'));
  body.resize(body.size() - suffix.size());
  constexpr std::size_t kReservedBytesPerItem = 400;  // Unused capacity is not resident.
  body.reserve(body.size() + kReservedBytesPerItem * page.get_items().size());
  for (const char* separator = ""; const Item* item : page.get_items()) {
    body.append(std::exchange(separator, ",")).append(format_item(*item));
  }
  body += suffix;
  return response;
}

}  // namespace

Vm redact_vm(Vm vm) {
  for (auto* spec : {&vm.spec, &vm.pending_spec}) {
    if (*spec && !(*spec)->libvirt_xml().empty()) {
      *spec = std::make_shared<const StoredSpec>(
          (*spec)->get_fields(),
          std::make_shared<const std::string>(redact_secrets((*spec)->libvirt_xml())),
          (*spec)->get_summary());
    }
  }
  return vm;
}

HttpResponse render_vm(const ClusterView& view, const Vm& vm) {
  std::vector<ImageRow> rows;
  append_image_rows(view.get_state(), vm.id, false, rows);
  const auto encode_row = std::bind_front(encode_image_row, std::cref(view.get_state()));
  return make_read_response(view, Fields{{"vm", Json::parse(VmFormatter(view).format_vm(vm))},
                                         {"spec", encode_vm_spec(vm)},
                                         {"disks", encode_array(rows, encode_row)},
                                         {"etag", compute_vm_tag(vm)}});
}

HttpResponse render_vm_explanation(const ClusterView& view, const Vm& vm) {
  const RuleSet& rule_set = view.get_state().get_rule_set();
  const auto get_rule_name = [&](std::uint32_t index) {
    return rule_set.rules[index].definition.name();
  };
  Json json = Json::parse(VmFormatter(view).format_vm(vm));
  json["reason"] = explain_vm(view, vm);
  return make_read_response(
      view, Fields{{"vm", json},
                   {"rules", encode_array(rule_set.get_rule_indexes(vm.id), get_rule_name)},
                   {"history", encode_array(list_vm_history(view, vm), encode_history_entry)}});
}

HttpResponse render_vm_list(const ClusterView& view, const Page<Vm>& page) {
  return render_page(view, "vms", page, [formatter = VmFormatter(view)](const Vm& vm) mutable {
    return formatter.format_vm(vm);
  });
}

HttpResponse render_vm_specs(const ClusterView& view, const Page<Vm>& page, bool shows_secrets) {
  return render_page(view, "vms", page, [&](const Vm& vm) {
    return dump_json(encode_vm_spec(shows_secrets ? vm : redact_vm(vm)));
  });
}

HttpResponse render_disk_list(const ClusterView& view, const Page<ImageRow>& page) {
  return render_page(view, "disks", page, [&](const ImageRow& row) {
    return dump_json(encode_image_row(view.get_state(), row));
  });
}

HttpResponse render_host(const ClusterView& view, const Host& host) {
  return make_read_response(view,
                            Fields{{"host", encode_host(view, host)}, {"offers", *host.offers}});
}

HttpResponse render_host_list(const ClusterView& view, const Page<Host>& page) {
  return render_page(view, "hosts", page,
                     [&](const Host& host) { return dump_json(encode_host(view, host)); });
}

HttpResponse render_audit_trail(const ClusterView& view, const Page<AuditRecord>& page) {
  return render_page(view, "records", page, format_audit_record);
}

HttpResponse render_settings(const ClusterView& view) {
  return make_read_response(view,
                            Fields{{"settings", convert_to_json(view.get_state().get_settings())}});
}

HttpResponse render_webhook(const ClusterView& view) {
  const cluster_pb::Webhook& webhook = view.get_state().get_data().metadata->webhook;
  const std::int64_t time_ms = webhook.delivered_wall_time_ms();
  return make_read_response(
      view, Fields{{"webhook", Fields{{"origin", encode_text(get_url_origin(webhook.url()))},
                                      {"delivered_count", webhook.delivered_count()},
                                      {"delivered_time_ms", time_ms != 0 ? Json(time_ms) : Json()},
                                      {"test_pending", webhook.test_revision() !=
                                                           webhook.notified().test_revision()},
                                      {"error", encode_text(webhook.error())}}}});
}

HttpResponse render_rules(const ClusterView& view) {
  const auto encode_rule = [](const ResolvedRule& rule) {
    Json json = convert_to_json(rule.definition);
    for (const char* name : {"vms", "hosts", "racks", "after"}) {
      json.emplace(name, Json::array());
    }
    return json;
  };
  return make_read_response(
      view, Fields{{"rules", encode_array(view.get_state().get_rule_set().rules, encode_rule)}});
}

HttpResponse render_events(const EventBatch& batch, bool is_stale) {
  return make_json_response({{"revision", batch.revision.get_value()},
                             {"stale", is_stale},
                             {"has_gap", batch.gap.has_value()},
                             {"events", encode_array(batch.events, encode_event)}});
}

std::string render_event_lines(const EventBatch& batch) {
  std::string lines;
  if (batch.gap) {
    lines = dump_json(encode_named_event("gap", *batch.gap)) + '\n';
  }
  for (const ClusterEvent& event : batch.events) {
    lines += dump_json(encode_event(event)) + '\n';
  }
  return lines;
}

}  // namespace qfence
