// Sequences that random seeds reach too rarely. Each needs one rule of the short lease.

#include "core/state/short_lease.h"
#include "core/watchdog/lease_deadline.h"
#include "simulation/stability_checker.h"
#include "unit/node/short_lease_cluster.h"

namespace qfence {
namespace {

constexpr SlotStoreId kFirstShard{.shard_index = 0};

void set_failover_delay(ShortLeaseCluster& cluster, std::uint32_t delay_ms) {
  cluster_pb::Command command;
  command.mutable_update_settings()->mutable_settings()->set_failover_delay_ms(delay_ms);
  cluster.commit_change(cluster.find_leader(), command);
}

// The watchdog then cannot leave its generation through the log.
void drop_proposals(ShortLeaseCluster& cluster, HostId host) {
  cluster.get_host(host).get_daemon().set_drops_proposals(true);
}

std::vector<HostId> list_other_hosts(ShortLeaseCluster& cluster, HostId host) {
  std::vector<HostId> hosts = cluster.get_voters();
  std::erase(hosts, host);
  return hosts;
}

// Ends `host`'s generation with a won slot, and returns as soon as the next one is enabled.
void win_generation(ShortLeaseCluster& cluster, HostId host) {
  const SlotGeneration generation = cluster.get_host_record(host).short_lease.generation;
  cluster.partition_hosts({host}, 4s);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_host_record(host).short_lease.generation > generation; }, 10s));
}

// Throws if a host loses its incarnation, or a VM its instance, in that time.
void require_no_restart(ShortLeaseCluster& cluster, Duration duration) {
  StabilityChecker checker(cluster);
  cluster.advance_time(duration);
  checker.require_same_instances("the fault");
}

TEST(ShortLeaseRulesTest, DeadlineCountsFromTheSendTimeOfADelayedGrant) {
  expect_mutant_caught("short_lease_send_time_from_reply", [] {
    ShortLeaseCluster cluster;
    const HostId host = cluster.find_follower();
    cluster.get_environment().network.add_fault({.hosts = ~HostSet(),
                                                 .peers = make_host_set({host}),
                                                 .is_one_way = true,
                                                 .loss_percent = 0,
                                                 .delay = 1500ms});
    cluster.advance_time(3s);
    cluster.silence_hosts({host});
    EXPECT_LT(cluster.measure_recovery({cluster.get_vm_name(host)}), 13s);
  });
}

TEST(ShortLeaseRulesTest, DeadlineStaysWithinALeaseThatHasBecomeShorter) {
  expect_mutant_caught("short_lease_exceeds_long_lease", [] {
    SimulationOptions options = make_short_lease_options();
    options.lease = 14s;
    options.device_countdown = 0s;
    ShortLeaseCluster cluster(options);
    const HostId host = cluster.find_follower();
    drop_proposals(cluster, host);
    cluster_pb::Command command;
    command.mutable_set_lease()->set_lease_ms(8000);
    cluster.commit_change(cluster.find_leader(), command);
    cluster.advance_time(20s);
    cluster.silence_hosts({host});
    cluster.measure_recovery({cluster.get_vm_name(host)});
  });
}

TEST(ShortLeaseRulesTest, GenerationWaitsUntilALongDeadlineHasRunDown) {
  expect_mutant_caught("short_lease_begins_before_deadline_is_short", [] {
    SimulationOptions options = make_short_lease_options();
    options.failover_delay = 0s;
    RunningCluster cluster(options);
    cluster_pb::Command command;
    command.mutable_update_settings()->mutable_settings()->set_failover_delay_ms(10000);
    cluster.commit_change(cluster.find_leader(), command);
    cluster.advance_time(30s);
    EXPECT_FALSE(is_on_short_lease(cluster, cluster.get_host_record(HostId(1))));
    cluster.advance_time(5s);
    EXPECT_TRUE(is_on_short_lease(cluster, cluster.get_host_record(HostId(1))));
  });
}

