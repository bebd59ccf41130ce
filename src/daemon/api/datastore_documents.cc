#include "daemon/api/datastore_documents.h"

#include <ranges>

#include "base/text.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/iscsi_fence.h"
#include "core/state/datastores/nfs_fence.h"
#include "core/state/datastores/slot_volume.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/vm_lifecycle.h"
#include "daemon/api/json_values.h"
#include "formats/json/proto_json.h"

namespace qfence {
namespace {

// Indexed by Attachment::Health.
constexpr std::array<const char*, 4> kHealthNames{"unknown", "available", "lost", "unusable"};

bool is_fence_overdue(const ClusterState& state, const cluster_pb::StorageFence& fence) {
  const Host* host = state.find_host(HostId(fence.host()));
  return host != nullptr && (!fence.error().empty() || host->state != HostState::kRevoked);
}

DatastoreSummary summarize_hosts(const ClusterState& state, const Datastore& datastore) {
  DatastoreSummary summary{&datastore};
  for (const char* name : kHealthNames) {
    summary.hosts_by_health[name];
  }
  for (const Host& host : state.get_hosts()) {
    if (host.state == HostState::kOnline && includes_host(datastore.spec, *host.spec)) {
      summary.hosts_by_health[kHealthNames.at(datastore.get_attachment(host.id).health())]
          .push_back(&host);
    }
  }
  summary.overdue_fence_count =
      std::ranges::count_if(datastore.fences, std::bind_front(is_fence_overdue, std::cref(state)));
  return summary;
}

template <typename Record>
std::vector<std::string> list_record_names(const std::vector<const Record*>& records) {
  std::vector<std::string> names(records.size());
  std::ranges::transform(records, names.begin(), &Record::get_name);
  return names;
}

Json encode_storage_fence(const ClusterState& state, const cluster_pb::StorageFence& fence) {
  const Host* host = state.find_host(HostId(fence.host()));
  return {{"host", host != nullptr ? Json(host->get_name()) : Json()},
          {"incarnation", fence.incarnation()},
          {"error", encode_text(fence.error())}};
}

std::string explain_missing_nfs_client(const ClusterState& state, const Datastore& datastore,
                                       const cluster_pb::Attachment& attachment) {
  if (!datastore.spec.fencing()) {
    return "the datastore has fencing=false";
  }
  if (!state.has_feature_version(3)) {
    return "the cluster's upgrade to feature version 3 is not finished";
  }
  return attachment.has_nfs_client() ? attachment.nfs_client().error()
                                     : "the server has not verified its client yet";
}

// Why the fence of a host would not be the fast one. Empty if it would, or if the type has no
// other.
std::string explain_slow_fence(const ClusterState& state, const Datastore& datastore, HostId host) {
  if (datastore.spec.type() == cluster_pb::DatastoreSpec::NFS &&
      find_nfs_client(datastore, host) == nullptr) {
    return explain_missing_nfs_client(state, datastore, datastore.get_attachment(host));
  }
  if (datastore.spec.type() != cluster_pb::DatastoreSpec::SCSI || is_abort_trusted(datastore)) {
    return "";
  }
  const Status status = check_fast_fence(datastore, host);
  return status ? "" : status.error().message;
}

void list_slot_volume_problems(const DatastoreSummary& summary, Json& problems) {
  std::map<std::string, std::vector<const Host*>> hosts_by_error;
  for (const Host* host : summary.hosts_by_health.at("available")) {
    const auto& access = summary.datastore->get_attachment(host->id).slot_volume();
    if (const Status status = check_slot_volume(*summary.datastore, host->id);
        !status && summary.datastore->spec.fencing() &&
        (access.is_full() || !access.error().empty())) {
      hosts_by_error[status.error().message].push_back(host);
    }
  }
  for (const auto& [error, hosts] : hosts_by_error) {
    problems.push_back(
        fmt::format("no slot on {}: {}", format_names(list_record_names(hosts)), error));
  }
}

Json encode_datastore(const ClusterState& state, const DatastoreSummary& summary) {
  const Datastore& datastore = *summary.datastore;
  Json host_counts;
  Json problems = Json::array();
  for (const auto& [health, hosts] : summary.hosts_by_health) {
    host_counts[health] = hosts.size();
    if (!hosts.empty() && (health == "lost" || health == "unusable")) {
      problems.push_back(fmt::format("{} on {}: {}", health, format_names(list_record_names(hosts)),
                                     datastore.get_attachment(hosts.front()->id).error()));
    }
  }
  for (const cluster_pb::StorageFence& fence : datastore.fences) {
    if (is_fence_overdue(state, fence)) {
      problems.push_back(
          fmt::format("the fence of {} is unconfirmed, so its VMs {}: {}",
                      state.find_host(HostId(fence.host()))->get_name(),
                      fence.has_nfs_client() ? "wait for the server's lease"
                                             : "have one barrier and wait for io_drain_ms",
                      fence.error().empty() ? "no host has answered" : fence.error()));
    }
  }
  if (datastore.spec.trust_abort() && is_lio_unit(datastore)) {
    problems.push_back(
        "trust_abort=true is ignored, because the LIO target does not abort a preempted host's "
        "commands; set it to false");
  }
  for (const Datastore* alias : get_datastores(state).list_unit_aliases(datastore)) {
    problems.push_back(describe_shared_unit(alias->get_name()));
  }
  if (is_release_pending(state, datastore)) {
    problems.push_back(kPendingReleaseProblem);
  }
  list_slot_volume_problems(summary, problems);
  std::uint32_t lock_timeout_ms = 0;
  Json unfenced_hosts = Json::array();
  for (const cluster_pb::Attachment& attachment : datastore.attachments) {
    lock_timeout_ms = std::max(lock_timeout_ms, attachment.lock_timeout_ms());
    const std::string reason = explain_slow_fence(state, datastore, HostId(attachment.host()));
    if (const Host* host = state.find_host(HostId(attachment.host()));
        host != nullptr && attachment.health() == cluster_pb::Attachment::AVAILABLE &&
        !reason.empty()) {
      unfenced_hosts.push_back({{"host", host->get_name()}, {"reason", reason}});
    }
  }
  return {{"name", datastore.get_name()},
          {"spec", convert_to_json(datastore.spec)},
          {"host_counts", std::move(host_counts)},
          {"vm_count", summary.vms.size()},
          {"unprotected_vm_count", summary.unprotected_vms.size()},
          {"lock_timeout_ms", lock_timeout_ms != 0 ? Json(lock_timeout_ms) : Json()},
          {"unfenced_hosts", std::move(unfenced_hosts)},
          {"fences",
           encode_array(datastore.fences, std::bind_front(encode_storage_fence, std::cref(state)))},
          {"problems", std::move(problems)}};
}

}  // namespace

std::vector<DatastoreSummary> summarize_datastores(const ClusterState& state) {
  const DatastoreTable& table = get_datastores(state);
  std::vector<DatastoreSummary> summaries;
  for (const Datastore& datastore : table.datastores) {
    summaries.push_back(summarize_hosts(state, datastore));
  }
  if (table.vm_datastores.empty()) {
    return summaries;
  }
  for (const Vm& vm : state.get_vms()) {
    for (const DatastoreId id : table.get_vm_datastores(vm.id).current) {
      DatastoreSummary& summary = *std::ranges::lower_bound(
          summaries, id, {}, [](const DatastoreSummary& other) { return other.datastore->id; });
      summary.vms.push_back(&vm);
      if (vm.state == VmState::kRunning && !has_storage_barrier(state, vm)) {
        summary.unprotected_vms.push_back(&vm);
      }
    }
  }
  return summaries;
}

std::vector<std::string> list_datastore_warnings(const ClusterState& state) {
  std::vector<std::string> warnings;
  for (const Datastore& datastore : get_datastores(state).datastores) {
    const Json document = encode_datastore(state, summarize_hosts(state, datastore));
    for (const Json& problem : document.at("problems")) {
      warnings.push_back(
          fmt::format("datastore {}: {}", datastore.get_name(), problem.get<std::string>()));
    }
  }
  return warnings;
}

Json encode_datastores(const ClusterState& state) {
  return encode_array(summarize_datastores(state),
                      std::bind_front(encode_datastore, std::cref(state)));
}

HttpResponse render_datastores(const ClusterView& view) {
  const ClusterState& state = view.get_state();
  const auto undeclared_count = std::ranges::count_if(state.get_vms(), [&](const Vm& vm) {
    return needs_io_drain(*vm.spec) &&
           get_datastores(state).get_vm_datastores(vm.id).current.empty();
  });
  return make_read_response(view, {{"datastores", encode_datastores(state)},
                                   {"undeclared_vm_count", undeclared_count},
                                   {"io_drain_ms", state.get_settings().io_drain_ms()}});
}

Result<HttpResponse> render_datastore(const ClusterView& view, const std::string& name) {
  const ClusterState& state = view.get_state();
  for (const DatastoreSummary& summary : summarize_datastores(state)) {
    if (summary.datastore->get_name() != name) {
      continue;
    }
    Json hosts = Json::array();
    for (const auto& [health, records] : summary.hosts_by_health) {
      for (const Host* host : records) {
        hosts.push_back(
            {{"name", host->get_name()},
             {"health", health},
             {"error", encode_text(summary.datastore->get_attachment(host->id).error())}});
      }
    }
    return make_read_response(view,
                              {{"datastore", encode_datastore(state, summary)},
                               {"cluster_id", state.get_cluster_id()},
                               {"hosts", std::move(hosts)},
                               {"vms", list_record_names(summary.vms)},
                               {"unprotected_vms", list_record_names(summary.unprotected_vms)}});
  }
  return make_error(ErrorCode::kNotFound, "datastore {:.64} does not exist", name);
}

}  // namespace qfence
