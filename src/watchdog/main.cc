#include "watchdog/command_line.h"
#include "watchdog/device_timer.h"
#include "watchdog/scheduling.h"

namespace qfence {
namespace {

class HostPlatform : public WatchdogPlatform {
 public:
  void define_options(CLI::App& app) {
    app.add_option("--device", device_, "The watchdog device that resets the host")
        ->required()
        ->check(CLI::ExistingPath);
    app.add_option("--device-timeout-s", device_timeout_s_, "The timeout to request")
        ->default_str("3, or 6 for IPMI")
        ->check(CLI::Range(1, 600));
    app.add_option("--exempt-cgroup", exempt_cgroups_,
                   "The storage filter also passes the traffic of cgroups that match this pattern");
  }

  Status prepare_process() override { return set_real_time_priority().and_then(lock_memory); }

  Result<StorageFilter> install_filter(int lock_descriptor) override {
    const auto prefix = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
    return StorageFilter::install(prefix / "libexec/qfence/storage-filter", exempt_cgroups_,
                                  lock_descriptor);
  }

  Result<std::unique_ptr<ResetTimer>> open_timer(WatchdogRecorder& /*recorder*/) override {
    return open_device_timer(device_, device_timeout_s_);
  }

 private:
  std::filesystem::path device_;
  int device_timeout_s_ = 0;
  std::vector<std::string> exempt_cgroups_;
};

}  // namespace
}  // namespace qfence

int main(int argument_count, char** arguments) {
  qfence::WatchdogOptions options;
  qfence::HostPlatform platform;
  return qfence::run_watchdog_program(argument_count, arguments, options, platform,
                                      [&](CLI::App& app) { platform.define_options(app); });
}
