#pragma once

#include <filesystem>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/result.h"
#include "base/time.h"

namespace qfence {

// Detects that libvirtd has replaced one domain's status file. Uses dnotify, because a host has
// more guests than the 128 inotify instances of one user. That names no file, so the files of all
// other domains raise its signal too.
class StatusWatch {
 public:
  // Blocks a signal, so construct it before starting a thread.
  StatusWatch();

  Status start(const std::filesystem::path& path);
  // Returns whether the file was replaced since start() or the previous call.
  bool take_change();
  // Waits until take_change() holds, one of `descriptors` is readable, or `deadline` has passed,
  // and returns the readable descriptors.
  std::vector<int> wait_for_change(std::vector<int> descriptors, MonotonicTime deadline);

 private:
  void open_file();

  FileDescriptor signals_;
  FileDescriptor directory_;
  std::filesystem::path path_;
  FileDescriptor file_;  // Its link count becomes 0 when path_ is replaced.
};

}  // namespace qfence