TEST(ShortLeaseRulesTest, GenerationKeepsItsLengthWhenTheDelayRises) {
  expect_mutant_caught("short_lease_follows_policy_length", [] {
    ShortLeaseCluster cluster;
    const HostId host = cluster.find_follower();
    drop_proposals(cluster, host);
    set_failover_delay(cluster, 20000);
    cluster.advance_time(2s);
    cluster.silence_hosts({host});
    const Duration recovery_time = cluster.measure_recovery({cluster.get_vm_name(host)});
    EXPECT_GT(recovery_time, 20s);
    EXPECT_LT(recovery_time, 22s);
  });
}

// At 30 s, the watchdog writes its slot after 12.75 s. The new delay would mark it after 5.5 s.
TEST(ShortLeaseRulesTest, GenerationKeepsItsDelayWhenTheSettingFalls) {
  expect_mutant_caught("short_lease_decreased_delay_applies_at_once", [] {
    SimulationOptions options = make_short_lease_options();
    options.failover_delay = 30s;
    ShortLeaseCluster cluster(options);
    const HostId host = cluster.find_follower();
    drop_proposals(cluster, host);
    set_failover_delay(cluster, 4500);
    cluster.advance_time(2s);
    cluster.partition_hosts({host}, 25s);
    require_no_restart(cluster, 30s);
  });
}

TEST(ShortLeaseRulesTest, EnableThatADecreaseOvertakesLeavesTimeForTheWin) {
  expect_mutant_caught("short_lease_overtaken_enable_takes_decreased_delay", [] {
    SimulationOptions options = make_short_lease_options();
    options.failover_delay = 30s;
    ShortLeaseCluster cluster(options);
    const Host host = cluster.get_host_record(cluster.find_follower());
    set_failover_delay(cluster, 4500);
    cluster_pb::Entry entry;
    entry.set_cluster_time_ms(cluster.get_state().get_cluster_time_ms());
    cluster_pb::EnableShortLease& enable = *entry.add_commands()->mutable_enable_short_lease();
    enable.set_host(host.id.get_value());
    enable.set_incarnation(host.incarnation.get_value());
    enable.set_generation(host.short_lease.generation.get_value() + 2);
    enable.set_length_ms(host.short_lease.length_ms);
    enable.add_stores();
    ClusterState state = cluster.get_state();
    state.apply(state.get_revision().get_next(), entry);
    const Duration win_age = derive_short_lease_timers(30s, 6s, 6500ms).get_late_age();
    QFENCE_REQUIRE(get_failover_delay(state, *state.find_host(host.id)) >= win_age + 2750ms,
                   "cascade: the leader would mark host {} before its win", host.id);
  });
}

TEST(ShortLeaseRulesTest, HostWithIpmiWinsBeforeItsFreezeUnderDelayOnBothNetworks) {
  expect_mutant_caught("short_lease_win_ignores_last_keepalive", [] {
    SimulationOptions options = make_short_lease_options();
    options.device_countdown = 6s;
    ShortLeaseCluster cluster(options);
    const NetworkFault fault{
        .hosts = make_host_set({cluster.find_follower()}), .loss_percent = 0, .delay = 1500ms};
    StabilityChecker checker(cluster);
    cluster.get_environment().network.add_fault(fault);
    cluster.get_environment().slots.get_network().add_fault(fault);
    cluster.advance_time(20s);
    checker.require_stability("the delay");
  });
}

