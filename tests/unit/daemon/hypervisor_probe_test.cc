#include "daemon/host/hypervisor_probe.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/os/clock.h"
#include "base/os/files.h"

namespace qfence {
namespace {

// Replaces qfence-libvirt with a script that logs one line per run.
class HypervisorProbeTest : public testing::Test {
 protected:
  static constexpr int kProbeCount = 3;  // The local libvirtd, its offers, and one peer.
  // Uses 0.3 s of the script's own CPU time, whatever the machine's speed.
  static constexpr const char* kUseCpuTime =
      "while read -a stat </proc/$$/stat; ((stat[13] + stat[14] < 30)); do :; done";

  void SetUp() override {
    std::string directory = testing::TempDir() + "qfence-probe-XXXXXX";
    ASSERT_NE(::mkdtemp(directory.data()), nullptr);
    options_.program_directory = options_.watchdog_directory = directory;
    options_.hypervisor = HypervisorKind::kLibvirt;
    options_.libvirt_migration_uri = "test:///own";
    probe_.set_query_source([] { return OfferQueries{.migration_uris = {"test:///peer"}}; });
  }
  void TearDown() override { std::filesystem::remove_all(options_.program_directory); }

  void write_driver(const std::string& before_log, const std::string& after_log) const {
    const std::filesystem::path path = options_.program_directory / "qfence-libvirt";
    std::ofstream(path) << "#!/bin/bash\n" << before_log << "\necho >>\"$0.log\"\n" << after_log;
    std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  }

  // Repeats the round at `time` until the log has `run_count` lines, and for 1 s after that.
  // Returns the final number of lines.
  int run_rounds(Duration time, int run_count) {
    const MonotonicTime timeout = read_monotonic_time() + 60s;
    for (int round_count = 0; round_count < 100 && read_monotonic_time() < timeout;) {
      probe_.run_round(MonotonicTime(time));
      round_count += count_runs() >= run_count ? 1 : 0;
      std::this_thread::sleep_for(10ms);
    }
    return count_runs();
  }

  int count_runs() const {
    const Result<std::string> log =
        read_file(options_.program_directory / "qfence-libvirt.log", 4096);
    return static_cast<int>(std::ranges::count(log.value_or(""), '\n'));
  }

  HostRuntimeOptions options_;
  HypervisorProbe probe_{options_};
};

TEST_F(HypervisorProbeTest, CheapProbesRunEveryTenSeconds) {
  write_driver("", "");
  EXPECT_EQ(run_rounds(100s, kProbeCount), kProbeCount);
  EXPECT_EQ(run_rounds(109s, kProbeCount), kProbeCount);
  EXPECT_EQ(run_rounds(110s, 2 * kProbeCount), 2 * kProbeCount);
}

TEST_F(HypervisorProbeTest, ExpensiveProbesRunLessOften) {
  write_driver(kUseCpuTime, "");
  EXPECT_EQ(run_rounds(100s, kProbeCount), kProbeCount);
  EXPECT_EQ(run_rounds(114s, kProbeCount), kProbeCount);
  EXPECT_EQ(run_rounds(160s, 2 * kProbeCount), 2 * kProbeCount);
}

TEST_F(HypervisorProbeTest, ExpensiveProbesThatTimeOutAreNotRestartedAtOnce) {
  write_driver(kUseCpuTime, "exec sleep 600");
  EXPECT_EQ(run_rounds(100s, kProbeCount), kProbeCount);
  EXPECT_EQ(run_rounds(110s, kProbeCount), kProbeCount);
  EXPECT_EQ(run_rounds(160s, 2 * kProbeCount), 2 * kProbeCount);
}

TEST_F(HypervisorProbeTest, TwoTimeoutsMakeTheHypervisorUnresponsive) {
  write_driver("", "exec sleep 600");
  run_rounds(100s, kProbeCount);
  run_rounds(110s, 2 * kProbeCount);
  EXPECT_TRUE(probe_.is_responsive());
  run_rounds(120s, 3 * kProbeCount);
  EXPECT_FALSE(probe_.is_responsive());
}

TEST_F(HypervisorProbeTest, ListingThatWaitsForLibvirtdIsNotRepeatedAndReportsSharedDirectories) {
  write_driver(R"sh([[ $* == *list-offers* ]] && printf 'boot-id a\nshared directory /nfs\n')sh",
               R"sh([[ $* == *list-offers* ]] || exit 0
                    until [ -e "$0.answer" ]; do sleep 0.1; done; echo storage-pool)sh");
  run_rounds(100s, kProbeCount);
  EXPECT_EQ(run_rounds(200s, 2 * kProbeCount - 1), 2 * kProbeCount - 1);
  EXPECT_THAT(probe_.get_offers(), testing::Contains("shared directory /nfs"));
  // Without a boot id, the cluster keeps the shared pools of the last complete listing.
  EXPECT_THAT(probe_.get_offers(), testing::Not(testing::Contains("boot-id a")));

  std::ofstream(options_.program_directory / "qfence-libvirt.answer").close();
  EXPECT_EQ(run_rounds(200s, 2 * kProbeCount), 2 * kProbeCount);
  EXPECT_THAT(probe_.get_offers(), testing::IsSupersetOf({"boot-id a", "storage-pool"}));
}

}  // namespace
}  // namespace qfence
