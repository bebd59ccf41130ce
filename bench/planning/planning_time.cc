// Times the planner and the state for the loss of a quarter of the hosts.

#include <algorithm>
#include <chrono>
#include <ctime>
#include <functional>
#include <map>
#include <ranges>

#include "base/check.h"
#include "cluster_model/fleet.h"
#include "core/placement/what_if.h"
#include "experiments.h"

namespace qfence {
namespace {

constexpr std::string_view kRecoveryLabel = "plan the recovery";

std::string format_samples(std::vector<double> samples) {
  std::ranges::sort(samples);
  return fmt::format("{:10.3f} {:10.3f}", samples[samples.size() / 2], samples.back());
}

class TimingTable {
 public:
  void measure_step(std::string_view label, const std::function<void()>& run_step) {
    const auto start = std::chrono::steady_clock::now();
    const std::clock_t cpu_start = std::clock();
    run_step();
    const double cpu_ms = 1000.0 * static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC;
    const std::chrono::duration<double, std::milli> elapsed =
        std::chrono::steady_clock::now() - start;
    auto row = std::ranges::find(rows_, label, &Row::label);
    if (row == rows_.end()) {
      row = rows_.insert(row, {std::string(label)});
    }
    row->samples_ms.push_back(elapsed.count());
    row->cpu_samples_ms.push_back(cpu_ms);
  }

  double get_maximum_ms(std::string_view label) const {
    return std::ranges::max(std::ranges::find(rows_, label, &Row::label)->samples_ms);
  }

  void print_rows() {
    fmt::print("{:44} {:>10} {:>10} {:>10} {:>10}\n", "milliseconds", "median", "max", "CPU median",
               "CPU max");
    for (const Row& row : rows_) {
      fmt::print("{:44} {} {}\n", row.label, format_samples(row.samples_ms),
                 format_samples(row.cpu_samples_ms));
    }
  }

 private:
  struct Row {
    std::string label;
    std::vector<double> samples_ms;
    std::vector<double> cpu_samples_ms;
  };
  std::vector<Row> rows_;
};

void measure_plan(TimingTable& table, std::string_view label, ClusterModel& cluster) {
  table.measure_step(label, [&] {
    compute_plan(cluster.get_state(), cluster.get_health(), cluster.get_time_ms());
  });
}

void measure_queries(TimingTable& table, ClusterModel& cluster) {
  const ClusterState& state = cluster.get_state();
  std::string snapshot;
  measure_plan(table, "plan with nothing to do", cluster);
  table.measure_step("encode a snapshot", [&] { snapshot = state.encode_snapshot(); });
  table.measure_step("decode a snapshot", [&] { ClusterState::decode_snapshot(snapshot).value(); });
  table.measure_step("headroom of every host and quarter", [&] { compute_headroom(state); });
  table.measure_step("what-if for a quarter", [&] { predict_failure(state, {}, {"r1"}).value(); });
}

void measure_first_fence(TimingTable& table, ClusterModel cluster) {
  for (const Host& host : cluster.get_state().get_hosts()) {
    if (host.spec->rack() == "r1") {
      cluster.mark_host_unreachable(host.get_name());
    }
  }
  cluster.fence_host("r1-h1");
  measure_plan(table, "plan one host while the quarter is silent", cluster);
}

void measure_recovery(TimingTable& table, ClusterModel& cluster) {
  table.measure_step("apply the fences", [&] { cluster.fence_rack("r1"); });
  ClusterModel fenced = cluster;
  const Plan recovery = compute_plan(cluster.get_state(), {}, cluster.get_time_ms());
  cluster_pb::Entry entry;
  entry.mutable_commands()->Assign(recovery.commands.begin(), recovery.commands.end());
  table.measure_step("apply the starts", [&] {
    QFENCE_CHECK(cluster.apply_entry(std::move(entry)).status, "the state refused a planned start");
  });
  QFENCE_CHECK(cluster.get_state().check_invariants(), "the recovery violated an invariant");
  measure_plan(table, kRecoveryLabel, fenced);
}

}  // namespace

void measure_planning_time_with_rules(const ExperimentOptions& options) {
  TimingTable table;
  for (const int percent : options.utilization_percents) {
    for (int index = 0; index < options.fleet_count; ++index) {
      Fleet fleet = options.make_fleet(index, percent / 100.0);
      add_application_rules(fleet);
      ClusterModel cluster = start_fleet(fleet);
      const ClusterState& state = cluster.get_state();
      const auto make_label = [&](const char* text) {
        return fmt::format("{}%: {}", percent, text);
      };
      FailurePrediction prediction;
      table.measure_step(make_label("headroom"), [&] { compute_headroom(state); });
      table.measure_step(make_label("what-if for a quarter"),
                         [&] { prediction = predict_failure(state, {}, {"r1"}).value(); });
      cluster.fence_rack("r1");
      measure_plan(table, make_label("plan the recovery"), cluster);
      cluster.run_planner();
      std::map<HostId, int> start_counts{{HostId(), 0}};
      for (const VmId id : state.list_vm_ids(VmState::kStarting)) {
        ++start_counts[state.find_vm(id)->host];
      }
      table.measure_step(make_label("apply the reports"), [&] { cluster.run_agents(); });
      measure_plan(table, make_label("the next plan"), cluster);
      table.measure_step(make_label("headroom then"), [&] { compute_headroom(state); });
      fmt::print(
          "{}%: {} VMs are queued after one plan, and {} in the what-if; at most {} starts on a "
          "host\n",
          percent, state.count_vms(VmState::kQueued), prediction.queued_vm_count,
          std::ranges::max(start_counts | std::views::values));
    }
  }
  table.print_rows();
}

void measure_planning_time(const ExperimentOptions& options) {
  fmt::print("{} hosts, {} VMs, 90% full after the loss unless stated, {} fleets\n",
             options.host_count, options.vm_count, options.fleet_count);
  TimingTable table;
  for (int index = 0; index < options.fleet_count; ++index) {
    for (const int percent : {99, 115}) {
      ClusterModel cluster = start_fleet(options.make_fleet(index, percent / 100.0));
      cluster.fence_rack("r1");
      measure_plan(table, fmt::format("plan at {}% full", percent), cluster);
      cluster.settle();
      measure_plan(table, fmt::format("plan with the lasting queue at {}% full", percent), cluster);
    }
    ClusterModel irregular = start_fleet(options.make_fleet(index, 0.99, true, true));
    irregular.fence_rack("r1");
    measure_plan(table, "plan at 99% of both, irregular sizes", irregular);
    ClusterModel cluster = start_fleet(options.make_fleet(index, 0.9));
    measure_queries(table, cluster);
    measure_first_fence(table, cluster);
    measure_recovery(table, cluster);
  }
  table.print_rows();
  fmt::print("{{\"planning_ms\": {:.3f}}}\n", table.get_maximum_ms(kRecoveryLabel));
}

}  // namespace qfence