// A slot write on NFS takes five round trips.
TEST(ShortLeaseRulesTest, HostWithIpmiAndNfsNeedsNoWinUnderDelayOnBothNetworks) {
  expect_mutant_caught("short_lease_multi_step_slot_ignored", [] {
    for (const bool uses_aggregated_rounds : {false, true}) {
      SimulationOptions options = make_short_lease_options();
      options.device_countdown = 6s;
      options.uses_aggregated_rounds = uses_aggregated_rounds;
      ShortLeaseCluster cluster(options, make_nfs_spec());
      cluster.add_guests();
      NetworkFault fault{.hosts = ~HostSet(),
                         .loss_percent = 0,
                         .delay = 1500ms,
                         .end_time = cluster.get_time() + 30s};
      StabilityChecker checker(cluster);
      cluster.get_environment().network.add_fault(fault);
      fault.delay *= 5;
      cluster.get_environment().slots.get_network().add_fault(fault);
      cluster.advance_time(60s);
      checker.require_stability("the delay");
      EXPECT_LE(cluster.measure_failover_ms({cluster.find_follower()}), 16500);
    }
  });
}

TEST(ShortLeaseRulesTest, StalledSlotOnCephDelaysOnlyItsHost) {
  expect_mutant_caught("short_lease_pool_slots_share_probes", [] {
    SimulationOptions options = make_short_lease_options();
    options.host_count = 12;
    ShortLeaseCluster cluster(options);
    cluster.add_guests();
    std::vector<HostId> hosts = cluster.select_hosts(FaultScope::kLeaderRack);
    const HostId stalled_host = hosts.back();
    hosts.pop_back();
    const TrueTime stall_end = cluster.get_time() + 26s;
    cluster.get_environment().slots.stall_slots(stalled_host, stall_end);
    cluster.get_host(stalled_host).cut_power();
    const std::int64_t failover_ms = cluster.measure_failover_ms(hosts);
    QFENCE_REQUIRE(failover_ms <= 13000, "progress: failover_ms={}", failover_ms);
    cluster.measure_recovery({cluster.get_guest_name(stalled_host)});
    EXPECT_LT(cluster.get_time(), stall_end + 7s);
  });
}

TEST(ShortLeaseRulesTest, ExtensionThatPermitsNoKeepaliveIsIgnored) {
  expect_mutant_caught("short_lease_extension_without_keepalive", [] {
    SimulationOptions options = make_short_lease_options();
    options.device_countdown = 6s;
    ShortLeaseCluster cluster(options);
    const HostId host = cluster.find_follower();
    cluster.cut_storage({host});
    cluster.get_environment().network.add_fault(
        {.hosts = make_host_set({host}), .loss_percent = 0, .delay = 1500ms});
    cluster.advance_time(10s);
  });
}

TEST(ShortLeaseRulesTest, WinOfAnEarlierGenerationEndsNoLaterOne) {
  expect_mutant_caught("short_lease_earlier_win_counts", [] {
    ShortLeaseCluster cluster;
    const HostId host = cluster.find_follower();
    win_generation(cluster, host);
    drop_proposals(cluster, host);
    cluster.advance_time(6s);  // A probe returns the earlier win.
    cluster.silence_hosts({host});
    EXPECT_LT(cluster.measure_recovery({cluster.get_vm_name(host)}), 13s);
  });
}

TEST(ShortLeaseRulesTest, MarkOfAnEarlierGenerationRevokesNoLaterOne) {
  expect_mutant_caught("short_lease_earlier_mark_counts", [] {
    SimulationOptions options = make_short_lease_options();
    options.daemon.shard_count = 1;
    ShortLeaseCluster cluster(options);
    const HostId host = cluster.find_follower();
    // The mark arrives after the host's return, and the host replaces the generation.
    cluster.get_environment().slots.set_mark_delay(kFirstShard, 3s);
    const SlotGeneration generation = cluster.get_host_record(host).short_lease.generation;
    cluster.partition_hosts({host}, 11500ms);
    cluster.cut_storage({host}, 15s);
    drop_proposals(cluster, host);
    cluster.advance_time(16s);
    cluster.get_host(host).get_daemon().set_drops_proposals(false);
    cluster.advance_time(8s);
    EXPECT_GT(cluster.get_host_record(host).short_lease.generation, generation);
    cluster.partition_hosts({host}, 20s);
    cluster.cut_storage({host}, 6s);
    require_no_restart(cluster, 25s);
  });
}

