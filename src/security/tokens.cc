#include "security/tokens.h"

#include <fmt/format.h>
#include <sodium.h>

#include "security/primitives.h"

namespace qfence {
namespace {

constexpr int kBase64Variant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
constexpr std::size_t kNonceBytes = crypto_secretbox_NONCEBYTES;
constexpr std::size_t kSealOverheadBytes = kNonceBytes + crypto_secretbox_MACBYTES;

KeyBytes derive_sealing_key(std::string_view token) { return derive_key({"qfence seal", token}); }

}  // namespace

std::uint64_t generate_random_id() {
  initialize_sodium();
  std::uint64_t id = 0;
  while (id == 0) {
    randombytes_buf(&id, sizeof(id));
  }
  return id;
}

std::string generate_token() {
  initialize_sodium();
  KeyBytes bytes;
  randombytes_buf(bytes.data(), bytes.size());
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::string hash_token(std::string_view token) {
  return std::string(to_string_view(derive_key({"qfence token", token})));
}

std::string seal_with_token(std::string_view token, std::string_view plaintext) {
  const KeyBytes key = derive_sealing_key(token);
  std::string sealed(kSealOverheadBytes + plaintext.size(), '\0');
  unsigned char* nonce = to_unsigned(sealed.data());
  randombytes_buf(nonce, kNonceBytes);
  crypto_secretbox_easy(nonce + kNonceBytes, to_unsigned(plaintext), plaintext.size(), nonce,
                        key.data());
  return sealed;
}

std::optional<std::string> unseal_with_token(std::string_view token, std::string_view sealed) {
  if (sealed.size() < kSealOverheadBytes) {
    return std::nullopt;
  }
  std::string plaintext(sealed.size() - kSealOverheadBytes, '\0');
  const unsigned char* nonce = to_unsigned(sealed);
  if (crypto_secretbox_open_easy(to_unsigned(plaintext.data()), nonce + kNonceBytes,
                                 sealed.size() - kNonceBytes, nonce,
                                 derive_sealing_key(token).data()) != 0) {
    return std::nullopt;
  }
  return plaintext;
}

std::string encode_base64(std::string_view bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64Variant), '\0');
  sodium_bin2base64(text.data(), text.size(), to_unsigned(bytes), bytes.size(), kBase64Variant);
  text.pop_back();
  return text;
}

std::optional<std::string> decode_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  std::size_t byte_count = 0;
  if (sodium_base642bin(to_unsigned(bytes.data()), bytes.size(), text.data(), text.size(),
                        " \t\r\n", &byte_count, nullptr, kBase64Variant) != 0) {
    return std::nullopt;
  }
  bytes.resize(byte_count);
  return bytes;
}

}  // namespace qfence
