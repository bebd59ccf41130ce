#pragma once

#include <filesystem>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/result.h"
#include "base/time.h"

namespace qfence {

// Detects that libvirtd has replaced one domain's status file, or has unlinked the file that
// StatusGate leases. Uses dnotify, because a host has more guests than the 128 inotify instances of
// one user. That names no file, so the files of all other domains raise its signal too.
class StatusWatch {
 public:
  // Blocks a signal, so construct it before starting a thread.
  StatusWatch();

  Status start(const std::filesystem::path& path);
  // Returns whether the file was replaced since start() or the previous call, or `lease` is open
  // and its file has been unlinked.
  bool take_change(const FileDescriptor& lease = {});
  // Waits until take_change(lease) holds, one of `descriptors` is readable, or `deadline` has
  // passed, and returns the readable descriptors. With is_write_pending, any rename() or unlink()
  // in the directory ends the wait.
  std::vector<int> wait_for_change(std::vector<int> descriptors, const FileDescriptor& lease,
                                   bool is_write_pending, MonotonicTime deadline);

 private:
  void open_file();

  FileDescriptor signals_;
  FileDescriptor directory_;
  std::filesystem::path path_;
  FileDescriptor file_;  // Its link count becomes 0 when path_ is replaced.
};

}  // namespace qfence
