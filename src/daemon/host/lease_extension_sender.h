#pragma once

#include <filesystem>
#include <utility>

#include "base/host_runtime.h"
#include "base/os/file_descriptor.h"

namespace qfence {

// The lease thread's own connection to the watchdog. Not thread-safe.
class LeaseExtensionSender {
 public:
  explicit LeaseExtensionSender(std::filesystem::path watchdog_directory)
      : watchdog_directory_(std::move(watchdog_directory)) {}

  // Connects if necessary and never blocks. Drops `extension` if the watchdog is absent, or has
  // left hundreds of extensions unread.
  void send_extension(const LeaseExtension& extension);

 private:
  std::filesystem::path watchdog_directory_;
  FileDescriptor socket_;
};

}  // namespace qfence
