#include "libvirt/launch/domain_creation.h"

#include <algorithm>
#include <initializer_list>
#include <thread>

#include "base/os/clock.h"
#include "libvirt/domain_processes.h"
#include "libvirt/freeze/guest_freezer.h"
#include "libvirt/launch/start_failure.h"
#include "libvirt/launch/storage_prediction.h"
#include "libvirt/supervisor/libvirt_call.h"
#include "libvirt/supervisor/supervised_domain.h"

namespace qfence {
namespace {

using supervisor_pb::Failure;

constexpr Duration kCreationPollInterval = 100ms;
constexpr Duration kCpuSampleInterval = 1s;
// A QEMU that waits for its storage uses less in each kCpuSampleInterval.
constexpr Duration kMinProgressCpuTime = 20ms;

// Ends the supervisor if QEMU exists, so that the watchdog kills it and verifies its exit.
void abandon_qemu(const LibvirtDriverOptions& options, ControlChannel& control,
                  const std::string& uuid, const StartFailure& failure) {
  if (const Result<Process> qemu = find_qemu_process(options, uuid)) {
    control.call_watchdog(fmt::format("attach {}", qemu->get_pid()), "attached");
    control.exit_with_failure(failure.kind, failure.message);
  }
}

// libvirtd may have started QEMU before the connection broke, or may still do so.
void resolve_unknown_outcome(const LibvirtDriverOptions& options, ControlChannel& control,
                             const std::string& uuid, const Error& error) {
  LibvirtCall removal;
  while (true) {
    abandon_qemu(options, control, uuid, error);
    if (!removal.is_pending()) {
      std::this_thread::sleep_for(kCreationPollInterval);
      removal.start(options, [](const LibvirtDomain& domain) {
        return check_call(virDomainDestroy(domain.get()), "destroy the domain");
      });
    }
    if (const std::optional<Status> result = removal.take_result(kCreationPollInterval);
        result && (*result || result->error().code == ErrorCode::kNotFound)) {
      abandon_qemu(options, control, uuid, error);
      return;
    }
  }
}

}  // namespace

Result<LibvirtDomain> create_domain(const LibvirtDriverOptions& options, ControlChannel& control,
                                    const std::string& xml) {
  const std::string uuid = get_domain_uuid(xml);
  const StoragePath path = predict_storage_path(options.uri, xml);
  ControlChannel::send_line("freeze_hazard " + find_definition_freeze_hazard(xml, [path] {
                              return path >= StoragePath::kFileTcp;
                            }));
  const auto path_index = static_cast<std::size_t>(path);
  control.call_watchdog(fmt::format("create {}", kStoragePathNames.at(path_index)), "proceed");
  control.report_progress();
  LibvirtDomain domain;
  LibvirtCall creation;
  creation.start([&] {
    return create_paused_domain(options.uri, xml).map([&](LibvirtDomain created) {
      domain = std::move(created);
    });
  });
  bool is_aborted = false;
  MonotonicTime sample_time = read_monotonic_time() + kCpuSampleInterval;
  Duration cpu_time{};
  std::set<pid_t> unrelated_pids;
  std::optional<Status> result;
  while (!(result = creation.take_result(kCreationPollInterval))) {
    is_aborted = control.wait_for_line("abort", 0s);
    if (is_aborted) {
      abandon_qemu(options, control, uuid,
                   {Failure::OTHER, "the creation of the domain was aborted"});
    }
    if (const MonotonicTime now = read_monotonic_time(); now >= sample_time) {
      sample_time = now + kCpuSampleInterval;
      // The sum decreases when one of the processes exits.
      const Duration previous =
          std::exchange(cpu_time, measure_domain_cpu_time(uuid, unrelated_pids));
      if (std::chrono::abs(cpu_time - previous) >= kMinProgressCpuTime) {
        control.report_progress();
      }
    }
  }
  if (!*result && result->error().code == ErrorCode::kUnknownOutcome) {
    resolve_unknown_outcome(options, control, uuid, result->error());
  }
  QFENCE_RETURN_IF_ERROR(*result);
  return domain;
}

}  // namespace qfence
