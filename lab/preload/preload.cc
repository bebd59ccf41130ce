// An LD_PRELOAD library with which the lab injects faults below unmodified programs: a slow, full
// or failing state disk, a stepped wall clock, and a watchdog that hangs with a broken timer.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string_view>

namespace {

// The content of the file $QFENCE_LAB_CONTROL, which qfence_lab/preload.py writes.
struct FaultControl {
  std::atomic<std::int64_t> sync_delay_ms;
  std::atomic<std::int64_t> write_error;  // An errno value, or 0.
  std::atomic<std::int64_t> sync_error;
  std::atomic<std::int64_t> wall_clock_offset_s;
  std::atomic<std::int64_t> is_fencing_sabotaged;
};

constexpr FaultControl kNoFaults{};
const FaultControl* control = &kNoFaults;
const char* state_directory = "";

[[gnu::constructor]] void map_control_file() {
  const char* path = std::getenv("QFENCE_LAB_CONTROL");
  state_directory = std::getenv("QFENCE_LAB_STATE_DIRECTORY");
  const int descriptor = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  void* mapping = mmap(nullptr, sizeof(FaultControl), PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED || state_directory == nullptr) {
    std::perror("qfence-lab-preload: cannot map $QFENCE_LAB_CONTROL");
    std::abort();
  }
  close(descriptor);
  control = static_cast<const FaultControl*>(mapping);
}

// Returns the definition of `name` that Function hides.
template <auto Function>
auto find_original(const char* name) {
  static const auto kOriginal = reinterpret_cast<decltype(Function)>(dlsym(RTLD_NEXT, name));
  return kOriginal;
}

bool is_on_state_disk(int descriptor) {
  std::array<char, 32> link{};
  std::array<char, PATH_MAX> target{};
  std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor);
  return readlink(link.data(), target.data(), target.size() - 1) > 0 &&
         std::string_view(target.data()).starts_with(state_directory);
}

// Sets errno and returns true if `error` is not 0 and applies to `descriptor`.
bool inject_error(std::int64_t error, int descriptor) {
  if (error == 0 || !is_on_state_disk(descriptor)) {
    return false;
  }
  errno = static_cast<int>(error);
  return true;
}

// The delay is read repeatedly, so the end of the fault releases a stalled call.
bool inject_sync_fault(int descriptor) {
  constexpr int kStepMs = 5;
  if (control->sync_delay_ms != 0 && is_on_state_disk(descriptor)) {
    for (std::int64_t waited_ms = 0; waited_ms < control->sync_delay_ms; waited_ms += kStepMs) {
      usleep(kStepMs * 1000);
    }
  }
  return inject_error(control->sync_error, descriptor);
}

// The watchdog's GroupKillTimer is a socket with O_ASYNC.
void disable_socket_signals() {
  constexpr int kMaxDescriptorCount = 65536;
  for (int descriptor = 0; descriptor < kMaxDescriptorCount; ++descriptor) {
    if (struct stat status{}; fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode)) {
      fcntl(descriptor, F_SETFL, fcntl(descriptor, F_GETFL) & ~O_ASYNC);
    }
  }
}

}  // namespace

// The C library declares these functions with reserved parameter names.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t write(int descriptor, const void* data, size_t size) {
  return inject_error(control->write_error, descriptor)
             ? -1
             : find_original<write>("write")(descriptor, data, size);
}

ssize_t pwrite64(int descriptor, const void* data, size_t size, off64_t offset) {
  return inject_error(control->write_error, descriptor)
             ? -1
             : find_original<pwrite64>("pwrite64")(descriptor, data, size, offset);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return pwrite64(descriptor, data, size, offset);
}

int fsync(int descriptor) {
  return inject_sync_fault(descriptor) ? -1 : find_original<fsync>("fsync")(descriptor);
}

int fdatasync(int descriptor) {
  return inject_sync_fault(descriptor) ? -1 : find_original<fdatasync>("fdatasync")(descriptor);
}

int clock_gettime(clockid_t clock, timespec* result) noexcept {
  const int status = find_original<clock_gettime>("clock_gettime")(clock, result);
  if (status == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    result->tv_sec += control->wall_clock_offset_s;
  }
  return status;
}

int gettimeofday(timeval* result, void* /*time_zone*/) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  *result = {.tv_sec = now.tv_sec, .tv_usec = now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* result) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != nullptr) {
    *result = now.tv_sec;
  }
  return now.tv_sec;
}

// Only the watchdog uses a POSIX timer. Sabotage disarms both of its timers and stops it.
int timer_settime(timer_t timer, int flags, const itimerspec* value, itimerspec* old) noexcept {
  const auto original = find_original<timer_settime>("timer_settime");
  while (control->is_fencing_sabotaged != 0) {
    const itimerspec disarmed{};
    original(timer, 0, &disarmed, nullptr);
    disable_socket_signals();
    raise(SIGSTOP);
  }
  return original(timer, flags, value, old);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
