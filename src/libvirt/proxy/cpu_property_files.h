#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/result.h"
#include "core/guest/cpu_property_filter.h"

namespace qfence {

// Keeps one file for each fingerprint, QEMU program and set of CPU options, until the host's next
// boot. A failure costs only the time that the file would have saved.
class CpuPropertyFiles : public CpuPropertyStore {
 public:
  explicit CpuPropertyFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  void set_qemu(pid_t pid) { qemu_pid_ = pid; }
  std::optional<std::set<std::string>> load_names(const std::string& fingerprint) override;
  void save_names(const std::string& fingerprint, const std::set<std::string>& names) override;

 private:
  Result<std::filesystem::path> get_path(const std::string& fingerprint) const;

  std::filesystem::path directory_;
  pid_t qemu_pid_ = 0;
};

}  // namespace qfence
