#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "daemon/api/api_backend.h"
#include "daemon/api/http/http_server.h"
#include "daemon/api/route.h"

namespace qfence {

// The HTTP API on its own thread. Thread-safe, except where noted.
class ApiServer {
 public:
  // `backend` must stay valid until stop() returns.
  explicit ApiServer(ApiBackend& backend, const ApiLimits& limits = {});
  ~ApiServer();

  // Adds a route of the daemon's own, before start(). Its handler runs on the API thread, and may
  // call RouteCall::respond on any thread.
  void add_route(Route route);
  // Applies to new connections.
  Status set_certificate(const ApiCertificate& certificate);
  // Returns the bound port. Precondition: set_certificate succeeded.
  Result<std::uint16_t> start(const std::string& ip_address, std::uint16_t port);
  // Joins the threads. The backend may still call its callbacks until this object is destroyed.
  void stop();

  // Takes NodeOutput::events, on every host, after the state that they describe is published.
  void publish_events(EventList events);
  // Reports that a snapshot replaced the events up to `revision`. Call it before publish_events.
  void publish_snapshot(LogIndex revision);

 private:
  class Threads;
  std::unique_ptr<Threads> threads_;
};

}  // namespace qfence
