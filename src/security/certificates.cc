#include "security/certificates.h"

#include <openssl/x509v3.h>

#include <array>
#include <sstream>

#include "base/check.h"
#include "base/os/socket_address.h"
#include "security/openssl.h"
#include "security/tokens.h"

namespace qfence {
namespace {

struct Attribute {
  int nid;
  std::string value;
};

const std::vector<Attribute> kAuthorityExtensions = {{NID_basic_constraints, "critical,CA:TRUE"},
                                                     {NID_key_usage, "critical,keyCertSign"}};

OpensslPointer<EVP_PKEY> generate_key() {
  OpensslPointer<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  QFENCE_CHECK(key != nullptr, "cannot generate a P-256 key");
  return key;
}

OpensslPointer<X509> make_certificate(EVP_PKEY& key, const std::vector<Attribute>& subject) {
  OpensslPointer<X509> certificate(X509_new());
  X509_set_version(certificate.get(), X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), generate_random_id());
  ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate.get()), "19700101000000Z");
  // RFC 5280, 4.1.2.5 reserves this value for "no expiration date".
  ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate.get()), "99991231235959Z");
  X509_set_pubkey(certificate.get(), &key);
  for (const auto& [nid, value] : subject) {
    X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate.get()), nid, MBSTRING_UTF8,
                               reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0);
  }
  return certificate;
}

bool sign_certificate(X509& certificate, std::vector<Attribute> extensions, X509& issuer,
                      EVP_PKEY& issuer_key) {
  X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer));
  extensions.push_back({NID_subject_key_identifier, "hash"});
  extensions.push_back({NID_authority_key_identifier, "keyid:always"});
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const OpensslPointer<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()));
    if (!extension || X509_add_ext(&certificate, extension.get(), -1) != 1) {
      return false;
    }
  }
  return X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0;
}

}  // namespace

CertificateAuthority CertificateAuthority::generate_authority() {
  CertificateAuthority authority;
  authority.key_ = generate_key();
  authority.certificate_ = make_certificate(
      *authority.key_, {{NID_commonName, fmt::format("qfence CA {:016x}", generate_random_id())}});
  QFENCE_CHECK(sign_certificate(*authority.certificate_, kAuthorityExtensions,
                                *authority.certificate_, *authority.key_),
               "cannot sign the CA certificate");
  return authority;
}

Result<CertificateAuthority> CertificateAuthority::decode_key_file(std::string_view pem) {
  CertificateAuthority authority;
  authority.key_ = decode_private_key(pem);
  std::vector<OpensslPointer<X509>> certificates = decode_certificates(pem);
  if (!authority.key_ || certificates.empty() || X509_check_ca(certificates[0].get()) == 0 ||
      X509_check_private_key(certificates[0].get(), authority.key_.get()) != 1) {
    return make_error(ErrorCode::kCorruptData, "expected a CA's private key and its certificate");
  }
  authority.certificate_ = std::move(certificates[0]);
  if (certificates.size() > 1) {
    authority.cross_certificate_pem_ = encode_certificate(*certificates[1]);
  }
  return authority;
}

std::string CertificateAuthority::encode_key_file() const {
  return encode_private_key(*key_) + get_certificate_pem() + cross_certificate_pem_;
}

CertificateAuthority CertificateAuthority::generate_successor() const {
  CertificateAuthority successor = generate_authority();
  const OpensslPointer<X509> certificate = make_certificate(*successor.key_, {});
  X509_set_subject_name(certificate.get(), X509_get_subject_name(successor.certificate_.get()));
  QFENCE_CHECK(sign_certificate(*certificate, kAuthorityExtensions, *certificate_, *key_),
               "cannot sign the cross certificate");
  successor.cross_certificate_pem_ = encode_certificate(*certificate);
  return successor;
}

bool CertificateAuthority::is_successor_of(const CertificateAuthority& authority) const {
  const auto certificates = decode_certificates(cross_certificate_pem_);
  return !certificates.empty() &&
         X509_verify(certificates.front().get(), authority.key_.get()) == 1;
}

std::string CertificateAuthority::get_certificate_pem() const {
  return encode_certificate(*certificate_);
}

Result<std::string> CertificateAuthority::issue_certificate(
    const CertificateRequest& request) const {
  const OpensslPointer<EVP_PKEY> key = decode_public_key(request.public_key_pem);
  const std::optional<SocketAddress> address = parse_socket_address(request.api_address);
  // A comma in host_name would add further alternative names.
  if (key && address && request.host_name.find(',') == std::string::npos) {
    const OpensslPointer<X509> certificate = make_certificate(
        *key, {{NID_commonName, request.host_name},
               {NID_serialNumber,
                fmt::format("{} {}", request.key_id.identity, request.key_id.generation)}});
    const std::string alternative_names =
        fmt::format("IP:{},DNS:{}", format_ip_address(*address), request.host_name);
    if (sign_certificate(*certificate,
                         {{NID_basic_constraints, "critical,CA:FALSE"},
                          {NID_key_usage, "critical,digitalSignature"},
                          {NID_ext_key_usage, "serverAuth,clientAuth"},
                          {NID_subject_alt_name, alternative_names}},
                         *certificate_, *key_)) {
      return encode_certificate(*certificate) + cross_certificate_pem_;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "cannot issue a certificate: invalid public key, host name {} or address {}",
                    request.host_name, request.api_address);
}

std::string generate_private_key() { return encode_private_key(*generate_key()); }

std::string extract_public_key(std::string_view private_key_pem) {
  return encode_public_key(*decode_private_key(private_key_pem));
}

std::optional<KeyId> read_key_id(const X509& certificate) {
  std::array<char, 64> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_serialNumber, text.data(),
                            text.size());
  KeyId key_id;
  if (std::istringstream(text.data()) >> key_id.identity >> key_id.generation) {
    return key_id;
  }
  return std::nullopt;
}

Status verify_certificate_chain(std::string_view chain_pem, std::string_view ca_pem) {
  const OpensslPointer<X509_STORE> store(X509_STORE_new());
  trust_authorities(*store, ca_pem);
  const std::vector<OpensslPointer<X509>> chain = decode_certificates(chain_pem);
  const OpensslPointer<STACK_OF(X509)> stack(sk_X509_new_null());
  for (const OpensslPointer<X509>& certificate : chain) {
    sk_X509_push(stack.get(), certificate.get());
  }
  const OpensslPointer<X509_STORE_CTX> context(X509_STORE_CTX_new());
  X509_STORE_CTX_init(context.get(), store.get(), sk_X509_value(stack.get(), 0), stack.get());
  if (X509_verify_cert(context.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the certificate is not signed by this cluster's CA: {}",
                      X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get())));
  }
  return {};
}

}  // namespace qfence
