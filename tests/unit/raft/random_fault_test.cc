#include <array>
#include <cstdlib>

#include "core/raft/quorum.h"
#include "unit/raft/raft_fixture.h"

namespace qfence {
namespace {

constexpr int kStepCount = 300;

// Applies random faults and requests, and then requires progress if the disks allow a quorum.
class RandomFaultRun {
 public:
  RandomFaultRun(std::uint64_t seed, bool has_clean_shutdowns)
      : options_{.voter_count = std::array<std::size_t, 7>{2, 3, 3, 4, 5, 5, 9}[seed % 7],
                 .spare_count = seed % 3 == 0 ? 3U : 0U,
                 .seed = seed,
                 .compaction_interval = seed % 2 == 0 ? 7U : 1000U,
                 .node = {.max_message_bytes = seed % 5 == 0 ? 40U : 4000U,
                          .retained_entry_count = seed % 4,
                          .pacing = seed % 7 < 3 ? PacingOptions{10ms} : PacingOptions()},
                 .feature_version = has_clean_shutdowns ? 1U : 0U},
        has_clean_shutdowns_(has_clean_shutdowns),
        cluster_(options_),
        hosts_(cluster_.list_voters()) {}

  // Returns whether a quorum remained.
  bool run_and_check() {
    for (int step = 0; step < kStepCount; ++step) {
      const HostId host = draw_host();
      inject_host_fault(host);
      inject_network_fault();
      send_request(host);
      cluster_.advance_time(cluster_.draw_duration(cluster_.draw_below(3) == 0 ? 1500ms : 3ms));
    }
    cluster_.heal_network();
    cluster_.start_hosts(hosts_);
    for (const HostId host : hosts_) {
      cluster_.get_host(host).fsync_time = 1ms;
    }
    cluster_.advance_time(30s);
    const bool has_quorum = check_progress();
    EXPECT_EQ(cluster_.get_violation(), "");
    EXPECT_TRUE(has_quorum || has_replaced_disk_ || options_.spare_count != 0)
        << "only a replaced disk or a change of the voters may cost the quorum";
    return has_quorum;
  }

 private:
  HostId draw_host() { return hosts_[cluster_.draw_below(hosts_.size())]; }

  // Only as many hosts as the cold-start quorum tolerates ever have a stale disk.
  bool may_be_stale(HostId host) const {
    const QuorumCounter counter(options_.voter_count);
    return options_.spare_count == 0 &&
           host.get_value() + options_.voter_count <
               counter.get_cold_quorum_size() + counter.get_majority_size();
  }

  void inject_host_fault(HostId host) {
    const std::uint64_t choice = cluster_.draw_below(200);
    if (choice < 8) {
      cluster_.stop_daemons({host});
    } else if (choice < 12) {
      cluster_.crash_hosts({host});
    } else if (choice < 13) {
      cluster_.reboot_hosts(hosts_);
    } else if (choice < 15 && options_.seed % 11 < 3) {
      cluster_.reboot_hosts({host}, StoredState());
      has_replaced_disk_ = true;
    } else if (choice < 20 && options_.seed % 11 > 6 && backups_.contains(host)) {
      cluster_.reboot_hosts({host}, backups_[host]);
      has_replaced_disk_ = true;
    } else if (choice < 40 && may_be_stale(host)) {
      backups_[host] = cluster_.get_host(host).disk;
    } else if (choice < 60) {
      cluster_.get_host(host).fsync_time = cluster_.draw_duration(choice % 8 == 0 ? 3s : 3ms);
    } else if (choice < 80 && has_clean_shutdowns_) {
      cluster_.shut_down_host(host, cluster_.draw_duration(2s));
    } else {
      cluster_.start_hosts({host});
    }
  }

