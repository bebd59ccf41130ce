#pragma once

// libvirtd binds a domain's monitor socket, forks, saves the domain's first status, lets the child
// execute QEMU, and connects. It connects again only after its own restart. So the proxy replaces
// the socket either during that status write, or before a restart (journal/qmp-proxy.md).

#include <sys/types.h>

#include <filesystem>

#include "base/os/file_descriptor.h"
#include "base/result.h"

namespace qfence {

// Returns a file lease that blocks libvirtd's next write of the domain's status until it is closed.
// The kernel raises signal_number when that write begins to wait.
Result<FileDescriptor> lease_status_file(const std::filesystem::path& pid_directory,
                                         const std::string& name, int signal_number);

// A listening socket at the path of QEMU's monitor, whose own socket has another name meanwhile.
class MonitorSocket {
 public:
  // `pid` is QEMU, or the child of libvirtd that will execute it.
  static Result<MonitorSocket> replace_socket(pid_t pid);

  int get_descriptor() const { return listener_.get(); }
  // Both return a non-blocking socket, which is closed after a failure.
  FileDescriptor accept_client() const;
  FileDescriptor connect_to_qemu() const;
  // Gives the path back to QEMU's socket. Connections that were made before can still be accepted.
  Status restore_socket() const;

 private:
  FileDescriptor listener_;
  std::filesystem::path directory_;
};

}  // namespace qfence
