#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <list>
#include <set>

#include "daemon/api/http/http_server.h"

namespace qfence {

class HttpConnection;

// Shared by the connections of one server, and used only on its thread.
struct HttpServerState {
  HttpHandler& handler;
  ApiLimits limits;
  // Every open connection is in one list. Idle ones have no authenticated request; oldest first.
  std::list<HttpConnection*> idle_connections;
  std::list<HttpConnection*> busy_connections;
  std::multiset<std::string> read_only_tokens;  // One for each request in progress.
  std::size_t unsent_byte_count = 0;
  std::size_t large_body_byte_count = 0;
};

// Starts to serve the requests of `socket`. At server.limits.max_connections it first closes the
// longest idle connection of the address that has the most, so clients without a token cannot lock
// out others; if none is idle, it closes `socket`.
void serve_http_connection(HttpServerState& server, boost::asio::ip::tcp::socket socket,
                           boost::asio::ssl::context& tls_context);

}  // namespace qfence
