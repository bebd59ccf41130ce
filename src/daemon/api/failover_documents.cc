#include "daemon/api/failover_documents.h"

#include <span>

#include "core/state/short_lease.h"
#include "daemon/api/json_values.h"
#include "daemon/api/long_lease_texts.h"

namespace qfence {
namespace {

using Fields = Json::object_t;

Fields encode_cause(const LongLeaseText& text, const std::string& detail = {}) {
  return {{"cause", text.name},
          {"reason", text.reason},
          {"detail", encode_text(detail)},
          {"resolution", encode_text(std::string(text.resolution))},
          {"is_fault", text.is_fault}};
}

// `records` are pointers to hosts or VMs.
Json encode_group(Fields cause, const auto& records, std::size_t max_name_count) {
  cause.emplace("count", records.size());
  cause.emplace("names",
                encode_array(std::span(records).first(std::min(records.size(), max_name_count)),
                             [](const auto* record) { return record->get_name(); }));
  return cause;
}

Json encode_hold(const ClusterView& view, const Host& host) {
  if (host.hold_end_ms == 0) {
    return {};
  }
  return Fields{
      {"host", host.get_name()},
      {"rack", host.spec->rack()},
      {"remaining_ms", std::max<std::int64_t>(0, host.hold_end_ms - view.get_cluster_time_ms())},
      {"is_complete", is_hold_complete(host)}};
}

Json encode_racks(const ClusterState& state) {
  const auto& configured_racks = state.get_data().metadata->racks;
  std::map<std::string, std::pair<std::size_t, std::size_t>> counts;  // All, and the short ones.
  for (const auto& [name, settings] : configured_racks) {
    counts[name] = {};
  }
  for (const Host& host : state.get_hosts()) {
    if (!host.spec->is_witness()) {
      auto& [host_count, short_count] = counts[host.spec->rack()];
      ++host_count;
      short_count += is_on_short_lease(state, host) ? 1 : 0;
    }
  }
  return encode_array(counts, [&](const auto& rack) {
    return Fields{{"name", rack.first},
                  {"failover_delay_ms", get_configured_delay_ms(state, rack.first)},
                  {"has_own_delay", configured_racks.contains(rack.first)},
                  {"host_count", rack.second.first},
                  {"short_lease_host_count", rack.second.second}};
  });
}

}  // namespace

Json encode_host_failover(const ClusterView& view, const Host& host) {
  if (host.spec->is_witness()) {
    return {};
  }
  const ClusterState& state = view.get_state();
  const HostFailover failover = summarize_host_failover(state, host);
  return Fields{{"lease", failover.is_on_short_lease ? "short" : "long"},
                {"failover_delay_ms", get_configured_delay_ms(state, host.spec->rack())},
                {"failover_ms", encode_milliseconds(failover.failover_time)},
                {"uncovered_vm_count", failover.uncovered_vms.size()},
                {"long_lease", failover.is_on_short_lease
                                   ? Json()
                                   : Json(encode_cause(describe_long_lease(failover.cause.kind()),
                                                       failover.cause.detail()))},
                {"hold", encode_hold(view, host)}};
}

Json encode_failover(const ClusterView& view, const FailoverSummary& summary,
                     std::size_t max_name_count) {
  const ClusterState& state = view.get_state();
  const auto encode_hosts = [&](const auto& group) {
    const std::string detail = get_long_lease_cause(state, *group.second.front()).detail();
    return encode_group(encode_cause(describe_long_lease(group.first), detail), group.second,
                        max_name_count);
  };
  const auto encode_vms = [&](const auto& group) {
    return encode_group(encode_cause(describe_long_lease(group.first)), group.second,
                        max_name_count);
  };
  return Fields{{"failover_delay_ms", state.get_settings().failover_delay_ms()},
                {"short_failover_ms", encode_milliseconds(summary.max_short_failover_time)},
                {"long_failover_ms", to_milliseconds(get_long_failover_time(state))},
                {"short_lease_host_count", summary.short_lease_host_count},
                {"long_lease_vm_count", summary.long_lease_vm_count},
                {"eligible_vm_count", summary.eligible_vm_count},
                {"long_lease_hosts", encode_array(summary.long_lease_hosts, encode_hosts)},
                {"uncovered_vms", encode_array(summary.uncovered_vms, encode_vms)}};
}

HttpResponse render_failover(const ClusterView& view) {
  const ClusterState& state = view.get_state();
  Json holds = Json::array();
  for (const Host& host : state.get_hosts()) {
    if (Json hold = encode_hold(view, host); !hold.is_null()) {
      holds.push_back(std::move(hold));
    }
  }
  return make_read_response(
      view, Fields{{"failover", encode_failover(view, summarize_failover(state), SIZE_MAX)},
                   {"racks", encode_racks(state)},
                   {"holds", std::move(holds)}});
}

}  // namespace qfence
