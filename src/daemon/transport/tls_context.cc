#include "daemon/transport/tls_context.h"

#include "base/check.h"

namespace qfence {

OpensslPointer<SSL_CTX> make_peer_tls_context(const Keyring& keyring) {
  OpensslPointer<SSL_CTX> owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  trust_authorities(*SSL_CTX_get_cert_store(context), keyring.get_member_list().ca_pem());

  const HostKey& key = keyring.get_active_key();
  const std::vector<OpensslPointer<X509>> chain = decode_certificates(key.pem);
  QFENCE_CHECK(SSL_CTX_use_certificate(context, chain.front().get()) == 1 &&
                   SSL_CTX_use_PrivateKey(context, decode_private_key(key.pem).get()) == 1,
               "OpenSSL refuses the host key of generation {}", key.id.generation);
  for (std::size_t index = 1; index < chain.size(); ++index) {
    SSL_CTX_add1_chain_cert(context, chain[index].get());
  }
  return owner;
}

}  // namespace qfence
