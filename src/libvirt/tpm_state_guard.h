#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string>

namespace qfence {

// libvirt deletes a TPM's state when a transient domain with its UUID ends or fails to start, as
// when qfence refuses a second copy. On a shared file system, that is the running guest's state.
class TpmStateGuard {
 public:
  explicit TpmStateGuard(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Reads the state, or restores the last one if it is gone. Blocks on hung storage.
  void check_state();

 private:
  void restore_state() const;

  std::filesystem::path directory_;
  std::filesystem::path state_path_;  // Empty until a state has been read.
  struct stat state_status_{};
  std::string state_;
};

// Calls check_state() once a second until the process ends.
void start_tpm_state_guard(const std::filesystem::path& directory);

}  // namespace qfence
