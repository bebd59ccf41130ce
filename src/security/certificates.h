#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace qfence {

// What a host's certificate proves: which key of which security_pb::HostCredentials it is.
struct KeyId {
  std::uint64_t identity = 0;
  std::uint32_t generation = 0;

  bool operator==(const KeyId&) const = default;
};

struct CertificateRequest {
  KeyId key_id;
  std::string host_name;
  std::string api_address;  // IP:PORT.
  std::string public_key_pem;
};

// Signs hosts' certificates. They never expire: a cluster must not stop on a date, or after a step
// of a wall clock. The member list revokes them instead.
class CertificateAuthority {
 public:
  static CertificateAuthority generate_authority();
  // Reads the result of encode_key_file.
  static Result<CertificateAuthority> decode_key_file(std::string_view pem);
  std::string encode_key_file() const;

  // A new CA. The chains that it issues also verify against this one, so hosts and clients that
  // have not learned of it accept them.
  CertificateAuthority generate_successor() const;
  bool is_successor_of(const CertificateAuthority& authority) const;

  std::string get_certificate_pem() const;
  // Returns the chain in PEM, starting with the host's certificate.
  Result<std::string> issue_certificate(const CertificateRequest& request) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
  std::string cross_certificate_pem_;  // certificate_, signed by the predecessor; may be empty.
};

// A P-256 key in PEM. Browsers do not accept Ed25519 certificates.
std::string generate_private_key();
// Precondition: private_key_pem is a result of generate_private_key.
std::string extract_public_key(std::string_view private_key_pem);

std::optional<KeyId> read_key_id(const X509& certificate);
Status verify_certificate_chain(std::string_view chain_pem, std::string_view ca_pem);

}  // namespace qfence
