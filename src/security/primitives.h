#pragma once

#include <array>
#include <initializer_list>
#include <string_view>

namespace qfence {

using KeyBytes = std::array<unsigned char, 32>;

inline const unsigned char* to_unsigned(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.begin());
}
// A pointer would convert to a string_view through strlen.
const unsigned char* to_unsigned(const char* bytes) = delete;
inline unsigned char* to_unsigned(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
inline std::string_view to_string_view(const KeyBytes& key) {
  return {reinterpret_cast<const char*>(key.data()), key.size()};
}

// Must precede any call of libsodium. Idempotent and thread-safe.
void initialize_sodium();

// BLAKE2b-256 of the length-prefixed `parts`. The first part names the purpose of the key.
KeyBytes derive_key(std::initializer_list<std::string_view> parts);

}  // namespace qfence
