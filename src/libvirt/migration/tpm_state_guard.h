#pragma once

// Whatever its persistent_state, libvirt deletes a TPM's directory ROOT/UUID, or its <source>, when
// an incoming migration fails. So it does when another transient domain with that UUID ends or
// fails to start, as when qfence refuses a second copy. Every function blocks on hung storage.

#include <sys/stat.h>

#include <filesystem>
#include <string>

#include "base/os/file_descriptor.h"
#include "base/result.h"
#include "base/time.h"
#include "libvirt/launch/firmware_state.h"

namespace qfence {

// Keeps the state of a running guest in memory, and in the file ROOT/.qfence-UUID-NAME, or in
// one beside its <source>.
class TpmStateGuard {
 public:
  explicit TpmStateGuard(TpmLocation location);

  // Reads and saves the state, or restores the last one if it is gone.
  void check_state();
  // Returns whether this host has replaced or deleted the state since check_state().
  bool wait_for_change(Duration timeout) const;

 private:
  TpmLocation location_;
  FileDescriptor changes_;            // Of inotify.
  std::filesystem::path state_path_;  // Empty until a state has been read.
  struct stat state_status_{};
  std::string state_;
  std::string saved_state_;
};

// Calls check_state() after each change, and once a second, until the process ends.
void start_tpm_state_guard(const TpmLocation& location);

// Returns the ROOT of the libvirtd that owns pid_directory, or an empty path if that is unknown.
std::filesystem::path find_tpm_root(const std::filesystem::path& pid_directory);

// Replaces a missing state by its saved copy. libvirt would otherwise manufacture a new TPM.
Status restore_saved_tpm_state(const std::filesystem::path& root, const std::string& uuid);
Status restore_saved_tpm_state(const TpmLocation& location);

}  // namespace qfence
