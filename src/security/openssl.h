#pragma once

// Ownership and PEM conversion of OpenSSL's objects.

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace qfence {

struct OpensslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
  void operator()(X509_STORE* object) const { X509_STORE_free(object); }
  void operator()(X509_STORE_CTX* object) const { X509_STORE_CTX_free(object); }
  void operator()(STACK_OF(X509) * object) const { sk_X509_free(object); }
};
template <typename Object>
using OpensslPointer = std::unique_ptr<Object, OpensslDeleter>;

// Each skips PEM blocks of other types, and returns null or nothing for malformed input.
OpensslPointer<EVP_PKEY> decode_private_key(std::string_view pem);
OpensslPointer<EVP_PKEY> decode_public_key(std::string_view pem);
std::vector<OpensslPointer<X509>> decode_certificates(std::string_view pem);

std::string encode_private_key(const EVP_PKEY& key);
std::string encode_public_key(const EVP_PKEY& key);
std::string encode_certificate(const X509& certificate);

// Makes `store` trust the certificates in ca_pem, whatever the wall clock says.
void trust_authorities(X509_STORE& store, std::string_view ca_pem);

}  // namespace qfence
