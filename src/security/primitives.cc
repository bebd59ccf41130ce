#include "security/primitives.h"

#include <sodium.h>

#include "base/check.h"

namespace qfence {

void initialize_sodium() {
  static const int kResult = sodium_init();
  QFENCE_CHECK(kResult >= 0, "sodium_init failed");
}

KeyBytes derive_key(std::initializer_list<std::string_view> parts) {
  initialize_sodium();
  std::string input;
  for (const std::string_view part : parts) {
    input.append(std::to_string(part.size())).append(":").append(part);
  }
  KeyBytes key;
  crypto_generichash(key.data(), key.size(), to_unsigned(input), input.size(), nullptr, 0);
  return key;
}

}  // namespace qfence
