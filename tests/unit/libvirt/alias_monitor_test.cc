#include "libvirt/devices/alias_monitor.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "formats/domain_xml/active_disks.h"
#include "images/image_owner.h"
#include "unit/libvirt/image_fixture.h"

namespace qfence {
namespace {

// The check stays pending until the test acknowledges its request, as it does on a hung path.
TEST(AliasMonitorTest, PendingCheckWithholdsOnlyAHotPlugAndStillFindsAConflict) {
  std::signal(kWakeupSignal, SIG_IGN);
  const std::filesystem::path directory =
      testing::TempDir() + "alias-monitor-" + std::to_string(::getpid());
  const std::filesystem::path image = directory / "new.img";
  std::filesystem::create_directories(directory / kListRequestDirectoryName);
  ASSERT_TRUE(write_file_atomically(image, ""));
  const LibvirtDriverOptions options{.lock_directory = directory / "domains", .name = "db"};
  const auto format_domain = [](const std::string& path, const std::string& elements) {
    return fmt::format("<domain><devices><disk><source file='{}'/>{}</disk></devices></domain>",
                       path, elements);
  };
  for (const bool is_snapshot : {true, false}) {
    ASSERT_TRUE(write_file_atomically(directory / kCurrentDisksFileName, ""));
    AliasMonitor monitor(options, format_domain("/base", ""));
    const MonotonicTime start_time = read_monotonic_time();
    monitor.set_devices(
        format_domain(image,
                      is_snapshot ? "<backingStore><source file='/base'/></backingStore>" : ""),
        start_time);
    monitor.continue_check(start_time);
    EXPECT_FALSE(monitor.can_continue_guest(start_time));
    EXPECT_EQ(monitor.can_continue_guest(start_time + 500ms), is_snapshot);

    ASSERT_TRUE(write_file_atomically(directory / kCurrentDisksFileName,
                                      encode_active_disks({{"web", {image}}})));
    while (!monitor.has_conflict() && read_monotonic_time() < start_time + 60s) {
      for (const auto& request :
           std::filesystem::directory_iterator(directory / kListRequestDirectoryName)) {
        std::filesystem::remove(request);
      }
      std::this_thread::sleep_for(5ms);
      monitor.continue_check(read_monotonic_time());
    }
    EXPECT_TRUE(monitor.has_conflict());
    EXPECT_FALSE(monitor.can_continue_guest(start_time + 60s));
  }
  std::filesystem::remove_all(directory);
}

using HotPluggedTemplateTest = ImageFixture;

TEST_F(HotPluggedTemplateTest, ConflictsOnlyWithAnActiveClone) {
  std::signal(kWakeupSignal, SIG_IGN);
  const std::string base = create_image("template");
  ASSERT_TRUE(write_image_owner(base, {"clone", Epoch(1), true}));
  std::filesystem::create_directories(directory_ / kListRequestDirectoryName);
  const LibvirtDriverOptions options{.lock_directory = directory_ / "domains", .name = "db"};
  for (const bool is_clone : {true, false}) {
    ASSERT_TRUE(write_file_atomically(
        directory_ / kCurrentDisksFileName,
        encode_active_disks({{"clone", {create_image("overlay", is_clone ? base : "")}}})));
    AliasMonitor monitor(options, "<domain/>");
    const MonotonicTime start_time = read_monotonic_time();
    monitor.set_devices(make_xml(base), start_time);
    while (!monitor.has_conflict() && monitor.has_unchecked_hot_plug() &&
           read_monotonic_time() < start_time + 60s) {
      for (const auto& request :
           std::filesystem::directory_iterator(directory_ / kListRequestDirectoryName)) {
        std::filesystem::remove(request);
      }
      std::this_thread::sleep_for(5ms);
      monitor.continue_check(read_monotonic_time());
    }
    EXPECT_EQ(monitor.has_conflict(), is_clone);
    EXPECT_EQ(monitor.can_continue_guest(read_monotonic_time()), !is_clone);
  }
}

}  // namespace
}  // namespace qfence
