#include "libvirt/launch/native_io.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "formats/domain_xml/disk_elements.h"
#include "unit/libvirt/image_fixture.h"

namespace qfence {
namespace {

// Drives a real QEMU, whose disk has the nodes that libvirt creates for the default modes.
class NativeIoTest : public ImageFixture, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    std::array<int, 2> sockets{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), 0);
    monitor_.reset(sockets[0]);
    const std::string script = fmt::format(
        "cd {0} && qemu-img create -q base 1M && qemu-img create -qf qcow2 -F raw -b base top && "
        "exec qemu-system-x86_64 -nodefaults -display none -m 16 -S -qmp stdio "
        "-blockdev file,filename=base,node-name=libvirt-2-storage,auto-read-only=on "
        "-blockdev raw,file=libvirt-2-storage,node-name=libvirt-2-format,read-only=on "
        "-blockdev file,filename={0}/top,node-name=libvirt-1-storage,auto-read-only=on,"
        "discard=unmap -blockdev {1},file=libvirt-1-storage,node-name=libvirt-1-format,"
        "read-only=off -device virtio-blk,drive=libvirt-1-format",
        directory_.string(), GetParam());
    qemu_pid_ = ::fork();
    if (qemu_pid_ == 0) {
      ::dup2(sockets[1], STDIN_FILENO);
      ::dup2(sockets[1], STDOUT_FILENO);
      ::execl("/bin/sh", "sh", "-c", script.c_str(), nullptr);
      std::_Exit(EXIT_FAILURE);
    }
    ::close(sockets[1]);
    if (!read_message().contains("QMP") || !open_top_image().is_open()) {
      GTEST_SKIP() << "needs QEMU, and a temporary directory that supports O_DIRECT";
    }
    ASSERT_TRUE(execute_command("qmp_capabilities", nlohmann::json::object()));
  }

  void TearDown() override {
    if (qemu_pid_ > 0) {
      ::kill(qemu_pid_, SIGKILL);
      ::waitpid(qemu_pid_, nullptr, 0);
    }
  }

  FileDescriptor open_top_image() const {
    return FileDescriptor(::open((directory_ / "top").c_str(), O_RDWR | O_DIRECT | O_CLOEXEC));
  }

  nlohmann::json read_message() const {
    std::string line;
    for (char byte = 0; ::read(monitor_.get(), &byte, 1) == 1 && byte != '\n';) {
      line += byte;
    }
    return nlohmann::json::parse(line, nullptr, false);
  }

  Result<nlohmann::json> execute_command(const std::string& name,
                                         const nlohmann::json& arguments) const {
    QFENCE_RETURN_IF_ERROR(write_all(
        monitor_.get(), nlohmann::json{{"execute", name}, {"arguments", arguments}}.dump()));
    nlohmann::json reply = read_message();
    while (reply.contains("event")) {
      reply = read_message();
    }
    if (!reply.contains("return")) {
      return make_error(ErrorCode::kSystem, "{}: {}", name, reply.dump());
    }
    return reply["return"];
  }

  // The connection breaks after command_limit commands.
  Status convert_disk(int command_limit = 100) const {
    return enable_native_io(
        [&](const std::string& name, const nlohmann::json& arguments) -> Result<nlohmann::json> {
          if (--command_limit < 0) {
            return make_error(ErrorCode::kUnknownOutcome, "libvirtd has died");
          }
          return execute_command(name, arguments);
        },
        document_.child("disk"));
  }

  // QEMU reopens a node only with the `aio` that it has.
  bool has_aio_mode(const char* mode) const {
    nlohmann::json options = make_storage_node_options(document_.child("disk"));
    options["aio"] = mode;
    return execute_command("blockdev-reopen", {{"options", nlohmann::json::array({options})}})
        .has_value();
  }

  void expect_converted_disk() const {
    EXPECT_TRUE(has_aio_mode("native"));
    EXPECT_FALSE(has_aio_mode("threads"));
    const nlohmann::json device =
        execute_command("query-blockstats", nlohmann::json::object()).value().at(0);
    EXPECT_EQ(device["parent"]["node-name"], "libvirt-1-storage");
    EXPECT_EQ(device.contains("backing"), std::string_view(GetParam()) != "raw");
    struct flock write_lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = 101, .l_len = 1};
    ASSERT_EQ(::fcntl(open_top_image().get(), F_OFD_GETLK, &write_lock), 0);
    EXPECT_NE(write_lock.l_type, F_UNLCK);
  }

  pugi::xml_document document_ =
      parse_xml(fmt::format("<disk><source file='{}/top' index='1'/><backingStore "
                            "index='2'><source/></backingStore></disk>",
                            directory_.string()));
  FileDescriptor monitor_;
  pid_t qemu_pid_ = 0;
};

