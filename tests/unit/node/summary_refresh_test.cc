#include <gtest/gtest.h>

#include "cluster_model/cluster_model.h"
#include "core/log/state_configuration.h"
#include "core/node/node.h"
#include "core/state/transaction.h"

namespace qfence {
namespace {

// Each VM has the empty summary of an earlier parser.
ClusterState make_outdated_state(int vm_count) {
  ClusterModel model(make_uniform_hosts(1, 1, {1024, 1}));
  model.fence_host("r1-h1");  // The host has no watchdog.
  std::vector<cluster_pb::VmSpec> specs;
  for (int index = 0; index < vm_count; ++index) {
    cluster_pb::VmSpec& spec = specs.emplace_back(make_vm_spec(std::to_string(index), {1, 1}));
    spec.set_enabled(false);
    spec.set_libvirt_xml("<domain/>");
  }
  model.execute(make_apply_command(specs));
  StateData data = model.get_state().get_data();
  for (Vm vm : model.get_state().get_vms()) {
    vm.spec = vm.spec->replace_fields(
        vm.spec->get_fields(),
        std::make_shared<const DefinitionSummary>(DefinitionSummary{
            .parser_version = kSummaryParserVersion - 1, .uuid = vm.spec->get_summary()->uuid}));
    store_vm_record(data, std::move(vm));
  }
  return ClusterState(std::move(data));
}

TEST(SummaryRefreshTest, LeaderReplacesOutdatedSummariesInSeveralEntriesAndThenStops) {
  const ClusterState initial = make_outdated_state(250);
  MonotonicTime now{1s};
  Node node({.self = HostId(1), .random_seed = 1},
            make_founding_state(make_configuration(initial), initial.encode_snapshot(),
                                initial.get_revision()),
            std::nullopt, now);
  std::set<std::size_t> outdated_counts;
  LogIndex completion_revision;
  for (int step = 0; step < 100; ++step, now += 50ms) {
    node.handle_lease_report(std::make_shared<const LeaseReport>(LeaseReport{.time = now}));
    if (const NodeOutput output = node.take_output(now, 0); output.write) {
      node.handle_persisted(output.write->sequence, now);
    }
    const ClusterState& state = node.get_state();
    if (outdated_counts
            .insert(state.get_data().definition_index.get_outdated_vms().list_ids().size())
            .second) {
      completion_revision = state.get_revision();
    }
  }
  EXPECT_EQ(outdated_counts, (std::set<std::size_t>{0, 50, 150, 250}));
  EXPECT_EQ(node.get_state().get_revision(), completion_revision);
}

}  // namespace
}  // namespace qfence
