#include "core/state/backup.h"
#include "core/state/fence_coverage.h"
#include "core/state/restore.h"
#include "unit/state/disk_fixture.h"
#include "unit/state/short_lease_fixture.h"

namespace qfence {
namespace {

using cluster_pb::LongLeaseCause;

constexpr const char* kShards = "stores {} stores { shard_index: 1 }";
constexpr const char* kPool = "stores { datastore: 1 }";

class ShortLeaseTest : public ShortLeaseFixture {
 protected:
  bool enable(int generation, std::string_view stores = kShards, std::string_view host = "r1-h1") {
    return is_accepted("enable_short_lease",
                       fmt::format("generation: {} length_ms: 11500 {}", generation, stores), host);
  }

  bool disable(int generation) {
    return is_accepted("disable_short_lease", fmt::format("generation: {}", generation));
  }

  bool revoke_marked(int generation, std::string_view host = "r1-h1") {
    return is_accepted("revoke", fmt::format("marked_generation: {}", generation), host);
  }

  void fence_early(std::string_view stores, std::string_view host = "r1-h1") {
    ASSERT_TRUE(enable(1, stores, host));
    ASSERT_TRUE(revoke_marked(1, host));
    ASSERT_TRUE(is_accepted("fenced", "is_early: true", host));
  }

  void start_inspected_vm(const std::string& name, const std::string& other_content = "",
                          std::string_view disk_children = "") {
    start_vm(name, "r1-h1", 512,
             make_domain(other_content + make_rbd_disk("fast/" + name, disk_children)));
    ASSERT_TRUE(
        is_accepted("report_datastore",
                    fmt::format("datastore: 1 instance {{ vm: {} epoch: {} disks: 'rbd:fast/{}' "
                                "images {{ id: 'a' clients: '1:0/7' }} }}",
                                get_vm(name).id, get_vm(name).epoch, name)));
  }

  void report_fence(std::string_view fields = "") {
    ASSERT_TRUE(is_accepted(
        "report_datastore",
        fmt::format("datastore: 1 fence_result {{ host: 1 incarnation: 1 {} }}", fields), "r2-h1"));
  }

  FenceGap get_gap(const std::string& vm, const std::string& host = "r1-h1") const {
    return find_fence_gap(get_state(), get_host(host), get_vm(vm));
  }

