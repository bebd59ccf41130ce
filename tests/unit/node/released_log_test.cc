// Each release replays the files in its directory logs-RELEASE; never regenerate them. Each is a
// sequence of length-delimited BytesValue messages: a snapshot, the payloads of the following log
// entries, and the snapshot after them. simulated-N is the log of its simulator's seed N, and
// the others hold random requests and faults, or the entries of the unit test that they name. A
// failure means that a change of apply() lacks its condition on has_feature_version().

#include <google/protobuf/util/delimited_message_util.h>
#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <span>

#include "core/log/entry_codec.h"
#include "core/state/cluster_state.h"
#include "core/state/snapshot.pb.h"

namespace qfence {
namespace {

std::vector<std::string> read_records(const std::filesystem::path& path) {
  std::ifstream file(path);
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

struct ReleasedLogs {
  const char* directory;
  std::size_t file_count;
};

class ReleasedLogTest : public testing::TestWithParam<ReleasedLogs> {
 protected:
  static void visit_logs(const std::function<void(const std::vector<std::string>&)>& visit) {
    std::size_t file_count = 0;
    for (const auto& file : std::filesystem::directory_iterator(GetParam().directory)) {
      SCOPED_TRACE(file.path());
      const std::vector<std::string> records = read_records(file.path());
      ASSERT_GT(records.size(), 2U);
      visit(records);
      ++file_count;
    }
    EXPECT_EQ(file_count, GetParam().file_count);
  }
};

TEST_P(ReleasedLogTest, SnapshotsDecodeWithoutLoss) {
  visit_logs([](const std::vector<std::string>& records) {
    for (const std::string& snapshot : {records.front(), records.back()}) {
      EXPECT_TRUE(ClusterState::decode_snapshot(snapshot).value().encode_snapshot() == snapshot);
    }
  });
}

TEST_P(ReleasedLogTest, EntriesReplayToTheSameState) {
  visit_logs([](const std::vector<std::string>& records) {
    ClusterState state = ClusterState::decode_snapshot(records.front()).value();
    for (const std::string& payload : std::span(records).subspan(1, records.size() - 2)) {
      state.apply(state.get_revision().get_next(), decode_entry({.payload = payload}));
    }
    EXPECT_EQ(describe_snapshot(state.encode_snapshot()), describe_snapshot(records.back()));
  });
}

INSTANTIATE_TEST_SUITE_P(
    Releases, ReleasedLogTest,
    testing::Values(ReleasedLogs{QFENCE_RELEASED_LOG_DIRECTORY "/logs-0.4.0", 11},
                    ReleasedLogs{QFENCE_RELEASED_LOG_DIRECTORY "/logs-0.5.0", 9},
                    ReleasedLogs{QFENCE_EXTRACTED_LOG_DIRECTORY "/logs-0.6.0", 487}));

}  // namespace
}  // namespace qfence
