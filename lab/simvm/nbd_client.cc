#include "simvm/nbd_client.h"

#include <cerrno>

#include "formats/nbd/protocol.h"
#include "simvm/control_channel.h"

namespace qfence::simvm {

using nbd::take_integer;

Reply NbdClient::open_export(const SocketAddress& server, std::string_view export_name,
                             bool is_shared) {
  socket_.reset(::socket(server.generic.sa_family, SOCK_STREAM, 0));
  // Otherwise the kernel would deliver a killed VM's buffered write whenever the path heals.
  enable_reset_on_close(socket_.get());
  Reply reply;
  if (::connect(socket_.get(), &server.generic, server.get_length()) == 0 &&
      (!is_shared || share_storage_socket(socket_.get()))) {
    reply = negotiate_export(export_name);
  }
  if (reply.outcome != Outcome::kAccepted) {
    socket_.reset();
  }
  return reply;
}

Reply NbdClient::read_range(std::uint64_t offset, std::uint32_t length) {
  return send_read(offset, length) ? receive_reply(length) : Reply();
}

bool NbdClient::send_read(std::uint64_t offset, std::uint32_t length) {
  return send_request(
      nbd::encode_request({.type = nbd::kCommandRead, .offset = offset, .length = length}));
}

Reply NbdClient::write_range(std::uint64_t offset, std::string_view data, bool uses_fua) {
  const nbd::Request request{.flags = uses_fua ? nbd::kCommandFlagFua : std::uint16_t{0},
                             .type = nbd::kCommandWrite,
                             .offset = offset,
                             .length = static_cast<std::uint32_t>(data.size())};
  return send_request(nbd::encode_request(request).append(data)) ? receive_reply(0) : Reply();
}

Reply NbdClient::negotiate_export(std::string_view export_name) {
  std::string request;
  nbd::append_integers(request, std::uint32_t{nbd::kFlagFixedNewstyle});
  request += nbd::encode_option(nbd::kOptionGo, nbd::encode_export_selection(export_name));
  std::string header;
  if (!receive_bytes(header, nbd::kGreetingBytes) || !header.starts_with(nbd::kGreetingMagic) ||
      !send_bytes(request)) {
    return {};
  }
  while (receive_bytes(header, nbd::kOptionReplyHeaderBytes)) {
    std::string_view fields = header;
    const auto magic = take_integer<std::uint64_t>(fields);
    const auto option = take_integer<std::uint32_t>(fields);
    const auto type = take_integer<std::uint32_t>(fields);
    const auto length = take_integer<std::uint32_t>(fields);
    std::string payload;
    if (magic != nbd::kOptionReplyMagic || option != nbd::kOptionGo ||
        length > nbd::kMaxOptionBytes || !receive_bytes(payload, length)) {
      return {};
    }
    if (type == nbd::kReplyAck) {
      return {Outcome::kAccepted};
    }
    if ((type & nbd::kReplyErrorBit) != 0) {
      // NBD requires a soft disconnect here. The reset at the close would drop an unanswered one.
      if (send_bytes(nbd::encode_option(nbd::kOptionAbort, ""))) {
        receive_bytes(header, nbd::kOptionReplyHeaderBytes);
      }
      return {Outcome::kRefused, payload};
    }
  }
  return {};
}

bool NbdClient::send_request(std::string_view request) {
  if (!send_bytes(request)) {
    socket_.reset();
  }
  return is_connected();
}

Reply NbdClient::receive_reply(std::size_t length) {
  std::string header;
  if (receive_bytes(header, nbd::kSimpleReplyHeaderBytes)) {
    std::string_view fields = header;
    if (take_integer<std::uint32_t>(fields) == nbd::kSimpleReplyMagic) {
      if (take_integer<std::uint32_t>(fields) != nbd::kSuccess) {
        return {Outcome::kRefused};
      }
      if (Reply reply{Outcome::kAccepted}; receive_bytes(reply.payload, length)) {
        return reply;
      }
    }
  }
  socket_.reset();
  return {};
}

bool NbdClient::send_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (byte_count < 0) {
      return false;
    }
    bytes.remove_prefix(byte_count);
  }
  return true;
}

bool NbdClient::receive_bytes(std::string& buffer, std::size_t length) {
  buffer.resize(length);
  for (std::size_t offset = 0; offset < length;) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(::recv(socket_.get(), &buffer[offset], length - offset, 0));
    if (byte_count <= 0) {
      return false;
    }
    offset += byte_count;
  }
  return true;
}

}  // namespace qfence::simvm
