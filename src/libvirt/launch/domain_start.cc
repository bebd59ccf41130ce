#include "libvirt/launch/domain_start.h"

#include <algorithm>
#include <thread>

#include "base/os/clock.h"
#include "base/os/threads.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/live_devices.h"
#include "libvirt/devices/domain_status.h"
#include "libvirt/disks/backing_chain.h"
#include "libvirt/disks/image_locks.h"
#include "libvirt/disks/top_image.h"
#include "libvirt/domain_processes.h"
#include "libvirt/launch/domain_creation.h"
#include "libvirt/launch/firmware_state.h"
#include "libvirt/launch/pool_refresh.h"
#include "libvirt/launch/running_disks.h"
#include "libvirt/migration/tpm_state_guard.h"

namespace qfence {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kLibvirtRestartTimeout = 10s;

Result<LibvirtDomain> find_domain_with_retry(const LibvirtDriverOptions& options) {
  const MonotonicTime deadline = read_monotonic_time() + kLibvirtRestartTimeout;
  Result<LibvirtDomain> domain = find_domain(options.uri, options.name);
  while (!domain && domain.error().code == ErrorCode::kUnknownOutcome &&
         read_monotonic_time() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    domain = find_domain(options.uri, options.name);
  }
  return domain;
}

void enforce_disk_check(ControlChannel& control, const Status& status) {
  if (!status) {
    const StartFailure failure = classify_disk_error(status.error());
    control.exit_with_failure(failure.kind, failure.message);
  }
}

// The daemon has begun to resolve the images before this process started. Even a paused QEMU can
// write an image's metadata.
void await_image_verdict(ControlChannel& control, MonotonicTime deadline = MonotonicTime::max()) {
  control.wait_until([&] { return control.get_directives().has_image_verdict(); }, deadline);
  if (const supervisor_pb::Response& verdict = control.get_directives().image_verdict();
      verdict.has_failure()) {
    control.exit_with_failure(verdict.failure().kind(), verdict.failure().message());
  }
}

// The daemon resolves the normalized path, and QEMU opens the stated one.
Status check_source_paths(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  for (const pugi::xml_node disk : list_disks(document)) {
    const std::filesystem::path path = get_source_path(disk.child("source"));
    if (std::error_code error;
        is_writable(disk) && std::ranges::count(path, "..") != 0 &&
        std::filesystem::weakly_canonical(path, error) !=
            std::filesystem::weakly_canonical(path.lexically_normal(), error)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "disk {} has '..' after a symbolic link; use a path without '..'",
                        path.string());
    }
  }
  return {};
}

struct DomainProcesses {
  Process qemu;
  TpmEmulator tpm;  // Unset unless the domain has a persistent TPM.
};

Result<DomainProcesses> find_processes(const LibvirtDriverOptions& options,
                                       const LibvirtDomain& domain, const std::string& live_xml) {
  Result<Process> qemu = find_qemu_process(options, domain);
  QFENCE_RETURN_IF_ERROR(qemu);
  Result<TpmEmulator> tpm = has_persistent_tpm(live_xml)
                                ? find_tpm_emulator(options, domain, find_tpm_source(live_xml))
                                : TpmEmulator();
  QFENCE_RETURN_IF_ERROR(tpm);
  return DomainProcesses{std::move(*qemu), std::move(*tpm)};
}

Process attach_processes(DomainProcesses processes, ControlChannel& control) {
  if (processes.tpm.process.is_open()) {
    ControlChannel::send_line(fmt::format("helper {}", processes.tpm.process.get_pid()));
    start_tpm_state_guard(processes.tpm.location);
  }
  control.call_watchdog(fmt::format("attach {}", processes.qemu.get_pid()), "attached");
  return std::move(processes.qemu);
}

// Only live_xml has the backing files that libvirt detected and the firmware that it selected.
Result<DomainProcesses> check_live_domain(const LibvirtDriverOptions& options,
                                          const LibvirtDomain& domain,
                                          const std::string& live_xml) {
  const pugi::xml_document document = parse_xml(live_xml);
  QFENCE_RETURN_IF_ERROR(check_devices(document, options.get_context()));
  Result<DomainProcesses> processes = find_processes(options, domain, live_xml);
  QFENCE_RETURN_IF_ERROR(processes);
  QFENCE_RETURN_IF_ERROR(check_firmware_state(live_xml, processes->tpm.location));
  return processes;
}

