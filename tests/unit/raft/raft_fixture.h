#pragma once

#include <gtest/gtest.h>

#include "unit/raft/raft_cluster.h"

namespace qfence {

// A cluster that has elected its first leader, and that fails the test on a safety violation.
struct ElectedCluster : RaftCluster {
  explicit ElectedCluster(const Options& options) : RaftCluster(options) {}
  ~ElectedCluster() { EXPECT_EQ(get_violation(), ""); }

  const HostList voters = list_voters();
  const HostId leader = wait_for_convergence(voters);
  const HostList followers = list_voters_except({leader});
  const Term term = get_node(leader).get_term();
};

}  // namespace qfence
