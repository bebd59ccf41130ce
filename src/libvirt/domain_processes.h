#pragma once

// Finds the processes of a running domain, whose ids libvirt's API does not reveal.

#include "base/os/process.h"
#include "libvirt/connection.h"
#include "libvirt/options.h"

namespace qfence {

Result<Process> find_qemu_process(const LibvirtDriverOptions& options, const LibvirtDomain& domain);

struct TpmEmulator {
  Process process;
  std::filesystem::path state_directory;
};
Result<TpmEmulator> find_tpm_emulator(const LibvirtDriverOptions& options,
                                      const LibvirtDomain& domain);

}  // namespace qfence
