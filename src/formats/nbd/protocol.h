#pragma once

// Constants and integer encoding of the NBD protocol (fixed newstyle, simple replies), as specified
// in doc/proto.md of https://github.com/NetworkBlockDevice/nbd.

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace qfence::nbd {

// The server's greeting is kGreetingMagic followed by 16 bits of handshake flags.
constexpr std::string_view kGreetingMagic = "NBDMAGICIHAVEOPT";
constexpr std::uint64_t kOptionMagic = 0x49484156454f5054;
constexpr std::uint64_t kOptionReplyMagic = 0x3e889045565a9;
constexpr std::uint32_t kRequestMagic = 0x25609513;
constexpr std::uint32_t kSimpleReplyMagic = 0x67446698;

constexpr std::size_t kGreetingBytes = 18;
constexpr std::size_t kOptionHeaderBytes = 16;
constexpr std::size_t kOptionReplyHeaderBytes = 20;
constexpr std::size_t kRequestHeaderBytes = 28;
constexpr std::size_t kSimpleReplyHeaderBytes = 16;
constexpr std::size_t kExportPaddingBytes = 124;
constexpr std::uint32_t kMaxPayloadBytes = 32 << 20;
// Our limit on an option or its reply: twice the protocol's limit on a string.
constexpr std::uint32_t kMaxOptionBytes = 8192;

// Handshake flags and client flags have the same values.
constexpr std::uint16_t kFlagFixedNewstyle = 1 << 0;
constexpr std::uint16_t kFlagNoZeroes = 1 << 1;

constexpr std::uint16_t kTransmissionHasFlags = 1 << 0;
constexpr std::uint16_t kTransmissionReadOnly = 1 << 1;
constexpr std::uint16_t kTransmissionSendFlush = 1 << 2;
constexpr std::uint16_t kTransmissionSendFua = 1 << 3;

constexpr std::uint32_t kOptionExportName = 1;
constexpr std::uint32_t kOptionAbort = 2;
constexpr std::uint32_t kOptionList = 3;
constexpr std::uint32_t kOptionStartTls = 5;
constexpr std::uint32_t kOptionInfo = 6;
constexpr std::uint32_t kOptionGo = 7;
// Our extension. Its data is an epoch of 64 bits, whose generation claims the service.
constexpr std::uint32_t kOptionClaim = 0x71660001;
// Our extension. Its data is a disk's name; the reply is kReplyErrorUnknownExport without an image.
constexpr std::uint32_t kOptionFindDisk = 0x71660002;
// Our extension; see slot_option.h. Its only reply is kReplySlots, or an error.
constexpr std::uint32_t kOptionSlots = 0x71660003;
// Our extension. Its data is "DISK/LABEL", and a LABEL that is not empty replaces the disk's. The
// reply is kReplyLabel with the previous one, or kReplyErrorUnknownExport without an image.
constexpr std::uint32_t kOptionLabel = 0x71660004;
constexpr std::uint32_t kMaxLabelOptionBytes = 1 << 16;
constexpr std::uint32_t kMaxSlotOptionBytes = 1 << 18;

constexpr std::uint32_t kReplyAck = 1;
constexpr std::uint32_t kReplyInfo = 3;
constexpr std::uint32_t kReplySlots = 0x71660003;
constexpr std::uint32_t kReplyLabel = 0x71660004;
constexpr std::uint32_t kReplyErrorBit = 1U << 31;
constexpr std::uint32_t kReplyErrorUnsupported = kReplyErrorBit + 1;
constexpr std::uint32_t kReplyErrorPolicy = kReplyErrorBit + 2;
constexpr std::uint32_t kReplyErrorInvalid = kReplyErrorBit + 3;
constexpr std::uint32_t kReplyErrorTlsRequired = kReplyErrorBit + 5;
constexpr std::uint32_t kReplyErrorUnknownExport = kReplyErrorBit + 6;

constexpr std::uint16_t kInfoExport = 0;
constexpr std::uint16_t kInfoBlockSize = 3;

constexpr std::uint16_t kCommandRead = 0;
constexpr std::uint16_t kCommandWrite = 1;
constexpr std::uint16_t kCommandDisconnect = 2;
constexpr std::uint16_t kCommandFlush = 3;
constexpr std::uint16_t kCommandFlagFua = 1 << 0;

constexpr std::uint32_t kSuccess = 0;
constexpr std::uint32_t kErrorPermission = 1;
constexpr std::uint32_t kErrorIo = 5;
constexpr std::uint32_t kErrorInvalid = 22;
constexpr std::uint32_t kErrorNoSpace = 28;

// Appends each of `values` to `output` in network byte order, at the width of its type.
template <std::unsigned_integral... Integers>
void append_integers(std::string& output, Integers... values) {
  const auto append_one = [&output](std::uint64_t value, std::size_t byte_count) {
    while (byte_count-- > 0) {
      output.push_back(static_cast<char>(value >> (8 * byte_count)));
    }
  };
  (append_one(values, sizeof(values)), ...);
}

// Removes one integer in network byte order from the front of `input`.
// Precondition: input.size() >= sizeof(Integer).
template <std::unsigned_integral Integer>
Integer take_integer(std::string_view& input) {
  std::uint64_t value = 0;
  for (std::size_t index = 0; index < sizeof(Integer); ++index) {
    value = value << 8 | static_cast<unsigned char>(input[index]);
  }
  input.remove_prefix(sizeof(Integer));
  return static_cast<Integer>(value);
}

inline std::string encode_option(std::uint32_t option, std::string_view data) {
  std::string bytes;
  append_integers(bytes, kOptionMagic, option, static_cast<std::uint32_t>(data.size()));
  return bytes.append(data);
}

// Returns the data of NBD_OPT_GO or NBD_OPT_INFO with no information requests.
inline std::string encode_export_selection(std::string_view export_name) {
  std::string bytes;
  append_integers(bytes, static_cast<std::uint32_t>(export_name.size()));
  append_integers(bytes.append(export_name), std::uint16_t{0});
  return bytes;
}

struct Request {
  std::uint32_t magic = kRequestMagic;
  std::uint16_t flags = 0;
  std::uint16_t type = 0;
  std::uint64_t cookie = 0;
  std::uint64_t offset = 0;
  std::uint32_t length = 0;
};

inline std::string encode_request(const Request& request) {
  std::string bytes;
  append_integers(bytes, request.magic, request.flags, request.type, request.cookie, request.offset,
                  request.length);
  return bytes;
}

// Precondition: bytes.size() >= kRequestHeaderBytes.
inline Request decode_request(std::string_view bytes) {
  return {.magic = take_integer<std::uint32_t>(bytes),
          .flags = take_integer<std::uint16_t>(bytes),
          .type = take_integer<std::uint16_t>(bytes),
          .cookie = take_integer<std::uint64_t>(bytes),
          .offset = take_integer<std::uint64_t>(bytes),
          .length = take_integer<std::uint32_t>(bytes)};
}

}  // namespace qfence::nbd
