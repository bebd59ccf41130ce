// The slot stores and the reinstatement of sessions, against tgtd on the loopback interface.

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/os/clock.h"
#include "base/os/sockets.h"
#include "base/os/task_queue.h"
#include "daemon/host/helper_process.h"
#include "storage_helper/kernel/scsi/iscsi_connection.h"
#include "storage_helper/kernel/scsi/scsi_slot_stores.h"
#include "storage_helper/kernel/scsi/session_reinstatement.h"
#include "storage_helper/kernel/scsi/slot_blocks.h"

namespace qfence {
namespace {

namespace fs = std::filesystem;
using enum SlotOperation::Kind;
using enum SlotWinner;
using testing::HasSubstr;

constexpr const char* kTarget = "iqn.2027-01.test.example:vms";
constexpr std::uint64_t kVolumeOffset = 1 << 20;
constexpr std::uint64_t kVolumeBytes = 1 << 20;

MonotonicTime get_deadline() { return read_monotonic_time() + 30s; }

FileDescriptor open_loopback_listener() {
  SocketAddress address = parse_socket_address("127.0.0.1:1").value_or(SocketAddress());
  address.set_port(0);
  return open_tcp_listener(address).value();
}

std::string get_portal(const FileDescriptor& listener) {
  return format_socket_address(get_local_address(listener.get()));
}

// The part of the unit's file that is the slot volume.
class OffsetDevice : public BlockDevice {
 public:
  explicit OffsetDevice(const fs::path& path) : file_(open_block_device(path, O_RDWR).value()) {}
  Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) override {
    return file_->read_bytes(kVolumeOffset + offset, size);
  }
  Status write_block(std::uint64_t offset, const std::string& block) override {
    return file_->write_block(kVolumeOffset + offset, block);
  }

 private:
  std::unique_ptr<BlockDevice> file_;
};

class UserSpaceTargetTest : public testing::Test {
 protected:
  void SetUp() override {
    std::signal(SIGPIPE, SIG_IGN);
    std::string name = "/var/tmp/qfence-iscsi-XXXXXX";  // A tmpfs may refuse O_DIRECT.
    directory_ = ::mkdtemp(name.data());
    std::ofstream(directory_ / "unit").close();
    fs::resize_file(directory_ / "unit", kVolumeOffset + kVolumeBytes);
    portal_ = get_portal(open_loopback_listener());
    server_.emplace(make_command("tgtd", {"--foreground", "--iscsi", "portal=" + portal_}));
    const MonotonicTime deadline = get_deadline();
    while (!configure_target({"--mode=target", "--op=new", "--targetname", kTarget})) {
      ASSERT_LT(read_monotonic_time(), deadline) << server_->read_output();
      std::this_thread::sleep_for(10ms);
    }
    ASSERT_TRUE(configure_target(
        {"--mode=logicalunit", "--op=new", "--lun=1", "--backing-store", directory_ / "unit"}));
    ASSERT_TRUE(configure_target({"--mode=target", "--op=bind", "--initiator-address=127.0.0.1"}));
    for (const std::string user : {"h1", "h2"}) {
      ASSERT_TRUE(configure_target(
          {"--mode=account", "--op=new", "--user", user, "--password", user + "-password"}));
      ASSERT_TRUE(configure_target({"--mode=account", "--op=bind", "--user", user}));
    }
  }

  void TearDown() override {
    server_.reset();
    fs::remove_all(directory_);
  }

  std::vector<std::string> make_command(const std::string& program,
                                        std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(),
                     {"/usr/bin/env", "TGT_IPC_SOCKET=" + (directory_ / "control").string(),
                      "/usr/sbin/" + program});
    return arguments;
  }

  bool configure_target(std::vector<std::string> arguments) const {
    if (arguments[0] != "--mode=account" || arguments[1] != "--op=new") {
      arguments.emplace_back("--tid=1");
    }
    const auto output = HelperProcess(make_command("tgtadm", arguments)).wait_for_output(30s);
    return output && output->has_value();
  }

  IscsiPath make_path(const std::string& host) const {
    IscsiPath path{.portal = portal_, .lun = 1, .credentials = {host, host + "-password"}};
    path.session.set_initiator("iqn.2027-01.test.example:" + host);
    path.session.set_isid(kOpenIscsiIsidPrefix + 1);
    path.session.set_target(kTarget);
    path.session.set_role(cluster_pb::IscsiSession::PATH);
    return path;
  }

  std::unique_ptr<SlotStore> make_host_store(const std::vector<IscsiPath>& paths) const {
    return make_iscsi_slot_store(
        "slots", [volume = IscsiVolume{location_, paths}] { return volume; }, "cluster", 1,
        extents_);
  }

  static Result<SlotValues> execute(SlotStore& store, const SlotOperation& operation) {
    std::optional<Result<SlotValues>> result;
    store.start_operations({operation}, [&](const Result<SlotValues>& values) { result = values; });
    while (!result) {
      wait_until_readable({store.get_descriptor()}, get_deadline());
      store.handle_events();
    }
    return result.value_or(SlotValues());
  }

  Status reinstate_session(const IscsiPath& victim, const IscsiPath& own_path) const {
    IscsiSessions sessions;
    *sessions.Add() = victim.session;
    return reinstate_sessions(sessions, {own_path}, directory_ / "chap.toml");
  }

  fs::path directory_;
  std::string portal_;
  std::optional<HelperProcess> server_;
  VolumeLocation location_{"unit", kVolumeOffset, kVolumeBytes};
  SlotExtentIndexes extents_{{0, 3}};
};

