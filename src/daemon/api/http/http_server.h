#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/os/sockets.h"
#include "base/result.h"
#include "daemon/api/http/http_message.h"
#include "daemon/api/limits.h"

namespace qfence {

struct ApiCertificate {
  std::string certificate_chain_pem;
  std::string private_key_pem;
};

struct RequestAdmission {
  std::size_t max_body_bytes = 0;
  bool is_authenticated = false;
  std::string read_only_token;  // Its name, if the request has one.
};

// Called on the server's thread, where each `respond` must be called too.
class HttpHandler {
 public:
  virtual ~HttpHandler() = default;
  // Decides from the header alone, before the body is buffered.
  virtual Result<RequestAdmission> admit_request(const HttpRequest& request) = 0;
  // Answers a request for which admit_request returned `error`.
  virtual void refuse_request(const HttpRequest& request, const Error& error,
                              Responder respond) = 0;
  virtual void handle_request(HttpRequest request, Responder respond) = 0;
};

// HTTP/1.1 over TLS on a thread of its own, at a lower scheduling priority than its creator.
class HttpServer {
 public:
  // `handler` must stay valid until stop() returns.
  HttpServer(HttpHandler& handler, const ApiLimits& limits);
  ~HttpServer();

  // Applies to new connections. Thread-safe.
  Status set_certificate(const ApiCertificate& certificate);
  // Starts the thread, and returns the bound port. Precondition: set_certificate succeeded.
  Result<std::uint16_t> start(const std::string& ip_address, std::uint16_t port,
                              AbsentAddress absent_address = AbsentAddress::kRefuse);
  // Joins the thread. Tasks that are posted afterwards never run.
  void stop();
  // Runs `task` on the server's thread after `delay`. Thread-safe.
  void post_task(std::function<void()> task, Duration delay);

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace qfence