TEST(ShortLeaseRulesTest, HostThatWinsOneSlotKeepsTheLongLeaseAlthoughAnotherIsMarked) {
  expect_mutant_caught("short_lease_one_mark_suffices", [] {
    ShortLeaseCluster cluster;
    const HostId host = cluster.find_follower();
    cluster.get_environment().slots.set_mark_delay(kFirstShard, 4s);
    cluster.partition_hosts({host}, 20s);
    cluster.cut_storage({host}, 11500ms);
    require_no_restart(cluster, 25s);
  });
}

TEST(ShortLeaseRulesTest, LostSlotIsNotCreatedAgainWhileItsGenerationIsEnabled) {
  expect_mutant_caught("short_lease_creates_slot_before_disable", [] {
    ShortLeaseCluster cluster;
    const HostId host = cluster.find_follower();
    cluster.partition_hosts({host}, 30s);
    cluster.cut_storage(list_other_hosts(cluster, host), 4s);  // The leader never reads the win.
    cluster.advance_time(3500ms);
    cluster.get_environment().slots.erase_slots(host);
    require_no_restart(cluster, 30s);
  });
}

TEST(ShortLeaseRulesTest, LogRefusesAnEnableThatArrivesAfterItsDisable) {
  expect_mutant_caught("short_lease_accepts_late_enable", [] {
    ShortLeaseCluster cluster;
    const HostId host = cluster.find_follower();
    const Host enabled = cluster.get_host_record(host);
    cluster.cut_storage({host}, 9s);
    cluster.advance_time(8s);
    cluster.partition_hosts({host}, 20s);
    ASSERT_EQ(cluster.get_host_record(host).short_lease.phase, ShortLeasePhase::kDisabled);
    cluster_pb::Entry entry;
    entry.set_cluster_time_ms(cluster.get_state().get_cluster_time_ms());
    cluster_pb::EnableShortLease& enable = *entry.add_commands()->mutable_enable_short_lease();
    enable.set_host(host.get_value());
    enable.set_incarnation(enabled.incarnation.get_value());
    enable.set_generation(enabled.short_lease.generation.get_value());
    enable.set_length_ms(enabled.short_lease.length_ms);
    enable.add_stores();
    ClusterState state = cluster.get_state();
    state.apply(state.get_revision().get_next(), entry);
    QFENCE_REQUIRE(state.find_host(host)->short_lease.phase == ShortLeasePhase::kDisabled,
                   "P2: the log enables a generation that host {} has left", host);
  });
}

// The host's last lease comes from three of five voters, which are a minority of the later seven.
TEST(ShortLeaseRulesTest, EarlyFenceCoversTheGrantsOfAnEarlierConfiguration) {
  expect_mutant_caught("short_lease_earlier_configuration_ignored", [] {
    ShortLeaseCluster cluster;
    const HostId leader = cluster.find_leader();
    const HostId host = cluster.find_follower();
    const std::vector<HostId> new_hosts = make_host_range(6, 7);
    drop_proposals(cluster, host);
    cluster.cut_storage({host});
    cluster.get_environment().network.add_fault(
        {.hosts = make_host_set({host}),
         .peers = make_host_set(new_hosts) | make_host_set({leader, cluster.find_follower(1)})});
    for (const HostId new_host : new_hosts) {
      cluster.get_host(new_host).start_processes();
    }
    cluster.advance_time(15s);
    cluster.partition_hosts({host});
    cluster.advance_time(5500ms);  // The leader changes no voter while it hears that host.
    for (const HostId new_host : new_hosts) {
      cluster.add_host(leader, new_host);
    }
    EXPECT_LT(cluster.measure_recovery({cluster.get_vm_name(host)}), 8s);
  });
}

