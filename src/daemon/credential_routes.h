#pragma once

// The API routes that need this host's private keys or member list. See docs/security.md.

#include "daemon/api/api_server.h"
#include "daemon/key_manager.h"
#include "daemon/node_backend.h"

namespace qfence {

// One request to such a route. It is handled on the node thread, after a linearizable read.
struct CredentialCall {
  RouteCallPointer route_call;
  NodeBackend& backend;
  KeyManager& keys;

  const std::string& get_body() const { return route_call->request.body; }
  const ClusterState& get_state() const { return *backend.get_published_view().state; }
  void respond_with_message(const google::protobuf::Message& message) const;
  // Responds with the revision. `keys_tag`, if set, must still be the result of compute_keys_tag().
  void commit_command(cluster_pb::Command command, const std::string& keys_tag = {}) const;
};

// A handler that returns an error has not responded.
using CredentialHandler = std::function<Status(const CredentialCall&)>;

struct CredentialRoute {
  std::string method;
  std::string path;
  Access access;
  CredentialHandler handle;
};

std::vector<CredentialRoute> make_rotation_routes();
std::vector<CredentialRoute> make_join_routes();

void add_credential_routes(ApiServer& server, NodeBackend& backend, KeyManager& keys);

}  // namespace qfence
