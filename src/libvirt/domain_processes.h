#pragma once

// Finds the processes of a running domain, whose ids libvirt's API does not reveal.

#include "base/os/process.h"
#include "libvirt/connection.h"
#include "libvirt/options.h"

namespace qfence {

Result<Process> find_qemu_process(const LibvirtDriverOptions& options, const LibvirtDomain& domain);
// Also finds the QEMU of a domain that libvirt is still creating.
Result<Process> find_qemu_process(const LibvirtDriverOptions& options, const std::string& uuid);

// Returns the CPU time of the processes whose command line names `uuid`: QEMU, swtpm, and the
// programs that libvirt runs to label the domain.
Duration measure_domain_cpu_time(const std::string& uuid);

struct TpmEmulator {
  Process process;
  std::filesystem::path state_directory;
};
Result<TpmEmulator> find_tpm_emulator(const LibvirtDriverOptions& options,
                                      const LibvirtDomain& domain);

}  // namespace qfence
