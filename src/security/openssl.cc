#include "security/openssl.h"

#include <openssl/err.h>

#include "base/check.h"

namespace qfence {
namespace {

OpensslPointer<BIO> open_text(std::string_view text) {
  return OpensslPointer<BIO>(
      BIO_new_mem_buf(text.empty() ? "" : text.data(), static_cast<int>(text.size())));
}

// Without a callback, OpenSSL prompts on the terminal for the passphrase of an encrypted block.
int refuse_passphrase(char*, int, int, void*) { return -1; }

template <typename Writer>
std::string capture_pem(Writer write_pem) {
  const OpensslPointer<BIO> output(BIO_new(BIO_s_mem()));
  QFENCE_CHECK(write_pem(output.get()) == 1, "cannot encode PEM: error={}", ERR_get_error());
  char* bytes = nullptr;
  const auto byte_count = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &bytes));
  return {bytes, byte_count};
}

}  // namespace

OpensslPointer<EVP_PKEY> decode_private_key(std::string_view pem) {
  return OpensslPointer<EVP_PKEY>(
      PEM_read_bio_PrivateKey(open_text(pem).get(), nullptr, refuse_passphrase, nullptr));
}

OpensslPointer<EVP_PKEY> decode_public_key(std::string_view pem) {
  return OpensslPointer<EVP_PKEY>(
      PEM_read_bio_PUBKEY(open_text(pem).get(), nullptr, refuse_passphrase, nullptr));
}

std::vector<OpensslPointer<X509>> decode_certificates(std::string_view pem) {
  const OpensslPointer<BIO> input = open_text(pem);
  std::vector<OpensslPointer<X509>> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr)) {
    certificates.emplace_back(certificate);
  }
  ERR_clear_error();
  return certificates;
}

std::string encode_private_key(const EVP_PKEY& key) {
  return capture_pem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, &key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string encode_public_key(const EVP_PKEY& key) {
  return capture_pem([&](BIO* output) { return PEM_write_bio_PUBKEY(output, &key); });
}

std::string encode_certificate(const X509& certificate) {
  return capture_pem([&](BIO* output) { return PEM_write_bio_X509(output, &certificate); });
}

void trust_authorities(X509_STORE& store, std::string_view ca_pem) {
  for (const OpensslPointer<X509>& certificate : decode_certificates(ca_pem)) {
    X509_STORE_add_cert(&store, certificate.get());
  }
  X509_STORE_set_flags(&store, X509_V_FLAG_NO_CHECK_TIME);
}

}  // namespace qfence
