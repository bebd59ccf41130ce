#include <gmock/gmock.h>

#include "core/guest/disk_operation_machine.h"

namespace qfence {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Kind = DiskOperation::Kind;
using Phase = DiskOperationStatus::Phase;

constexpr const char* kPivot = R"({"execute":"job-complete","arguments":{"id":"job"}})";
constexpr const char* kSuccess = R"({"return":{}})";

class DiskOperationMachineTest : public testing::Test {
 protected:
  DiskOperationMachineTest() {
    machine_.set_enabled(true);
    machine_.handle_connect();
    send_command(R"({"execute":"qmp_capabilities"})");
    send_qemu_lines({R"({"QMP":{}})", kSuccess});
    commands_.clear();
    client_text_.clear();
  }

  void advance_machine() {
    machine_.advance({});
    const QmpOutput output = machine_.take_output();
    for (const QmpLine& line : output.to_qemu) {
      commands_.push_back(get_text(QmpValue::parse(line.text), "execute"));
    }
    for (const QmpLine& line : output.to_client) {
      client_text_ += line.text;
    }
  }

  void send_command(const std::string& text) {
    machine_.handle_client_line({text});
    advance_machine();
  }

  void send_qemu_lines(const std::vector<std::string>& lines) {
    for (const std::string& line : lines) {
      machine_.handle_qemu_line(line);
      advance_machine();
    }
  }

  // `events` follow the STOP event.
  void pause_for_pivot(const std::string& state, const std::vector<std::string>& events = {}) {
    send_command(kPivot);
    machine_.handle_claim(machine_.get_status().sequence, {});
    advance_machine();
    send_qemu_lines({R"({"event":"STOP"})"});
    send_qemu_lines(events);
    send_qemu_lines({kSuccess, R"({"return":{"status":")" + state + "\"}}"});
  }

  void complete_pivot(const std::string& event = R"({"event":"JOB_STATUS_CHANGE",
                                                     "data":{"id":"job","status":"concluded"}})") {
    send_qemu_lines({kSuccess, event, R"({"return":[]})"});
    machine_.handle_commit(machine_.get_status().sequence);
    advance_machine();
  }

  DiskOperationMachine machine_;
  std::vector<std::string> commands_;
  std::string client_text_;
};

TEST_F(DiskOperationMachineTest, RefusedClaimNeverReachesQemu) {
  send_command(R"({"execute":"blockdev-mirror","arguments":{"target":"other"},"id":"libvirt-7"})");
  machine_.handle_claim(1, make_error(ErrorCode::kConflict, "VM web has the image"));
  advance_machine();
  EXPECT_THAT(commands_, IsEmpty());
  EXPECT_EQ(client_text_, R"({"error":{"class":"GenericError","desc":"qfence: VM web has the )"
                          R"(image"},"id":"libvirt-7"})");
}

TEST_F(DiskOperationMachineTest, ResumesOnlyAPauseThatNoOtherCauseShares) {
  pause_for_pivot("watchdog");
  complete_pivot();
  pause_for_pivot("paused", {R"({"event":"BLOCK_IO_ERROR","data":{"action":"stop"}})"});
  complete_pivot();
  EXPECT_THAT(commands_, testing::Not(testing::Contains("cont")));
  EXPECT_THAT(client_text_, testing::ContainsRegex("STOP.*BLOCK_IO_ERROR.*STOP"));
}

TEST_F(DiskOperationMachineTest, PendingJobEndsItsSwitch) {
  pause_for_pivot("paused");
  complete_pivot(R"({"event":"BLOCK_JOB_PENDING","data":{"id":"job"}})");
  EXPECT_THAT(commands_,
              ElementsAre("stop", "query-status", "job-complete", "query-blockstats", "cont"));
  EXPECT_EQ(classify_command({{"execute", "job-finalize"}}, {}).kind, Kind::kSwitch);
}

TEST_F(DiskOperationMachineTest, FlushesAPullBeforeItChangesTheHeaderButNotWhileFrozen) {
  send_command(R"({"execute":"block-stream",
                   "arguments":{"job-id":"job","device":"top","auto-finalize":true}})");
  machine_.set_frozen(true);
  send_qemu_lines({kSuccess, R"({"event":"BLOCK_JOB_PENDING","data":{"id":"job"}})"});
  EXPECT_THAT(commands_, ElementsAre("block-stream"));
  machine_.set_frozen(false);
  advance_machine();
  EXPECT_THAT(commands_, ElementsAre("block-stream", "human-monitor-command", "job-finalize"));
}

