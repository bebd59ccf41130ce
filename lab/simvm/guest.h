#pragma once

#include <cstdint>
#include <optional>

#include "simvm/boot_player.h"
#include "simvm/control_channel.h"
#include "simvm/migration.h"
#include "simvm/nbd_client.h"
#include "simvm/options.h"

namespace qfence::simvm {

// The stand-in VM: opens its disk, boots, and writes until it is killed or has migrated.
class Guest {
 public:
  explicit Guest(Options options);

  [[noreturn]] void run_until_exit();

 private:
  enum class Phase {
    kRunning,
    kCopying,        // A migration source that still writes.
    kSendingState,   // A paused source that waits for the target's acknowledgement.
    kAwaitingState,  // A target that must not be resumed yet.
    kPaused,         // A target with the state, or a source whose target may have it.
  };

  void open_disk();
  void start_boot_load();
  void handle_boot_progress();
  void write_if_due();
  // Returns false if the disk could not be reached, which the caller retries early.
  bool write_next_record();
  bool verify_disk();

  // Handles the input that arrives first, or returns at the next timer.
  void wait_for_input();
  void handle_pending_commands();
  void handle_commands();
  void handle_command(const Command& command);
  void start_standby();
  void advance_migration();
  void receive_migration_state();
  bool is_writing() const {
    return !is_frozen_ && (phase_ == Phase::kRunning || phase_ == Phase::kCopying);
  }
  bool is_sending() const { return phase_ == Phase::kCopying || phase_ == Phase::kSendingState; }

  Options options_;
  std::string export_name_;
  CommandReader command_reader_;
  NbdClient client_;
  Phase phase_ = Phase::kRunning;
  bool is_verified_ = false;  // The current connection has read the ring.
  bool is_frozen_ = false;
  bool has_booted_ = false;
  std::uint64_t last_sequence_ = 0;
  MonotonicTime write_time_;
  MonotonicTime boot_end_;  // Of boot_ms.
  BootOrder boot_order_;
  std::optional<BootPlayer> boot_player_;
  bool is_loading_ = false;  // The boot load has not ended.
  std::optional<MigrationChannel> migration_;
  MonotonicTime state_send_time_;
  MonotonicTime migration_deadline_;
};

}  // namespace qfence::simvm
