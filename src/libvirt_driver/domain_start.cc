#include "libvirt_driver/domain_start.h"

#include <array>
#include <thread>

#include "libvirt_driver/connection.h"
#include "system/clock.h"
#include "system/files.h"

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

// libvirt's API does not reveal the process id. The UUID on the command line rules out a stale
// file.
Result<Process> find_qemu_process(const LibvirtDriverOptions& options,
                                  const LibvirtDomain& domain) {
  constexpr std::size_t kMaxFileBytes = 1 << 20;
  const std::filesystem::path path = options.pid_directory / (options.name + ".pid");
  Process process(std::atoi(read_file(path, kMaxFileBytes).value_or("").c_str()));
  const std::string command_line =
      read_file(fmt::format("/proc/{}/cmdline", process.get_pid()), kMaxFileBytes).value_or("");
  std::array<char, VIR_UUID_STRING_BUFLEN> uuid{};
  if (!process.is_open() || virDomainGetUUIDString(domain.get(), uuid.data()) != 0 ||
      command_line.find(uuid.data()) == std::string::npos) {
    return make_error(ErrorCode::kNotFound,
                      "{} does not name the domain's QEMU process; check libvirt_pid_directory",
                      path.string());
  }
  return process;
}

Process attach_process(Process process, ControlChannel& control) {
  control.call_watchdog(fmt::format("attach {}", process.get_pid()), "attached");
  return process;
}

Status check_size(const LibvirtDriverOptions& options, const std::string& live_xml) {
  const DomainSize size = get_domain_size(live_xml);
  if (size.memory_kib > options.memory_mib * 1024 || size.vcpus > options.vcpus) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the domain has {} KiB and {} vCPUs, more than the VM's memory_mib={} and "
                      "vcpus={}; raise those or shrink the domain",
                      size.memory_kib, size.vcpus, options.memory_mib, options.vcpus);
  }
  return {};
}

// Destroys a domain that an interrupted launch left, and refuses to replace any other.
Status clear_domain_name(const LibvirtDriverOptions& options) {
  const Result<LibvirtDomain> domain = find_domain_with_retry(options);
  const Result<std::string> xml =
      domain.and_then([](const LibvirtDomain& found) { return read_domain_xml(found); });
  if (!xml) {
    return xml.error().code == ErrorCode::kNotFound ? Status() : tl::unexpected(xml.error());
  }
  if (virDomainIsPersistent(domain->get()) == 1) {
    return make_error(ErrorCode::kConflict,
                      "domain {0} has a persistent definition on host {1}, which could start a "
                      "second copy; run there: virsh undefine --managed-save --keep-nvram {0}",
                      options.name, options.owner.host);
  }
  if (!get_managed_epoch(*xml).is_set()) {
    return make_error(ErrorCode::kConflict,
                      "an unmanaged domain {0} runs on host {1}; stop it, or add the VM with "
                      "adopt_host = \"{1}\"",
                      options.name, options.owner.host);
  }
  virDomainDestroy(domain->get());
  return {};
}

// Autostart, managed save and libvirt-guests can start only a domain that has a definition.
Status remove_definition(const LibvirtDomain& domain) {
  constexpr unsigned int kFlags = VIR_DOMAIN_UNDEFINE_MANAGED_SAVE |
                                  VIR_DOMAIN_UNDEFINE_KEEP_NVRAM | VIR_DOMAIN_UNDEFINE_KEEP_TPM;
  if (virDomainIsPersistent(domain.get()) != 0 &&
      virDomainUndefineFlags(domain.get(), kFlags) != 0) {
    return make_libvirt_error("remove the domain's persistent definition");
  }
  return {};
}

}  // namespace

Result<Process> launch_domain(const LibvirtDriverOptions& options, ControlChannel& control,
                              const std::string& xml) {
  QFENCE_RETURN_IF_ERROR(clear_domain_name(options));
  control.call_watchdog("create", "proceed");
  const Result<LibvirtDomain> domain = create_paused_domain(options.uri, xml);
  QFENCE_RETURN_IF_ERROR(domain);
  Result<Process> process =
      read_domain_xml(*domain)
          .and_then([&](const std::string& live_xml) { return check_size(options, live_xml); })
          .and_then([&] { return find_qemu_process(options, *domain); });
  if (!process) {
    virDomainDestroy(domain->get());
    return process;
  }
  return attach_process(std::move(*process), control);
}

Result<Process> adopt_domain(const LibvirtDriverOptions& options, ControlChannel& control) {
  const Result<LibvirtDomain> domain = find_domain_with_retry(options);
  QFENCE_RETURN_IF_ERROR(domain);
  if (virDomainIsActive(domain->get()) != 1) {
    return make_error(ErrorCode::kConflict, "cannot adopt domain {}: it is not running",
                      options.name);
  }
  const Result<std::string> xml = read_domain_xml(*domain);
  QFENCE_RETURN_IF_ERROR(xml);
  QFENCE_RETURN_IF_ERROR(
      check_adopted_xml(*xml, options.owner.epoch, options.storage_enforces_epochs));
  QFENCE_RETURN_IF_ERROR(check_size(options, *xml));
  Result<Process> process = find_qemu_process(options, *domain);
  QFENCE_RETURN_IF_ERROR(process);
  QFENCE_RETURN_IF_ERROR(remove_definition(*domain));
  const std::string marker = fmt::format("<instance epoch='{}'/>", options.owner.epoch);
  if (virDomainSetMetadata(domain->get(), VIR_DOMAIN_METADATA_ELEMENT, marker.c_str(), "qfence",
                           kMetadataNamespace, VIR_DOMAIN_AFFECT_LIVE) != 0) {
    return make_libvirt_error("mark the domain as managed");
  }
  return attach_process(std::move(*process), control);
}

Result<Process> receive_domain(const LibvirtDriverOptions& options, ControlChannel& control) {
  QFENCE_RETURN_IF_ERROR(clear_domain_name(options));
  std::string address = options.standby_uri;
  for (const std::string& storage_address : options.owner.storage_addresses) {
    address += kMigrationAddressSeparator + storage_address;
  }
  ControlChannel::send_line("standby " + address);
  while (true) {
    // A line can only be "resume", which stays queued for the supervisor.
    const bool is_source_gone = control.wait_for_line(kPollInterval);
    Result<Process> process =
        (is_source_gone ? find_domain_with_retry(options) : find_domain(options.uri, options.name))
            .and_then([&](const LibvirtDomain& domain) -> Result<Process> {
              if (read_domain_xml(domain).map(get_managed_epoch) != options.owner.epoch) {
                return make_error(ErrorCode::kConflict, "the domain has another epoch");
              }
              return find_qemu_process(options, domain);
            });
    if (process) {
      return attach_process(std::move(*process), control);
    }
    if (is_source_gone) {
      return make_error(ErrorCode::kNotFound, "the migration did not arrive: {}",
                        process.error().message);
    }
  }
}

}  // namespace qfence
