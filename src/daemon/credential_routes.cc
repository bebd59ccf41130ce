#include "daemon/credential_routes.h"

#include "daemon/api/authentication.h"
#include "daemon/log.h"
#include "security/message_json.h"

namespace qfence {

void CredentialCall::respond_with_message(const google::protobuf::Message& message) const {
  route_call->respond(HttpResponse{.body = encode_message_json(message)});
}

void CredentialCall::commit_command(cluster_pb::Command command,
                                    const std::string& keys_tag) const {
  backend.submit_change(
      {std::move(command),
       route_call->actor,
       route_call->request.idempotency_key,
       kFeatureVersion,
       {route_call->token_hash, keys_tag}},
      [call = route_call](const Result<LogIndex>& result) {
        call->respond(result.map([](LogIndex revision) {
          return HttpResponse{.body = format_json_object({{"revision", revision.get_value()}})};
        }));
      });
}

void add_credential_routes(ApiServer& server, NodeBackend& backend, KeyManager& keys) {
  for (const auto make_routes : {make_rotation_routes, make_join_routes}) {
    for (const CredentialRoute& route : make_routes()) {
      const auto handle = [&backend, &keys, route](const RouteCallPointer& route_call) {
        backend.submit_read(
            [route, call = CredentialCall{route_call, backend, keys}](Status status) {
              // The read may have applied the removal of the token.
              if (status && route.access != Access::kPublic) {
                status = authenticate_request(call.backend, call.route_call->request.authorization)
                             .map([](const auto& /*token*/) {});
              }
              status = status ? route.handle(call) : status;
              if (!status) {
                call.route_call->respond(tl::unexpected(status.error()));
              }
            });
      };
      server.add_route({route.method, route.path, route.access, handle});
    }
  }
}

}  // namespace qfence
