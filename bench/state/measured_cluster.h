#pragma once

// Three nodes in virtual time. Each cost is CPU time of the calling thread.

#include <ctime>
#include <deque>

#include "base/check.h"
#include "cluster_model/cluster_model.h"
#include "core/log/compression.h"
#include "core/log/state_configuration.h"
#include "core/node/node.h"
#include "core/routing/request_compression.h"

namespace qfence {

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

struct StepCosts {
  double longest_step_ms = 0;
  double step_ms = 0;
  double entry_task_ms = 0;
  double snapshot_task_ms = 0;
  double plan_task_ms = 0;
  double longest_plan_ms = 0;
};

struct MeasuredHost {
  StoredState disk;
  std::optional<Node> node;
  std::deque<std::pair<HostId, std::string>> inbox;
  StepCosts costs;
};

class MeasuredCluster {
 public:
  // The first three hosts of `state` are the voters, and the only ones with a node.
  explicit MeasuredCluster(const ClusterState& state) {
    const Configuration configuration =
        make_configuration(ClusterModel(make_uniform_hosts(1, kHostCount, {1024, 1})).get_state());
    const std::string snapshot = state.encode_snapshot();
    for (std::size_t index = 0; index < kHostCount; ++index) {
      hosts_[index].disk = make_founding_state(configuration, snapshot, state.get_revision());
      start_node(index);
    }
    wait_for_replicas();
  }

  void commit_change(cluster_pb::Command command) {
    submit_change(std::move(command));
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

  // The followers store the entry of `command`, but lose their leader before it commits.
  void fail_leader_during_change(cluster_pb::Command command) {
    const auto leader = std::ranges::find_if(
        hosts_, [](const MeasuredHost& host) { return host.node->get_raft().is_leader(); });
    const RaftNode& raft = hosts_[find_follower()].node->get_raft();
    submit_change(std::move(command));
    while (raft.get_last_index() == raft.get_commit_index() ||
           get_uncompressed_size(raft.get_entry(raft.get_last_index()).payload) < 1000) {
      run_round();
    }
    isolated_host_ = &*leader;
    for (outcome_.reset(); !outcome_;) {
      run_round();
    }
    QFENCE_CHECK(outcome_->has_value(), "the change failed: {}", outcome_->error().message);
    isolated_host_ = nullptr;
    wait_for_replicas();
  }

  // The leader's lease layer reports that the hosts of `rack` have failed. One report causes their
  // revocations, and the next one their fences.
  void report_failure(std::string_view rack) {
    LeaseReport report{.time = now_};
    for (const Host& host : get_state().get_hosts()) {
      if (host.spec->rack() == rack) {
        report.revocable.push_back({host.id, host.incarnation, "benchmark"});
        report.fenceable.push_back({host.id, host.incarnation, now_ + 100ms});
      }
    }
    for (MeasuredHost& host : hosts_) {
      host.node->handle_lease_report(std::make_shared<const LeaseReport>(report));
    }
    wait_for_replicas();
  }

  // Meanwhile a client disables one VM every 10 ms, so that each plan is stale.
  void run_with_requests(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      cluster_pb::Command command;
      command.mutable_disable_vm()->set_vm(
          get_state()
              .find_vm(VmId(1 + request_count_ * 13 % get_state().get_vms().size()))
              ->get_name());
      submit_change(std::move(command));
      for (int round = 0; round < 10; ++round) {
        run_round();
      }
    }
    wait_for_replicas();
  }

  const ClusterState& get_state() const { return hosts_.front().node->get_state(); }

  // Returns the highest costs of any host since the previous call.
  StepCosts take_costs() {
    StepCosts highest;
    for (MeasuredHost& host : hosts_) {
      const StepCosts costs = std::exchange(host.costs, {});
      highest = {std::max(highest.longest_step_ms, costs.longest_step_ms),
                 std::max(highest.step_ms, costs.step_ms),
                 std::max(highest.entry_task_ms, costs.entry_task_ms),
                 std::max(highest.snapshot_task_ms, costs.snapshot_task_ms),
                 std::max(highest.plan_task_ms, costs.plan_task_ms),
                 std::max(highest.longest_plan_ms, costs.longest_plan_ms)};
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
  static constexpr std::size_t kHostCount = 3;

  void submit_change(cluster_pb::Command command) {
    MeasuredHost& host = hosts_[find_follower()];
    ChangeRequest request{std::move(command)};
    compress_large_inventory(host.node->get_state(), request);  // The API's thread does this.
    run_step(host, [&] {
      host.node->submit_change(RequestId(++request_count_), std::move(request), now_);
    });
  }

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
      apply_output(index, output);
    }
  }

  void apply_output(std::size_t index, const NodeOutput& output) {
    MeasuredHost& host = hosts_[index];
    if (output.write) {
      apply_write_batch(host.disk, *output.write);
      host.node->handle_persisted(output.write->sequence, now_);
    }
    std::vector<PeerMessage> messages = output.messages;
    std::erase_if(messages, [&](const PeerMessage& message) {
      return message.to.get_value() > kHostCount || &host == isolated_host_;
    });
    for (PeerMessage& message : messages) {
      hosts_.at(message.to.get_value() - 1)
          .inbox.emplace_back(HostId(index + 1), std::move(message.bytes));
    }
    for (const TaskPointer& task : output.tasks) {
      const double cpu_ms = measure_cpu_ms([&] { task->run(); });
      if (task->kind == TaskKind::kPlan || task->kind == TaskKind::kRecoveryPlan) {
        host.costs.plan_task_ms += cpu_ms;
        host.costs.longest_plan_ms = std::max(host.costs.longest_plan_ms, cpu_ms);
      } else {
        (task->kind == TaskKind::kEntry ? host.costs.entry_task_ms : host.costs.snapshot_task_ms) +=
            cpu_ms;
      }
      Node::handle_completed_task(*task);
    }
    if (const auto& check = output.admission_check) {
      check->compute_verdicts();
      host.node->handle_completed_check(check->term);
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
  const MeasuredHost* isolated_host_ = nullptr;  // What it sends is lost.
  MonotonicTime now_{1s};
  std::uint64_t seed_ = 0;
  std::uint64_t request_count_ = 0;
  std::optional<Status> outcome_;
};

}  // namespace qfence