  bool is_on_failed_host(const std::string& vm) const {
    return get_vm(vm).host == get_host("r1-h1").id;
  }
};

TEST_F(ShortLeaseTest, GenerationsOnlyIncreaseAndADisableBarsADelayedEnable) {
  EXPECT_TRUE(disable(2));
  EXPECT_FALSE(enable(2));
  EXPECT_TRUE(enable(3));
  EXPECT_FALSE(enable(3));
  EXPECT_FALSE(disable(2));
  EXPECT_EQ(get_record().phase, ShortLeasePhase::kEnabled);
  EXPECT_TRUE(enable(5));
  EXPECT_FALSE(revoke_marked(3));
  EXPECT_EQ(get_host("r1-h1").state, HostState::kOnline);
}

TEST_F(ShortLeaseTest, EnableRefusesAnIncompleteListOfShards) {
  for (const char* stores : {"", "stores { shard_index: 1 }", "stores {} stores { shard_index: 2 }",
                             "stores { datastore: 2 } stores { datastore: 1 }"}) {
    EXPECT_FALSE(enable(1, stores)) << stores;
  }
}

TEST_F(ShortLeaseTest, FirstOfDisableAndMarkedRevokeRefusesTheOther) {
  ASSERT_TRUE(enable(1));
  ASSERT_TRUE(disable(1));
  EXPECT_FALSE(revoke_marked(1));
  ASSERT_TRUE(enable(2));
  ASSERT_TRUE(revoke_marked(2));
  EXPECT_FALSE(disable(2));
  EXPECT_FALSE(enable(3));
  EXPECT_EQ(get_record().phase, ShortLeasePhase::kMarked);
}

TEST_F(ShortLeaseTest, EarlyFenceNeedsAMarkWhichMayFollowConfirmOff) {
  start_vm("db", "r1-h1");
  ASSERT_TRUE(enable(1));
  mark_host_unreachable("r1-h1");
  execute("confirm_powered_off { host: 'r1-h1' }");
  EXPECT_FALSE(is_accepted("fenced", "is_early: true"));
  ASSERT_TRUE(revoke_marked(1));
  ASSERT_TRUE(is_accepted("fenced", "is_early: true"));
  EXPECT_EQ(get_host("r1-h1").state, HostState::kFenced);
  EXPECT_EQ(get_host("r1-h1").recent_fence_count, 1U);
  EXPECT_EQ(get_state().get_data().incidents.get_failures().size(), 1U);
  join_host("r1-h1");
  EXPECT_FALSE(get_record().generation.is_set());
  EXPECT_TRUE(enable(1));
}

TEST_F(ShortLeaseTest, DisarmingAHoldAndTheSettingsEachRefuseAMarkedRevoke) {
  ASSERT_TRUE(enable(1));
  for (const char* text :
       {"disarm {}", "hold_hosts { selectors: 'r1' duration_ms: 60000 }",
        "set_rack { name: 'r1' failover_delay_ms: 0 }", "set_lease { lease_ms: 8000 }",
        "set_datastore { datastore { name: 'slow' user: 'other' } }"}) {
    ClusterState state = get_state();
    ASSERT_TRUE(state.apply_speculatively(parse_command(text), get_time_ms()).status) << text;
    const cluster_pb::Command revoke =
        parse_command("revoke { host: 1 incarnation: 1 marked_generation: 1 }");
    EXPECT_EQ(state.apply_speculatively(revoke, get_time_ms()).status.has_value(),
              std::string_view(text).starts_with("set_datastore"))
        << text;
  }
}

TEST_F(ShortLeaseTest, NewMonitorsDisableTheGenerationsOfTheirDatastore) {
  ASSERT_TRUE(enable(1, kPool));
  ASSERT_TRUE(enable(1, kShards, "r1-h2"));
  execute("set_datastore { datastore { name: 'fast' monitors: '192.0.2.1' } }");
  EXPECT_FALSE(revoke_marked(1));
  EXPECT_TRUE(revoke_marked(1, "r1-h2"));
}

TEST_F(ShortLeaseTest, BlockServiceCoversOnlyExportsOnItsMarkedShards) {
  execute("set_host { host: 'r1-h1' vcpus: 16 }");
  start_vm("stand-in", "r1-h1", 512);
  start_vm("guest", "r1-h1", 512,
           make_domain("<devices><disk><source protocol='nbd'/></disk></devices>"));
  start_vm("named", "r1-h1", 512,
           make_domain("<devices><disk><source protocol='nbd'><host name='a'/></source></disk>"
                       "</devices>") +
               " storage_enforces_epochs: true");
  const auto make_listed_domain = [](std::string_view server_attributes) {
    return make_domain(fmt::format(
        "<devices><disk><source protocol='nbd'><host name='b' {}/></source></disk></devices>",
        server_attributes));
  };
  start_vm("listed", "r1-h1", 512, make_listed_domain("") + " storage_enforces_epochs: true");
  start_vm("no-epochs", "r1-h1", 512, make_listed_domain(""));
  start_vm("socket", "r1-h1", 512,
           make_listed_domain("socket='/s'") + " storage_enforces_epochs: true");
  ASSERT_TRUE(is_accepted("report_hypervisor", "is_responsive: true offers: 'shard b:10809'"));
  start_vm("other", "r1-h2", 512);
  fence_early(kShards);
  fence_early(kPool, "r1-h2");
  EXPECT_FALSE(is_on_failed_host("stand-in"));
  EXPECT_FALSE(is_on_failed_host("guest"));
  EXPECT_FALSE(is_on_failed_host("listed"));
  for (const char* name : {"named", "no-epochs", "socket"}) {
    EXPECT_EQ(get_gap(name), FenceGap::kNamedServer) << name;
    EXPECT_TRUE(is_on_failed_host(name)) << name;
  }
  EXPECT_EQ(get_vm("other").host, get_host("r1-h2").id);
}

TEST_F(ShortLeaseTest, LateConfirmationReleasesTheVmAndFencesTheEmptyHost) {
  start_inspected_vm("db");
  fence_early(kPool);
  report_fence("error: 'timeout'");
  EXPECT_EQ(get_gap("db"), FenceGap::kUnconfirmedFence);
  EXPECT_EQ(get_host("r1-h1").state, HostState::kRevoked);
  EXPECT_FALSE(is_accepted("fenced", "is_early: true"));
  advance_time(1500);
  report_fence();
  EXPECT_EQ(get_host("r1-h1").state, HostState::kFenced);
  settle();
  EXPECT_EQ(get_vm("db").state, VmState::kRunning);
  const auto& failure = *get_state().get_data().incidents.get_failures().back();
  EXPECT_EQ(failure.fenced_time_ms() - failure.early_fence_time_ms(), 1500);
  EXPECT_EQ(failure.early_fence_time_ms() - failure.fault_time_ms(), 12'000);
}

TEST_F(ShortLeaseTest, ConfirmationBeforeTheEarlyFenceReleasesNothing) {
  start_inspected_vm("db");
  ASSERT_TRUE(enable(1, kPool));
  ASSERT_TRUE(revoke_marked(1));
  report_fence();
  EXPECT_TRUE(is_on_failed_host("db"));
  ASSERT_TRUE(is_accepted("fenced", "is_early: true"));
  EXPECT_FALSE(is_on_failed_host("db"));
}

TEST_F(ShortLeaseTest, EveryUncoveredVmWaitsForThePlainFence) {
  execute("set_host { host: 'r1-h1' vcpus: 16 }");
  start_inspected_vm("covered");
  start_inspected_vm("uefi", "<os firmware='efi'/>");
  start_inspected_vm("firmware",
                     "<os><loader type='pflash' readonly='no' stateless='yes'>/a.fd</loader></os>");
  start_inspected_vm("tpm", "<devices><tpm><backend type='emulator'/></tpm></devices>");
  start_inspected_vm("chain", "",
                     "<backingStore><source protocol='rbd' name='fast/base'/></backingStore>");
  execute(
      "set_datastore { create_only: true datastore { name: 'gfs' type: SHARED path: '/gfs' } }");
  set_health("r1-h1", 4, "AVAILABLE");
  const std::pair<const char*, std::string> others[] = {
      {"uninspected", make_rbd_disk("fast/uninspected")},
      {"shareable", make_rbd_disk("fast/shareable", "<shareable/>")},
      {"undeclared", make_rbd_disk("unknown/a")},
      {"shared", "<devices><disk><source file='/gfs/a.img'/></disk></devices>"},
      {"diskless", ""}};
  for (const auto& [name, content] : others) {
    start_vm(name, "r1-h1", 512, make_domain(content));
  }
  fence_early(kPool);
  report_fence();
  EXPECT_FALSE(is_on_failed_host("covered"));
  const std::map<std::string, FenceGap> gaps = {
      {"uefi", FenceGap::kStateOutsideDisks},     {"tpm", FenceGap::kStateOutsideDisks},
      {"chain", FenceGap::kUnfencedBackingImage}, {"uninspected", FenceGap::kUninspected},
      {"shareable", FenceGap::kShareableDisk},    {"undeclared", FenceGap::kUndeclaredStorage},
      {"shared", FenceGap::kUnfencedDatastore},   {"diskless", FenceGap::kNoDisk},
      {"firmware", FenceGap::kStateOutsideDisks}};
  for (const auto& [name, gap] : gaps) {
    ASSERT_TRUE(is_on_failed_host(name)) << name;
    EXPECT_EQ(get_gap(name), gap) << name;
  }
  EXPECT_FALSE(submit("join { host: 1 previous_incarnation: 1 join_token: 99 }").status);
  advance_time(33'500);
  fence_host("r1-h1");
  EXPECT_TRUE(get_host("r1-h1").vm_ids->empty());
}

TEST_F(ShortLeaseTest, ClaimedJobTargetIsAGapUntilItsRelease) {
  start_inspected_vm("db");
  ASSERT_TRUE(enable(1, kPool));
  execute(make_claim_command(get_vm("db"), format_image("rbd:fast/copy", "rbd:fast/copy")));
  EXPECT_EQ(get_gap("db"), FenceGap::kBlockJob);
  execute(make_release_command(get_vm("db"), "rbd:fast/copy"));
  EXPECT_EQ(get_gap("db"), FenceGap::kNone);
}

TEST_F(ShortLeaseTest, MigrationTargetIsReleasedEarlyOnlyOnceItsSourceIs) {
  start_vm("db", "r1-h2");
  execute("migrate_vm { vm: 'db' to: 'r1-h1' }");
  report_instance("r1-h1", "db", InstancePhase::kStandby);
  fence_early(kShards);
  EXPECT_EQ(get_vm("db").migration_phase, MigrationPhase::kAborting);
  EXPECT_EQ(get_host("r1-h1").state, HostState::kRevoked);
  fence_early(kShards, "r1-h2");
  EXPECT_EQ(get_vm("db").state, VmState::kQueued);
  EXPECT_EQ(get_host("r1-h1").state, HostState::kFenced);
}

TEST_F(ShortLeaseTest, HostsOnBothLeasesThatFailTogetherAreOneIncident) {
  ASSERT_TRUE(enable(1));
  advance_time(11'000);
  ASSERT_TRUE(is_accepted("revoke", "marked_generation: 1 time_since_renewal_ms: 11000"));
  advance_time(29'000);
  ASSERT_TRUE(is_accepted("revoke", "time_since_renewal_ms: 40000", "r1-h2"));
  EXPECT_EQ(get_state().get_data().incidents.list_incidents().size(), 1U);
}

TEST_F(ShortLeaseTest, RackDelayReplacesTheClustersUntilItIsUnset) {
  EXPECT_THAT(get_refusal("set_rack { name: 'r1' failover_delay_ms: 4499 }"),
              HasSubstr("failover_delay_ms=4499 must be between 4500 and 100000, or 0"));
  EXPECT_THAT(get_refusal("update_settings { settings { failover_delay_ms: 1 } }"),
              HasSubstr("failover_delay_ms=1"));
  EXPECT_THAT(get_refusal("set_rack { name: 'r9' }"), HasSubstr("does not exist"));
  execute("set_rack { name: 'r1' failover_delay_ms: 20000 }");
  EXPECT_THAT(get_state().list_audit_records().back().changes,
              HasSubstr(R"("kind":"rack","field":"failover_delay_ms","old":null,"new":20000)"));
  EXPECT_EQ(get_failover_delay(get_state(), get_host("r1-h1")), 20s);
  EXPECT_EQ(get_failover_delay(get_state(), get_host("r2-h1")), 10s);
  execute("set_rack { name: 'r1' }");
  EXPECT_EQ(get_failover_delay(get_state(), get_host("r1-h1")), 10s);
}

TEST_F(ShortLeaseTest, DecreasedDelayAppliesOnlyToTheNextGeneration) {
  update_settings("failover_delay_ms: 30000");
  ASSERT_TRUE(is_accepted("enable_short_lease", "generation: 1 length_ms: 31500 stores {}"));
  update_settings("failover_delay_ms: 10000");
  EXPECT_EQ(get_failover_delay(get_state(), get_host("r1-h1")), 30s);
  EXPECT_EQ(get_next_failover_delay(get_state(), get_host("r1-h1")), 10s);

  ASSERT_TRUE(is_accepted("enable_short_lease", "generation: 2 length_ms: 11500 stores {}"));
  EXPECT_EQ(get_failover_delay(get_state(), get_host("r1-h1")), 10s);
  update_settings("failover_delay_ms: 20000");
  EXPECT_EQ(get_failover_delay(get_state(), get_host("r1-h1")), 20s);
}

TEST_F(ShortLeaseTest, EnableThatADecreaseOvertookLeavesTimeForItsSlotWrite) {
  ASSERT_TRUE(is_accepted("enable_short_lease", "generation: 1 length_ms: 41500 stores {}"));
  EXPECT_EQ(get_failover_delay(get_state(), get_host("r1-h1")), 20750ms);
}

TEST_F(ShortLeaseTest, HoldIsCompleteOnceAcknowledgedAndExpires) {
  EXPECT_FALSE(is_accepted("report_long_lease", "cause { kind: HELD }"));
  ASSERT_TRUE(enable(1));
  execute("hold_hosts { selectors: 'r1' duration_ms: 60000 }");
  EXPECT_FALSE(is_accepted("report_long_lease", "cause { kind: HELD }"));
  ASSERT_TRUE(disable(1));
  EXPECT_FALSE(is_hold_complete(get_host("r1-h1")));
  ASSERT_TRUE(is_accepted("report_long_lease", "cause { kind: HELD }"));
  EXPECT_TRUE(is_hold_complete(get_host("r1-h1")));
  execute("end_hold { selectors: 'r1-h2' }");
  EXPECT_EQ(find_long_lease_cause(get_state(), get_host("r1-h2")).kind(), LongLeaseCause::NONE);
  EXPECT_FALSE(has_expired_hold(get_state(), get_time_ms() + 59'999));
  advance_time(60'000);
  EXPECT_TRUE(has_expired_hold(get_state(), get_time_ms()));
  EXPECT_EQ(submit("expire_holds {}").events.size(), 1U);
  EXPECT_EQ(get_record().reported_cause->kind(), LongLeaseCause::NONE);
}

TEST_F(ShortLeaseTest, RestoreKeepsTheDelaysAndTheRestOfAHold) {
  execute("set_rack { name: 'r2' failover_delay_ms: 0 }");
  execute("hold_hosts { selectors: 'r1-h1' duration_ms: 60000 }");
  cluster_pb::Backup backup = *decode_backup(encode_backup(get_state(), std::nullopt));
  cluster_pb::Founding founding;
  founding.set_cluster_id("restored");
  *founding.mutable_hosts() = backup.hosts();
  const auto restore = [&] {
    return *make_restored_state(founding, backup, backup.wall_time_ms() + 20'000,
                                [](std::string_view) {});
  };
  const ClusterState state = restore();
  EXPECT_EQ(get_configured_delay_ms(state, "r1"), 10'000U);
  EXPECT_EQ(get_configured_delay_ms(state, "r2"), 0U);
  EXPECT_EQ(state.find_host("r1-h1")->hold_end_ms, 40'000);
  backup.mutable_settings()->clear_failover_delay_ms();
  EXPECT_EQ(get_configured_delay_ms(restore(), "r1"), 0U);
}

}  // namespace
}  // namespace qfence
