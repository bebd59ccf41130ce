// Measures the longest step of a node's thread, which also fences, while a cluster stores and edits
// many definitions, and while it recovers a rack.

#include <malloc.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "cluster_model/fleet.h"
#include "measured_cluster.h"

namespace qfence {
namespace {

// A q35 guest with two disks and an interface, extended by PCIe ports to `size` bytes.
std::string make_sized_domain(const std::string& name, std::size_t index, std::size_t size) {
  std::string xml = fmt::format(
      "<domain type='kvm'>\n  <name>{0}</name>\n  <uuid>{1:032x}</uuid>\n"
      "  <memory unit='MiB'>1024</memory>\n  <vcpu>1</vcpu>\n"
      "  <os><type arch='x86_64' machine='q35'>hvm</type></os>\n  <devices>\n"
      "    <interface type='bridge'><mac address='52:54:00:{2:02x}:{3:02x}:{4:02x}'/>"
      "<source bridge='br0'/></interface>\n",
      name, index + 1, index >> 16U, (index >> 8U) & 0xffU, index & 0xffU);
  for (const char letter : {'a', 'b'}) {
    xml += fmt::format(
        "    <disk type='file'>\n      <driver type='qcow2' cache='none' io='native'/>\n"
        "      <source file='/srv/vms/{0}/{1}.qcow2'/>\n      <target dev='vd{1}'/>\n    </disk>\n",
        name, letter);
  }
  for (int port = 1; xml.size() < size; ++port) {
    xml += fmt::format(
        "    <controller type='pci' index='{0}' model='pcie-root-port'>\n"
        "      <model name='pcie-root-port'/>\n      <target chassis='{0}' port='{0:#x}'/>\n"
        "      <address type='pci' bus='0x00' slot='{1:#x}' function='{2:#x}'/>\n"
        "    </controller>\n",
        port, 2 + port / 8, port % 8);
  }
  return xml + "  </devices>\n</domain>\n";
}

struct StepOptions {
  std::size_t vm_count = 100'000;
  std::size_t xml_bytes = 10'240;
  std::size_t request_mib = 16;
  int host_count = 2000;
  double max_step_ms = 50;
  std::vector<std::string> parts = {"definitions", "plans"};
};

class StageTable {
 public:
  explicit StageTable(double max_step_ms) : max_step_ms_(max_step_ms) {
    fmt::print(
        "{:<26}  longest step  all steps  entry tasks  snapshot tasks  plans  longest plan\n",
        "CPU time, ms");
  }

  void report_stage(std::string_view name, MeasuredCluster& cluster) {
    const StepCosts costs = cluster.take_costs();
    fmt::print("{:<26}{:14.1f}{:11.0f}{:13.0f}{:16.0f}{:7.0f}{:14.0f}\n", name,
               costs.longest_step_ms, costs.step_ms, costs.entry_task_ms, costs.snapshot_task_ms,
               costs.plan_task_ms, costs.longest_plan_ms);
    std::fflush(stdout);
    is_within_limit_ &= costs.longest_step_ms <= max_step_ms_;
  }
  bool is_within_limit() const { return is_within_limit_; }

