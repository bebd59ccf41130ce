#include "daemon/api/http/http_connection.h"

#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <map>

namespace qfence {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kStreamPollInterval = 100ms;
constexpr Duration kLingerTimeout = 5s;
constexpr std::size_t kReadBufferBytes = std::size_t{16} << 10;
// Bounds a chunk's header and trailer, which the parser needs whole.
constexpr std::size_t kMaxReadBufferBytes = 2 * kReadBufferBytes;
constexpr std::size_t kLargeResponseBytes = std::size_t{256} << 10;

}  // namespace

// Serves one client's requests in sequence. Its pending operation keeps it alive.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(HttpServerState& server, tcp::socket socket, asio::ssl::context& tls_context)
      : server_(server),
        stream_(std::move(socket), tls_context),
        timer_(stream_.get_executor()),
        list_(&server.idle_connections),
        list_position_(list_->insert(list_->end(), this)) {}
  ~HttpConnection() {
    close_socket();
    release_response();
    release_body();
  }

  void start_handshake() {
    error_code ignored;
    std::ignore = stream_.next_layer().set_option(tcp::no_delay(true), ignored);
    client_address_ = stream_.next_layer().remote_endpoint(ignored).address();
    set_timeout(server_.limits.handshake_timeout);
    stream_.async_handshake(asio::ssl::stream_base::server,
                            continue_with(&HttpConnection::read_header));
  }

  const asio::ip::address& get_client_address() const { return client_address_; }

  void close_socket() {
    if (list_ != nullptr) {
      std::exchange(list_, nullptr)->erase(list_position_);
      error_code ignored;
      std::ignore = stream_.next_layer().close(ignored);
    }
  }

 private:
  using Step = void (HttpConnection::*)();

  // One handler type for all operations, so that Asio's templates are instantiated once.
  struct Continuation {
    std::shared_ptr<HttpConnection> connection;
    Step next_step;

    void operator()(error_code error, std::size_t /*byte_count*/ = 0) const {
      if (error) {
        connection->handle_error(error);
      } else if (connection->list_ != nullptr) {
        (*connection.*next_step)();
      }
    }
  };

  Continuation continue_with(Step next_step) { return {shared_from_this(), next_step}; }

  void set_timeout(Duration timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([weak_connection = weak_from_this()](error_code error) {
      const auto connection = weak_connection.lock();
      if (!error && connection && connection->timer_.expiry() <= std::chrono::steady_clock::now()) {
        connection->close_socket();
      }
    });
  }

  void move_to_list(std::list<HttpConnection*>& list) {
    list.splice(list.end(), *std::exchange(list_, &list), list_position_);
  }

  void release_response() {
    server_.unsent_byte_count -= response_ ? response_->body().size() : 0;
    response_.reset();
    if (const auto position = std::exchange(token_position_, std::nullopt)) {
      server_.read_only_tokens.erase(*position);
    }
  }

  void release_body() {
    server_.large_body_byte_count -= std::exchange(large_body_byte_count_, 0);
    if (parser_) {
      std::string().swap(parser_->get().body());
    }
  }

  // Returns false if the large bodies in progress leave no room for `byte_count` more bytes.
  bool reserve_body(std::size_t byte_count) {
    if (byte_count > server_.limits.max_small_body_bytes) {
      if (server_.large_body_byte_count + byte_count > server_.limits.max_large_body_total_bytes) {
        return false;
      }
      server_.large_body_byte_count += large_body_byte_count_ = byte_count;
    }
    return true;
  }

  bool reserve_token_share(const std::string& read_only_token) {
    if (read_only_token.empty()) {
      return true;
    }
    const ApiLimits& limits = server_.limits;
    if (server_.read_only_tokens.count(read_only_token) >=
        ApiLimits::get_read_only_share(
            std::min(limits.max_connections, limits.max_pending_requests))) {
      return false;
    }
    token_position_ = server_.read_only_tokens.insert(read_only_token);
    return true;
  }

  void handle_error(error_code error) {
    const bool is_parse_error =
        error.category() == error_code(http::error::bad_method).category() &&
        error != http::error::end_of_stream && error != http::error::partial_message;
    if (error == http::error::header_limit) {
      refuse_and_close({ErrorCode::kTooLarge, fmt::format("the request header exceeds {} bytes",
                                                          server_.limits.max_header_bytes)});
    } else if (error == http::error::body_limit) {
      refuse_body();
    } else if (error == http::error::buffer_overflow) {
      refuse_and_close(
          {ErrorCode::kTooLarge,
           fmt::format("a chunk's header or trailer exceeds {} bytes", kMaxReadBufferBytes)});
    } else if (is_parse_error) {
      refuse_and_close({ErrorCode::kInvalidArgument, "malformed HTTP request: " + error.message()});
    }
  }

  void read_header() {
    move_to_list(server_.idle_connections);
    release_response();
    parser_.emplace();
    parser_->header_limit(server_.limits.max_header_bytes);
    parser_->body_limit(std::numeric_limits<std::uint64_t>::max());  // admit_request lowers it.
    set_timeout(server_.limits.idle_timeout);
    http::async_read_header(stream_, buffer_, *parser_,
                            continue_with(&HttpConnection::admit_request));
  }

  void admit_request() {
    const auto& header = parser_->get();
    request_ = {
        .method = header.method_string(),
        .target = header.target(),
        .authorization = header[http::field::authorization],
        .idempotency_key = header["Idempotency-Key"],
        .idempotency_fingerprint = header["Idempotency-Fingerprint"],
        .if_match = header[http::field::if_match],
        .prefers_headroom_check = http::token_list(header["Prefer"]).exists("check-headroom"),
        .prefers_validation_only = http::token_list(header["Prefer"]).exists("validate-only")};
    is_keep_alive_ = header.keep_alive();
    admission_ = server_.handler.admit_request(request_);
    // A refused request's small body is read and dropped, which saves the client a new handshake.
    const std::size_t body_limit =
        admission_ ? admission_->max_body_bytes : server_.limits.max_small_body_bytes;
    const std::size_t body_size =
        parser_->chunked() ? body_limit : parser_->content_length().value_or(0);
    if (body_size > body_limit) {
      refuse_body();
      return;
    }
    if (admission_ && !reserve_token_share(admission_->read_only_token)) {
      refuse_and_close({ErrorCode::kOverloaded,
                        fmt::format("token {} has too many requests in progress; retry later",
                                    admission_->read_only_token)});
      return;
    }
    if (!reserve_body(body_size)) {
      refuse_and_close({ErrorCode::kOverloaded,
                        fmt::format("request bodies of {} bytes are in progress; retry later",
                                    server_.large_body_byte_count)});
      return;
    }
    parser_->body_limit(body_limit);
    if (admission_ && admission_->is_authenticated) {
      move_to_list(server_.busy_connections);
    }
    set_timeout(server_.limits.transfer_timeout);
    if (boost::beast::iequals(header[http::field::expect], "100-continue")) {
      write_bytes("HTTP/1.1 100 Continue\r\n\r\n", &HttpConnection::read_body);
    } else {
      read_body();
    }
  }

  void read_body() {
    if (parser_->is_done()) {
      dispatch_request();
      return;
    }
    buffer_.reserve(kReadBufferBytes);  // Beast reads at most the buffer's capacity at a time.
    http::async_read(stream_, buffer_, *parser_, continue_with(&HttpConnection::dispatch_request));
  }

  void dispatch_request() {
    Responder respond = [self = shared_from_this()](HttpResponse response) {
      self->write_response(std::move(response));
    };
    if (admission_) {
      request_.body = std::move(parser_->get().body());
      server_.handler.handle_request(std::move(request_), std::move(respond));
    } else {
      server_.handler.refuse_request(request_, admission_.error(), std::move(respond));
    }
  }

  void refuse_body() {
    is_keep_alive_ = false;
    if (admission_) {
      refuse_and_close({ErrorCode::kTooLarge, fmt::format("the request body exceeds {} bytes",
                                                          admission_->max_body_bytes)});
    } else {
      dispatch_request();
    }
  }

  void refuse_and_close(const Error& error) {
    is_keep_alive_ = false;
    write_response(make_error_response(error));
  }

  // Only a read's response may be replaced by a refusal: a change has already taken effect.
  bool exceeds_unsent_limit(const HttpResponse& response) const {
    const std::size_t limit = server_.limits.max_unsent_bytes;
    return parser_->get().method() == http::verb::get &&
           response.body.size() > kLargeResponseBytes &&
           server_.unsent_byte_count >
               (token_position_ ? ApiLimits::get_read_only_share(limit) : limit);
  }

  void write_response(HttpResponse response) {
    release_body();
    if (exceeds_unsent_limit(response)) {
      write_response(make_error_response(
          {ErrorCode::kOverloaded,
           fmt::format("clients have yet to read {} bytes of responses; retry later",
                       server_.unsent_byte_count)}));
      return;
    }
    response_.emplace();
    response_->result(response.status);
    response_->set(http::field::content_type, response.content_type);
    response_->set(http::field::cache_control, "no-store");
    response_->set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : response.headers) {
      response_->set(name, value);
    }
    response_->keep_alive(is_keep_alive_);
    set_timeout(server_.limits.transfer_timeout);
    if (response.read_next_chunk) {
      response_->chunked(true);
    } else {
      response_->content_length(response.body.size());
    }
    const Step next_step =
        is_keep_alive_ ? &HttpConnection::read_header : &HttpConnection::shut_down_tls;
    if (parser_->get().method() == http::verb::head) {
      write_bytes(encode_header(), next_step);
    } else if (response.read_next_chunk) {
      read_next_chunk_ = std::move(response.read_next_chunk);
      write_bytes(encode_header() + encode_chunk(response.body), &HttpConnection::wait_for_chunk);
    } else {
      server_.unsent_byte_count += response.body.size();
      response_->body() = std::move(response.body);
      http::async_write(stream_, *response_, continue_with(next_step));
    }
  }

  std::string encode_header() const { return (std::ostringstream() << response_->base()).str(); }

  void write_bytes(std::string bytes, Step next_step) {
    output_ = std::move(bytes);
    asio::async_write(stream_, asio::buffer(output_), continue_with(next_step));
  }

  // An empty chunk would end the stream, so empty `content` yields no bytes.
  static std::string encode_chunk(const std::string& content) {
    return content.empty()
               ? ""
               : boost::beast::buffers_to_string(http::make_chunk(asio::buffer(content)));
  }

  void wait_for_chunk() {
    timer_.expires_after(kStreamPollInterval);
    timer_.async_wait(continue_with(&HttpConnection::write_chunk));
  }

  void write_chunk() {
    set_timeout(server_.limits.transfer_timeout);
    if (const std::optional<std::string> chunk = read_next_chunk_()) {
      write_bytes(encode_chunk(*chunk), &HttpConnection::wait_for_chunk);
    } else {
      write_bytes(boost::beast::buffers_to_string(http::make_chunk_last()),
                  &HttpConnection::shut_down_tls);
    }
  }

  void shut_down_tls() {
    move_to_list(server_.idle_connections);
    set_timeout(kLingerTimeout);
    // The shutdown fails, after sending close_notify, if a refused body is still arriving.
    stream_.async_shutdown([self = shared_from_this()](error_code error) {
      if (error) {
        self->discard_input();
      }
    });
  }

  // Closing a socket with unread input sends a reset, which can overtake the error response.
  void discard_input() {
    buffer_.clear();
    stream_.next_layer().async_read_some(buffer_.prepare(kReadBufferBytes),
                                         continue_with(&HttpConnection::discard_input));
  }

  HttpServerState& server_;
  asio::ip::address client_address_;
  std::optional<std::multiset<std::string>::iterator> token_position_;
  asio::ssl::stream<tcp::socket> stream_;
  asio::steady_timer timer_;
  std::list<HttpConnection*>* list_;  // Null once the socket is closed.
  std::list<HttpConnection*>::iterator list_position_;
  boost::beast::flat_buffer buffer_{kMaxReadBufferBytes};
  std::optional<http::request_parser<http::string_body>> parser_;
  HttpRequest request_;
  Result<RequestAdmission> admission_;
  std::size_t large_body_byte_count_ = 0;  // This connection's share of the server's.
  bool is_keep_alive_ = false;
  std::optional<http::response<http::string_body>> response_;
  std::string output_;
  std::function<std::optional<std::string>()> read_next_chunk_;
};

void serve_http_connection(HttpServerState& server, tcp::socket socket,
                           asio::ssl::context& tls_context) {
  if (server.idle_connections.size() + server.busy_connections.size() >=
      server.limits.max_connections) {
    if (server.idle_connections.empty()) {
      return;
    }
    std::map<asio::ip::address, std::size_t> idle_counts;
    for (const HttpConnection* connection : server.idle_connections) {
      ++idle_counts[connection->get_client_address()];
    }
    std::ranges::max(server.idle_connections, {}, [&](const HttpConnection* connection) {
      return idle_counts[connection->get_client_address()];
    })->close_socket();
  }
  std::make_shared<HttpConnection>(server, std::move(socket), tls_context)->start_handshake();
}

}  // namespace qfence
