#include "simvm/guest.h"

#include <sys/random.h>

#include <algorithm>
#include <tuple>

#include "simvm/record_ring.h"
#include "system/clock.h"

namespace qfence::simvm {
namespace {

constexpr Duration kReconnectInterval = 100ms;

std::string generate_instance_id() {
  std::uint64_t random_value = 0;
  std::ignore = ::getrandom(&random_value, sizeof(random_value), 0);
  std::array<char, 16> digits{};
  char* const end = std::to_chars(digits.begin(), digits.end(), random_value, 36).ptr;
  return {digits.begin(), end};
}

}  // namespace

Guest::Guest(Options options) : options_(std::move(options)) {
  options_.export_name.instance = generate_instance_id();
  export_name_ = nbd::format_export_name(options_.export_name);
  for (const int signal_number : {SIGUSR1, SIGUSR2, SIGPIPE}) {
    ::sigaddset(&control_signals_, signal_number);
  }
  ::sigprocmask(SIG_SETMASK, &control_signals_, nullptr);
}

void Guest::run_until_killed() {
  open_disk();
  send_notification('O');
  is_paused_ = options_.export_name.is_standby;
  MonotonicTime write_time = read_monotonic_time() + (is_paused_ ? 0ns : options_.boot_time);
  while (true) {
    wait_until(write_time);
    const bool is_reachable = write_next_record();
    const Duration interval = is_reachable ? options_.write_interval : kReconnectInterval;
    write_time += interval;
    // Writes that were missed during a stall are skipped, not issued in a burst.
    if (const MonotonicTime now = read_monotonic_time(); write_time < now) {
      write_time = now + interval;
    }
  }
}

void Guest::open_disk() {
  while (true) {
    const Reply reply = client_.open_export(options_.server, export_name_);
    if (reply.outcome == Outcome::kAccepted) {
      return;
    }
    if (reply.outcome == Outcome::kRefused) {
      exit_with_error(ExitStatus::kOpenRefused,
                      "cannot open " + export_name_ + ": " + reply.payload);
    }
    wait_until(read_monotonic_time() + kReconnectInterval);
  }
}

bool Guest::write_next_record() {
  if (!client_.is_connected()) {
    is_verified_ = false;
    if (client_.open_export(options_.server, export_name_).outcome != Outcome::kAccepted) {
      return false;
    }
  }
  if (!is_verified_ && !verify_disk()) {
    return false;
  }
  const std::uint64_t sequence = last_sequence_ + 1;
  const std::string record = encode_record(sequence, options_.export_name.epoch);
  const Reply reply = client_.write_range(get_record_offset(sequence), record, options_.uses_fua);
  if (reply.outcome == Outcome::kAccepted) {
    last_sequence_ = sequence;
  }
  return reply.outcome != Outcome::kDisconnected;
}

bool Guest::verify_disk() {
  const Reply reply = client_.read_range(0, kRingBytes);
  if (reply.outcome != Outcome::kAccepted) {
    return false;
  }
  const std::optional<std::uint64_t> stored_sequence = find_last_sequence(reply.payload);
  if (!stored_sequence) {
    exit_with_error(ExitStatus::kLostData,
                    export_name_ + ": lost data: a record is corrupt or missing");
  }
  if (*stored_sequence < last_sequence_) {
    exit_with_error(ExitStatus::kLostData, export_name_ + ": lost data: sequence " +
                                               std::to_string(last_sequence_) +
                                               " was acknowledged, but the disk ends at " +
                                               std::to_string(*stored_sequence));
  }
  last_sequence_ = *stored_sequence;
  is_verified_ = true;
  return true;
}

void Guest::wait_until(MonotonicTime wakeup_time) {
  do {
    const Duration remaining = std::max(wakeup_time - read_monotonic_time(), 0ns);
    const timespec timeout{.tv_sec = remaining / 1s, .tv_nsec = (remaining % 1s).count()};
    const int signal_number =
        ::sigtimedwait(&control_signals_, nullptr, is_paused_ ? nullptr : &timeout);
    if (signal_number == SIGUSR1 || signal_number == SIGUSR2) {
      is_paused_ = signal_number == SIGUSR1;
      send_notification(is_paused_ ? 'P' : 'R');
    }
  } while (is_paused_ || read_monotonic_time() < wakeup_time);
}

void Guest::send_notification(char event) const {
  if (options_.notify_descriptor >= 0) {
    std::ignore = ::write(options_.notify_descriptor, &event, 1);
  }
}

}  // namespace qfence::simvm
