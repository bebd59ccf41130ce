#pragma once

#include <filesystem>
#include <functional>

#include "core/state/cluster_state.h"
#include "daemon/disk_thread.h"
#include "daemon/transport/datagram.h"
#include "security/keyring.h"

namespace qfence {

// Keeps the keyring, and its copy in keys_directory, in step with the replicated state. For the
// node thread only.
class KeyManager {
 public:
  using ChangeHandler = std::function<void(const KeyringPointer&)>;

  KeyManager(KeyringPointer keyring, std::filesystem::path keys_directory, DiskThread& disk,
             ChangeHandler handle_change);

  const KeyringPointer& get_keyring() const { return keyring_; }
  // Ignores a state that is older than the member list, so a stale disk undoes no revocation.
  void update_members(const ClusterState& state);
  // Calls `done` once `key` is durable.
  void add_own_key(HostKey key, TaskQueue::Task done);
  // Calls `done` once a restarted daemon would load the current keyring.
  void wait_until_stored(TaskQueue::Task done) {
    disk_.submit_write([] { return Status(); }, std::move(done));
  }

  // Logs, at most once a minute, that peers no longer accept this host's key.
  void report_key_mismatch(const KeyMismatch& mismatch, MonotonicTime now);

 private:
  void replace_keyring(KeyringPointer keyring, TaskQueue::Task done);

  KeyringPointer keyring_;
  std::filesystem::path keys_directory_;
  DiskThread& disk_;
  ChangeHandler handle_change_;
  std::optional<MonotonicTime> revocation_log_time_;
};

}  // namespace qfence
