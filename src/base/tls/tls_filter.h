#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"

namespace qfence {

using TlsContext = std::shared_ptr<SSL_CTX>;

enum class TlsRole { kServer, kClient };

// Loads server-cert.pem and server-key.pem, or client-cert.pem and client-key.pem, as QEMU names
// them. Requires the peer's certificate to be signed by ca-cert.pem.
Result<TlsContext> load_tls_context(const std::filesystem::path& directory, TlsRole role);

// One side of a TLS session between memory buffers.
class TlsFilter {
 public:
  explicit TlsFilter(const TlsContext& server_context);
  // The server's certificate must name the IP address server_ip.
  TlsFilter(const TlsContext& client_context, const std::string& server_ip);

  // Returns the plaintext that `ciphertext` completes.
  std::string decrypt_input(std::string_view ciphertext);
  // Returns pending handshake records, followed by the records of `plaintext`.
  std::string encrypt_output(std::string_view plaintext);
  bool is_established() const;
  // True after a failed handshake, a damaged record, or the peer's close_notify.
  bool has_input_ended() const { return has_input_ended_; }
  // Why the input has ended.
  const std::string& get_error() const { return error_; }
  // Returns the close_notify record.
  std::string close_session();

 private:
  std::shared_ptr<SSL> session_;
  bool has_input_ended_ = false;
  std::string error_;
};

}  // namespace qfence
