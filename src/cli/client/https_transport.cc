#include "cli/client/https_transport.h"

#include <curl/curl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <list>

#include "base/os/clock.h"

namespace qfence {
namespace {

constexpr Duration kAttemptInterval = 50ms;
constexpr std::size_t kMaxConcurrentAttempts = 256;
// A host that transfers nothing for this long has frozen or lost power.
constexpr long kStallTimeoutSeconds = 30;
// The kernel of a busy host still acknowledges data and keepalive probes.
constexpr unsigned kAcknowledgementTimeoutMs = 3000;

// One libcurl transfer. Attempts that share `winner` race, and only the winner sends its request.
class Attempt {
 public:
  Attempt(CURLM* multi_handle, const ClientConfig& config, const ClientRequest& request,
          const std::string& endpoint, const Attempt*& winner)
      : multi_handle_(multi_handle), request_(request), winner_(winner), outcome_{endpoint} {
    set_option(CURLOPT_URL, ("https://" + endpoint + request.target).c_str());
    set_option(CURLOPT_PATH_AS_IS, 1L);
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
    set_option(CURLOPT_LOW_SPEED_LIMIT, 1L);
    set_option(CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
    set_option(CURLOPT_ERRORBUFFER, error_text_.data());
    set_option(CURLOPT_PREREQFUNCTION, &Attempt::claim_request);
    set_option(CURLOPT_PREREQDATA, this);
    set_option(CURLOPT_WRITEFUNCTION, &Attempt::receive_body);
    set_option(CURLOPT_WRITEDATA, this);
    set_credentials(config);
    set_content();
    set_option(CURLOPT_HTTPHEADER, headers_);
    ::curl_multi_add_handle(multi_handle_, handle_);
  }
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() {
    ::curl_multi_remove_handle(multi_handle_, handle_);
    ::curl_easy_cleanup(handle_);
    ::curl_slist_free_all(headers_);
  }

  void enable_acknowledgement_timeout() {
    set_option(CURLOPT_TCP_KEEPALIVE, 1L);
    set_option(CURLOPT_TCP_KEEPIDLE, 1L);
    set_option(CURLOPT_TCP_KEEPINTVL, 1L);
    set_option(CURLOPT_SOCKOPTFUNCTION, &Attempt::set_user_timeout);
  }

  CURL* get_handle() const { return handle_; }
  const std::string& get_endpoint() const { return outcome_.endpoint; }

  HttpsOutcome take_outcome(CURLcode result) {
    if (result == CURLE_OK) {
      ::curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &outcome_.status_code);
      if (curl_header* header = nullptr;
          ::curl_easy_header(handle_, "ETag", 0, CURLH_HEADER, -1, &header) == CURLHE_OK) {
        outcome_.entity_tag = header->value;
      }
    } else {
      outcome_.failure = error_text_[0] != '\0' ? error_text_.data() : ::curl_easy_strerror(result);
    }
    return std::move(outcome_);
  }

 private:
  template <typename Value>
  void set_option(CURLoption option, Value value) {
    ::curl_easy_setopt(handle_, option, value);
  }

  void add_header(const std::string& line) {
    headers_ = ::curl_slist_append(headers_, line.c_str());
  }

  void set_credentials(const ClientConfig& config) {
    std::string ca_pem = config.ca_pem;
    curl_blob certificates{ca_pem.data(), ca_pem.size(), CURL_BLOB_COPY};
    set_option(CURLOPT_CAINFO_BLOB, &certificates);
    // Only the cluster's CA is trusted, not the system's.
    set_option(CURLOPT_CAINFO, nullptr);
    set_option(CURLOPT_CAPATH, nullptr);
    if (!config.token.empty()) {
      add_header("Authorization: Bearer " + config.token);
    }
  }

  void set_content() {
    if (request_.method != "GET") {
      set_option(CURLOPT_CUSTOMREQUEST, request_.method.c_str());
      set_option(CURLOPT_POSTFIELDS, request_.body.c_str());
      add_header("Content-Type: application/json");
      add_header("Expect:");
    }
    if (request_.is_change()) {
      add_header("Prefer: check-headroom");
    } else if (request_.is_validation_only) {
      add_header("Prefer: validate-only");
    }
    if (!request_.idempotency_key.empty()) {
      add_header("Idempotency-Key: " + request_.idempotency_key);
    }
    if (!request_.idempotency_fingerprint.empty()) {
      add_header("Idempotency-Fingerprint: " + request_.idempotency_fingerprint);
    }
    if (!request_.if_match.empty()) {
      add_header("If-Match: " + request_.if_match);
    }
    // libcurl sends a request again if a reused connection fails before the response.
    set_option(CURLOPT_FRESH_CONNECT, static_cast<long>(!request_.is_repeatable()));
  }

