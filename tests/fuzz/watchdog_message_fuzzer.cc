#include "base/check.h"
#include "watchdog/protocol/messages.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view packet(reinterpret_cast<const char*>(data), size);
  if (const auto message = qfence::decode_watchdog_message(packet)) {
    const std::string encoded = qfence::encode_watchdog_message(*message);
    // The first encoding normalizes missing and unknown fields.
    const auto decoded = qfence::decode_watchdog_message(encoded);
    QFENCE_CHECK(decoded && qfence::encode_watchdog_message(*decoded) == encoded,
                 "a message of {} bytes does not decode to itself", encoded.size());
  }
  return 0;
}
