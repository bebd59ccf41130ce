#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"

namespace qfence::blockd {

using TlsContext = std::shared_ptr<SSL_CTX>;

// Loads server-cert.pem and server-key.pem, and requires clients to be signed by ca-cert.pem.
Result<TlsContext> load_tls_context(const std::filesystem::path& directory);

// The server side of a TLS session between memory buffers.
class TlsFilter {
 public:
  explicit TlsFilter(const TlsContext& context);

  // Returns the plaintext that `ciphertext` completes.
  std::string decrypt_input(std::string_view ciphertext);
  // Returns pending handshake records, followed by the records of `plaintext`.
  std::string encrypt_output(std::string_view plaintext);
  // True after a failed handshake, a damaged record, or the client's close_notify.
  bool has_input_ended() const { return has_input_ended_; }
  // Returns the close_notify record.
  std::string close_session();

 private:
  std::shared_ptr<SSL> session_;
  bool has_input_ended_ = false;
};

}  // namespace qfence::blockd
