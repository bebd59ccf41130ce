#include "libvirt/devices/status_gate.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "libvirt/devices/disk_verifier.h"
#include "unit/known_issues/known_issue.h"

namespace {

std::function<void()> before_fchown;

}  // namespace

// Replaces the C library's function, so that a test can act just before the gate sets an owner.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fchown(int descriptor, uid_t owner, gid_t group) noexcept {
  if (before_fchown) {
    before_fchown();
  }
  return static_cast<int>(::syscall(SYS_fchown, descriptor, owner, group));
}

namespace qfence {
namespace {

// The test writes the status. Child processes stand for QEMU and for libvirtd's lock on driver.pid.
class StatusGateTest : public testing::Test {
 protected:
  void SetUp() override {
    std::signal(kWakeupSignal, SIG_IGN);
    std::filesystem::create_directory(directory_);
    std::ofstream(directory_ / "db.xml") << "<domstatus state='running'/>";
    libvirtd_ = start_lock_holder(directory_ / "driver.pid");
    domain_ = std::make_unique<SupervisedDomain>(options_, control_,
                                                 start_lock_holder(directory_ / "db.pid"), "");
    gate_ = std::make_unique<StatusGate>(*domain_);
  }

  void TearDown() override {
    before_fchown = nullptr;
    kill_child(libvirtd_);
    kill_child(domain_->get_qemu());
    std::filesystem::remove_all(directory_);
  }

  static Process start_lock_holder(const std::filesystem::path& path) {
    const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
    const pid_t pid = ::fork();
    if (pid == 0) {
      std::ignore = ::lockf(file.get(), F_LOCK, 1);
      ::raise(SIGSTOP);
      while (true) {
        ::pause();
      }
    }
    ::waitpid(pid, nullptr, WUNTRACED);
    ::kill(pid, SIGCONT);
    ::waitpid(pid, nullptr, WCONTINUED);
    return Process(pid);
  }

  static void kill_child(const Process& process) {
    if (process.send_signal(SIGKILL)) {
      ::waitpid(process.get_pid(), nullptr, 0);
    }
  }

  // Fails with EWOULDBLOCK where libvirtd would wait for the gate.
  FileDescriptor open_new_status() const {
    return FileDescriptor(
        ::open(new_path_.c_str(), O_WRONLY | O_CREAT | O_NONBLOCK | O_CLOEXEC, 0600));
  }

  bool is_write_blocked() const { return !open_new_status().is_open() && errno == EWOULDBLOCK; }

  // Returns the open file once the gate has stopped QEMU and admitted the writer.
  FileDescriptor begin_write() {
    update_gate();
    auto opening = std::async(std::launch::async, [&] {
      return FileDescriptor(::open(new_path_.c_str(), O_WRONLY | O_CLOEXEC));
    });
    while (opening.wait_for(1ms) != std::future_status::ready) {
      update_gate();
    }
    ::waitpid(domain_->get_qemu().get_pid(), nullptr, WUNTRACED);
    return opening.get();
  }

  void update_gate() {
    gate_->admit_write(now_);
    gate_->continue_qemu(false, now_);
  }

  bool is_qemu_stopped() const { return domain_->get_qemu().read_state() == 'T'; }

