#pragma once

#include <string>

#include "security/certificates.h"
#include "security/primitives.h"
#include "security/security.pb.h"

namespace qfence {

// One generation of a host's private keys.
struct HostKey {
  KeyId id;
  std::string pem;           // The key file: the TLS private key, then the certificate chain.
  KeyBytes datagram_secret;  // X25519; derived from the TLS private key.

  security_pb::PublicKey get_public_key() const;
  // Credentials that list only this key.
  security_pb::HostCredentials make_credentials() const;
};

Result<HostKey> decode_host_key(std::string pem);

// The first key of a new identity.
Result<HostKey> generate_host_key(const CertificateAuthority& authority,
                                  const std::string& host_name, const std::string& api_address);

}  // namespace qfence