Status clear_domain_name(const LibvirtDriverOptions& options) {
  const Result<LibvirtDomain> domain = find_domain_with_retry(options);
  const Result<std::string> xml =
      domain.and_then([](const LibvirtDomain& found) { return read_domain_xml(found); });
  if (!xml) {
    return xml.error().code == ErrorCode::kNotFound ? Status() : tl::unexpected(xml.error());
  }
  return destroy_leftover_domain(options, *domain, *xml);
}

// Opening an image blocks while a dead host has an NFS delegation on it. That is a lock like
// QEMU's, which ends with the server's lease, and no fault of this host. The caller exits after an
// error.
Result<std::vector<FileDescriptor>> evict_predecessor_with_timeout(const std::string& xml,
                                                                   Epoch epoch) {
  constexpr Duration kTimeout = 4s;
  const auto result = std::make_shared<std::promise<Result<std::vector<FileDescriptor>>>>();
  auto future = result->get_future();
  start_thread("eviction", [=] { result->set_value(evict_predecessor(xml, epoch)); }).detach();
  if (future.wait_for(kTimeout) != std::future_status::ready) {
    return make_error(
        ErrorCode::kSystem,
        R"(cannot get the "write" lock: no answer in {} ms; the file server may be recalling a )"
        "delegation, or be in the grace period after its start",
        to_milliseconds(kTimeout));
  }
  return future.get();
}

}  // namespace

// The definition would follow the status, and so lose the operator's setting. live_xml shows a
// network's bridge in place of that network, so a copy of it is no edit.
Status check_adopted_interfaces(const LibvirtDriverOptions& options, const std::string& live_xml,
                                const std::string& launch_xml) {
  const DomainStatus status =
      read_domain_status(options.pid_directory, options.name).value_or(DomainStatus());
  const std::vector<std::string> edited_keys = list_updated_interfaces(launch_xml, live_xml);
  std::vector<std::string> keys = list_updated_interfaces(launch_xml, status.live_xml);
  std::erase_if(keys,
                [&](const std::string& key) { return std::ranges::count(edited_keys, key) == 0; });
  if (keys.empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the running domain differs from libvirt_xml in {}; adopt it with its current "
                    "network, link state, VLANs and filter, and change them afterwards",
                    keys.front());
}

Status destroy_leftover_domain(const LibvirtDriverOptions& options, const LibvirtDomain& domain,
                               const std::string& xml) {
  const int persistence = virDomainIsPersistent(domain.get());
  // libvirtd removes the previous instance's domain some time after its QEMU has exited.
  if (const Status status = check_call(persistence, "examine the domain"); !status) {
    return status.error().code == ErrorCode::kNotFound ? Status() : status;
  }
  const bool is_inactive = virDomainIsActive(domain.get()) == 0;
  bool is_persistent = persistence != 0;
  if (is_persistent && (is_inactive || get_managed_epoch(xml).is_set()) &&
      has_removed_definition(domain)) {
    QFENCE_RETURN_IF_ERROR(remove_definition(domain));
    if (is_inactive) {
      return {};
    }
    is_persistent = false;
  }
  if (is_persistent && is_inactive) {
    return make_error(
        ErrorCode::kConflict,
        "domain {0} has a persistent definition on host {1}, which could start a "
        "second copy; run there: virsh undefine --managed-save --keep-nvram --keep-tpm {0}",
        options.name, options.owner.host);
  }
  if (is_persistent || !get_managed_epoch(xml).is_set()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "an unmanaged domain {0} runs on host {1}; stop it, or add the VM with "
                      "adopt_host = \"{1}\"",
                      options.name, options.owner.host);
  }
  virDomainDestroy(domain.get());
  return {};
}

