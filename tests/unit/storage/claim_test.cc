#include "storage_helper/claim.h"

#include <gtest/gtest.h>

#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

class ClaimTest : public testing::Test {
 protected:
  bool probe_claim(const std::string& cluster_id, const std::string& predecessor = "",
                   std::uint64_t restore_epoch = 0) {
    storage_pb::Request request;
    request.set_cluster_id(cluster_id);
    request.mutable_spec()->set_take_over_from(predecessor);
    request.mutable_probe()->set_restore_epoch(restore_epoch);
    request.mutable_probe()->set_claim_token(tokens[cluster_id]);
    reply.Clear();
    const bool has_claim = check_claim(record, request, reply).has_value();
    if (has_claim) {
      tokens[cluster_id] = reply.claim_token();
    }
    return has_claim;
  }

  void take_over_as_previous_release(const std::string& cluster_id) {
    const std::string token = content.value_or("").substr(content.value_or("").find(' ') + 1);
    content = cluster_id + " " + token.substr(0, token.find_first_of(" \n")) + "\n";
  }

  std::optional<std::string> content;
  std::map<std::string, std::string> tokens;  // By cluster id.
  storage_pb::Reply reply;
  ClaimRecord record{.read = [this] { return content; },
                     .write =
                         [this](const std::string& text, bool /*may_replace*/) {
                           content = text;
                           return Status();
                         }};
};

TEST_F(ClaimTest, OnlyAPreviousOwnerHasLostTheClaim) {
  ASSERT_TRUE(probe_claim("old"));
  ASSERT_TRUE(probe_claim("new", "old"));
  EXPECT_FALSE(probe_claim("old"));
  EXPECT_TRUE(reply.is_claim_lost());
  EXPECT_FALSE(probe_claim("unrelated"));
  EXPECT_FALSE(reply.is_claim_lost());
}

TEST_F(ClaimTest, RestoreReplacesOnlyEarlierRestoresOfItsCluster) {
  ASSERT_TRUE(probe_claim("old"));
  ASSERT_TRUE(probe_claim("first", "old", 10));
  EXPECT_FALSE(probe_claim("unrelated", "other", 50));
  EXPECT_FALSE(probe_claim("manual", "old"));
  EXPECT_TRUE(probe_claim("third", "old", 30));
  EXPECT_FALSE(probe_claim("second", "old", 20));
  EXPECT_TRUE(probe_claim("fourth", "first", 40));
}

TEST_F(ClaimTest, SecondRestoreReplacesOneThatAnEarlierReleaseMade) {
  ASSERT_TRUE(probe_claim("first"));  // 0.5.0 records no previous owner.
  CHECK_KNOWN_ISSUE(probe_claim("second", "old", 20),
                    "the claim of a restore by 0.5.0 equals that of an unrelated cluster");
}

TEST_F(ClaimTest, CopyOfAnEarlierClaimIsNoTakeover) {
  ASSERT_TRUE(probe_claim("old"));
  const auto original_claim = content;
  ASSERT_TRUE(probe_claim("first", "old", 10));
  const auto first_claim = content;
  ASSERT_TRUE(probe_claim("second", "first", 20));
  for (const auto& copy : {first_claim, original_claim}) {
    content = copy;
    EXPECT_FALSE(probe_claim("second", "", 20));
    EXPECT_FALSE(reply.is_claim_lost());
  }
  ASSERT_TRUE(probe_claim("third", "old", 30));
  EXPECT_FALSE(probe_claim("second", "", 20));
  EXPECT_TRUE(reply.is_claim_lost());
}

TEST_F(ClaimTest, CopyIsNoTakeoverOfAClusterThatWasNeverRestored) {
  ASSERT_TRUE(probe_claim("old"));
  const std::string old_claim = content.value_or("");
  ASSERT_TRUE(probe_claim("new", "old"));
  for (const char* copy : {old_claim.c_str(), "old host-0\n", "other host-0@other 10 another\n"}) {
    content = copy;
    EXPECT_FALSE(probe_claim("new"));
    EXPECT_FALSE(reply.is_claim_lost()) << copy;
  }
}

TEST_F(ClaimTest, TakeoverByThePreviousReleaseIsRecognized) {
  ASSERT_TRUE(probe_claim("restored", "old", 10));
  take_over_as_previous_release("previous");
  EXPECT_FALSE(probe_claim("restored", "", 10));
  EXPECT_TRUE(reply.is_claim_lost());
  ASSERT_TRUE(probe_claim("previous"));  // It has been upgraded.
  EXPECT_FALSE(probe_claim("restored", "", 10));
  EXPECT_TRUE(reply.is_claim_lost());
}

TEST_F(ClaimTest, UpgradeMarksTheClaimAndKeepsTheReportedToken) {
  content = "old host-0\n";  // As 0.5.0 wrote it.
  tokens["old"] = "host-0";
  for (int probe_index = 0; probe_index < 2; ++probe_index) {
    ASSERT_TRUE(probe_claim("old"));
    EXPECT_EQ(content, "old host-0@old\n");
    EXPECT_EQ(reply.claim_token(), "host-0");
  }
}

TEST_F(ClaimTest, TakeoverOfADeletedClaimNamesThePreviousOwner) {
  ASSERT_TRUE(probe_claim("old"));
  content.reset();
  ASSERT_TRUE(probe_claim("new", "old"));
  EXPECT_FALSE(probe_claim("old"));
  EXPECT_TRUE(reply.is_claim_lost());
}

TEST_F(ClaimTest, TakeoverCreatesNoClaimInAnEmptyMountPoint) {
  record.is_mounted = [] { return false; };
  EXPECT_FALSE(probe_claim("new", "old", 10));
  EXPECT_EQ(content, std::nullopt);
  record.is_mounted = [] { return true; };
  EXPECT_TRUE(probe_claim("new", "old", 10));
}

}  // namespace
}  // namespace qfence
