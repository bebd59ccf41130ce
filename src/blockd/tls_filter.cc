#include "blockd/tls_filter.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

namespace qfence::blockd {
namespace {

tl::unexpected<Error> make_load_error(const std::filesystem::path& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", path.string(),
                    ::ERR_error_string(::ERR_get_error(), nullptr));
}

}  // namespace

Result<TlsContext> load_tls_context(const std::filesystem::path& directory) {
  TlsContext context(::SSL_CTX_new(::TLS_server_method()), ::SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  ::SSL_CTX_set_num_tickets(context.get(), 0);
  ::SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  if (const auto path = directory / "ca-cert.pem";
      ::SSL_CTX_load_verify_file(context.get(), path.c_str()) != 1) {
    return make_load_error(path);
  }
  if (const auto path = directory / "server-cert.pem";
      ::SSL_CTX_use_certificate_chain_file(context.get(), path.c_str()) != 1) {
    return make_load_error(path);
  }
  if (const auto path = directory / "server-key.pem";
      ::SSL_CTX_use_PrivateKey_file(context.get(), path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      ::SSL_CTX_check_private_key(context.get()) != 1) {
    return make_load_error(path);
  }
  return context;
}

TlsFilter::TlsFilter(const TlsContext& context) : session_(::SSL_new(context.get()), ::SSL_free) {
  ::SSL_set_bio(session_.get(), ::BIO_new(::BIO_s_mem()), ::BIO_new(::BIO_s_mem()));
  ::SSL_set_accept_state(session_.get());
}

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
  if (::SSL_is_init_finished(session_.get()) == 1) {
    ::SSL_shutdown(session_.get());
  }
  return encrypt_output({});
}

}  // namespace qfence::blockd