 private:
  double max_step_ms_;
  bool is_within_limit_ = true;
};

void add_vms(MeasuredCluster& cluster, const StepOptions& options) {
  const std::size_t batch_size = (options.request_mib << 20U) / options.xml_bytes;
  for (std::size_t index = 0; index < options.vm_count;) {
    cluster_pb::Command command;
    for (const std::size_t end = std::min(index + batch_size, options.vm_count); index < end;
         ++index) {
      cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms();
      spec.set_name(fmt::format("vm-{}", index));
      spec.set_memory_mib(1024);
      spec.set_vcpus(1);
      spec.set_enabled(false);
      spec.add_tags("production");
      spec.set_libvirt_xml(make_sized_domain(spec.name(), index, options.xml_bytes));
    }
    cluster.commit_change(std::move(command));
  }
}

void measure_definitions(const StepOptions& options, StageTable& table) {
  ClusterModel model(make_uniform_hosts(1, 3, {1024, 1}));
  for (const Host& host : ChunkedTable(model.get_state().get_hosts())) {
    model.fence_host(host.get_name());  // No host has a watchdog.
  }
  MeasuredCluster cluster(model.get_state());
  const auto report_stage = [&](std::string_view name) { table.report_stage(name, cluster); };
  add_vms(cluster, options);
  report_stage("add the VMs");
  cluster_pb::Command rules;
  for (std::size_t index = 0; index + 10 <= options.vm_count; index += 10) {
    cluster_pb::Rule& rule = *rules.mutable_apply_vms()->add_rules();
    rule.set_name(fmt::format("rule-{}", index));
    rule.set_kind(cluster_pb::Rule::START_AFTER);
    rule.add_after(fmt::format("vm-{}", index));
    for (std::size_t offset = 1; offset < 4; ++offset) {
      rule.add_vms(fmt::format("vm-{}", index + offset));
    }
  }
  cluster.commit_change(std::move(rules));
  report_stage("add a rule for each 10");
  for (const auto& [name, text] :
       {std::pair("edit one VM", "change_vms { action: SET vms: 'vm-1' fields { priority: 1 } }"),
        std::pair("edit every VM",
                  "change_vms { action: SET tag: 'production' fields { priority: 700 } }"),
        std::pair("add a datastore",
                  "set_datastore { datastore { name: 'vms' type: SHARED path: '/srv/vms' } "
                  "create_only: true }")}) {
    cluster.commit_change(parse_command(text));
    report_stage(name);
  }
  cluster.fail_leader_during_change(
      parse_command("change_vms { action: SET tag: 'production' fields { priority: 800 } }"));
  report_stage("edit, and a new leader");
  const double load_ms = cluster.restart_follower(false);
  report_stage("restart");
  fmt::print("{:<26} {:.0f} ms before the first step\n", "", load_ms);
  cluster.restart_follower(true);
  report_stage("catch up, empty disk");
  cluster.check_replicas_agree();
  cluster.commit_change(parse_command("change_vms { action: REMOVE tag: 'production' }"));
  report_stage("remove every VM");
}

// No agent reports, so each VM remains in the state that its plan gives it.
void measure_plans(const StepOptions& options, double utilization, StageTable& table) {
  Fleet fleet = generate_fleet({.hosts_per_rack = options.host_count / 4,
                                .utilization_after_loss = utilization,
                                .vm_count = options.vm_count});
  add_application_rules(fleet);
  MeasuredCluster cluster(start_fleet(fleet).get_state());
  cluster.take_costs();
  const auto report_stage = [&](std::string_view name) {
    table.report_stage(fmt::format("{}, {:.0f}% full", name, 100 * utilization), cluster);
  };
  const auto finish_stage = [&](std::string_view name) {
    cluster.run_with_requests(300ms);
    report_stage(name);
  };
  cluster.commit_change(parse_command("rebalance { mode: LIVE }"));
  finish_stage("rebalance");
  cluster.commit_change(parse_command("rebalance { mode: OFF }"));
  cluster.report_failure("r2");
  report_stage("revoke a rack");
  cluster.report_failure("r2");
  finish_stage("recover it");
  const ClusterState& state = cluster.get_state();
  fmt::print("{:<26} {} VMs start, {} wait for a dependency, {} stay queued\n", "",
             state.count_vms(VmState::kStarting), state.count_vms(VmState::kWaiting),
             state.count_vms(VmState::kQueued));
  QFENCE_CHECK(state.count_vms(VmState::kStarting) > 0 && state.check_invariants(),
               "the recovery has failed");
  cluster.commit_change(parse_command("drain_host { selectors: 'r3' force: true }"));
  finish_stage("drain another");
  cluster.check_replicas_agree();
}

bool run_step_benchmark(const StepOptions& options) {
  StageTable table(options.max_step_ms);
  if (std::ranges::count(options.parts, "definitions") != 0) {
    measure_definitions(options, table);
  }
  if (std::ranges::count(options.parts, "plans") != 0) {
    for (const double utilization : {0.9, 1.15}) {
      measure_plans(options, utilization, table);
    }
  }
  return table.is_within_limit();
}

}  // namespace
}  // namespace qfence

int main(int argument_count, char** arguments) try {
  CLI::App application("Fails if a step of a node's thread exceeds --max-step-ms.");
  qfence::StepOptions options;
  application.add_option("--vms", options.vm_count)->check(CLI::Range(20, 100'000));
  application.add_option("--xml-bytes", options.xml_bytes)->check(CLI::Range(1000, 65'000));
  application.add_option("--request-mib", options.request_mib)->check(CLI::Range(1, 48));
  application.add_option("--hosts", options.host_count, "Of the plans")
      ->check(CLI::Range(12, 2000));
  application.add_option("--parts", options.parts)->check(CLI::IsMember({"definitions", "plans"}));
  application.add_option("--max-step-ms", options.max_step_ms);
  CLI11_PARSE(application, argument_count, arguments);
  // libstdc++ and malloc omit atomic operations until the process has created a thread.
  std::thread([] {}).join();
  ::mallopt(M_MXFAST, 0);  // As in qfenced.
  return qfence::run_step_benchmark(options) ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-step-bench: %s\n", error.what());
  return EXIT_FAILURE;
}
