// Times the API's read-only routes, in one process, before and after the loss of a rack.

#include <array>
#include <ctime>

#include "api/api_harness.h"
#include "experiments.h"

namespace qfence {
namespace {

// A request line and its body.
constexpr auto kRequests = std::to_array<std::pair<const char*, const char*>>(
    {{"GET /v1/status", ""},
     {"GET /metrics", ""},
     {"GET /v1/hosts", ""},
     {"GET /v1/vms", ""},
     {"GET /v1/vms?limit=20&search=vm-1", ""},
     {"GET /v1/vms?limit=20&state=queued", ""},
     {"GET /v1/vms/vm-7/explain", ""},
     {"GET /v1/recovery", ""},
     {"GET /v1/incidents", ""},
     {"GET /v1/readiness", ""},
     {"GET /v1/failover", ""},
     {"GET /v1/drains", ""},
     {"GET /v1/rules", ""},
     {"GET /v1/disks", ""},
     {"GET /v1/cluster/rebalance", ""},
     {"POST /v1/plan", R"({"fail": ["r2-h1"]})"},
     {"POST /v1/plan", R"({"fail": ["r2"]})"},
     {"POST /v1/roll/preview", R"({"by": "host", "selectors": ["r2-h1"]})"},
     {"POST /v1/roll/preview", R"({"by": "rack", "selectors": ["r2"]})"},
     {"POST /v1/vms/vm-7/relocate?dry_run=true", "{}"}});

// Each VM has a directory of its own, so no two have the same requirements.
ClusterModel start_fleet_with_definitions(Fleet fleet) {
  for (cluster_pb::VmSpec& vm : fleet.vms) {
    vm.set_libvirt_xml(fmt::format(
        "<domain type='kvm'><os><type machine='q35'>hvm</type></os><devices><disk type='file'>"
        "<source file='/srv/vms/{}/root.qcow2'/><target dev='vda'/></disk>"
        "<interface type='bridge'><source bridge='br0'/></interface></devices></domain>",
        vm.name()));
  }
  add_application_rules(fleet);
  ClusterModel cluster(fleet.hosts);
  for (const cluster_pb::HostSpec& host : fleet.hosts) {
    cluster.submit_for_host("report_hypervisor", host.name(),
                            "is_responsive: true offers: 'shared directory /srv'");
  }
  add_fleet_vms(fleet, cluster);
  return cluster;
}

void time_requests(ApiHarness& api, std::string_view title) {
  fmt::print("\n{}, {} queued\n", title, api.backend.model.get_state().count_vms(VmState::kQueued));
  for (const auto& [request_line, body] : kRequests) {
    api.advance_time(1min);
    const std::clock_t start = std::clock();
    const HttpResponse response = api.send_request(request_line, body);
    fmt::print("  {:64}{:9.1f} ms CPU, status {}\n", fmt::format("{} {}", request_line, body),
               1000.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC,
               response.status);
    std::fflush(stdout);
  }
}

}  // namespace

void measure_route_time(const ExperimentOptions& options) {
  for (const int percent : options.utilization_percents) {
    ApiHarness api;
    ClusterModel& cluster = api.backend.model;
    const std::vector<cluster_pb::ApiToken> tokens = cluster.get_state().get_api_tokens();
    cluster = start_fleet_with_definitions(options.make_fleet(0, percent / 100.0, true));
    for (const cluster_pb::ApiToken& token : tokens) {
      cluster_pb::Command command;
      *command.mutable_create_api_token()->mutable_token() = token;
      cluster.execute(command);
    }
    time_requests(api, fmt::format("{}% full after the loss of a rack", percent));
    cluster.fence_rack("r1");
    cluster.run_planner();
    cluster.run_agents();
    cluster.run_planner();
    cluster.run_agents();
    time_requests(api, "after that loss");
  }
}

}  // namespace qfence