TEST_F(UserSpaceTargetTest, HostAndLeaderSeeEachOthersBlocksAndNothingOutsideTheVolumeChanges) {
  OffsetDevice device(directory_ / "unit");
  SlotBlocks leader(device, "cluster", location_.get_name());
  const auto mark_slot = [&](std::uint64_t generation) {
    return leader.execute_operations({{kMark, 1, 1, generation, extents_}}, kMarked);
  };
  const auto store = make_host_store({make_path("h1")});
  EXPECT_EQ(execute(*store, {kCreate, 1, 1}), SlotValues(1));
  ASSERT_TRUE(leader.write_label());
  EXPECT_EQ(execute(*store, {kCreate, 1, 1}), SlotValues{SlotValue()});
  EXPECT_EQ(execute(*store, {kWin, 1, 1, 1}), SlotValues{SlotValue(1, kAlive)});
  EXPECT_EQ(mark_slot(1), SlotValues{SlotValue(1, kAlive)});
  EXPECT_EQ(mark_slot(2), SlotValues{SlotValue(2, kMarked)});
  EXPECT_EQ(execute(*store, {kWin, 1, 1, 2}), SlotValues{SlotValue(2, kMarked)});
  EXPECT_TRUE(
      open_block_device(directory_ / "unit", O_RDONLY).value()->read_bytes(0, kVolumeOffset) ==
      std::string(kVolumeOffset, '\0'));
}

TEST_F(UserSpaceTargetTest, LeaderMarksThroughADevice) {
  const auto device = open_block_device(directory_ / "unit", O_RDWR).value();
  SlotBlocks host(*device, "cluster", location_.get_name());
  ASSERT_TRUE(host.write_label());
  ASSERT_TRUE(host.execute_operations({{kCreate, 1, 1, 0, extents_}}, kAlive));
  const auto store =
      make_device_slot_store(directory_ / "unit", [this] { return location_; }, "cluster");
  EXPECT_EQ(execute(*store, {kMark, 1, 1, 1, extents_}), SlotValues{SlotValue(1, kMarked)});
  EXPECT_EQ(execute(*store, {kMark, 2, 1, 1}), SlotValues(1));
}

TEST_F(UserSpaceTargetTest, WinSurvivesAClosedPortalAndTheLossOfItsSession) {
  OffsetDevice device(directory_ / "unit");
  ASSERT_TRUE(SlotBlocks(device, "cluster", location_.get_name()).write_label());
  IscsiPath closed_path = make_path("h1");
  closed_path.portal = "127.0.0.1:0";
  const auto store = make_host_store({closed_path, make_path("h1")});
  ASSERT_EQ(execute(*store, {kCreate, 1, 1}), SlotValues{SlotValue()});
  for (std::uint64_t generation = 1; generation <= 2; ++generation) {
    ASSERT_TRUE(
        IscsiConnection::open_session({make_path("h1")}, make_slot_isid(1, 0), get_deadline()));
    EXPECT_EQ(execute(*store, {kWin, 1, 1, generation}), SlotValues{SlotValue(generation, kAlive)});
  }
}

TEST_F(UserSpaceTargetTest, ReinstatementEndsOnlyTheSessionWithThatIsid) {
  const IscsiPath victim = make_path("h1");
  const auto connection =
      IscsiConnection::open_session({victim}, victim.session.isid(), get_deadline()).value();
  IscsiPath other = victim;
  other.session.set_isid(victim.session.isid() + 1);
  ASSERT_TRUE(reinstate_session(other, make_path("h2")));
  EXPECT_TRUE(connection->test_unit(get_deadline()));
  ASSERT_TRUE(reinstate_session(victim, make_path("h2")));
  EXPECT_FALSE(connection->test_unit(get_deadline()));
}

TEST_F(UserSpaceTargetTest, ChapFileReplacesTheFencersOwnSecretAndIsNeverQuoted) {
  IscsiPath own_path = make_path("h2");
  own_path.credentials.password = "wrong";
  EXPECT_EQ(reinstate_session(make_path("h1"), own_path).error().code, ErrorCode::kConflict);
  const std::string table = "[[initiators]]\nname = 'iqn.2027-01.test.example:h1'\nuser = 'h1'\n";
  std::ofstream(directory_ / "chap.toml") << table << "password = 'h1-password'\n";
  EXPECT_TRUE(reinstate_session(make_path("h1"), own_path));
  std::ofstream(directory_ / "chap.toml") << table << "h1-password = ''\n";
  EXPECT_THAT(reinstate_session(make_path("h1"), own_path).error().message,
              testing::AllOf(HasSubstr("is invalid"), testing::Not(HasSubstr("h1-password"))));
}

TEST_F(UserSpaceTargetTest, OnlyAnUnansweredLoginLeavesTheFenceUnconfirmed) {
  IscsiPath own_path = make_path("h2");
  own_path.session.set_portal_group(2);
  EXPECT_EQ(reinstate_session(make_path("h1"), own_path).error().code, ErrorCode::kNotFound);
  const FileDescriptor listener = open_loopback_listener();
  own_path = make_path("h2");
  own_path.portal = get_portal(listener);
  EXPECT_EQ(reinstate_session(make_path("h1"), own_path).error().code, ErrorCode::kSystem);
}

TEST_F(UserSpaceTargetTest, DatastoreTestRejectsATargetThatListsAnotherIsid) {
  const IscsiPath path = make_path("h1");
  for (const std::uint64_t isid : {path.session.isid(), path.session.isid() + 1}) {
    storage_pb::Reply reply;
    EXPECT_TRUE(test_reinstatement(
        {path}, {{7, path.session.initiator(), isid}, {8, make_path("h2").session.initiator(), 1}},
        7, directory_ / "chap.toml", reply));
    EXPECT_EQ(reply.reinstatement_error().empty(), isid == path.session.isid());
  }
}

}  // namespace
}  // namespace qfence
