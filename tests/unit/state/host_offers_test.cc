#include "formats/domain_xml/host_offers.h"

#include <random>

#include "core/placement/admission.h"
#include "core/placement/rebalancer.h"
#include "core/placement/what_if.h"
#include "core/state/rules/eligibility.h"
#include "core/state/rules/resource_pools.h"
#include "formats/domain_xml/disk_elements.h"
#include "unit/state/disk_fixture.h"

namespace qfence {
namespace {

class HostOffersTest : public ClusterFixture {
 protected:
  void report_offers(const std::string& host, const std::string& offers) {
    ASSERT_TRUE(
        submit_for_host("report_hypervisor", host, "is_responsive: true offers: [" + offers + "]")
            .status);
  }

  // Each host has 8 GiB, of which huge_page_mib are in pages of the default size.
  void report_huge_pages(int huge_page_mib) {
    for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
      report_offers(host, fmt::format("'page-size 2048', 'capacity huge pages of 2048 KiB {}'",
                                      huge_page_mib));
    }
  }

  static std::string format_definition(std::string_view elements) {
    return fmt::format("libvirt_xml: \"<domain>{}</domain>\"", elements);
  }

  const std::string default_pages_ =
      format_definition("<memoryBacking><hugepages/></memoryBacking>");
  const std::string sized_pages_ = format_definition(
      "<memoryBacking><hugepages><page size='2' unit='M'/></hugepages></memoryBacking>");
  const std::string gpu_ = format_definition(
      "<devices><hostdev type='pci'><source><address bus='3' slot='0'/></source></hostdev>"
      "</devices>");
  const std::string definition_ =
      "libvirt_xml: \"<domain><devices><interface type='network'><source network='dmz'/>"
      "</interface></devices></domain>\"";
};

TEST(RequiredOffersTest, FollowFromTheDefinition) {
  EXPECT_EQ(
      list_required_offers(parse_xml(R"(<domain><os><type machine='q35'>hvm</type></os><devices>
      <interface type='network'><source network='dmz'/></interface>
      <interface type='bridge'><source bridge='br0'/></interface>
      <interface type='bridge'><source bridge='ovs0'/><virtualport type='openvswitch'/></interface>
      <disk type='volume'><source pool='fast' volume='a'/></disk>
      <disk type='volume'><source pool='iso' volume='b' startupPolicy='optional'/></disk>
      <disk><auth><secret uuid='ABCDEF00-0000-0000-0000-000000000001'/></auth></disk>
      <disk><source><auth><secret usage='ceph'/></auth></source></disk></devices></domain>)")),
      (std::vector<std::string>{"bridge br0", "directory pool:fast", "directory pool:iso",
                                "machine-type q35", "network dmz",
                                "secret abcdef00-0000-0000-0000-000000000001", "secret ceph",
                                "storage-pool fast"}));
}

TEST_F(HostOffersTest, VmRecoversOnAHostThatHasNotListedTheKind) {
  start_vm("db", "r1-h1", 1024, definition_);
  report_offers("r1-h2", "'network'");
  report_offers("r2-h1", "'network', 'network default'");
  report_offers("r2-h2", "'bridge'");
  EXPECT_EQ(describe_missing_offer(get_state(), get_vm("db")), "");
  fence_rack("r1");
  settle();
  EXPECT_EQ(get_vm("db").get_assigned_host(), get_host("r2-h2").id);
}

TEST_F(HostOffersTest, VmWithALocalDiskStartsOnNoOtherMachine) {
  start_vm("db", "r1-h1", 1024,
           "libvirt_xml: \"<domain><devices><disk type='file'><source "
           "file='/images/db'/></disk></devices></domain>\"");
  execute(make_claim_command(get_vm("db"), format_image("/images/db", "db", "is_local: true")));
  for (const std::string host : {"r1-h1", "r1-h2", "r2-h1"}) {
    report_offers(host, "'local directory /images', 'boot-id " + host + "'");
  }
  report_offers("r2-h2", "'no directory /images'");
  EXPECT_EQ(describe_missing_offer(get_state(), get_vm("db")),
            "no other host can start it: r1-h2 lacks the disk: directory /images is not shared");
  EXPECT_EQ(compute_headroom(get_state()).host_shortfalls.size(), 1U);
  fence_host("r1-h1");
  settle();
  EXPECT_EQ(get_vm("db").state, VmState::kQueued);
  join_host("r1-h1");
  report_offers("r1-h1", "'local directory /images', 'boot-id rebooted'");
  settle();
  EXPECT_EQ(get_vm("db").get_assigned_host(), get_host("r1-h1").id);
}

TEST_F(HostOffersTest, RunningVmStaysOnAHostThatLostItsNetwork) {
  start_vm("db", "r1-h1", 1024, definition_);
  report_offers("r1-h1", "'network'");
  settle();
  EXPECT_EQ(get_vm("db").state, VmState::kRunning);
  EXPECT_EQ(get_vm("db").host, get_host("r1-h1").id);
}

TEST_F(HostOffersTest, VmIsQueuedUntilAHostOffersItsNetwork) {
  start_vm("db", "r1-h1", 1024, definition_);
  for (const char* host : {"r1-h2", "r2-h1", "r2-h2"}) {
    report_offers(host, "'network'");
  }
  EXPECT_EQ(describe_missing_offer(get_state(), get_vm("db")),
            "no other host can start it: r1-h2 lacks network dmz");
  fence_rack("r1");
  settle();
  EXPECT_EQ(get_vm("db").state, VmState::kQueued);
  report_offers("r2-h2", "'network dmz', 'network'");
  settle();
  EXPECT_EQ(get_vm("db").get_assigned_host(), get_host("r2-h2").id);
}

TEST(PoolNeedsTest, FollowFromTheNumaCellsAndDevices) {
  EXPECT_EQ(list_pool_needs(parse_xml(R"(<domain><memoryBacking><hugepages>
      <page size='1' unit='G' nodeset='0-2,^1'/><page size='2048' nodeset='1'/></hugepages>
      </memoryBacking><cpu><numa><cell memory='1' unit='GiB'/><cell memory='512' unit='MiB'/>
      <cell id='2' memory='2' unit='GiB'/><cell id='3' memory='262144'/></numa></cpu><devices>
      <disk type='block'><source dev='/dev/sdb'/></disk>
      <interface type='direct'><source dev='eth0'/></interface>
      <interface type='hostdev'><source><address bus='0x3' slot='0x10'/></source></interface>
      <hostdev type='usb'><source><vendor id='0x1'/><product id='0x2'/></source></hostdev>
      <hostdev type='usb'><source><vendor id='0x1'/><product id='0x3'/><address bus='1'
      device='2'/></source></hostdev></devices></domain>)"),
                            4096),
            (PoolAmounts{{"device /sys/bus/pci/devices/0000:03:10.0", 1},
                         {"huge pages of 1048576 KiB", 3072},
                         {"huge pages of 2048 KiB", 512},
                         {"memory outside huge pages", 512},
                         {"usb-device 0001:0002", 1}}));
}

TEST_F(HostOffersTest, HeadroomAndRecoveryCountTheHugePagesOfOtherVms) {
  report_huge_pages(2048);
  start_vm("a", "r1-h1", 1536, default_pages_);
  start_vm("b", "r1-h2", 1536, sized_pages_);
  start_vm("c", "r2-h1", 1536, sized_pages_);
  EXPECT_TRUE(compute_headroom(get_state()).host_shortfalls.empty());
  update_settings("admission_control: true");
  EXPECT_FALSE(
      check_admission(get_state(), {},
                      parse_command("apply_vms { vms { name: 'd' memory_mib: 1024 vcpus: 1 " +
                                    sized_pages_ + "}}")));
  EXPECT_THAT(get_refusal("migrate_vm { vm: 'a' to: 'r1-h2' }"),
              HasSubstr("other VMs use the host's huge pages"));
  EXPECT_EQ(predict_failure(get_state(), {}, {"r1"})->queued_vm_count, 1U);
  fence_rack("r1");
  settle();
  EXPECT_EQ(get_vm("a").get_assigned_host(), get_host("r2-h2").id);
  EXPECT_EQ(explain_vm("b"),
            "every host with capacity has other VMs that use its huge pages of 2048 KiB");
}

TEST_F(HostOffersTest, OrdinaryVmsStayOutOfTheHugePagesOfADetectedCapacity) {
  start_vm("a", "r1-h1", 2048, definition_);
  start_vm("b", "r1-h2", 2048, definition_);
  report_offers("r1-h2", "'page-size 2048', 'capacity memory outside huge pages 3072'");
  execute("set_host { host: 'r1-h2' memory_mib: 0 }");
  EXPECT_THAT(get_refusal("migrate_vm { vm: 'a' to: 'r1-h2' }"), HasSubstr("outside huge pages"));
  execute("set_host { host: 'r1-h2' memory_mib: 8192 }");
  execute("migrate_vm { vm: 'a' to: 'r1-h2' }");
}

TEST_F(HostOffersTest, DeviceServesOneVmOnEachHost) {
  for (const std::string host : {"r1-h1", "r1-h2", "r2-h1"}) {
    start_vm("on-" + host, host, 1024, gpu_);
  }
  EXPECT_TRUE(compute_headroom(get_state()).host_shortfalls.empty());
  start_vm("last", "r2-h2", 1024, gpu_);
  EXPECT_EQ(compute_headroom(get_state()).host_shortfalls.size(), 4U);
  fence_host("r2-h2");
  settle();
  EXPECT_THAT(explain_vm("last"), HasSubstr("other VMs that use its device /sys/bus/pci"));
  execute("disable_vm { vm: 'on-r1-h2' }");
  settle();
  EXPECT_EQ(get_vm("last").get_assigned_host(), get_host("r1-h2").id);
}

TEST_F(HostOffersTest, RestartLeavesAHostWhoseDeviceTheNewDefinitionCannotHave) {
  start_vm("owner", "r1-h1", 1024, gpu_);
  start_vm("db", "r1-h1", 1024, definition_);
  execute("apply_vms { vms { name: 'db' memory_mib: 1024 vcpus: 1 " + gpu_ + " } }");
  execute("restart_vm { vm: 'db' }");
  settle();
  EXPECT_EQ(get_vm("db").state, VmState::kRunning);
  EXPECT_NE(locate_vm("db"), "r1-h1");
}

TEST_F(HostOffersTest, RandomOperationsExhaustNoPoolAndKeepSurvivableTrue) {
  report_huge_pages(3072);
  std::mt19937 random(1);
  const std::array hosts = {"r1-h1", "r1-h2", "r2-h1", "r2-h2"};
  const std::array definitions = {default_pages_, sized_pages_, gpu_, definition_};
  std::map<bool, int> verdict_counts;
  for (int step = 0; step < 1000; ++step) {
    const std::string vm = fmt::format("'v{}'", random() % 14);
    const std::string host = hosts[random() % hosts.size()];
    const std::array<std::string, 8> commands = {
        fmt::format("apply_vms {{ vms {{ name: {} memory_mib: {} vcpus: 1 {} }} }}", vm,
                    512 * (1 + random() % 4), definitions[random() % definitions.size()]),
        "restart_vm { vm: " + vm + " }",
        "migrate_vm { vm: " + vm + " }",
        fmt::format("relocate_vm {{ vm: {} to: '{}' }}", vm, host),
        "drain_host { host: '" + host + "' }",
        "undrain_host { selectors: ['r1', 'r2'] restore: true }",
        "rebalance { mode: LIVE }",
        "update_settings { settings { preemption: true } }"};
    submit(commands[random() % commands.size()]);
    settle();
    for (const Host& record : get_state().get_hosts()) {
      for (const auto& [pool, amount] : sum_pool_needs(get_state(), record)) {
        ASSERT_LE(amount, get_pool_capacity(record, pool)) << "step " << step << ": " << pool;
      }
    }
    const bool is_survivable = std::ranges::count(compute_headroom(get_state()).host_shortfalls,
                                                  host, &HeadroomShortfall::name) == 0;
    ASSERT_TRUE(!is_survivable || predict_failure(get_state(), {}, {host})->queued_vm_count == 0)
        << "step " << step;
    ++verdict_counts[is_survivable];
  }
  EXPECT_GT(std::min(verdict_counts[false], verdict_counts[true]), 50);
}

TEST_F(HostOffersTest, DrainAndRebalancingAvoidHostsWithoutAMigrationPath) {
  for (const std::string name : {"a", "b", "c", "d"}) {
    start_vm(name, "r1-h1", 1024, definition_);
  }
  for (const std::string host : {"r1-h2", "r2-h1", "r2-h2"}) {
    report_offers(host, "'migration-uri " + host + "'");
  }
  report_offers("r1-h1", "'no migration-uri r1-h2', 'no migration-uri r2-h2'");
  const RebalancePreview preview = preview_rebalancing(get_state(), {}, false);
  EXPECT_FALSE(preview.moves.empty());
  for (const auto& move : preview.moves) {
    EXPECT_EQ(move.destination, get_host("r2-h1").id);
  }
  execute("drain_host { host: 'r1-h1' }");
  settle();
  EXPECT_EQ(get_host("r2-h1").vm_ids->size(), 4U);
}

}  // namespace
}  // namespace qfence