TEST_F(DiskOperationMachineTest, RefusesSwitchOfASuspendedGuest) {
  send_command(kPivot);
  machine_.handle_claim(1, {});
  advance_machine();
  send_qemu_lines({kSuccess, R"({"return":{"status":"suspended"}})"});
  EXPECT_THAT(commands_, ElementsAre("stop", "query-status"));
  EXPECT_THAT(client_text_, HasSubstr("cannot be paused"));
}

TEST_F(DiskOperationMachineTest, MigrationAndDiskOperationsExcludeEachOther) {
  pause_for_pivot("paused");
  EXPECT_FALSE(machine_.lock_disks(1));
  complete_pivot();
  EXPECT_FALSE(machine_.lock_disks(0)) << "its XML predates the pivot";
  ASSERT_TRUE(machine_.lock_disks(1));
  send_command(kPivot);
  EXPECT_THAT(client_text_, HasSubstr("the VM is migrating"));
  machine_.unlock_disks();
  send_command(kPivot);
  EXPECT_EQ(machine_.get_status().phase, Phase::kClaiming);
}

TEST_F(DiskOperationMachineTest, RefusesWhatItCannotFollow) {
  for (const char* line :
       {R"({"execute":"query-status"}{"execute":"cont"})", R"({"exec-oob":"yank"})", "[", "7",
        R"({"execute":"drive-mirror"})",
        R"({"execute":"transaction","arguments":{"actions":[{"type":"drive-backup"},7]}})",
        R"({"execute":"human-monitor-command","arguments":{"command-line":" commit all"}})"}) {
    client_text_.clear();
    send_command(line);
    EXPECT_THAT(client_text_, HasSubstr("GenericError")) << line;
  }
  EXPECT_THAT(commands_, IsEmpty());
}

constexpr const char* kDomainXml = R"(<domain><devices><disk type='file'><driver type='raw'/>
    <source file='/base' index='1'/><privateData><qom name='disk'/></privateData></disk>
    </devices></domain>)";

// Returns the domain after a snapshot onto a storage node with these options.
std::optional<std::string> apply_snapshot(const std::string& storage_options) {
  BlockGraph graph;
  graph.add_node(QmpValue::parse(R"({"node-name":"libvirt-2-storage",)" + storage_options + "}"));
  graph.add_node(
      {{"node-name", "libvirt-2-format"}, {"driver", "qcow2"}, {"file", "libvirt-2-storage"}});
  graph.set_chains(QmpValue::parse(R"([{"qdev":"disk","node-name":"libvirt-3-filter","parent":
      {"node-name":"libvirt-2-format","backing":{"node-name":"libvirt-1-storage"}}}])"));
  return graph.apply_chains(kDomainXml);
}

TEST(BlockGraphTest, DescribesAnOverlayBelowAFilterUnlessItNeedsASecret) {
  EXPECT_THAT(apply_snapshot(R"("driver":"host_device","filename":"/dev/a<b")").value(),
              HasSubstr(R"(<source dev="/dev/a&lt;b"/><backingStore type="file">)"
                        R"(<format type="raw"/><source file="/base"/><backingStore/>)"));
  const std::string rbd = R"("driver":"rbd","pool":"vms","image":"db","server":[{"host":"mon"}])";
  EXPECT_THAT(apply_snapshot(rbd).value(),
              HasSubstr(R"(<source protocol="rbd" name="vms/db"><host name="mon"/></source>)"));
  EXPECT_EQ(apply_snapshot(rbd + R"(,"user":"libvirt","key-secret":"secret")"), std::nullopt);
}

TEST(BlockGraphTest, ListsTheDataFileAndTheNewBackingImagesOfAWrittenNode) {
  const QmpValue node = QmpValue::parse(R"({"driver":"qcow2",
      "file":{"driver":"file","filename":"/top"},"data-file":{"driver":"file","filename":"/data"},
      "backing":{"driver":"qcow2","file":{"driver":"nbd","export":"web/epoch=3/host=a"},
                 "backing":"libvirt-1-format"}})");
  std::vector<std::pair<std::string, bool>> images;
  const auto result = BlockGraph().list_images({node}, {}, kDomainXml);
  for (const BlockImage& image : result.value()) {
    images.emplace_back(image.get_identity(), image.is_written);
  }
  EXPECT_THAT(images, ElementsAre(std::pair("/top", true), std::pair("/data", true),
                                  std::pair("nbd:web", false)));
}

TEST(BlockGraphTest, RefusesAWriteThatNoOtherHostCouldIdentify) {
  for (const QmpValue& node : {QmpValue{{"driver", "nvme"}}, QmpValue("unknown"), QmpValue(),
                               QmpValue{{"driver", "file"}, {"filename", "/dev/fdset/1"}}}) {
    EXPECT_FALSE(BlockGraph().list_images({node}, {}, kDomainXml)) << node;
  }
}

}  // namespace
}  // namespace qfence
