#include "simvm/launch_cost.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string>
#include <thread>

#include "base/integer_parser.h"
#include "base/os/file_descriptor.h"
#include "base/time.h"
#include "simvm/control_channel.h"

namespace qfence::simvm {
namespace {

// The launches of a host take turns with the file's lock, and report progress after each slice.
constexpr int kSliceCount = 20;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kHandoverTime = 200us;  // For a waiting launch to take the lock.

Duration read_launch_time(int descriptor) {
  std::array<char, 10> digits{};
  const ssize_t size = std::max<ssize_t>(0, ::pread(descriptor, digits.data(), digits.size(), 0));
  return from_milliseconds(
      parse_unsigned({digits.data(), static_cast<std::size_t>(size)}).value_or(0));
}

// The time can change meanwhile.
void spend_slice(int descriptor) {
  for (Duration spent{};; spent += kPollInterval) {
    const Duration remaining = read_launch_time(descriptor) / kSliceCount - spent;
    std::this_thread::sleep_for(std::min(remaining, kPollInterval));
    if (remaining <= kPollInterval) {
      return;
    }
  }
}

}  // namespace

void spend_launch_time() {
  const char* path = std::getenv("QFENCE_LAUNCH_COST_FILE");
  const FileDescriptor file(path != nullptr ? ::open(path, O_RDONLY | O_CLOEXEC) : -1);
  for (int slice = 0; slice < kSliceCount && file.is_open() && read_launch_time(file.get()) > 0s;
       ++slice) {
    ::flock(file.get(), LOCK_EX);
    spend_slice(file.get());
    ::flock(file.get(), LOCK_UN);
    print_event("set launch_progress slice " + std::to_string(slice));
    std::this_thread::sleep_for(kHandoverTime);
  }
}

}  // namespace qfence::simvm
