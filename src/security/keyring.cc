#include "security/keyring.h"

#include <sodium.h>

#include <algorithm>

namespace qfence {

Result<KeyringPointer> Keyring::create_keyring(security_pb::MemberList members,
                                               std::vector<HostKey> own_keys) {
  constexpr std::uint64_t kMaxHostId = 1 << 20;
  const bool are_ids_valid = std::ranges::all_of(members.members(), [&](const auto& member) {
    return member.host() > 0 && member.host() < members.next_host();
  });
  if (members.format_version() != kMemberListVersion || members.next_host() > kMaxHostId ||
      !are_ids_valid) {
    return make_error(ErrorCode::kCorruptData,
                      "the member list is corrupt or has another format_version ({}, expected {})",
                      members.format_version(), kMemberListVersion);
  }
  auto keyring = std::make_shared<Keyring>();
  keyring->members_ = std::move(members);
  keyring->own_keys_ = std::move(own_keys);
  keyring->members_by_id_.resize(keyring->members_.next_host());
  for (const security_pb::Member& member : keyring->members_.members()) {
    keyring->members_by_id_[member.host()] = &member;
    if (keyring->select_active_key(member.credentials())) {
      keyring->self_ = HostId(member.host());
    }
  }
  if (!keyring->self_.is_set()) {
    return make_error(ErrorCode::kNotFound,
                      "the member list has no key of this host; add the host again with "
                      "`qfence host add`");
  }
  return keyring;
}

const security_pb::Member* Keyring::find_member(HostId host) const {
  return host.get_value() < members_by_id_.size() ? members_by_id_[host.get_value()] : nullptr;
}

bool Keyring::is_authorized(HostId host, const KeyId& key_id) const {
  if (const security_pb::Member* member = find_member(host)) {
    return host != self_ && is_key_current(member->credentials(), key_id);
  }
  // The bound keeps tables that are indexed by HostId small.
  constexpr std::uint64_t kMaxUnknownHostCount = 1 << 14;
  return host.get_value() >= members_.next_host() &&
         host.get_value() < members_.next_host() + kMaxUnknownHostCount &&
         std::ranges::count(members_.removed_identities(), key_id.identity) == 0 &&
         std::ranges::none_of(
             members_.members(),
             [&](const auto& member) {
               return member.credentials().identity() == key_id.identity;
             });
}

std::optional<KeyBytes> Keyring::derive_pair_key(std::uint32_t own_generation, HostId peer,
                                                 std::uint32_t peer_generation) const {
  const KeyId own_id{get_active_key().id.identity, own_generation};
  const auto own_key = std::ranges::find(own_keys_, own_id, &HostKey::id);
  const security_pb::PublicKey* peer_key = find_public_key(find_member(peer), peer_generation);
  KeyBytes shared_point;
  if (own_key == own_keys_.end() || peer_key == nullptr ||
      peer_key->datagram_key().size() != shared_point.size() ||
      crypto_scalarmult(shared_point.data(), own_key->datagram_secret.data(),
                        to_unsigned(peer_key->datagram_key())) != 0) {
    return std::nullopt;
  }
  return derive_key({"qfence pair", members_.cluster_id(), to_string_view(shared_point)});
}

bool Keyring::select_active_key(const security_pb::HostCredentials& credentials) {
  for (const security_pb::PublicKey& key : credentials.keys()) {
    const KeyId id{credentials.identity(), key.generation()};
    if (const auto own_key = std::ranges::find(own_keys_, id, &HostKey::id);
        own_key != own_keys_.end()) {
      active_key_index_ = own_key - own_keys_.begin();
      return true;
    }
  }
  return false;
}

bool is_key_current(const security_pb::HostCredentials& credentials, const KeyId& key_id) {
  return credentials.identity() == key_id.identity &&
         std::ranges::any_of(credentials.keys(), [&](const auto& key) {
           return key.generation() <= key_id.generation;
         });
}

const security_pb::PublicKey* find_public_key(const security_pb::Member* member,
                                              std::uint32_t generation) {
  if (member == nullptr) {
    return nullptr;
  }
  const auto& keys = member->credentials().keys();
  const auto key = std::ranges::find(keys, generation, &security_pb::PublicKey::generation);
  return key == keys.end() ? nullptr : &*key;
}

}  // namespace qfence