TEST(ShortLeaseRulesTest, HostThatMayBeDisarmedIsNotFencedEarly) {
  ShortLeaseCluster cluster;
  const HostId host = cluster.find_follower();
  drop_proposals(cluster, host);
  cluster_pb::Command command;
  command.mutable_disarm();
  cluster.commit_change(cluster.find_leader(), command);
  cluster.advance_time(1s);
  cluster.silence_hosts({host});
  command.mutable_arm();
  cluster.commit_change(cluster.find_leader(), command);
  require_no_restart(cluster, 60s);
  EXPECT_EQ(cluster.get_host_record(host).short_lease.phase, ShortLeasePhase::kEnabled);
}

// The host wins its slots and keeps running, but the stores lose that, so the leader marks them.
HostId isolate_host_and_lose_its_wins(ShortLeaseCluster& cluster) {
  const HostId host = cluster.find_follower();
  cluster.get_environment().slots.set_rollback_percent(100);
  cluster.cut_storage(list_other_hosts(cluster, host), 6s);  // Until the last rollback.
  cluster.partition_hosts({host});
  return host;
}

TEST(ShortLeaseRulesTest, VmWithoutAStorageFenceWaitsForTheLongLease) {
  expect_mutant_caught("short_lease_releases_uncovered_vm", [] {
    ShortLeaseCluster cluster;
    cluster.add_guests(ExtraImage::kNvramElsewhere);
    const HostId host = isolate_host_and_lose_its_wins(cluster);
    const TrueTime fault_time = cluster.get_time();
    EXPECT_LT(cluster.measure_recovery({cluster.get_vm_name(host)}), 15s);
    cluster.measure_recovery({cluster.get_guest_name(host)});
    EXPECT_GT(cluster.get_time() - fault_time, 45s);
  });
}

TEST(ShortLeaseRulesTest, FenceListsTheClientOfTheUefiVariables) {
  expect_mutant_caught("short_lease_nvram_not_inspected", [] {
    ShortLeaseCluster cluster;
    cluster.add_guests(ExtraImage::kNvramOnDatastore);
    const HostId host = isolate_host_and_lose_its_wins(cluster);
    EXPECT_LT(cluster.measure_recovery({cluster.get_guest_name(host)}), 15s);
  });
}

TEST(ShortLeaseRulesTest, CephGuestWaitsForTheFenceOfItsUefiVariablesOnNfs) {
  expect_mutant_caught("short_lease_nvram_datastore_ignored", [] {
    ShortLeaseCluster cluster;
    cluster.add_guests(ExtraImage::kNvramOnNfs);
    cluster.get_nvram_storage().set_fence_delay(5s);
    const HostId host = isolate_host_and_lose_its_wins(cluster);
    EXPECT_LT(cluster.measure_recovery({cluster.get_guest_name(host)}), 20s);
  });
}

TEST(ShortLeaseRulesTest, NamedNbdServerCountsOnlyIfItIsAShardOfTheHost) {
  expect_mutant_caught("short_lease_unlisted_server_counts", [] {
    ShortLeaseCluster cluster;
    for (const HostId host : cluster.list_hypervisors()) {
      cluster.get_host(host).get_daemon().run_on_node([](Node& node, MonotonicTime /*now*/) {
        node.handle_hypervisor_status({.offers = {"shard shard:10809"}});
      });
    }
    cluster_pb::Command command;
    for (const char* server : {"shard", "filer"}) {
      cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
          make_vm_spec(server, 512);
      spec.add_initial_hosts(make_host_spec(cluster.find_follower()).name());
      spec.set_storage_enforces_epochs(true);
      spec.set_libvirt_xml(
          fmt::format("<domain><devices><disk type='network'><source protocol='nbd' name='{0}'>"
                      "<host name='{0}'/></source></disk></devices></domain>",
                      server));
    }
    cluster.get_environment().vm_faults["filer"].ignores_epochs = true;
    cluster.commit_change(cluster.find_leader(), command);
    cluster.advance_time(8s);
    const TrueTime fault_time = cluster.get_time();
    isolate_host_and_lose_its_wins(cluster);
    EXPECT_LT(cluster.measure_recovery({"shard"}), 15s);
    cluster.measure_recovery({"filer"});
    EXPECT_GT(cluster.get_time() - fault_time, 45s);
  });
}

