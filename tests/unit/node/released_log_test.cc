// Each release replays the files in its directory logs-RELEASE; never regenerate them. Each is a
// sequence of length-delimited BytesValue messages: a snapshot, the payloads of the following log
// entries, and the snapshot after them. simulated-N is the log of its simulator's seed N, and
// the others hold random requests and faults. A failure means that a change of apply() lacks its
// condition on has_feature_version().

#include <google/protobuf/util/delimited_message_util.h>
#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include <fstream>
#include <span>

#include "core/log/entry_codec.h"
#include "core/state/cluster_state.h"
#include "core/state/snapshot.pb.h"

namespace qfence {
namespace {

std::vector<std::string> read_records(const std::string& name) {
  std::ifstream file(fmt::format("{}/logs-{}.bin", QFENCE_RELEASED_LOG_DIRECTORY, name));
  google::protobuf::io::IstreamInputStream input(&file);
  std::vector<std::string> records;
  google::protobuf::BytesValue record;
  while (google::protobuf::util::ParseDelimitedFromZeroCopyStream(&record, &input, nullptr)) {
    records.push_back(record.value());
    record.Clear();  // Parsing merges, and a barrier entry is empty.
  }
  return records;
}

// Omits the wording of refusals, which may change between versions.
std::string describe_snapshot(const std::string& bytes) {
  cluster_pb::Snapshot snapshot;
  EXPECT_TRUE(snapshot.ParseFromString(bytes));
  for (cluster_pb::StoredAuditRecord& record : *snapshot.mutable_audit_records()) {
    record.set_error(record.error().empty() ? "" : "refused");
  }
  for (cluster_pb::StoredOutcome& outcome : *snapshot.mutable_outcomes()) {
    outcome.clear_error_message();
  }
  return snapshot.DebugString();
}

using ReleasedLogTest = testing::TestWithParam<const char*>;

TEST_P(ReleasedLogTest, SnapshotsDecodeWithoutLoss) {
  const std::vector<std::string> records = read_records(GetParam());
  ASSERT_GT(records.size(), 100U);
  for (const std::string& snapshot : {records.front(), records.back()}) {
    EXPECT_TRUE(ClusterState::decode_snapshot(snapshot).value().encode_snapshot() == snapshot);
  }
}

TEST_P(ReleasedLogTest, EntriesReplayToTheSameState) {
  const std::vector<std::string> records = read_records(GetParam());
  ASSERT_GT(records.size(), 100U);
  ClusterState state = ClusterState::decode_snapshot(records.front()).value();
  for (const std::string& payload : std::span(records).subspan(1, records.size() - 2)) {
    state.apply(state.get_revision().get_next(), decode_entry({.payload = payload}));
  }
  EXPECT_EQ(describe_snapshot(state.encode_snapshot()), describe_snapshot(records.back()));
}

INSTANTIATE_TEST_SUITE_P(Files, ReleasedLogTest,
                         testing::Values("0.4.0/random-1", "0.4.0/random-2", "0.4.0/random-3",
                                         "0.4.0/simulated-7", "0.4.0/simulated-11",
                                         "0.4.0/simulated-13", "0.4.0/simulated-15",
                                         "0.4.0/simulated-23", "0.4.0/simulated-27",
                                         "0.4.0/simulated-31", "0.4.0/simulated-35"));
INSTANTIATE_TEST_SUITE_P(FeatureVersion1Files, ReleasedLogTest,
                         testing::Values("0.5.0/random-589", "0.5.0/simulated-102",
                                         "0.5.0/simulated-122", "0.5.0/simulated-129",
                                         "0.5.0/simulated-202", "0.5.0/simulated-208",
                                         "0.5.0/simulated-229", "0.5.0/simulated-249",
                                         "0.5.0/simulated-273"));

}  // namespace
}  // namespace qfence
