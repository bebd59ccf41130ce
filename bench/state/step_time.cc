// Measures the longest step of a node's thread, which also fences, while a cluster of three stores
// and edits many definitions. Time is virtual, and each figure is CPU time of the calling thread.

#include <CLI/CLI.hpp>
#include <ctime>
#include <deque>
#include <thread>

#include "base/check.h"
#include "cluster_model/cluster_model.h"
#include "core/log/state_configuration.h"
#include "core/node/node.h"

namespace qfence {
namespace {

constexpr std::size_t kHostCount = 3;

double measure_cpu_ms(const auto& function) {
  const auto read_cpu_ms = [] {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1e3 * static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_nsec);
  };
  const double start_ms = read_cpu_ms();
  function();
  return read_cpu_ms() - start_ms;
}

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

struct StepCosts {
  double longest_step_ms = 0;
  double step_ms = 0;
  double entry_task_ms = 0;
  double snapshot_task_ms = 0;
};

struct MeasuredHost {
  StoredState disk;
  std::optional<Node> node;
  std::deque<std::pair<HostId, std::string>> inbox;
  StepCosts costs;
};

class MeasuredCluster {
 public:
  MeasuredCluster() {
    ClusterModel model(make_uniform_hosts(1, kHostCount, {1024, 1}));
    for (const Host& host : ChunkedTable(model.get_state().get_hosts())) {
      model.fence_host(host.get_name());  // No host has a watchdog.
    }
    const ClusterState& state = model.get_state();
    for (std::size_t index = 0; index < kHostCount; ++index) {
      hosts_[index].disk = make_founding_state(make_configuration(state), state.encode_snapshot(),
                                               state.get_revision());
      start_node(index);
    }
    wait_for_replicas();
  }

  void commit_change(cluster_pb::Command command) {
    MeasuredHost& host = hosts_[find_follower()];
    ChangeRequest request{std::move(command)};
    run_step(host, [&] {
      host.node->submit_change(RequestId(++request_count_), std::move(request), now_);
    });
    for (outcome_.reset(); !outcome_;) {
      run_round();
    }
    QFENCE_CHECK(outcome_->has_value(), "the change failed: {}", outcome_->error().message);
    wait_for_replicas();
  }

  // Returns the time for loading the stored state, during which a daemon has no role yet.
  double restart_follower(bool erases_disk) {
    const std::size_t index = find_follower();
    hosts_[index].node.reset();
    if (erases_disk) {
      hosts_[index].disk = {};
    }
    const double load_ms = measure_cpu_ms([&] {
      start_node(index);
      apply_output(index, hosts_[index].node->take_output(now_, 0));
    });
    wait_for_replicas();
    return load_ms;
  }

  // Returns the highest costs of any host since the previous call.
  StepCosts take_costs() {
    StepCosts highest;
    for (MeasuredHost& host : hosts_) {
      const StepCosts costs = std::exchange(host.costs, {});
      highest = {std::max(highest.longest_step_ms, costs.longest_step_ms),
                 std::max(highest.step_ms, costs.step_ms),
                 std::max(highest.entry_task_ms, costs.entry_task_ms),
                 std::max(highest.snapshot_task_ms, costs.snapshot_task_ms)};
    }
    return highest;
  }

  void check_replicas_agree() const {
    const std::string snapshot = hosts_.front().node->get_state().encode_snapshot();
    for (const MeasuredHost& host : hosts_) {
      QFENCE_CHECK(host.node->get_state().encode_snapshot() == snapshot, "the replicas differ");
    }
  }

 private:
  void start_node(std::size_t index) {
    hosts_[index].node.emplace(NodeOptions{.self = HostId(index + 1), .random_seed = ++seed_},
                               hosts_[index].disk, std::nullopt, now_);
  }

  std::size_t find_follower() const { return hosts_.front().node->get_raft().is_leader() ? 1 : 0; }

  static void run_step(MeasuredHost& host, const auto& step) {
    const double cpu_ms = measure_cpu_ms(step);
    host.costs.longest_step_ms = std::max(host.costs.longest_step_ms, cpu_ms);
    host.costs.step_ms += cpu_ms;
  }