TEST(ShortLeaseRulesTest, VmWithAWritableBackingImageOnCephWaitsForTheLongLease) {
  expect_mutant_caught("short_lease_backing_image_ignored", [] {
    ShortLeaseCluster cluster;
    cluster.add_guests(ExtraImage::kBackingImage);
    const HostId host = isolate_host_and_lose_its_wins(cluster);
    EXPECT_GT(cluster.measure_recovery({cluster.get_guest_name(host)}), 44s);
  });
}

TEST(ShortLeaseRulesTest, VmWaitsForTheConfirmationOfItsStorageFence) {
  expect_mutant_caught("short_lease_releases_before_fence_is_confirmed", [] {
    ShortLeaseCluster cluster;
    cluster.add_guests();
    const HostId host = isolate_host_and_lose_its_wins(cluster);
    cluster.get_rbd_storage().set_ignores_fences(true);
    cluster.advance_time(30s);
    cluster.get_rbd_storage().set_ignores_fences(false);
    EXPECT_LT(cluster.measure_recovery({cluster.get_guest_name(host)}), 5s);
  });
}

TEST(ShortLeaseRulesTest, SilenceThresholdExceedsTheDelay) {
  expect_mutant_caught("short_lease_silence_threshold_is_the_delay", [] {
    for (std::uint64_t seed = 1; seed <= 4; ++seed) {
      ShortLeaseCluster cluster(make_short_lease_options(seed));
      cluster.silence_hosts({cluster.find_follower()}, 10s);
      require_no_restart(cluster, 15s);
    }
  });
}

TEST(ShortLeaseRulesTest, RackMayReturnLateFromAStallOfAllHosts) {
  expect_mutant_caught("short_lease_no_stall_grace", [] {
    ShortLeaseCluster cluster;
    cluster.get_environment().network.add_fault(
        {.hosts = ~HostSet(), .end_time = cluster.get_time() + 20s});
    cluster.cut_storage(cluster.get_voters(), 20s);
    cluster.silence_hosts(cluster.select_hosts(FaultScope::kLeaderRack), 40s);
    require_no_restart(cluster, 45s);
  });
}

TEST(ShortLeaseRulesTest, IsolatedHostMayReturnLateFromAStorageOutage) {
  expect_mutant_caught("short_lease_marks_without_probe_period", [] {
    ShortLeaseCluster cluster;
    const HostId host = cluster.find_follower();
    cluster.partition_hosts({host}, 30s);
    cluster.cut_storage(cluster.get_voters(), 15s);
    cluster.cut_storage({host}, 18s);
    require_no_restart(cluster, 35s);
  });
}

TEST(ShortLeaseRulesTest, ConfirmationOfAPowerLossSkipsTheDelayButNotTheDeadline) {
  SimulationOptions options = make_short_lease_options();
  options.failover_delay = 20s;
  ShortLeaseCluster cluster(options);
  const HostId host = cluster.find_follower();
  cluster.silence_hosts({host});
  cluster.advance_time(11s);  // Voters count a host as heard for half of the delay.
  cluster_pb::Command command;
  command.mutable_confirm_powered_off()->set_host(make_host_spec(host).name());
  cluster.commit_change(cluster.find_leader(), command);
  cluster.advance_time(1s);
  EXPECT_EQ(cluster.get_host_record(host).short_lease.phase, ShortLeasePhase::kMarked);
  EXPECT_LT(cluster.measure_recovery({cluster.get_vm_name(host)}), 11s);
}

}  // namespace
}  // namespace qfence
