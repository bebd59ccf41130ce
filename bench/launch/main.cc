// Times the last part of a recovery without a cluster: real watchdogs restart a quarter of the
// stand-in VMs against real shards of the block service, while the other VMs keep writing.

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <future>
#include <thread>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/sockets.h"
#include "launch_host.h"

namespace qfence {
namespace {

struct Options {
  std::size_t host_count = 60;
  std::size_t vm_count = 3200;
  std::size_t shard_count = 4;
  std::uint32_t write_interval_ms = 250;
  std::uint64_t round_count = 9;
  std::filesystem::path directory;
  std::filesystem::path program_directory =
      std::filesystem::read_symlink("/proc/self/exe").parent_path();
};

class LaunchBenchmark {
 public:
  explicit LaunchBenchmark(const Options& options)
      : options_(options), resident_vms_(options.host_count), restarted_vms_(options.host_count) {
    HostRuntimeOptions runtime{.hypervisor = HypervisorKind::kStandIn,
                               .program_directory = options.program_directory};
    while (shards_.size() < options.shard_count) {
      runtime.storage_addresses.push_back(start_shard());
    }
    while (hosts_.size() < options.host_count) {
      runtime.host_name = fmt::format("h{}", hosts_.size());
      runtime.watchdog_directory = options.directory / runtime.host_name;
      hosts_.emplace_back(runtime);
    }
    for (std::size_t index = 0; index < options.vm_count; ++index) {
      auto& vms = index < options.vm_count / 4 ? restarted_vms_ : resident_vms_;
      vms[index % options.host_count].emplace_back(index + 1);
    }
    // One host at a time, which spreads the writes in time and the epochs in their file.
    for (std::size_t index = 0; index < hosts_.size(); ++index) {
      hosts_[index].launch_vms(resident_vms_[index], epoch_, options.write_interval_ms);
      hosts_[index].launch_vms(restarted_vms_[index], epoch_, options.write_interval_ms);
    }
  }

  // Returns the time until the last restarted VM's first write, in ms.
  double time_restart() {
    for (std::size_t index = 0; index < hosts_.size(); ++index) {
      hosts_[index].stop_vms(restarted_vms_[index], epoch_);
    }
    epoch_ = epoch_.get_next();
    const auto start_time = std::chrono::steady_clock::now() + kSettlingTime;
    std::vector<std::future<void>> launches;
    launches.reserve(hosts_.size());
    for (std::size_t index = 0; index < hosts_.size(); ++index) {
      launches.push_back(std::async(std::launch::async, [this, index, start_time] {
        std::this_thread::sleep_until(start_time);
        hosts_[index].launch_vms(restarted_vms_[index], epoch_, options_.write_interval_ms);
        std::this_thread::sleep_for(kSettlingTime);
      }));
    }
    std::ranges::for_each(launches, &std::future<void>::get);
    return (read_last_first_write_time() - start_time.time_since_epoch()) /
           std::chrono::duration<double, std::milli>(1);
  }

 private:
  static constexpr Duration kSettlingTime = 300ms;

  // Returns the shard's address.
  std::string start_shard() {
    const HelperProcess& shard = shards_.emplace_back(make_session_command(
        {options_.program_directory / "qfence-blockd", "--listen", "127.0.0.1:0", "--directory",
         get_shard_directory(shards_.size()), "--disk-size-mib", "1", "--log-max-mib", "0"}));
    const std::string output_path = fmt::format("/proc/{}/fd/1", shard.get_process().get_pid());
    while (!shard.get_process().wait_for_exit(1ms)) {
      constexpr std::string_view kPrefix = "listening on ";
      if (const std::string output = read_file(output_path, 4096).value_or("");
          output.starts_with(kPrefix)) {
        return output.substr(kPrefix.size(), output.find('\n') - kPrefix.size());
      }
    }
    throw std::runtime_error("qfence-blockd exited before it listened");
  }

  std::filesystem::path get_shard_directory(std::size_t index) const {
    return options_.directory / fmt::format("shard-{}", index);
  }

  Duration read_last_first_write_time() const {
    const std::string accepted_fields = fmt::format(",{},accepted,", epoch_);
    std::map<std::string, Duration> first_write_times;  // By disk.
    Duration last_time{};
    for (std::size_t index = 0; index < shards_.size(); ++index) {
      std::ifstream log(get_shard_directory(index) / "writes.csv");
      for (std::string time, operation, disk, rest;
           std::getline(log, time, ',') && std::getline(log, operation, ',') &&
           std::getline(log, disk, ',') && std::getline(log, rest);) {
        if (operation == "write" && rest.find(accepted_fields) != std::string::npos) {
          last_time = std::max(last_time,
                               first_write_times.try_emplace(disk, std::stoll(time)).first->second);
        }
      }
    }
    if (first_write_times.size() != options_.vm_count / 4) {
      throw std::runtime_error(fmt::format("only {} of {} VMs wrote at epoch {}",
                                           first_write_times.size(), options_.vm_count / 4,
                                           epoch_));
    }
    return last_time;
  }

  Options options_;
  std::deque<HelperProcess> shards_;
  std::deque<LaunchHost> hosts_;
  std::vector<std::vector<VmId>> resident_vms_;  // By host index.
  std::vector<std::vector<VmId>> restarted_vms_;
  Epoch epoch_{1};
};

void run_rounds(const Options& options) {
  LaunchBenchmark benchmark(options);
  std::vector<double> times_ms(options.round_count);
  std::ranges::generate(times_ms, [&] { return benchmark.time_restart(); });
  std::ranges::sort(times_ms);
  fmt::print("{} VMs on {} hosts, {} shards: last first write after {:.1f} ms ({:.1f} to {:.1f})\n",
             options.vm_count / 4, options.host_count, options.shard_count,
             times_ms[times_ms.size() / 2], times_ms.front(), times_ms.back());
}

}  // namespace
}  // namespace qfence

int main(int argument_count, char** arguments) try {
  qfence::Options options;
  CLI::App app("Times the restart of a quarter of the stand-in VMs, without a cluster");
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", options.host_count)->check(CLI::PositiveNumber);
  app.add_option("--vms", options.vm_count)->check(CLI::Range(4, 1'000'000));
  app.add_option("--shards", options.shard_count)->check(CLI::Range(1, 250));
  app.add_option("--write-interval-ms", options.write_interval_ms)->check(CLI::PositiveNumber);
  app.add_option("--rounds", options.round_count)->check(CLI::PositiveNumber);
  app.add_option("--program-directory", options.program_directory)->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argument_count, arguments);
  std::string directory = std::filesystem::temp_directory_path() / "qfence-launch-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + directory);
  }
  options.directory = directory;
  qfence::raise_descriptor_limit();
  qfence::run_rounds(options);
  std::filesystem::remove_all(directory);
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-launch-bench: %s\n", error.what());
  return 1;
}
