#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace qfence {

enum class HypervisorKind { kStandIn, kLibvirt };

struct HostRuntimeOptions {
  std::string host_name;
  std::string member_identity;  // Unique to the cluster and this host's id in it.
  HypervisorKind hypervisor = HypervisorKind::kLibvirt;
  // qfence-watchdog's --runtime-directory.
  std::filesystem::path watchdog_directory = "/run/qfence-watchdog";
  // Holds qfence-simvm and qfence-libvirt. Empty: the directory of the running executable.
  std::filesystem::path program_directory;
  // The block service's shards as numeric "IP:PORT", in the same order on every host.
  std::vector<std::string> storage_addresses;
  // ca-cert.pem, client-cert.pem and client-key.pem for slots on shards that require TLS.
  std::filesystem::path storage_tls_directory;
  // Files or block devices on shared storage, which the host reads to detect the loss of storage.
  std::vector<std::string> storage_probe_paths;
  // The IP address on which this host receives live migrations.
  std::string migration_address = "127.0.0.1";
  std::string libvirt_uri = "qemu:///system";
  // How other hosts' libvirtd reach this one. Empty: qemu+tls://MIGRATION_ADDRESS/system.
  std::string libvirt_migration_uri;
  std::filesystem::path libvirt_pid_directory = "/run/libvirt/qemu";  // Holds DOMAIN.pid.
  // The detected capacity is the machine's, less these reserves and the unmanaged domains.
  std::uint64_t reserved_memory_mib = 4096;
  std::uint32_t reserved_cpus = 1;
  std::uint32_t vcpus_per_cpu = 1;
};

}  // namespace qfence
