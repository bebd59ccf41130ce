#include "libvirt/devices/status_watch.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/os/clock.h"

namespace qfence {
namespace {

// Prints the result of take_change() after each replacement, and exits.
[[noreturn]] void print_changes(const std::vector<std::string>& replaced_names) {
  StatusWatch watch;
  const std::filesystem::path directory =
      fmt::format("{}status-watch-{}", testing::TempDir(), ::getpid());
  std::filesystem::create_directory(directory);
  std::ofstream(directory / "own.xml") << "initial";
  const bool is_started = watch.start(directory / "own.xml").has_value();
  for (const std::string& name : replaced_names) {
    std::ofstream(directory / "new") << name;
    std::filesystem::rename(directory / "new", directory / name);
    fmt::print(stderr, "{:d}", watch.take_change());
  }
  std::filesystem::remove_all(directory);
  std::_Exit(is_started ? EXIT_SUCCESS : EXIT_FAILURE);
}

// In a child process, because another test's thread could receive the signal.
TEST(StatusWatchDeathTest, ReportsOnlyReplacementsOfItsOwnFile) {
  EXPECT_EXIT(print_changes({"other.xml", "own.xml", "other.xml", "own.xml", "own.xml"}),
              testing::ExitedWithCode(EXIT_SUCCESS), "^01011$");
}

// Unlinks the file of the lease; without is_write_pending, after two foreign files. Exits with
// success if wait_for_change() returns after that, and long before its deadline.
[[noreturn]] void wait_for_unlink(bool is_write_pending) {
  StatusWatch watch;
  const std::filesystem::path directory =
      fmt::format("{}status-watch-{}", testing::TempDir(), ::getpid());
  std::filesystem::create_directory(directory);
  for (const char* name : {"own.xml", "own.xml.new", "first", "second"}) {
    std::ofstream(directory / name) << name;
  }
  const FileDescriptor lease(
      is_write_pending ? -1 : ::open((directory / "own.xml.new").c_str(), O_RDONLY | O_CLOEXEC));
  const bool is_started = watch.start(directory / "own.xml").has_value();
  std::jthread libvirtd([&] {
    if (!is_write_pending) {
      std::filesystem::remove(directory / "first");
      std::this_thread::sleep_for(1100ms);
      std::filesystem::remove(directory / "second");
      std::this_thread::sleep_for(100ms);
    }
    std::filesystem::remove(directory / "own.xml.new");
  });
  const MonotonicTime deadline = read_monotonic_time() + 60s;
  watch.wait_for_change({}, lease, is_write_pending, deadline);
  const bool is_correct = is_started && read_monotonic_time() < deadline &&
                          !std::filesystem::exists(directory / "own.xml.new");
  libvirtd.join();
  std::filesystem::remove_all(directory);
  std::_Exit(is_correct ? EXIT_SUCCESS : EXIT_FAILURE);
}

TEST(StatusWatchDeathTest, UnlinkOfLeasedFileEndsWaitAlsoAfterForeignEvents) {
  EXPECT_EXIT(wait_for_unlink(false), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

TEST(StatusWatchDeathTest, UnlinkAfterFailedWriteEndsWait) {
  EXPECT_EXIT(wait_for_unlink(true), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace qfence
