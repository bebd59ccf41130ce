#pragma once

#include "security/keyring.h"
#include "security/openssl.h"

namespace qfence {

// TLS 1.3 for either role, with the keyring's active key. The peer must present a certificate that
// one of the keyring's CAs has signed.
OpensslPointer<SSL_CTX> make_peer_tls_context(const Keyring& keyring);

}  // namespace qfence
