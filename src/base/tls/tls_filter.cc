#include "base/tls/tls_filter.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

namespace qfence {
namespace {

tl::unexpected<Error> make_load_error(const std::filesystem::path& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", path.string(),
                    ::ERR_error_string(::ERR_get_error(), nullptr));
}

}  // namespace

Result<TlsContext> load_tls_context(const std::filesystem::path& directory, TlsRole role) {
  const std::string prefix = role == TlsRole::kServer ? "server" : "client";
  TlsContext context(::SSL_CTX_new(::TLS_method()), ::SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  ::SSL_CTX_set_num_tickets(context.get(), 0);
  ::SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  if (const auto path = directory / "ca-cert.pem";
      ::SSL_CTX_load_verify_file(context.get(), path.c_str()) != 1) {
    return make_load_error(path);
  }
  if (const auto path = directory / (prefix + "-cert.pem");
      ::SSL_CTX_use_certificate_chain_file(context.get(), path.c_str()) != 1) {
    return make_load_error(path);
  }
  if (const auto path = directory / (prefix + "-key.pem");
      ::SSL_CTX_use_PrivateKey_file(context.get(), path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      ::SSL_CTX_check_private_key(context.get()) != 1) {
    return make_load_error(path);
  }
  return context;
}

TlsFilter::TlsFilter(const TlsContext& server_context)
    : session_(::SSL_new(server_context.get()), ::SSL_free) {
  ::SSL_set_bio(session_.get(), ::BIO_new(::BIO_s_mem()), ::BIO_new(::BIO_s_mem()));
  ::SSL_set_accept_state(session_.get());
}

TlsFilter::TlsFilter(const TlsContext& client_context, const std::string& server_ip)
    : TlsFilter(client_context) {
  ::X509_VERIFY_PARAM_set1_ip_asc(::SSL_get0_param(session_.get()), server_ip.c_str());
  ::SSL_set_connect_state(session_.get());
  ::SSL_do_handshake(session_.get());
}

bool TlsFilter::is_established() const { return ::SSL_is_init_finished(session_.get()) == 1; }

std::string TlsFilter::decrypt_input(std::string_view ciphertext) {
  ::ERR_clear_error();
  ::BIO_write_ex(::SSL_get_rbio(session_.get()), ciphertext.data(), ciphertext.size(), nullptr);
  std::string plaintext;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> buffer;
  std::size_t byte_count = 0;
  while (::SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &byte_count) == 1) {
    plaintext.append(buffer.data(), byte_count);
  }
  has_input_ended_ = ::SSL_get_error(session_.get(), 0) != SSL_ERROR_WANT_READ;
  if (has_input_ended_ && error_.empty()) {
    const long verification = ::SSL_get_verify_result(session_.get());
    const char* reason = verification == X509_V_OK ? ::ERR_reason_error_string(::ERR_get_error())
                                                   : ::X509_verify_cert_error_string(verification);
    error_ = reason != nullptr ? reason : "the peer closed it";
  }
  return plaintext;
}

std::string TlsFilter::encrypt_output(std::string_view plaintext) {
  std::size_t byte_count = 0;
  if (!plaintext.empty() &&
      ::SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &byte_count) != 1) {
    has_input_ended_ = true;
  }
  BIO* const output = ::SSL_get_wbio(session_.get());
  std::string ciphertext(::BIO_ctrl_pending(output), '\0');
  ::BIO_read_ex(output, ciphertext.data(), ciphertext.size(), &byte_count);
  return ciphertext;
}

std::string TlsFilter::close_session() {
  if (is_established()) {
    ::SSL_shutdown(session_.get());
  }
  return encrypt_output({});
}

}  // namespace qfence