Result<Process> launch_domain(const LibvirtDriverOptions& options, ControlChannel& control,
                              QmpProxy& proxy, const std::string& stored_xml,
                              const std::string& xml) {
  control.report_progress();
  QFENCE_RETURN_IF_ERROR(clear_domain_name(options));
  proxy.intercept_next_start();
  control.report_progress();
  enforce_disk_check(control, refresh_incomplete_pools(options, xml));
  enforce_disk_check(control, check_source_paths(xml));
  // Another VM's image is not merely locked. A late verdict may wait for an NFS delegation, which
  // the eviction reports.
  await_image_verdict(control, read_monotonic_time() + 1s);
  // Until the NFS server has expired a dead host, listing a directory can block (image_locks.cc).
  auto open_images = evict_predecessor_with_timeout(xml, options.owner.epoch);
  QFENCE_RETURN_IF_ERROR(open_images);
  await_image_verdict(control);
  const auto& abandoned = control.get_directives().abandoned_sources();
  enforce_disk_check(control, check_top_images(stored_xml, options.owner.epoch,
                                               {abandoned.begin(), abandoned.end()}));
  if (has_persistent_tpm(xml)) {
    const TpmLocation source = find_tpm_source(xml);
    QFENCE_RETURN_IF_ERROR(
        source.path.empty()
            ? restore_saved_tpm_state(find_tpm_root(options.pid_directory), get_domain_uuid(xml))
            : restore_saved_tpm_state(source));
  }
  remove_transient_overlays(xml);
  const Result<LibvirtDomain> domain = remove_deleted_backing_stores(xml).and_then(
      [&](const std::string& launch_xml) { return create_domain(options, control, launch_xml); });
  open_images->clear();
  QFENCE_RETURN_IF_ERROR(domain);
  const Result<std::string> live_xml = read_domain_xml(*domain);
  Result<DomainProcesses> processes =
      live_xml ? check_live_domain(options, *domain, *live_xml) : tl::unexpected(live_xml.error());
  if (!processes) {
    virDomainDestroy(domain->get());
    return tl::unexpected(processes.error());
  }
  remove_switch_markers(list_exclusive_images(stored_xml));  // They agree with it.
  return attach_processes(std::move(*processes), control);
}

Result<Process> adopt_domain(const LibvirtDriverOptions& options, ControlChannel& control,
                             const std::string& launch_xml) {
  const Result<LibvirtDomain> domain = find_domain_with_retry(options);
  QFENCE_RETURN_IF_ERROR(domain);
  if (virDomainIsActive(domain->get()) != 1) {
    return make_error(ErrorCode::kConflict, "cannot adopt domain {}: it is not running",
                      options.name);
  }
  const Result<std::string> xml = read_domain_xml(*domain);
  QFENCE_RETURN_IF_ERROR(xml);
  QFENCE_RETURN_IF_ERROR(check_adopted_xml(*xml, launch_xml, options.owner.epoch));
  QFENCE_RETURN_IF_ERROR(check_adopted_interfaces(options, *xml, launch_xml));
  if (has_persistent_tpm(launch_xml) && !has_persistent_tpm(*xml)) {
    return make_error(ErrorCode::kConflict,
                      "libvirt would delete the TPM state of the adopted domain when it stops; "
                      "restart it with persistent_state='yes' in its TPM's <backend>");
  }
  Result<DomainProcesses> processes = check_live_domain(options, *domain, *xml);
  QFENCE_RETURN_IF_ERROR(processes);
  QFENCE_RETURN_IF_ERROR(
      secure_running_disks(std::bind_front(execute_qmp, std::cref(*domain)), *xml));
  QFENCE_RETURN_IF_ERROR(remove_definition(*domain));
  const std::string marker =
      fmt::format("<instance epoch='{}' name='{}'/>", options.owner.epoch, options.name);
  if (virDomainSetMetadata(domain->get(), VIR_DOMAIN_METADATA_ELEMENT, marker.c_str(), "qfence",
                           kMetadataNamespace, VIR_DOMAIN_AFFECT_LIVE) != 0) {
    return make_libvirt_error("mark the domain as managed");
  }
  return attach_processes(std::move(*processes), control);
}

Result<Process> receive_domain(const LibvirtDriverOptions& options, ControlChannel& control,
                               QmpProxy& proxy) {
  QFENCE_RETURN_IF_ERROR(clear_domain_name(options));
  await_image_verdict(control);
  proxy.intercept_next_start();
  std::string address = options.standby_uri;
  for (const std::string& storage_address : options.owner.storage_addresses) {
    address += kMigrationAddressSeparator + storage_address;
  }
  ControlChannel::send_line("standby " + address);
  while (true) {
    const bool is_source_gone = control.wait_for_line("resume", kPollInterval);
    Result<DomainProcesses> processes =
        (is_source_gone ? find_domain_with_retry(options) : find_domain(options.uri, options.name))
            .and_then([&](const LibvirtDomain& domain) -> Result<DomainProcesses> {
              const Result<std::string> xml = read_domain_xml(domain);
              if (xml.map(get_managed_epoch) != options.owner.epoch) {
                return make_error(ErrorCode::kConflict, "the domain has another epoch");
              }
              return find_processes(options, domain, *xml);
            });
    if (processes) {
      return attach_processes(std::move(*processes), control);
    }
    if (is_source_gone ||
        (processes.error().code == ErrorCode::kNotFound &&
         Epoch(control.get_directives().cancelled_migration_epoch()) == options.owner.epoch)) {
      return make_error(ErrorCode::kNotFound, "the migration did not arrive: {}",
                        processes.error().message);
    }
  }
}

}  // namespace qfence