  std::filesystem::path directory_ = fmt::format("{}gate-{}", testing::TempDir(), ::getpid());
  std::filesystem::path new_path_ = directory_ / "db.xml.new";
  LibvirtDriverOptions options_{.pid_directory = directory_, .name = "db", .is_adoption = true};
  ControlChannel control_;
  Process libvirtd_;
  std::unique_ptr<SupervisedDomain> domain_;
  std::unique_ptr<StatusGate> gate_;
  MonotonicTime now_{1h};
};

TEST_F(StatusGateTest, UnprivilegedLibvirtdCanWriteWhileGateCreatesItsFile) {
  constexpr uid_t kLibvirtdUser = 65534;
  if (::geteuid() != 0 || ::chown(directory_.c_str(), kLibvirtdUser, kLibvirtdUser) != 0 ||
      ::chown((directory_ / "db.xml").c_str(), kLibvirtdUser, kLibvirtdUser) != 0) {
    GTEST_SKIP() << "needs root";
  }
  std::vector<int> open_errors;
  before_fchown = [&] {
    ::setfsuid(kLibvirtdUser);
    open_errors.push_back(open_new_status().is_open() ? 0 : errno);
    ::setfsuid(0);
  };
  update_gate();
  ASSERT_FALSE(open_errors.empty());
  EXPECT_EQ(std::ranges::count(open_errors, EACCES), 0);
  EXPECT_TRUE(is_write_blocked());
}

TEST_F(StatusGateTest, QemuStaysStoppedWhileLibvirtdHangsInItsWrite) {
  FileDescriptor file = begin_write();
  ASSERT_EQ(::write(file.get(), "<domstatus/>", 12), 12);
  now_ += 1min;
  update_gate();
  EXPECT_TRUE(is_qemu_stopped());
  file = {};
  now_ += 1min;
  update_gate();
  EXPECT_TRUE(is_qemu_stopped());
  EXPECT_TRUE(domain_->is_status_write_pending());

  std::filesystem::rename(new_path_, directory_ / "db.xml");
  update_gate();
  EXPECT_FALSE(domain_->is_status_write_pending());
  EXPECT_FALSE(is_qemu_stopped());
  EXPECT_TRUE(is_write_blocked());
}

TEST_F(StatusGateTest, UnlinkAfterCompletedWriteLosesNoStatus) {
  ASSERT_EQ(::write(begin_write().get(), "<domstatus/>", 12), 12);
  std::filesystem::rename(new_path_, directory_ / "db.xml");
  update_gate();
  ASSERT_TRUE(std::filesystem::remove(new_path_));
  update_gate();
  EXPECT_EQ(domain_->get_lost_status_count(), 0);

  // A second unlink() follows a write whose open() has failed.
  ASSERT_TRUE(std::filesystem::remove(new_path_));
  update_gate();
  EXPECT_EQ(domain_->get_lost_status_count(), 1);
  EXPECT_TRUE(is_write_blocked());
}

TEST_F(StatusGateTest, HoldsNextWriteBeforeSupervisorHasSeenTheUnlink) {
  ASSERT_EQ(::write(begin_write().get(), "<domstatus/>", 12), 12);
  std::filesystem::rename(new_path_, directory_ / "db.xml");
  update_gate();
  ASSERT_TRUE(std::filesystem::remove(new_path_));
  CHECK_KNOWN_ISSUE(is_qemu_stopped() || is_write_blocked(),
                    "after libvirt's unlink, a status write is not held until the supervisor runs");
}

TEST_F(StatusGateTest, ContinuesQemuAndBlocksNextWriterAfterLibvirtdDiesInItsWrite) {
  ASSERT_EQ(::write(begin_write().get(), "<dom", 4), 4);
  kill_child(libvirtd_);
  now_ += 1min;
  update_gate();
  EXPECT_FALSE(is_qemu_stopped());
  EXPECT_TRUE(is_write_blocked());
}

TEST_F(StatusGateTest, ExitOfLibvirtdDuringSnapshotWakesSupervisor) {
  static volatile std::sig_atomic_t has_wakeup = 0;
  std::ofstream(directory_ / "db.xml")
      << "<domstatus state='paused'><job async='snapshot'/></domstatus>";
  domain_->reload_status();
  DiskVerifier verifier(*domain_);
  verifier.update(now_);
  ASSERT_TRUE(verifier.is_status_trusted());
  has_wakeup = 0;
  std::signal(kWakeupSignal, [](int) { has_wakeup = 1; });
  verifier.update(now_);  // In case the first wait has timed out.
  kill_child(libvirtd_);
  for (int attempt = 0; attempt < 2000 && has_wakeup == 0; ++attempt) {
    std::this_thread::sleep_for(5ms);
  }
  EXPECT_EQ(has_wakeup, 1);
  verifier.update(now_);
  EXPECT_FALSE(verifier.is_status_trusted());
}

}  // namespace
}  // namespace qfence
