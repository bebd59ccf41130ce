#include <sys/mman.h>

#include "base/check.h"
#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "config/cluster_description.h"
#include "config/daemon_config.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace qfence;
  const FileDescriptor file(::memfd_create("config", MFD_CLOEXEC));
  QFENCE_CHECK(write_all(file.get(), std::string(data, data + size)), "cannot write the input");
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  static_cast<void>(load_daemon_config(path));
  static_cast<void>(load_cluster_description(path));
  return 0;
}
