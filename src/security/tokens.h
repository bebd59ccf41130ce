#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace qfence {

// Random and non-zero.
std::uint64_t generate_random_id();
// 256 random bits in hexadecimal.
std::string generate_token();
// The 32 bytes that the cluster stores instead of `token`.
std::string hash_token(std::string_view token);

// Authenticated encryption under a key that derives from `token` but not from hash_token(token).
std::string seal_with_token(std::string_view token, std::string_view plaintext);
std::optional<std::string> unseal_with_token(std::string_view token, std::string_view sealed);

// The URL-safe alphabet, without padding. The decoder skips white space.
std::string encode_base64(std::string_view bytes);
std::optional<std::string> decode_base64(std::string_view text);

}  // namespace qfence