  void run_round() {
    now_ += 1ms;
    for (std::size_t index = 0; index < kHostCount; ++index) {
      MeasuredHost& host = hosts_[index];
      NodeOutput output;
      run_step(host, [&] {
        for (const auto& [sender, bytes] : std::exchange(host.inbox, {})) {
          host.node->handle_message(sender, bytes, now_);
        }
        output = host.node->take_output(now_, 0);
      });
      apply_output(index, std::move(output));
    }
  }

  void apply_output(std::size_t index, NodeOutput output) {
    MeasuredHost& host = hosts_[index];
    if (output.write) {
      apply_write_batch(host.disk, *output.write);
      host.node->handle_persisted(output.write->sequence, now_);
    }
    for (PeerMessage& message : output.messages) {
      hosts_.at(message.to.get_value() - 1)
          .inbox.emplace_back(HostId(index + 1), std::move(message.bytes));
    }
    for (const TaskPointer& task : output.tasks) {
      (task->kind == TaskKind::kEntry ? host.costs.entry_task_ms : host.costs.snapshot_task_ms) +=
          measure_cpu_ms([&] { task->run(); });
      Node::handle_completed_task(*task);
    }
    for (const RequestOutcome& outcome : output.outcomes) {
      outcome_ = outcome.status;
    }
  }

  void wait_for_replicas() {
    const auto is_current = [&](const MeasuredHost& host) {
      return host.node->get_status().is_synchronized &&
             std::ranges::all_of(hosts_, [&](const MeasuredHost& other) {
               return other.node->get_raft().get_last_index() ==
                      host.node->get_state().get_revision();
             });
    };
    // The later rounds finish a compaction.
    for (int round_count = 0; round_count < 3;) {
      run_round();
      round_count += std::ranges::all_of(hosts_, is_current) ? 1 : 0;
    }
  }

  std::array<MeasuredHost, kHostCount> hosts_;
  MonotonicTime now_{1s};
  std::uint64_t seed_ = 0;
  std::uint64_t request_count_ = 0;
  std::optional<Status> outcome_;
};

struct StepOptions {
  std::size_t vm_count = 100'000;
  std::size_t xml_bytes = 10'240;
  std::size_t request_mib = 4;
  double max_step_ms = 50;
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

bool run_step_benchmark(const StepOptions& options) {
  MeasuredCluster cluster;
  bool is_within_limit = true;
  const auto report_stage = [&](std::string_view name) {
    const StepCosts costs = cluster.take_costs();
    fmt::print("{:<22}{:14.1f}{:11.0f}{:13.0f}{:16.0f}\n", name, costs.longest_step_ms,
               costs.step_ms, costs.entry_task_ms, costs.snapshot_task_ms);
    std::fflush(stdout);
    is_within_limit &= costs.longest_step_ms <= options.max_step_ms;
  };
  fmt::print("{:<22}  longest step  all steps  entry tasks  snapshot tasks\n", "CPU time, ms");
  add_vms(cluster, options);
  report_stage("add the VMs");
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
  const double load_ms = cluster.restart_follower(false);
  report_stage("restart");
  fmt::print("{:<22} {:.0f} ms before the first step\n", "", load_ms);
  cluster.restart_follower(true);
  report_stage("catch up, empty disk");
  cluster.check_replicas_agree();
  cluster.commit_change(parse_command("change_vms { action: REMOVE tag: 'production' }"));
  report_stage("remove every VM");
  return is_within_limit;
}

}  // namespace
}  // namespace qfence

int main(int argument_count, char** arguments) try {
  CLI::App application("Fails if a step of a node's thread exceeds --max-step-ms.");
  qfence::StepOptions options;
  application.add_option("--vms", options.vm_count)->check(CLI::Range(2, 100'000));
  application.add_option("--xml-bytes", options.xml_bytes)->check(CLI::Range(1000, 65'000));
  application.add_option("--request-mib", options.request_mib)->check(CLI::Range(1, 48));
  application.add_option("--max-step-ms", options.max_step_ms);
  CLI11_PARSE(application, argument_count, arguments);
  // libstdc++ and malloc omit atomic operations until the process has created a thread.
  std::thread([] {}).join();
  return qfence::run_step_benchmark(options) ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-step-bench: %s\n", error.what());
  return EXIT_FAILURE;
}