  void inject_network_fault() {
    const std::uint64_t choice = cluster_.draw_below(100);
    if (choice < 4) {
      std::vector<HostList> groups(2);  // They may overlap, and may omit hosts.
      for (std::size_t index = 0; index < 3 * hosts_.size() / 2; ++index) {
        groups[cluster_.draw_below(2)].push_back(draw_host());
      }
      cluster_.partition_hosts(groups);
    } else if (choice < 6) {
      cluster_.get_network() = {
          .jitter = cluster_.draw_duration(1s), .loss_percent = 20, .duplicate_percent = 10};
    } else if (choice < 9) {
      cluster_.get_network().filter = [this](HostId, const RaftMessage&) {
        return cluster_.draw_duration(cluster_.draw_below(4) == 0 ? 10s : 0s);
      };
    } else if (choice < 15) {
      cluster_.heal_network();
    }
  }

  void send_request(HostId host) {
    if (cluster_.get_host(host).node) {
      cluster_.start_read(host);
      std::ignore = cluster_.propose_entry(host);
    }
    const HostId leader = cluster_.find_leader(hosts_);
    if (!leader.is_set()) {
      return;
    }
    const std::uint64_t choice = cluster_.draw_below(20);
    if (choice == 0) {
      std::ignore = cluster_.get_node(leader).transfer_leadership({host}, cluster_.get_time());
      cluster_.schedule_output(leader);
    } else if (choice == 1 && options_.spare_count != 0) {
      change_voters(leader, host);
    } else if (choice < 12) {
      std::ignore = cluster_.propose_entry(leader);
    }
  }

  void change_voters(HostId leader, HostId host) {
    HostList voters = cluster_.get_node(leader).get_latest_configuration().configuration.voters;
    if (hosts_.size() < options_.voter_count + options_.spare_count &&
        cluster_.draw_below(2) == 0) {
      hosts_.push_back(hosts_.back().get_next());
      voters.push_back(hosts_.back());
    } else if (voters.size() > 2) {
      std::erase(voters, host);
    }
    std::ignore = cluster_.propose_voters(leader, voters);
  }

  bool check_progress() {
    const HostId newest_host = std::ranges::max(hosts_, {}, [&](HostId host) {
      const LastPersistedRaftState mark =
          cluster_.get_host(host).mark.value_or(LastPersistedRaftState());
      return LogPosition{mark.last_log_term, mark.last_log_index};
    });
    const HostList voters =
        cluster_.get_node(newest_host).get_latest_configuration().configuration.voters;
    const Configuration& committed =
        cluster_.get_node(newest_host).get_committed_configuration().configuration;
    QuorumCounter counter(voters.size());
    QuorumCounter removal_counter(voters.size(), {.previous_voter_count = committed.voters.size()});
    for (const HostId voter : voters) {
      counter.add_voter({cluster_.get_node(voter).get_status().trust});
      removal_counter.add_voter({cluster_.get_node(voter).get_status().trust});
    }
    if (voters.empty() || !counter.has_any_quorum()) {
      return false;
    }
    // An uncommitted removal needs the cold quorum of the voters before it, or an operator.
    if (!removal_counter.has_any_quorum()) {
      for (const HostId voter : voters) {
        cluster_.schedule_output(voter);
        std::ignore = cluster_.get_node(voter).accept_bare_majority(cluster_.get_time());
      }
      cluster_.advance_time(30s);
    }
    const HostId leader = cluster_.wait_for_convergence(voters, 0s);
    EXPECT_TRUE(leader.is_set() && cluster_.commit_entry(leader)) << cluster_.describe_hosts();
    return true;
  }

  RaftCluster::Options options_;
  bool has_clean_shutdowns_;
  bool has_replaced_disk_ = false;
  RaftCluster cluster_;
  HostList hosts_;
  std::map<HostId, StoredState> backups_;
};

void run_seeds(bool has_clean_shutdowns) {
  const char* variable = std::getenv("QFENCE_RAFT_SEED_COUNT");
  const std::uint64_t seed_count = variable != nullptr ? std::stoull(variable) : 300;
  std::uint64_t quorum_count = 0;
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    quorum_count += RandomFaultRun(seed, has_clean_shutdowns).run_and_check() ? 1 : 0;
  }
  EXPECT_GT(quorum_count, seed_count * 3 / 4);
}

TEST(RandomFaultTest, StaysSafeAndMakesProgress) { run_seeds(false); }

TEST(RandomFaultTest, StaysSafeAndMakesProgressWithCleanShutdowns) { run_seeds(true); }

}  // namespace
}  // namespace qfence
