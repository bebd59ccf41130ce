#include "base/check.h"
#include "watchdog/protocol/messages.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view packet(reinterpret_cast<const char*>(data), size);
  if (const auto message = qfence::decode_watchdog_message(packet)) {
    QFENCE_CHECK(qfence::encode_watchdog_message(*message) == packet,
                 "a packet of {} bytes does not encode to itself", size);
  }
  return 0;
}
