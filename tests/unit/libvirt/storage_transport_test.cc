#include "watchdog/transport/storage_transport.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "base/os/files.h"
#include "libvirt/launch/storage_prediction.h"

namespace qfence {
namespace {

// A /proc with one process, whose id is 7.
class StorageTransportTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "transportXXXXXX";
    root = ::mkdtemp(pattern.data());
    std::filesystem::create_directories(root / "proc/7/fd");
    std::filesystem::create_directories(root / "proc/7/fdinfo");
    std::ofstream(root / "proc/7/mountinfo")
        << "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
           "2 1 0:50 / /tcp rw shared:1 - nfs4 server:/ rw,vers=4.2,hard,proto=tcp\n"
           "3 1 0:51 / /rdma rw - nfs server:/ rw,vers=3,proto=rdma,mountproto=tcp\n"
           "4 1 0:52 / /cephfs rw - ceph admin@.fs=/ rw\n"
           "5 1 253:0 / /san rw - gfs2 /dev/dm-0 rw\n";
    add_descriptor("socket:[1]", 0);
  }

  void TearDown() override { std::filesystem::remove_all(root); }

  void add_descriptor(const std::string& target, int mount_id,
                      const std::string& flags = "02140002") {
    const std::string name = std::to_string(descriptor_count++);
    std::filesystem::create_symlink(target, root / "proc/7/fd" / name);
    std::ofstream(root / "proc/7/fdinfo" / name) << fmt::format(
        "pos:\t0\nflags:\t{}\nmnt_id:\t{}\nlock:\t1: OFDLCK ADVISORY READ -1 00:32:9 100 101\n",
        flags, mount_id);
  }

  StorageTransport inspect_process() const { return inspect_storage_transport(7, root).value(); }

  std::filesystem::path root;
  int descriptor_count = 0;
};

TEST_F(StorageTransportTest, PathIsThatOfMostDemandingWritableFile) {
  add_descriptor("/variables.fd", 1);
  add_descriptor("/dev/null", 1);
  add_descriptor("/san/installer.iso", 5, "02100000");
  EXPECT_EQ(inspect_process().path, StoragePath::kProcessTcp);
  add_descriptor("/cephfs/disk", 4);
  EXPECT_EQ(inspect_process().path, StoragePath::kFileTcp);
  add_descriptor("/tcp/disk", 2);
  EXPECT_EQ(inspect_process().path, StoragePath::kNfs);
  EXPECT_THAT(inspect_process().locked_descriptors, testing::UnorderedElementsAre(4, 5));
}

TEST_F(StorageTransportTest, PredictionIsUnfilteredUnlessEveryWritableDiskIsKnownToUseTcp) {
  std::ofstream(root / "node.xml")
      << "<node><pool type='dir'><name>a</name><target><path>/proc</path></target>"
         "<volume><name>version</name><capacity>1</capacity></volume></pool></node>";
  const auto predict_with_device = [&](const std::string& device) {
    return predict_storage_path(
        "test://" + (root / "node.xml").string(),
        "<domain><devices><disk><source protocol='rbd'/></disk>" + device + "</devices></domain>");
  };
  for (const char* device : {"<disk><source file='/proc/version'/></disk>",
                             "<disk><source dev='/dev/absent'/><readonly/></disk>",
                             "<disk><source pool='a' volume='version'/></disk>", "<hostdev/>"}) {
    EXPECT_EQ(predict_with_device(device), StoragePath::kProcessTcp) << device;
  }
  for (const char* device :
       {"<disk><source dev='/dev/absent'/></disk>", "<disk><source pool='a' volume='b'/></disk>",
        "<disk><source pool='b' volume='b'/></disk>"}) {
    EXPECT_EQ(predict_with_device(device), StoragePath::kUnfiltered) << device;
  }
}

TEST_F(StorageTransportTest, NvmeSubsystemIsFilteredOnlyIfEveryControllerUsesTcp) {
  std::filesystem::directory_iterator entries("/dev");
  const auto device = std::ranges::find_if(
      entries, [](const auto& entry) { return is_block_file(entry.symlink_status()); });
  struct stat status{};
  if (device == std::filesystem::directory_iterator() ||
      ::stat(device->path().c_str(), &status) != 0) {
    GTEST_SKIP() << "/dev has no block device whose number the mock sysfs could use";
  }
  add_descriptor(device->path(), 1);
  const auto subsystem = root / fmt::format("sys/dev/block/{}:{}/device", major(status.st_rdev),
                                            minor(status.st_rdev));
  std::filesystem::create_directories(subsystem / "power");
  EXPECT_EQ(inspect_process().path, StoragePath::kUnfiltered);
  for (const auto& [name, transport, path] : {std::tuple{"nvme0", "tcp\n", StoragePath::kKernelTcp},
                                              {"nvme1", "tcp\n", StoragePath::kKernelTcp},
                                              {"nvme2", "rdma\n", StoragePath::kUnfiltered}}) {
    std::filesystem::create_directory(subsystem / name);
    std::ofstream(subsystem / name / "transport") << transport;
    EXPECT_EQ(inspect_process().path, path) << name;
  }
}

TEST_F(StorageTransportTest, AnythingNotKnownToUseTcpIsUnfiltered) {
  add_descriptor("/tcp/disk", 2);
  for (const auto& [target, mount_id] :
       {std::pair{"/rdma/disk", 3}, {"/san/disk", 5}, {"/unknown/disk", 9}, {"/dev/absent", 1}}) {
    add_descriptor(target, mount_id);
    EXPECT_EQ(inspect_process().path, StoragePath::kUnfiltered) << target;
    std::filesystem::remove(root / "proc/7/fd" / std::to_string(descriptor_count - 1));
  }
  EXPECT_FALSE(inspect_storage_transport(8, root));
}

}  // namespace
}  // namespace qfence
