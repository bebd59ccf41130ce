#include "core/placement/roll_preview.h"

#include <algorithm>
#include <ranges>

#include "core/placement/admission.h"
#include "core/placement/dependency_wait.h"
#include "core/state/migration_limits.h"
#include "core/state/roll.h"

namespace qfence {
namespace {

// The product of the checked batches and the cluster's VMs, which keeps a preview to seconds.
constexpr std::size_t kCheckBudget = 400'000;
constexpr std::size_t kMinCheckCount = 2;
constexpr std::int64_t kShutdownAndLaunchMs = 10'000;

// `total_ms` of work, of which the longest item takes longest_ms. A limit of 0 is unlimited.
std::int64_t divide_work(std::int64_t total_ms, std::int64_t longest_ms, std::int64_t limit) {
  return limit == 0 ? longest_ms : std::max(longest_ms, total_ms / limit);
}

BatchPreview describe_batch(const ClusterState& state, const cluster_pb::Roll::Batch& batch) {
  const cluster_pb::Settings& settings = state.get_settings();
  BatchPreview preview;
  std::vector<PlannedMigration> migrations;
  std::int64_t restart_total_ms = 0;
  std::int64_t longest_restart_ms = 0;
  for (const std::uint64_t id : batch.hosts()) {
    for (const VmId vm_id : state.get_vm_ids(preview.hosts.emplace_back(id))) {
      const Vm& vm = *state.find_vm(vm_id);
      if (vm.get_final_host() != HostId(id)) {
        continue;
      }
      if (vm.spec->live_migration()) {
        ++preview.migrated_vm_count;
        migrations.push_back({HostId(id), HostId(), vm.get_size().memory_mib});
      } else {
        const std::int64_t restart_ms = kShutdownAndLaunchMs + get_expected_boot_ms(state, vm);
        preview.restarted_vms.push_back(vm_id);
        restart_total_ms += restart_ms;
        longest_restart_ms = std::max(longest_restart_ms, restart_ms);
      }
    }
  }
  const auto divide_restarts = std::bind_front(divide_work, restart_total_ms, longest_restart_ms);
  const std::uint32_t return_limit = settings.max_migrations_per_cluster();
  preview.move_time_ms =
      std::max(estimate_migration_ms(state, migrations, kMaxMigrationsPerCluster),
               divide_restarts(settings.max_starts_per_cluster())) +
      std::max(estimate_migration_ms(state, migrations, return_limit),
               divide_restarts(return_limit));
  return preview;
}

void check_batch(const ClusterState& state, const HostHealth& health, BatchPreview& preview) {
  cluster_pb::Command command;
  command.mutable_change_roll()->set_action(cluster_pb::ChangeRoll::DRAIN);
  command.mutable_change_roll()->set_runner("preview");
  StateData data = state.get_data();
  cluster_pb::Roll& roll = data.metadata.get_mutable().roll.emplace();
  roll.set_runner(command.change_roll().runner());
  roll.set_accepted_revision(state.get_revision().get_value());
  cluster_pb::Roll::Batch& batch = *roll.add_batches();
  for (const HostId id : preview.hosts) {
    batch.add_hosts(id.get_value());
  }
  const Status status = check_admission(ClusterState(std::move(data)), health, command);
  preview.is_checked = true;
  preview.refusal = status ? "" : status.error().message;
}

}  // namespace

Result<std::vector<BatchPreview>> preview_roll(const ClusterState& state, const HostHealth& health,
                                               const cluster_pb::StartRoll& command) {
  const auto batches = make_roll_batches(state, command);
  QFENCE_RETURN_IF_ERROR(batches);
  std::vector<BatchPreview> previews;
  std::vector<std::pair<std::int64_t, std::size_t>> indexes_by_load;
  for (const cluster_pb::Roll::Batch& batch : *batches) {
    std::int64_t memory_mib = 0;
    for (const HostId id : previews.emplace_back(describe_batch(state, batch)).hosts) {
      memory_mib += state.find_host(id)->reserved.memory_mib;
    }
    indexes_by_load.emplace_back(-memory_mib, previews.size() - 1);
  }
  std::ranges::sort(indexes_by_load);
  const std::size_t check_count = std::max(
      kMinCheckCount, kCheckBudget / (state.get_vms().size() + 10 * state.get_hosts().size()));
  for (const auto& [load, index] : indexes_by_load | std::views::take(check_count)) {
    check_batch(state, health, previews[index]);
  }
  return previews;
}

}  // namespace qfence
