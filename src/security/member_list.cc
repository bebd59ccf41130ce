#include "security/member_list.h"

#include "security/keyring.h"

namespace qfence {
namespace {

// Malformed credentials authorize nobody.
security_pb::HostCredentials decode_credentials(const std::string& bytes) {
  security_pb::HostCredentials credentials;
  if (!credentials.ParseFromString(bytes)) {
    credentials.Clear();
  }
  return credentials;
}

}  // namespace

security_pb::MemberList make_member_list(const ClusterState& state) {
  security_pb::MemberList list;
  list.set_format_version(kMemberListVersion);
  list.set_cluster_id(state.get_cluster_id());
  list.set_revision(state.get_revision().get_value());
  list.set_ca_pem(state.get_cluster_credentials());
  list.set_next_host(state.get_next_host_id().get_value());
  for (const Host& host : state.get_hosts()) {
    *list.add_members() = make_member(host.id, *host.spec);
  }
  for (const std::string& credentials : state.get_removed_credentials()) {
    list.add_removed_identities(decode_credentials(credentials).identity());
  }
  return list;
}

security_pb::Member make_member(HostId host, const cluster_pb::HostSpec& spec) {
  security_pb::Member member;
  member.set_host(host.get_value());
  member.set_name(spec.name());
  *member.mutable_addresses() = spec.addresses();
  *member.mutable_credentials() = decode_credentials(spec.credentials());
  return member;
}

}  // namespace qfence
