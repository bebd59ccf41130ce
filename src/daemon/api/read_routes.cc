// The routes that read the replicated state.

#include <boost/algorithm/string/split.hpp>
#include <cstring>
#include <ranges>

#include "core/state/backup.h"
#include "core/state/preconditions.h"
#include "core/state/readiness/readiness.h"
#include "core/state/vm_selection.h"
#include "daemon/api/api_context.h"
#include "daemon/api/datastore_documents.h"
#include "daemon/api/failover_documents.h"
#include "daemon/api/incident_documents.h"
#include "daemon/api/readiness_document.h"
#include "daemon/api/request_bodies.h"
#include "daemon/api/resource_documents.h"
#include "daemon/api/routes.h"
#include "daemon/api/status_documents.h"
#include "daemon/api/token_documents.h"
#include "daemon/api/vm_readiness.h"

namespace qfence {
namespace {

using Reader = std::function<Result<HttpResponse>(const ClusterView&, const RouteCall&)>;

// A misspelled state must not look like an empty list.
template <typename State>
Status validate_state_filter(const Query& query, State last_state, const char* key = "state",
                             std::string_view (*get_name)(State) = get_state_name) {
  std::vector<std::string_view> names;
  for (int value = 0; value <= static_cast<int>(last_state); ++value) {
    if (matches_parameter(query, key, names.emplace_back(get_name(static_cast<State>(value))))) {
      return {};
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "query parameter {}: expected one of {}, found '{:.64}'", key,
                    fmt::join(names, ", "), *find_text(query, key));
}

Status validate_location_filters(const ClusterState& state, const Query& query) {
  if (const auto name = find_text(query, "host"); name && state.find_host(*name) == nullptr) {
    return make_error(ErrorCode::kNotFound, "host {:.64} does not exist", *name);
  }
  for (const Host& host : state.get_hosts()) {
    if (matches_parameter(query, "rack", host.spec->rack())) {
      return {};
    }
  }
  return make_error(ErrorCode::kNotFound, "rack {:.64} does not exist",
                    find_text(query, "rack").value_or(""));
}

// The query parameters that the lists of VMs and hosts share.
class ListFilter {
 public:
  explicit ListFilter(const Query& query)
      : state_(find_text(query, "state")),
        host_(find_text(query, "host")),
        rack_(find_text(query, "rack")),
        search_(find_text(query, "search").value_or("")) {}

  // `host` is null for a VM that is on no host.
  bool matches_item(const std::string& name, std::string_view state, const Host* host) const {
    return (!state_ || state_ == state) &&
           (!host_ || (host != nullptr && host_ == host->get_name())) &&
           (!rack_ || (host != nullptr && rack_ == host->spec->rack())) &&
           (search_.empty() || strcasestr(name.c_str(), search_.c_str()) != nullptr);
  }

 private:
  std::optional<std::string_view> state_;
  std::optional<std::string_view> host_;
  std::optional<std::string_view> rack_;
  std::string search_;
};

// The VMs that the parameter `vm` names or matches, ascending; empty if it and `tag` are absent.
Result<std::vector<VmId>> select_queried_vms(const ClusterState& state, const Query& query,
                                             std::optional<std::string_view> tag) {
  std::vector<std::string> names;
  if (const std::optional<std::string_view> text = find_text(query, "vm")) {
    boost::split(names, *text, [](char byte) { return byte == ','; });
  }
  return !names.empty() || tag ? select_vms(state, names, tag) : std::vector<VmId>();
}

Result<HttpResponse> list_vms(const ClusterView& view, const RouteCall& call) {
  const ClusterState& state = view.get_state();
  const Query& query = call.query;
  QFENCE_RETURN_IF_ERROR(validate_state_filter(query, static_cast<VmState>(kVmStateCount - 1)));
  QFENCE_RETURN_IF_ERROR(
      validate_state_filter(query, Readiness::kNotReady, "readiness", get_readiness_name));
  QFENCE_RETURN_IF_ERROR(validate_location_filters(state, query));
  if (!matches_parameter(query, "view", "spec")) {
    return make_error(ErrorCode::kInvalidArgument, "query parameter view: expected spec");
  }
  const bool lists_specs = query.contains("view");
  const std::optional<bool> enabled = find_flag(query, "enabled");
  const std::optional<bool> host_failed = find_flag(query, "host_failed");
  const std::optional<std::string_view> tag = find_text(query, "tag");
  const std::optional<std::string_view> readiness = find_text(query, "readiness");
  const Result<std::vector<VmId>> ids = select_queried_vms(state, query, std::nullopt);
  QFENCE_RETURN_IF_ERROR(ids);
  const ListFilter filter(query);
  Page<Vm> page(query);
  for (const Vm& vm : state.get_vms()) {
    if (filter.matches_item(vm.get_name(), get_state_name(vm.get_reported_state()),
                            state.find_host(vm.get_assigned_host())) &&
        (!tag || has_tag(vm, *tag)) && enabled.value_or(vm.is_enabled) == vm.is_enabled &&
        (!readiness || readiness == get_readiness_name(get_reported_readiness(view, vm))) &&
        (!host_failed || host_failed == view.is_on_failed_host(vm)) &&
        !(lists_specs && vm.is_removed) &&
        (ids->empty() || std::ranges::binary_search(*ids, vm.id))) {
      page.add_match(vm.id.get_value(), vm);
    }
  }
  return lists_specs ? render_vm_specs(view, page, call.is_admin) : render_vm_list(view, page);
}

Result<HttpResponse> list_images(const ClusterView& view, const RouteCall& call) {
  const ClusterState& state = view.get_state();
  const Result<std::vector<VmId>> selected_ids =
      select_queried_vms(state, call.query, std::nullopt);
  QFENCE_RETURN_IF_ERROR(selected_ids);
  std::set<VmId> ids(selected_ids->begin(), selected_ids->end());
  if (!call.query.contains("vm")) {
    std::ranges::transform(state.get_vms(), std::inserter(ids, ids.end()), &Vm::id);
    for (const cluster_pb::VmDisks& disks : state.get_data().disk_table.get_records()) {
      ids.emplace(disks.vm());
    }
  }
  std::vector<ImageRow> rows;
  for (const VmId id : ids) {
    append_image_rows(state, id, find_flag(call.query, "all").value_or(false), rows);
  }
  Page<ImageRow> page(call.query);
  for (const ImageRow& row : rows) {
    page.add_match(get_page_key(row), row);
  }
  return render_disk_list(view, page);
}

Result<HttpResponse> list_hosts(const ClusterView& view, const RouteCall& call) {
  const Query& query = call.query;
  QFENCE_RETURN_IF_ERROR(validate_state_filter(query, HostState::kFenced));
  QFENCE_RETURN_IF_ERROR(validate_location_filters(view.get_state(), query));
  const ListFilter filter(query);
  const std::optional<bool> silent = find_flag(query, "silent");
  Page<Host> page(query);
  for (const Host& host : view.get_state().get_hosts()) {
    if ((!silent || *silent == view.get_lease_report(host).is_unreachable) &&
        filter.matches_item(host.get_name(), get_state_name(host.state), &host)) {
      page.add_match(host.id.get_value(), host);
    }
  }
  return render_host_list(view, page);
}

Result<HttpResponse> list_audit_records(const ClusterView& view, const RouteCall& call) {
  const auto records = view.get_state().list_audit_records();
  Page<AuditRecord> page(call.query);
  for (const AuditRecord& record : std::views::reverse(records)) {
    // The complement ascends from the newest record.
    page.add_match(~record.revision.get_value(), record);
  }
  return render_audit_trail(view, page);
}

Result<HttpResponse> get_host(const ClusterView& view, const RouteCall& call) {
  const Host* host = view.get_state().find_host(call.name);
  if (host == nullptr) {
    return make_error(ErrorCode::kNotFound, "host {} does not exist", call.name);
  }
  return render_host(view, *host);
}

void serve_backup(ApiContext& context, const RouteCallPointer& call) {
  const auto respond = [&context, call](const ClusterState& state,
                                        const std::optional<cluster_pb::Backup::Source>& source) {
    call->respond(context.build_list([&] {
      return HttpResponse{.content_type = "application/octet-stream",
                          .body = encode_backup(state, source)};
    }));
  };
  if (!find_flag(call->query, "stale").value_or(false)) {
    context.read_view(
        call, [respond](const ClusterView& view) { respond(view.get_state(), std::nullopt); });
    return;
  }
  // An entry may have been acknowledged without this host learning of its commit.
  context.backend.read_uncommitted_state(
      context.bind_to_api_thread([&context, respond](const UncommittedState& local) {
        const ClusterView view = context.make_view(true);
        cluster_pb::Backup::Source source;
        source.set_host(view.find_host_name(view.get_local().self).value_or(""));
        source.set_host_id(view.get_local().self.get_value());
        source.set_last_term(local.last_term.get_value());
        source.set_is_log_verified(local.is_log_verified);
        respond(*local.state, source);
      }));
}

HttpResponse add_entity_tag(HttpResponse response, std::string tag) {
  response.headers.emplace_back("ETag", std::move(tag));
  return response;
}

HttpResponse render_tagged_settings(const ClusterView& view) {
  return add_entity_tag(render_settings(view), compute_settings_tag(view.get_state()));
}

HttpResponse render_tagged_rules(const ClusterView& view) {
  return add_entity_tag(render_rules(view), compute_rules_tag(view.get_state()));
}

Reader make_vm_reader(HttpResponse (*render)(const ClusterView&, const Vm&)) {
  return [render](const ClusterView& view, const RouteCall& call) -> Result<HttpResponse> {
    const Vm* vm = view.get_state().find_vm(call.name);
    if (vm == nullptr) {
      return make_error(ErrorCode::kNotFound, "VM {} does not exist", call.name);
    }
    const Vm visible_vm = call.is_admin ? *vm : redact_vm(*vm);
    return add_entity_tag(render(view, visible_vm), compute_vm_tag(visible_vm));
  };
}

Reader make_reader(HttpResponse (*render)(const ClusterView&)) {
  return [render](const ClusterView& view, const RouteCall& /*call*/) { return render(view); };
}

void plan_failure(ApiContext& context, const RouteCallPointer& call, const ClusterView& view) {
  const auto selectors = context.analyzer.check_capacity().and_then(
      [&] { return parse_plan_body(call->request.body); });
  if (!selectors) {
    call->respond(tl::unexpected(selectors.error()));
    return;
  }
  context.analyzer.run_analysis([call, view, selectors] {
    auto response = predict_failure(view.get_state(), view.get_health(), *selectors)
                        .map([&](const FailurePrediction& prediction) {
                          return render_prediction(view, prediction);
                        });
    return [call, response = std::move(response)]() mutable { call->respond(std::move(response)); };
  });
}

}  // namespace

std::vector<Route> make_read_routes(ApiContext& context) {
  const auto handle_plan = [&context](const RouteCallPointer& call) {
    context.read_view(call, std::bind_front(plan_failure, std::ref(context), call));
  };
  std::vector<Route> routes = {{"POST", "/v1/plan", Access::kReadOnly, handle_plan, {"stale"}}};
  const auto add_route = [&](const char* path, const Reader& read,
                             std::vector<std::string> parameters = {},
                             Access access = Access::kReadOnly) {
    const auto handle = [&context, read](const RouteCallPointer& call) {
      context.read_view(
          call, [call, read](const ClusterView& view) { call->respond(read(view, *call)); });
    };
    parameters.emplace_back("stale");
    routes.push_back({"GET", path, access, handle, std::move(parameters)});
  };
  const auto limit_time = [&context](const Reader& read) -> Reader {
    return [&context, read](const ClusterView& view, const RouteCall& call) {
      return context.build_list([&] { return read(view, call); });
    };
  };
  add_route("/v1/vms", limit_time(list_vms),
            {"vm", "state", "readiness", "host", "rack", "enabled", "host_failed", "tag", "search",
             "view", "limit", "cursor"});
  add_route("/v1/vms/{name}", make_vm_reader(render_vm));
  add_route("/v1/vms/{name}/explain", make_vm_reader(render_vm_explanation));
  add_route("/v1/disks", limit_time(list_images), {"vm", "all", "limit", "cursor"});
  add_route("/v1/hosts", limit_time(list_hosts),
            {"state", "silent", "rack", "search", "limit", "cursor"});
  add_route("/v1/hosts/{name}", get_host);
  add_route("/v1/recovery", make_reader(render_recovery));
  add_route("/v1/failover", limit_time(make_reader(render_failover)));
  add_route("/v1/incidents", limit_time(make_reader(render_incident_list)));
  add_route("/v1/incidents/{name}", limit_time([](const ClusterView& view, const RouteCall& call) {
              return render_incident(view, call.name);
            }));
  add_route("/v1/readiness", limit_time([](const ClusterView& view, const RouteCall& call) {
              return select_queried_vms(view.get_state(), call.query, find_text(call.query, "tag"))
                  .map(std::bind_front(render_readiness, std::cref(view)));
            }),
            {"vm", "tag"});
  add_route("/v1/datastores", make_reader(render_datastores));
  add_route("/v1/datastores/{name}", [](const ClusterView& view, const RouteCall& call) {
    return render_datastore(view, call.name);
  });
  add_route("/v1/settings", make_reader(render_tagged_settings));
  add_route("/v1/rules", limit_time(make_reader(render_tagged_rules)));
  add_route("/v1/audit", limit_time(list_audit_records), {"limit", "cursor"});
  add_route("/v1/webhook", make_reader(render_webhook), {}, Access::kAdmin);
  add_route("/v1/tokens", make_reader(render_tokens), {}, Access::kAdmin);
  add_route("/v1/token", [](const ClusterView& view, const RouteCall& call) {
    return render_own_token(view, call.token_hash);
  });
  routes.push_back({"GET",
                    "/v1/backup",
                    Access::kAdmin,
                    std::bind_front(serve_backup, std::ref(context)),
                    {"stale"}});
  return routes;
}

}  // namespace qfence
