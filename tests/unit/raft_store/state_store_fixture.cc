#include "unit/raft_store/state_store_fixture.h"

extern "C" int fdatasync(int descriptor) {
  const std::lock_guard lock(qfence::synchronization_mutex);
  return qfence::handle_synchronization
             ? qfence::handle_synchronization(
                   std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)))
             : 0;
}

extern "C" int fsync(int descriptor) { return fdatasync(descriptor); }