  static int set_user_timeout(void*, curl_socket_t socket, curlsocktype) {
    ::setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &kAcknowledgementTimeoutMs,
                 sizeof kAcknowledgementTimeoutMs);
    return CURL_SOCKOPT_OK;
  }

  // libcurl calls this after the handshake and before it sends the request.
  static int claim_request(void* context, char*, char*, int, int) {
    auto* const attempt = static_cast<Attempt*>(context);
    attempt->outcome_.was_resent = attempt->outcome_.was_sent;
    if (attempt->winner_ == nullptr) {
      attempt->winner_ = attempt;
      attempt->outcome_.was_sent = true;
    }
    return attempt->winner_ == attempt ? CURL_PREREQFUNC_OK : CURL_PREREQFUNC_ABORT;
  }

  static std::size_t receive_body(char* data, std::size_t, std::size_t length, void* context) {
    auto* const attempt = static_cast<Attempt*>(context);
    long status_code = 0;
    ::curl_easy_getinfo(attempt->handle_, CURLINFO_RESPONSE_CODE, &status_code);
    if (attempt->request_.on_body_chunk && status_code == 200) {
      attempt->request_.on_body_chunk({data, length});
    } else {
      attempt->outcome_.body.append(data, length);
    }
    return length;
  }

  CURLM* multi_handle_;
  CURL* handle_ = ::curl_easy_init();
  curl_slist* headers_ = nullptr;
  const ClientRequest& request_;
  const Attempt*& winner_;
  HttpsOutcome outcome_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
};

// Removes finished attempts, except those that only lost the race. `outcome` becomes the winner's,
// or else that of the last failure.
void collect_outcomes(CURLM* multi_handle, std::list<Attempt>& attempts, HttpsOutcome& outcome) {
  int remaining_count = 0;
  while (const CURLMsg* message = ::curl_multi_info_read(multi_handle, &remaining_count)) {
    if (message->data.result != CURLE_ABORTED_BY_CALLBACK && !outcome.was_sent) {
      const auto attempt = std::ranges::find(attempts, message->easy_handle, &Attempt::get_handle);
      outcome = attempt->take_outcome(message->data.result);
      attempts.erase(attempt);
    }
  }
}

}  // namespace

HttpsTransport::HttpsTransport() {
  ::curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_handle_.reset(::curl_multi_init(), ::curl_multi_cleanup);
}

HttpsOutcome HttpsTransport::send_to_first_reachable(const ClientConfig& config,
                                                     const ClientRequest& request,
                                                     std::deque<std::string>& endpoints,
                                                     MonotonicTime deadline,
                                                     bool detects_silent_host) {
  const Attempt* winner = nullptr;
  std::list<Attempt> attempts;
  HttpsOutcome outcome;
  MonotonicTime next_attempt_time;
  while (!outcome.was_sent && !(attempts.empty() && endpoints.empty())) {
    const MonotonicTime now = read_monotonic_time();
    if (winner == nullptr && !endpoints.empty() && attempts.size() < kMaxConcurrentAttempts &&
        (attempts.empty() || now >= next_attempt_time)) {
      attempts.emplace_back(multi_handle_.get(), config, request, endpoints.front(), winner);
      if (detects_silent_host) {
        attempts.back().enable_acknowledgement_timeout();
      }
      endpoints.pop_front();
      next_attempt_time = now + kAttemptInterval;
    }
    if (now >= deadline && !(winner != nullptr && request.on_body_chunk)) {
      return {.endpoint = (winner != nullptr ? *winner : attempts.front()).get_endpoint(),
              .was_sent = winner != nullptr,
              .failure = "no response within the timeout"};
    }
    int running_count = 0;
    ::curl_multi_poll(multi_handle_.get(), nullptr, 0, to_milliseconds(kAttemptInterval), nullptr);
    ::curl_multi_perform(multi_handle_.get(), &running_count);
    collect_outcomes(multi_handle_.get(), attempts, outcome);
  }
  for (const Attempt& attempt : attempts) {
    endpoints.push_back(attempt.get_endpoint());
  }
  return outcome;
}

std::string encode_url_component(std::string_view text) {
  const std::unique_ptr<char, decltype(&::curl_free)> encoded(
      ::curl_easy_escape(nullptr, std::string(text).c_str(), 0), ::curl_free);
  return encoded.get();
}

}  // namespace qfence
