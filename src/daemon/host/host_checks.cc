#include "daemon/host/host_checks.h"

#include <algorithm>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/os/clock.h"
#include "core/lease/timers.h"
#include "daemon/host/drivers.h"
#include "daemon/host/storage_monitor.h"
#include "daemon/host/watchdog_client.h"

namespace qfence {
namespace {

constexpr Duration kAnswerTimeout = 3s;
constexpr Duration kStorageRoundInterval = 100ms;

HostCheck check_device(const WatchdogInfo& info, const WatchdogStatus& status, Duration lease,
                       Duration stop_budget) {
  if (!status.device_error.empty()) {
    return {"watchdog", false, status.device_error,
            "repair or restart the BMC or the device; this host runs no VM until then"};
  }
  const Duration budget = std::max(stop_budget, info.min_stop_budget) + info.extra_stop_budget;
  const std::int64_t budget_ms = to_milliseconds(budget);
  if (2 * budget_ms > to_milliseconds(lease)) {
    return {"watchdog", false,
            fmt::format("{} needs a stop budget of {} ms, more than half of lease_ms={}",
                        info.device, budget_ms, to_milliseconds(lease)),
            "raise lease_ms, use another device, or pass qfence-watchdog a shorter "
            "--device-timeout-s if the device accepts one"};
  }
  const Duration blackout = derive_tolerated_blackout(derive_lease_timers(lease), lease - budget);
  return {"watchdog", true,
          fmt::format("{} is in use, with a stop budget of {} ms; this host's VMs run through a "
                      "blackout of {} ms on the long lease",
                      info.device, budget_ms, to_milliseconds(blackout))};
}

HostCheck check_storage_filter(const WatchdogInfo& info) {
  if (!info.storage_filter_error.empty()) {
    return {
        "storage-filter", false,
        "a stall of the storage network would kill this host's VMs: " + info.storage_filter_error,
        "install bpftool and iproute2, drain this host, and restart qfence-watchdog"};
  }
  return {"storage-filter", true, "the watchdog can block this host's storage traffic"};
}

std::vector<HostCheck> check_watchdog(const HostRuntimeOptions& options, Duration lease,
                                      Duration stop_budget) {
  EventPoller poller;
  WatchdogClient client(options.watchdog_directory, poller);
  if (const Status status = client.open_connection(); !status) {
    return {{"watchdog", false, status.error().message,
             "start qfence-watchdog with this runtime directory, and run the check as its user"}};
  }
  client.wait_for_status(kAnswerTimeout);
  const std::optional<WatchdogInfo>& info = client.get_info();
  if (!info || !client.get_status()) {
    return {{"watchdog", false, "qfence-watchdog does not answer",
             "drain this host, then restart qfence-watchdog"}};
  }
  if (!info->device.empty()) {
    HostCheck device_check = check_device(*info, *client.get_status(), lease, stop_budget);
    // The cluster learns it only from a join, which needs a majority.
    if (const std::string& reason = client.get_status()->last_fence_reason; !reason.empty()) {
      device_check.finding += "; last fence: " + reason;
    }
    return {device_check, check_storage_filter(*info)};
  }
  if (options.hypervisor == HypervisorKind::kLibvirt) {
    return {{"watchdog", false, "qfence-watchdog has no device, which libvirt guests need",
             "load the machine's watchdog driver and start qfence-watchdog with --device"}};
  }
  return {{"watchdog", true, "the stand-in timer is in use, which suffices for stand-in VMs"}};
}

// Connects to this host as a migration's source would, which needs its client certificate too.
HostCheck check_migration_uri(HostRuntimeOptions options) {
  options.libvirt_uri = get_migration_uri(options);
  const auto output = HelperProcess(make_libvirt_arguments(options, "list-defined"))
                          .wait_for_output(kAnswerTimeout);
  if (!output || !*output) {
    return {"migration", false,
            "live migrations would fail: " +
                (output ? output->error().message : options.libvirt_uri + " does not answer"),
            "install libvirt's TLS certificates and enable libvirtd-tls.socket, or correct "
            "libvirt_migration_uri in qfenced.toml"};
  }
  return {"migration", true, options.libvirt_uri + " answers"};
}

std::vector<HostCheck> check_libvirt(const HostRuntimeOptions& options,
                                     const std::vector<std::string>& vm_names) {
  const auto output = HelperProcess(make_libvirt_arguments(options, "list-defined"))
                          .wait_for_output(kAnswerTimeout);
  if (!output || !*output) {
    return {{"libvirt", false,
             output ? output->error().message : options.libvirt_uri + " does not answer",
             "start libvirtd, or correct the libvirt URI in qfenced.toml"}};
  }
  std::vector<HostCheck> checks{{"libvirt", true, options.libvirt_uri + " answers"},
                                check_migration_uri(options)};
  std::istringstream lines(**output);
  for (std::string name; std::getline(lines, name);) {
    if (std::ranges::find(vm_names, name) != vm_names.end()) {
      checks.push_back({"libvirt", false,
                        fmt::format("VM {} has a persistent definition on this host, so autostart, "
                                    "libvirt-guests or a managed save could start a second copy",
                                    name),
                        "run: virsh undefine --managed-save --keep-nvram --keep-tpm " + name});
    }
  }
  return checks;
}

HostCheck check_storage(const HostRuntimeOptions& options) {
  if (options.storage_addresses.empty() && options.storage_probe_paths.empty()) {
    return {"storage", false, "no storage is monitored, so this host cannot notice its loss",
            "run `qfence datastore add`, or set `storage` in qfenced.toml for the block service"};
  }
  const Status health = StorageMonitor::create(options).and_then([](StorageMonitor monitor) {
    for (int round = 0; round <= StorageMonitor::kMaxMissedRounds; ++round) {
      monitor.run_round();
      std::this_thread::sleep_for(kStorageRoundInterval);
    }
    return monitor.get_health();
  });
  if (!health) {
    return {"storage", false, health.error().message,
            "restore this host's access to the storage, or correct its entry in qfenced.toml"};
  }
  return {"storage", true, "the storage answers"};
}

}  // namespace

// Every QEMU with a file or block disk has io='native', and takes one context for each I/O thread.
HostCheck check_aio_limit(std::uint64_t max_event_count, std::size_t vm_count) {
  constexpr std::uint64_t kEventsPerContext = 1024;
  constexpr std::size_t kMaxGuestCount = 1024;
  const std::uint64_t guest_count = max_event_count / kEventsPerContext;
  const bool has_passed = guest_count >= std::min(vm_count, kMaxGuestCount);
  return {"aio", has_passed,
          fmt::format("fs.aio-max-nr={} permits {} guests with file or block disks on this host",
                      max_event_count, guest_count),
          has_passed ? "" : "set fs.aio-max-nr to at least 1048576, in /etc/sysctl.d"};
}

std::vector<HostCheck> run_host_checks(const HostRuntimeOptions& options, Duration lease,
                                       Duration stop_budget,
                                       const std::vector<std::string>& vm_names) {
  std::vector<HostCheck> checks = check_watchdog(options, lease, stop_budget);
  checks.push_back(check_storage(options));
  if (options.hypervisor == HypervisorKind::kLibvirt) {
    std::ranges::copy(check_libvirt(options, vm_names), std::back_inserter(checks));
    std::uint64_t max_event_count = 0;
    std::ifstream("/proc/sys/fs/aio-max-nr") >> max_event_count;
    checks.push_back(check_aio_limit(max_event_count, vm_names.size()));
  }
  return checks;
}

}  // namespace qfence
