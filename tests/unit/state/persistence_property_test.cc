// Whatever the state machine accepts also survives a snapshot, a backup and an export.

#include <gmock/gmock.h>
#include <google/protobuf/stubs/logging.h>

#include "core/state/rules/rule_conflicts.h"
#include "unit/state/random_requests.h"
#include "unit/state/restored_state.h"

namespace qfence {
namespace {

// Calls `check` after each operation. With --gtest_repeat, each repetition has new seeds.
void check_random_states(std::uint64_t& last_seed,
                         const std::function<void(const ClusterState&)>& check,
                         const ClusterModel::EntryObserver& observe_entry = {}) {
  constexpr int kRunCount = 40;
  constexpr int kStepCount = 400;
  const google::protobuf::LogSilencer silencer;  // It reports each string that is not UTF-8.
  for (int run = 0; run < kRunCount && !testing::Test::HasFailure(); ++run) {
    RandomRequests requests(++last_seed);
    cluster_pb::Entry last_entry;
    requests.get_cluster().set_entry_observer([&](LogIndex index, const cluster_pb::Entry& entry) {
      last_entry = entry;
      if (observe_entry) {
        observe_entry(index, entry);
      }
    });
    for (int step = 0; step < kStepCount; ++step) {
      check(requests.get_cluster().get_state());
      ASSERT_FALSE(testing::Test::HasFailure())
          << "seed=" << last_seed << " step=" << step << " " << last_entry.ShortDebugString();
      requests.apply_next_operation();
    }
  }
}

cluster_pb::Command export_inventory(const ClusterState& state) {
  cluster_pb::Command command;
  cluster_pb::ApplyVms& inventory = *command.mutable_apply_vms();
  for (const Vm& vm : state.get_vms()) {
    if (!vm.is_removed) {
      (*inventory.add_vms() = vm.get_latest_spec().make_message()).set_enabled(vm.is_enabled);
    }
  }
  for (const ResolvedRule& rule : state.get_rule_set().rules) {
    *inventory.add_rules() = rule.definition;
  }
  for (const Datastore& datastore : state.get_data().datastore_table.datastores) {
    *inventory.add_datastores() = datastore.spec;
  }
  for (const Host& host : state.get_hosts()) {
    cluster_pb::HostLabels& labels = *inventory.add_hosts();
    labels.set_name(host.get_name());
    *labels.mutable_labels() = host.spec->labels();
  }
  return command;
}

// A change updates these only where it must, whereas a snapshot's decoder derives them all.
auto list_derived_fields(const ClusterState& state) {
  std::vector<std::pair<std::vector<VmId>, std::vector<VmId>>> members;
  for (const ResolvedRule& rule : state.get_rule_set().rules) {
    members.emplace_back(rule.vms, rule.after);
  }
  const StateData& data = state.get_data();
  std::vector<VmDatastores> datastores;
  for (const Vm& vm : state.get_vms()) {
    datastores.push_back(data.datastore_table.get_vm_datastores(vm.id));
  }
  auto claims = data.disk_claims.list_claims();
  std::ranges::sort(claims);
  return std::tuple(members, state.get_rule_set().inherited_priorities, datastores, claims,
                    data.vm_counts, *data.vm_counts_by_size, data.misplaced_vm_ids.list_ids(),
                    data.drained_vm_ids.list_ids());
}

TEST(PersistencePropertyTest, ReplicaThatLoadsEachSnapshotStaysEqual) {
  static std::uint64_t last_seed = 0;
  ClusterState replica;
  std::uint64_t replica_seed = 0;
  check_random_states(
      last_seed,
      [&](const ClusterState& state) {
        const std::string snapshot = state.encode_snapshot();
        if (std::exchange(replica_seed, last_seed) == last_seed) {
          ASSERT_TRUE(replica.encode_snapshot() == snapshot) << "the replicas diverged";
        }
        const Result<ClusterState> loaded = ClusterState::decode_snapshot(snapshot);
        ASSERT_TRUE(loaded) << loaded.error().message;
        ASSERT_TRUE(loaded->encode_snapshot() == snapshot);
        ASSERT_TRUE(list_derived_fields(*loaded) == list_derived_fields(state));
        replica = *loaded;
      },
      [&](LogIndex index, const cluster_pb::Entry& entry) { replica.apply(index, entry); });
}

TEST(PersistencePropertyTest, BackupRestoresEachVmAndStartsNoInactiveOne) {
  static std::uint64_t last_seed = 0;
  check_random_states(last_seed, [](const ClusterState& state) {
    const Result<ClusterState> restored =
        restore_on_same_hosts(encode_backup(state)).and_then([](const ClusterState& founded) {
          return ClusterState::decode_snapshot(founded.encode_snapshot());
        });
    ASSERT_TRUE(restored) << restored.error().message;
    for (const Vm& vm : state.get_vms()) {
      const Vm* copy = restored->find_vm(vm.get_name());
      ASSERT_EQ(copy == nullptr, vm.is_removed);
      if (copy != nullptr) {
        cluster_pb::VmSpec expected = vm.get_latest_spec().make_message();
        expected.clear_initial_hosts();
        EXPECT_EQ(copy->origin == InstanceOrigin::kAdoption,
                  vm.origin == InstanceOrigin::kAdoption);
        EXPECT_EQ(copy->spec->make_message().SerializeAsString(), expected.SerializeAsString());
        EXPECT_EQ(copy->is_enabled, vm.is_enabled);
        EXPECT_TRUE(vm.is_active() || !copy->is_active());
      }
    }
    EXPECT_EQ(restored->get_data().datastore_table.datastores.size(),
              state.get_data().datastore_table.datastores.size());
    for (const ResolvedRule& rule : state.get_rule_set().rules) {
      const std::string& name = rule.definition.name();
      EXPECT_TRUE(restored->get_rule_set().find_rule(name) != nullptr ||
                  !check_rule_conflicts(state, state.get_rule_set(), {name}))
          << "rule " << name << " can hold, but was dropped";
    }
  });
}

TEST(PersistencePropertyTest, ClusterAcceptsItsExportWithoutAChange) {
  static std::uint64_t last_seed = 0;
  check_random_states(last_seed, [](const ClusterState& state) {
    ClusterState copy = state;
    const ApplyResult result =
        copy.apply_speculatively(export_inventory(state), state.get_cluster_time_ms());
    ASSERT_TRUE(result.status) << result.status.error().message;
    EXPECT_EQ(result.events.size(), 0U);
    EXPECT_EQ(export_inventory(copy).SerializeAsString(),
              export_inventory(state).SerializeAsString());
  });
}

}  // namespace
}  // namespace qfence
