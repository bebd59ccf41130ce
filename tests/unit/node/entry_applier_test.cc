#include "core/log/entry_applier.h"

#include <gmock/gmock.h>

#include "cluster_model/cluster_model.h"
#include "core/log/entry_codec.h"

namespace qfence {
namespace {

// Four entries that add one VM each. The second and third are also in a prepared batch.
class EntryApplierTest : public testing::Test {
 protected:
  EntryApplierTest() {
    applier.install_snapshot({.position = {Term(1), model.get_state().get_revision()},
                              .payload = model.get_state().encode_snapshot()});
    model.set_entry_observer([&](LogIndex index, const cluster_pb::Entry& entry) {
      log.push_back(std::make_shared<LogEntry>(LogEntry{index, Term(1), encode_entry(entry)}));
      if (log.size() == 2 || log.size() == 3) {
        batch.state = model.get_state();
        batch.add_entry({Term(1), index}, entry, batch.state.apply(index, entry));
      }
    });
    for (const char* name : {"a", "b", "c", "d"}) {
      model.add_vm(name, {1024, 1});
    }
  }

  void commit_entries(std::size_t begin, std::size_t end) {
    const auto count_visit = [&](const auto&...) { ++visit_count; };
    applier.apply_entries(std::span(log).subspan(begin, end - begin), {}, count_visit)
        .for_each_event([&](const ClusterEvent& event) { event_vms.push_back(event.vm); });
  }

  bool was_batch_used() const {
    return applier.get_state().find_vm("c") == batch.state.find_vm("c");
  }

  void TearDown() override {
    EXPECT_EQ(applier.get_state().encode_snapshot(), model.get_state().encode_snapshot());
    EXPECT_EQ(applier.get_position().index, log.back()->index);
    EXPECT_EQ(visit_count, log.size());
    EXPECT_THAT(event_vms, testing::ElementsAre("a", "b", "c", "d"));
  }

  ClusterModel model{make_uniform_hosts(3, 1, {8192, 8})};
  RaftNode raft{{.self = HostId(1)}, {}, std::nullopt, {}};
  EntryApplier applier{raft};
  std::vector<LogEntryPointer> log;
  PreparedBatch batch;
  std::size_t visit_count = 0;
  std::vector<std::string> event_vms;
};

TEST_F(EntryApplierTest, UsesABatchBetweenUnpreparedEntries) {
  applier.add_prepared_batch(batch);
  commit_entries(0, 4);
  EXPECT_TRUE(was_batch_used());
}

TEST_F(EntryApplierTest, KeepsABatchWhileEarlierEntriesCommit) {
  applier.add_prepared_batch(batch);
  commit_entries(0, 1);
  commit_entries(1, 4);
  EXPECT_TRUE(was_batch_used());
}

TEST_F(EntryApplierTest, DiscardsABatchThatCommitsInParts) {
  applier.add_prepared_batch(batch);
  commit_entries(0, 2);
  EXPECT_EQ(applier.get_state().find_vm("c"), nullptr);
  commit_entries(2, 4);
  EXPECT_FALSE(was_batch_used());
}

TEST_F(EntryApplierTest, DiscardsABatchOfAnotherTerm) {
  batch.last_position.term = Term(2);
  applier.add_prepared_batch(batch);
  commit_entries(0, 4);
  EXPECT_FALSE(was_batch_used());
}

}  // namespace
}  // namespace qfence
