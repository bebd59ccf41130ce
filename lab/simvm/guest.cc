#include "simvm/guest.h"

#include <poll.h>
#include <sys/random.h>

#include <algorithm>
#include <cstdlib>
#include <thread>
#include <tuple>

#include "base/os/clock.h"
#include "simvm/launch_cost.h"
#include "simvm/record_ring.h"

namespace qfence::simvm {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kCopyDuration = 300ms;
constexpr Duration kMigrationTimeout = 5s;

std::string generate_instance_id() {
  std::uint64_t random_value = 0;
  std::ignore = ::getrandom(&random_value, sizeof(random_value), 0);
  std::array<char, 16> digits{};
  char* const end = std::to_chars(digits.begin(), digits.end(), random_value, 36).ptr;
  return {digits.begin(), end};
}

Reply open_until_answered(NbdClient& client, const SocketAddress& server,
                          const nbd::ExportName& name) {
  while (true) {
    if (Reply reply = client.open_export(server, nbd::format_export_name(name));
        reply.outcome != Outcome::kDisconnected) {
      return reply;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

// Sets options.server to the shard that has the image, and tries that address first.
Reply open_existing_disk(NbdClient& client, Options& options) {
  nbd::ExportName name = options.export_name;
  name.must_exist = true;
  Reply reply = open_until_answered(client, options.server, name);
  for (const SocketAddress& shard : options.shards) {
    if (reply.payload == nbd::describe_missing_image(name.disk)) {
      options.server = shard;
      reply = open_until_answered(client, shard, name);
    }
  }
  return reply;
}

}  // namespace

Guest::Guest(Options options) : options_(std::move(options)) {
  options_.export_name.instance = generate_instance_id();
  export_name_ = nbd::format_export_name(options_.export_name);
}

void Guest::run_until_exit() {
  spend_launch_time();
  open_disk();
  if (options_.export_name.is_standby) {
    start_standby();
  } else {
    print_event("running");
    write_time_ = boot_end_ = read_monotonic_time() + options_.boot_time;
    start_boot_load();
  }
  while (true) {
    write_if_due();
    advance_migration();
    wait_for_input();
  }
}

void Guest::open_disk() {
  const Reply reply = options_.shards.empty()
                          ? open_until_answered(client_, options_.server, options_.export_name)
                          : open_existing_disk(client_, options_);
  if (reply.outcome == Outcome::kRefused) {
    exit_with_error(ExitStatus::kOpenRefused, "cannot open " + export_name_ + ": " + reply.payload);
  }
}

// A guest whose disk has no record is new, and has nothing to load.
void Guest::start_boot_load() {
  BootTrace trace = read_boot_load(options_.export_name.disk);
  if (!trace.requests.empty() && verify_disk() && last_sequence_ != 0) {
    handle_pending_commands();
    boot_player_.emplace(options_, std::move(trace), boot_order_);
    is_loading_ = true;
    write_time_ = MonotonicTime::max();
  }
}

// One record marks the load's first write, and the next one its end.
void Guest::handle_boot_progress() {
  is_loading_ = boot_player_->take_progress() != BootPlayer::Progress::kFinished;
  write_time_ = std::max(boot_end_, read_monotonic_time());
}

void Guest::write_if_due() {
  if (!is_writing() || read_monotonic_time() < write_time_) {
    return;
  }
  if (options_.boot_time > 0s && !is_loading_ && !std::exchange(has_booted_, true)) {
    print_event("set booted 1");
  }
  const bool is_answered = write_next_record();
  const Duration interval = is_answered ? options_.write_interval : kRetryInterval;
  if (is_loading_ && is_answered) {
    write_time_ = MonotonicTime::max();
    return;
  }
  write_time_ += interval;
  // Writes that were missed during a stall are skipped, not issued in a burst.
  if (const MonotonicTime now = read_monotonic_time(); write_time_ < now) {
    write_time_ = now + interval;
  }
}

bool Guest::write_next_record() {
  if (!client_.is_connected()) {
    is_verified_ = false;
    if (client_.open_export(options_.server, export_name_).outcome != Outcome::kAccepted) {
      return false;
    }
  }
  if (!is_verified_) {
    if (!verify_disk()) {
      return false;
    }
    // The watchdog may have sent "freeze" and reset the previous connection.
    handle_pending_commands();
    if (!is_writing()) {
      return false;
    }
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

void Guest::wait_for_input() {
  const MonotonicTime wakeup_time =
      std::min(is_writing() ? write_time_ : MonotonicTime::max(),
               is_sending() ? state_send_time_ : MonotonicTime::max());
  std::array inputs{
      pollfd{.fd = STDIN_FILENO, .events = POLLIN},
      pollfd{.fd = migration_ ? migration_->get_descriptor() : -1, .events = POLLIN},
      pollfd{.fd = is_loading_ ? boot_player_->get_descriptor() : -1, .events = POLLIN}};
  wait_for_descriptors(inputs, wakeup_time);
  if (inputs[2].revents != 0) {
    handle_boot_progress();
  }
  if (inputs[1].revents != 0) {
    receive_migration_state();
  }
  if (inputs[0].revents != 0) {
    handle_commands();
  }
}

void Guest::handle_pending_commands() {
  for (pollfd input{.fd = STDIN_FILENO, .events = POLLIN}; ::poll(&input, 1, 0) > 0;) {
    handle_commands();
  }
}

void Guest::handle_commands() {
  for (const Command& command : command_reader_.read_commands()) {
    handle_command(command);
  }
}

void Guest::handle_command(const Command& command) {
  if (command[0] == "freeze" && command.size() == 2) {
    is_frozen_ = true;
    print_event("frozen " + command[1] + " drained");  // Each request has been answered.
  } else if (command[0] == "thaw") {
    is_frozen_ = false;
  } else if (command[0] == "set" && command.size() == 3 && command[1] == kBootOrderAttribute) {
    boot_order_ = decode_boot_order(command[2]).value_or(boot_order_);
    if (boot_player_) {
      boot_player_->set_order(boot_order_);
    }
  } else if (command[0] == "resume") {
    if (phase_ == Phase::kAwaitingState) {
      exit_with_error(ExitStatus::kMigrationFailed, "resumed before the source sent its state");
    }
    phase_ = Phase::kRunning;
    migration_.reset();
    print_event("running");
  } else if (command[0] == "send" && command.size() >= 4 && phase_ == Phase::kRunning) {
    const std::optional<SocketAddress> target = parse_socket_address(command[1]);
    if (!target) {
      print_event("send_failed '" + command[1] + "' is not a numeric IP:PORT");
      return;
    }
    migration_.emplace(*target, options_.export_name.disk, command[3]);
    phase_ = Phase::kCopying;
    state_send_time_ = read_monotonic_time() + kCopyDuration;
    migration_deadline_ = state_send_time_ + kMigrationTimeout;
  }
}

void Guest::start_standby() {
  migration_.emplace(options_.standby_address, options_.export_name.disk,
                     std::to_string(options_.export_name.epoch));
  const std::optional<SocketAddress> address = migration_->bind_target();
  if (!address) {
    exit_with_error(ExitStatus::kMigrationFailed,
                    "cannot bind " + format_socket_address(options_.standby_address));
  }
  phase_ = Phase::kAwaitingState;
  print_event("standby " + format_socket_address(*address));
}

void Guest::advance_migration() {
  const MonotonicTime now = read_monotonic_time();
  if (!is_sending() || now < state_send_time_) {
    return;
  }
  if (now >= migration_deadline_) {
    phase_ = Phase::kPaused;
    migration_.reset();
    print_event("send_failed the target did not acknowledge the state");
    return;
  }
  phase_ = Phase::kSendingState;
  migration_->send_state(last_sequence_);
  state_send_time_ = now + kRetryInterval;
}

void Guest::receive_migration_state() {
  const std::optional<std::uint64_t> sequence = migration_->receive_state();
  if (!sequence || phase_ == Phase::kCopying) {
    return;
  }
  if (phase_ == Phase::kSendingState) {
    print_event("migrated");
    std::_Exit(0);
  }
  last_sequence_ = *sequence;
  phase_ = Phase::kPaused;
  migration_->send_state(last_sequence_);
}

}  // namespace qfence::simvm
