#include "libvirt/devices/status_watch.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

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

}  // namespace
}  // namespace qfence