TEST_P(NativeIoTest, ConvertsADiskInUseAndKeepsItsNodesAndLock) {
  ASSERT_FALSE(has_aio_mode("native"));
  for (int call_count = 0; call_count < 2; ++call_count) {
    ASSERT_EQ(get_message(convert_disk()), "");
    expect_converted_disk();
  }
}

TEST_P(NativeIoTest, CompletesAnInterruptedConversion) {
  for (int command_limit = 1; !convert_disk(command_limit); ++command_limit) {
    ASSERT_LT(command_limit, 10);
  }
  expect_converted_disk();
}

TEST_P(NativeIoTest, ClosesAnImageThatLibvirtRemovedDuringItsConversion) {
  const std::string path = directory_ / "overlay";
  ASSERT_TRUE(write_file_atomically(path, std::string(4096, 'o')));
  ASSERT_TRUE(execute_command(
      "blockdev-add",
      {{"driver", "file"}, {"filename", path}, {"node-name", "libvirt-3-storage"}}));
  ASSERT_TRUE(execute_command(
      "blockdev-add",
      {{"driver", "raw"}, {"file", "libvirt-3-storage"}, {"node-name", "libvirt-3-format"}}));
  const pugi::xml_document overlay =
      parse_xml(fmt::format("<disk><source file='{}' index='3'/></disk>", path));
  ASSERT_FALSE(enable_native_io(
      [&](const std::string& name, const nlohmann::json& arguments) {
        if (name == "blockdev-add" && arguments["node-name"] == "libvirt-3-storage") {
          EXPECT_TRUE(execute_command("blockdev-del", {{"node-name", "libvirt-3-format"}}));
        }
        return execute_command(name, arguments);
      },
      overlay.child("disk")));
  ASSERT_EQ(get_message(convert_disk()), "");
  const std::string nodes = execute_command("query-named-block-nodes", {{"flat", true}})->dump();
  EXPECT_EQ(nodes.find("libvirt-3-"), std::string::npos);
}

// A job that awaits its dismissal has a detached filter node, whose listing crashes QEMU.
TEST_P(NativeIoTest, WaitsUntilAPullJobIsDismissed) {
  ASSERT_TRUE(execute_command(
      "block-stream",
      {{"job-id", "pull"}, {"device", "libvirt-1-format"}, {"auto-dismiss", false}}));
  while (execute_command("query-jobs", nlohmann::json::object()).value().at(0)["status"] !=
         "concluded") {
    ::usleep(1000);
  }
  ASSERT_EQ(get_message(convert_disk()), "the pull job pull has not ended");
  ASSERT_TRUE(execute_command("job-dismiss", {{"id", "pull"}}));
  EXPECT_TRUE(query_block_nodes([&](const std::string& name, const nlohmann::json& arguments) {
    return execute_command(name, arguments);
  }));
}

INSTANTIATE_TEST_SUITE_P(Formats, NativeIoTest,
                         testing::Values("raw", "qcow2,backing=libvirt-2-format"));

}  // namespace
}  // namespace qfence
