#pragma once

// Finds the processes of a running domain, whose ids libvirt's API does not reveal.

#include <set>

#include "base/os/process.h"
#include "libvirt/connection.h"
#include "libvirt/launch/firmware_state.h"
#include "libvirt/options.h"

namespace qfence {

Result<Process> find_qemu_process(const LibvirtDriverOptions& options, const LibvirtDomain& domain);
// Also finds the QEMU of a domain that libvirt is still creating.
Result<Process> find_qemu_process(const LibvirtDriverOptions& options, const std::string& uuid);

// Returns the CPU time of the processes whose command line names `uuid`: QEMU, swtpm, and the
// programs that libvirt runs to label the domain. Also counts the QEMU with which libvirt probes
// the capabilities before a host's first start. Skips unrelated_pids, and adds to them each
// process that does not count and is older than the caller.
Duration measure_domain_cpu_time(const std::string& uuid, std::set<pid_t>& unrelated_pids);

struct TpmEmulator {
  Process process;
  TpmLocation location;
};
// `source` is the result of find_tpm_source() for the domain.
Result<TpmEmulator> find_tpm_emulator(const LibvirtDriverOptions& options,
                                      const LibvirtDomain& domain, const TpmLocation& source);

}  // namespace qfence
