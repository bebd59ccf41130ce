#include "ready/network_probe.h"

#include <curl/curl.h>

#include <array>
#include <cstdlib>
#include <memory>

namespace qfence {
namespace {

// The kernel repeats a SYN after 1 s and 3 s. A new attempt notices a booted guest sooner.
constexpr long kConnectTimeoutMs = 2000;
constexpr long kResponseTimeoutMs = 5000;
constexpr std::size_t kMaxHeaderBytes = 65'536;

class Transfer {
 public:
  explicit Transfer(const std::string& url) {
    set_option(CURLOPT_URL, url.c_str());
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMs);
    set_option(CURLOPT_TIMEOUT_MS, kResponseTimeoutMs);
    set_option(CURLOPT_ERRORBUFFER, error_text_.data());
  }

  void set_option(CURLoption option, auto value) {
    ::curl_easy_setopt(handle_.get(), option, value);
  }

  Status perform_transfer() {
    const CURLcode code = ::curl_easy_perform(handle_.get());
    if (code == CURLE_OK) {
      return {};
    }
    return make_error(ErrorCode::kConflict, "{}",
                      error_text_[0] != '\0' ? error_text_.data() : ::curl_easy_strerror(code));
  }

  long get_response_status() const {
    long status = 0;
    ::curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status);
    return status;
  }

 private:
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  std::unique_ptr<CURL, decltype(&::curl_easy_cleanup)> handle_{::curl_easy_init(),
                                                                ::curl_easy_cleanup};
};

struct ResponseHeader {
  const Transfer& transfer;
  std::size_t byte_count = 0;
  bool is_complete = false;
};

// Ends the transfer after the header of the final response, or at kMaxHeaderBytes.
std::size_t read_header_line(char* line, std::size_t /*one*/, std::size_t size, void* context) {
  ResponseHeader& header = *static_cast<ResponseHeader*>(context);
  header.byte_count += size;
  header.is_complete =
      std::string_view(line, size).find_first_not_of("\r\n") == std::string::npos &&
      header.transfer.get_response_status() >= 200;
  return header.is_complete || header.byte_count > kMaxHeaderBytes ? 0 : size;
}

}  // namespace

Status probe_tcp_endpoint(const std::string& endpoint) {
  Transfer transfer("http://" + endpoint);
  transfer.set_option(CURLOPT_CONNECT_ONLY, 1L);
  return transfer.perform_transfer();
}

Status probe_http_url(const std::string& url) {
  Transfer transfer(url);
  ResponseHeader header{transfer};
  const curl_write_callback refuse_body = [](char*, std::size_t, std::size_t, void*) {
    return std::size_t{0};
  };
  if (const char* path = std::getenv("SSL_CERT_FILE")) {
    transfer.set_option(CURLOPT_CAINFO, path);
  }
  transfer.set_option(CURLOPT_USERAGENT, "qfence/" QFENCE_VERSION);
  transfer.set_option(CURLOPT_HEADERFUNCTION, &read_header_line);
  transfer.set_option(CURLOPT_HEADERDATA, &header);
  transfer.set_option(CURLOPT_WRITEFUNCTION, refuse_body);
  Status status = transfer.perform_transfer();
  if (header.byte_count > kMaxHeaderBytes) {
    return make_error(ErrorCode::kTooLarge, "the response's header exceeds {} bytes",
                      kMaxHeaderBytes);
  }
  if (!header.is_complete) {
    return status ? make_error(ErrorCode::kConflict, "the response ends within its header")
                  : std::move(status);
  }
  if (transfer.get_response_status() >= 400) {
    return make_error(ErrorCode::kConflict, "HTTP status {}", transfer.get_response_status());
  }
  return {};
}

}  // namespace qfence
