#include "security/host_key.h"

#include <openssl/core_names.h>
#include <sodium.h>

#include "security/openssl.h"
#include "security/tokens.h"

namespace qfence {

security_pb::PublicKey HostKey::get_public_key() const {
  KeyBytes point;
  crypto_scalarmult_base(point.data(), datagram_secret.data());
  security_pb::PublicKey key;
  key.set_generation(id.generation);
  key.set_datagram_key(point.data(), point.size());
  return key;
}

security_pb::HostCredentials HostKey::make_credentials() const {
  security_pb::HostCredentials credentials;
  credentials.set_identity(id.identity);
  *credentials.add_keys() = get_public_key();
  return credentials;
}

Result<HostKey> decode_host_key(std::string pem) {
  const OpensslPointer<EVP_PKEY> key = decode_private_key(pem);
  const std::vector<OpensslPointer<X509>> chain = decode_certificates(pem);
  const std::optional<KeyId> id = chain.empty() ? std::nullopt : read_key_id(*chain[0]);
  BIGNUM* scalar = nullptr;
  if (!key || !id || X509_check_private_key(chain[0].get(), key.get()) != 1 ||
      EVP_PKEY_get_bits(key.get()) != 256 ||
      EVP_PKEY_get_bn_param(key.get(), OSSL_PKEY_PARAM_PRIV_KEY, &scalar) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a host's private key and the certificate of that key");
  }
  KeyBytes scalar_bytes{};
  BN_bn2binpad(scalar, scalar_bytes.data(), scalar_bytes.size());
  BN_clear_free(scalar);
  return HostKey{*id, std::move(pem), derive_key({"qfence X25519", to_string_view(scalar_bytes)})};
}

Result<HostKey> generate_host_key(const CertificateAuthority& authority,
                                  const std::string& host_name, const std::string& api_address) {
  const std::string private_key = generate_private_key();
  return authority
      .issue_certificate({.key_id = {generate_random_id(), 1},
                          .host_name = host_name,
                          .api_address = api_address,
                          .public_key_pem = extract_public_key(private_key)})
      .and_then([&](const std::string& chain) { return decode_host_key(private_key + chain); });
}

}  // namespace qfence
