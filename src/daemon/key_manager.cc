#include "daemon/key_manager.h"

#include "daemon/log.h"
#include "security/key_directory.h"
#include "security/member_list.h"

namespace qfence {

KeyManager::KeyManager(KeyringPointer keyring, std::filesystem::path keys_directory,
                       DiskThread& disk, ChangeHandler handle_change)
    : keyring_(std::move(keyring)),
      keys_directory_(std::move(keys_directory)),
      disk_(disk),
      handle_change_(std::move(handle_change)) {}

void KeyManager::update_members(const ClusterState& state) {
  const security_pb::MemberList& known_members = keyring_->get_member_list();
  if (state.get_revision().get_value() <= known_members.revision()) {
    return;
  }
  security_pb::MemberList members = make_member_list(state);
  members.set_revision(known_members.revision());
  if (members.SerializeAsString() == known_members.SerializeAsString()) {
    return;
  }
  members.set_revision(state.get_revision().get_value());

  std::vector<HostKey> own_keys = keyring_->get_own_keys();
  if (const Host* host = state.find_host(keyring_->get_self())) {
    const security_pb::Member self = make_member(host->id, *host->spec);
    std::erase_if(own_keys,
                  [&](const HostKey& key) { return !is_key_current(self.credentials(), key.id); });
  }
  Result<KeyringPointer> keyring = Keyring::create_keyring(std::move(members), std::move(own_keys));
  if (keyring) {
    replace_keyring(std::move(*keyring), [] {});
  } else {
    write_log(LogLevel::kError, "cannot update the keys", {{"error", keyring.error().message}});
  }
}

void KeyManager::add_own_key(HostKey key, TaskQueue::Task done) {
  std::vector<HostKey> own_keys = keyring_->get_own_keys();
  own_keys.push_back(std::move(key));
  replace_keyring(*Keyring::create_keyring(keyring_->get_member_list(), std::move(own_keys)),
                  std::move(done));
}

void KeyManager::report_key_mismatch(const KeyMismatch& mismatch, MonotonicTime now) {
  if (mismatch.missing_own_generation == 0 || revocation_log_time_ > now - 60s) {
    return;
  }
  revocation_log_time_ = now;
  write_log(LogLevel::kError,
            "this host's key is revoked: a peer expects a later generation; restore a keys "
            "directory from after the rotation, or remove the host and add it again",
            {{"peer_id", fmt::to_string(mismatch.peer.get_value())},
             {"generation", fmt::to_string(keyring_->get_active_key().id.generation)},
             {"expected_generation", fmt::to_string(mismatch.missing_own_generation)}});
}

void KeyManager::replace_keyring(KeyringPointer keyring, TaskQueue::Task done) {
  keyring_ = std::move(keyring);
  handle_change_(keyring_);
  disk_.submit_write(
      [keyring = keyring_, directory = keys_directory_] {
        return store_keys(directory, keyring->get_member_list(), keyring->get_own_keys());
      },
      std::move(done));
}

}  // namespace qfence
