#pragma once

// Neither QEMU nor swtpm flushes its firmware state, so a power loss would discard the UEFI
// variables and the TPM state of the last 30 s.

#include <map>

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Each method blocks for as long as the file system does, and repeats a failed step at its next
// call.
class FirmwareFlusher {
 public:
  Status flush_variables(const std::string& path);
  // Flushes the files that swtpm has replaced since the previous call.
  Status flush_tpm_state(const std::filesystem::path& directory);

 private:
  std::map<std::string, FileDescriptor> variable_files_;
  std::map<std::string, std::string> flushed_versions_;
};

// Flushes both four times a second, and reports a failure as the VM's problem.
std::unique_ptr<SupervisorModule> make_firmware_writeback(SupervisedDomain& domain);

}  // namespace qfence
