#pragma once

#include <filesystem>

#include "base/os/process.h"
#include "base/result.h"

namespace qfence {

// What lets a watchdog find the VMs of its earlier runs. Each child inherits a lock on
// instances.lock, and each QEMU process, which is not a child, has a record in guests/.
class RuntimeDirectory {
 public:
  // Fails if another watchdog uses `path`. Otherwise kills the VMs of earlier runs, and blocks
  // until all of them are gone, however long that takes.
  static Result<RuntimeDirectory> acquire(const std::filesystem::path& path);

  int get_instance_lock() const { return instance_lock_.get(); }
  Status add_guest_record(const Process& guest) const;
  void remove_guest_record(const Process& guest) const;

 private:
  Status stop_earlier_guests() const;

  std::filesystem::path guest_directory_;
  FileDescriptor watchdog_lock_;
  FileDescriptor instance_lock_;
};

}  // namespace qfence
