#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "security/host_key.h"

namespace qfence {

inline constexpr std::uint32_t kMemberListVersion = 1;

// One host's private keys, and what it knows of its peers. Immutable, so threads share it.
class Keyring {
 public:
  // Fails unless `members` lists one of own_keys.
  static Result<std::shared_ptr<const Keyring>> create_keyring(security_pb::MemberList members,
                                                               std::vector<HostKey> own_keys);

  HostId get_self() const { return self_; }
  const security_pb::Member& get_own_member() const { return *find_member(self_); }
  const security_pb::MemberList& get_member_list() const { return members_; }
  const security_pb::Member* find_member(HostId host) const;
  const std::vector<HostKey>& get_own_keys() const { return own_keys_; }
  // The first key in this host's credentials whose private key it has.
  const HostKey& get_active_key() const { return own_keys_[active_key_index_]; }

  // Whether the holder of a CA-signed certificate for key_id may act as `host`. That includes a
  // host or key generation that is newer than the member list, which is how a stale host catches
  // up.
  bool is_authorized(HostId host, const KeyId& key_id) const;

  // The secret that only this host and `peer` can compute. Empty if either generation is unknown.
  std::optional<KeyBytes> derive_pair_key(std::uint32_t own_generation, HostId peer,
                                          std::uint32_t peer_generation) const;

 private:
  bool select_active_key(const security_pb::HostCredentials& credentials);

  security_pb::MemberList members_;
  std::vector<const security_pb::Member*> members_by_id_;
  std::vector<HostKey> own_keys_;
  std::size_t active_key_index_ = 0;
  HostId self_;
};
using KeyringPointer = std::shared_ptr<const Keyring>;

// Whether key_id is listed in `credentials`, or is a later generation of the same identity.
bool is_key_current(const security_pb::HostCredentials& credentials, const KeyId& key_id);
// `member` may be null.
const security_pb::PublicKey* find_public_key(const security_pb::Member* member,
                                              std::uint32_t generation);

}  // namespace qfence
