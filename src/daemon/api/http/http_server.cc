#include "daemon/api/http/http_server.h"

#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <mutex>

#include "base/os/threads.h"
#include "daemon/api/http/http_connection.h"

namespace qfence {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kAcceptRetryInterval = 100ms;
constexpr int kNiceIncrement = 5;

}  // namespace

class HttpServer::Listener {
 public:
  Listener(HttpHandler& handler, const ApiLimits& limits) : state_{handler, limits} {}

  // Throws boost::system::system_error.
  void set_certificate(const ApiCertificate& certificate) {
    asio::ssl::context context(asio::ssl::context::tls_server);
    SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
    context.use_certificate_chain(asio::buffer(certificate.certificate_chain_pem));
    context.use_private_key(asio::buffer(certificate.private_key_pem), asio::ssl::context::pem);
    // Open connections hold OpenSSL references to the previous context.
    const std::lock_guard lock(tls_mutex_);
    tls_context_ = std::move(context);
  }

  // Throws boost::system::system_error.
  std::uint16_t start(const std::string& ip_address, std::uint16_t port,
                      AbsentAddress absent_address) {
    const tcp::endpoint endpoint(asio::ip::make_address(ip_address), port);
    acceptor_.emplace(io_context_, endpoint.protocol());
    acceptor_->set_option(tcp::acceptor::reuse_address(true));
    set_socket_option(acceptor_->native_handle(), IPPROTO_IP, IP_FREEBIND,
                      absent_address == AbsentAddress::kAllow ? 1 : 0);
    acceptor_->bind(endpoint);
    acceptor_->listen();
    const std::uint16_t bound_port = acceptor_->local_endpoint().port();
    accept_connection();
    thread_ = start_thread("api", [this] {
      std::ignore = nice(kNiceIncrement);  // On Linux this affects only the calling thread.
      io_context_.run();
    });
    return bound_port;
  }

  void stop() {
    io_context_.stop();
    if (thread_.joinable()) {
      thread_.join();
    }
  }

  void post_task(std::function<void()> task, Duration delay) {
    if (delay == Duration::zero()) {
      asio::post(io_context_, std::move(task));
      return;
    }
    const auto timer = std::make_shared<asio::steady_timer>(io_context_, delay);
    timer->async_wait([timer, task = std::move(task)](error_code) { task(); });
  }

 private:
  void accept_connection() {
    acceptor_->async_accept([this](error_code error, tcp::socket socket) {
      if (error) {  // For example, no descriptor is free.
        retry_timer_.expires_after(kAcceptRetryInterval);
        retry_timer_.async_wait([this](error_code) { accept_connection(); });
        return;
      }
      const std::lock_guard lock(tls_mutex_);
      serve_http_connection(state_, std::move(socket), *tls_context_);
      accept_connection();
    });
  }

  HttpServerState state_;  // Outlives io_context_, whose pending handlers own the connections.
  std::mutex tls_mutex_;
  std::optional<asio::ssl::context> tls_context_;
  asio::io_context io_context_{1};
  std::optional<tcp::acceptor> acceptor_;
  asio::steady_timer retry_timer_{io_context_};
  std::jthread thread_;
};

HttpServer::HttpServer(HttpHandler& handler, const ApiLimits& limits)
    : listener_(std::make_unique<Listener>(handler, limits)) {}

HttpServer::~HttpServer() { stop(); }

Status HttpServer::set_certificate(const ApiCertificate& certificate) {
  try {
    listener_->set_certificate(certificate);
    return {};
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the API certificate: {}",
                      error.what());
  }
}

Result<std::uint16_t> HttpServer::start(const std::string& ip_address, std::uint16_t port,
                                        AbsentAddress absent_address) {
  try {
    return listener_->start(ip_address, port, absent_address);
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kSystem, "cannot listen on API address {}:{}: {}", ip_address,
                      port, error.code().message());
  }
}

void HttpServer::stop() { listener_->stop(); }

void HttpServer::post_task(std::function<void()> task, Duration delay) {
  listener_->post_task(std::move(task), delay);
}

}  // namespace qfence
