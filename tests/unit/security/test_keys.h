#pragma once

#include <map>

#include "security/keyring.h"

namespace qfence {

// The keys of a cluster. A keyring is a snapshot, so an old one acts like a host that missed
// changes.
class TestKeys {
 public:
  explicit TestKeys(int host_count = 0) {
    members_.set_format_version(kMemberListVersion);
    members_.set_cluster_id("test");
    members_.set_ca_pem(authority_.get_certificate_pem());
    members_.set_next_host(1);
    for (int index = 0; index < host_count; ++index) {
      add_host();
    }
  }

  HostId add_host(const std::vector<std::string>& addresses = {"127.0.0.1:1"}) {
    const HostId host(members_.next_host());
    members_.set_next_host(host.get_value() + 1);
    own_keys_[host] = {*generate_host_key(authority_, "host", addresses.front())};
    security_pb::Member& member = *members_.add_members();
    member.set_host(host.get_value());
    member.mutable_addresses()->Assign(addresses.begin(), addresses.end());
    *member.mutable_credentials() = own_keys_[host].front().make_credentials();
    return host;
  }

  void remove_host(HostId host) {
    members_.add_removed_identities(find_member(host)->credentials().identity());
    members_.mutable_members()->erase(find_member(host));
  }

  void install_next_key(HostId host) {
    KeyId id = own_keys_[host].back().id;
    ++id.generation;
    const std::string key = generate_private_key();
    own_keys_[host].push_back(*decode_host_key(
        key + *authority_.issue_certificate({id, "host", "127.0.0.1:1", extract_public_key(key)})));
    *get_public_keys(host).Add() = own_keys_[host].back().get_public_key();
  }
  void activate_next_key(HostId host) { get_public_keys(host).SwapElements(0, 1); }
  void retire_previous_key(HostId host) { get_public_keys(host).RemoveLast(); }

  KeyringPointer make_keyring(HostId host) const {
    return *Keyring::create_keyring(members_, own_keys_.at(host));
  }

 private:
  google::protobuf::RepeatedPtrField<security_pb::Member>::iterator find_member(HostId host) {
    return std::ranges::find(*members_.mutable_members(), host.get_value(),
                             &security_pb::Member::host);
  }
  google::protobuf::RepeatedPtrField<security_pb::PublicKey>& get_public_keys(HostId host) {
    return *find_member(host)->mutable_credentials()->mutable_keys();
  }

  CertificateAuthority authority_ = CertificateAuthority::generate_authority();
  security_pb::MemberList members_;
  std::map<HostId, std::vector<HostKey>> own_keys_;
};

inline constexpr HostId kFirstHost(1);
inline constexpr HostId kSecondHost(2);

}  // namespace qfence
