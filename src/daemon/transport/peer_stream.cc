#include "daemon/transport/peer_stream.h"

#include <openssl/err.h>

#include "base/os/files.h"
#include "daemon/transport/wire.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxReadBytesPerCall = 1 << 20;
constexpr std::size_t kMaxRetainedBufferBytes = 4096;

// The first bytes in each direction.
struct Greeting {
  std::uint8_t version;
  WireUint64 sender;
  WireUint64 boot_id;
};

struct FrameHeader {
  WireUint32 payload_bytes;
  WireUint64 sequence;  // 0 in a frame that only acknowledges.
  WireUint64 received_byte_count;
  std::uint8_t needs_acknowledgement;
};

void erase_prefix(std::string& buffer, std::size_t byte_count) {
  buffer.erase(0, byte_count);
  if (buffer.empty() && buffer.capacity() > kMaxRetainedBufferBytes) {
    buffer.shrink_to_fit();
  }
}

}  // namespace

PeerStream::PeerStream(FileDescriptor socket, SSL_CTX& context, HostId peer, MonotonicTime now)
    : socket_(std::move(socket)), tls_(SSL_new(&context)), peer_(peer), last_receive_time_(now) {
  SSL_set_fd(tls_.get(), socket_.get());
  if (peer.is_set()) {
    SSL_set_connect_state(tls_.get());
    is_waiting_to_write_ = true;
  } else {
    SSL_set_accept_state(tls_.get());
  }
}

Status PeerStream::continue_handshake(const Keyring& keyring, std::uint64_t boot_id,
                                      MonotonicTime now) {
  ERR_clear_error();
  if (!has_sent_greeting_) {
    is_waiting_to_write_ = false;
    if (const int result = SSL_do_handshake(tls_.get()); result != 1) {
      return check_tls_result(result);
    }
    output_ = encode_header(Greeting{kTransportVersion, keyring.get_self().get_value(), boot_id});
    queued_byte_count_ = output_.size();
    has_sent_greeting_ = true;
  }
  QFENCE_RETURN_IF_ERROR(flush_output());
  QFENCE_RETURN_IF_ERROR(read_input(now));
  return input_.size() < sizeof(Greeting) ? Status() : accept_greeting(keyring);
}

Status PeerStream::receive_messages(const MessageHandler& handle_message, MonotonicTime now) {
  const std::uint64_t previous_byte_count = received_byte_count_;
  // Messages that precede the end of the stream are still delivered.
  Status read_status = read_input(now);
  bool has_progress = false;
  std::string_view unread = input_;
  while (const std::optional<FrameHeader> header = decode_header<FrameHeader>(unread)) {
    if (header->payload_bytes > kMaxPeerMessageBytes) {
      return make_error(ErrorCode::kTooLarge, "a message of {} bytes exceeds the limit of {}",
                        header->payload_bytes.value(), kMaxPeerMessageBytes);
    }
    if (header->received_byte_count > acknowledged_byte_count_) {
      acknowledged_byte_count_ = header->received_byte_count;
      has_progress = true;
    }
    if (header->needs_acknowledgement != 0) {
      unacknowledged_since_ = unacknowledged_since_.value_or(now);
    }
    const std::size_t frame_bytes = sizeof(FrameHeader) + header->payload_bytes;
    if (unread.size() < frame_bytes) {
      // The peer's acknowledgements wait behind this frame.
      has_progress = has_progress || received_byte_count_ > previous_byte_count;
      break;
    }
    if (header->sequence != 0) {
      handle_message(header->sequence, unread.substr(sizeof(FrameHeader), header->payload_bytes));
    }
    unread.remove_prefix(frame_bytes);
  }
  erase_prefix(input_, input_.size() - unread.size());
  if (acknowledged_byte_count_ >= last_message_end_) {
    waiting_since_.reset();
  } else if (has_progress) {
    waiting_since_ = now;
  }
  return read_status;
}

void PeerStream::queue_message(const OutgoingMessage& message, MonotonicTime now) {
  queue_frame(message);
  if (message.needs_acknowledgement) {
    last_message_end_ = queued_byte_count_;
    waiting_since_ = waiting_since_.value_or(now);
  }
}

void PeerStream::queue_acknowledgement() { queue_frame({.needs_acknowledgement = false}); }

Status PeerStream::flush_output() {
  ERR_clear_error();
  is_waiting_to_write_ = false;
  while (get_queued_bytes() > 0) {
    std::size_t byte_count = 0;
    if (SSL_write_ex(tls_.get(), &output_[output_offset_], get_queued_bytes(), &byte_count) != 1) {
      QFENCE_RETURN_IF_ERROR(check_tls_result(0));
      break;
    }
    output_offset_ += byte_count;
  }
  if (output_offset_ >= get_queued_bytes()) {
    erase_prefix(output_, std::exchange(output_offset_, 0));
  }
  return {};
}

Status PeerStream::check_tls_result(int result) {
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) {
    is_waiting_to_write_ = is_waiting_to_write_ || error == SSL_ERROR_WANT_WRITE;
    return {};
  }
  if (error == SSL_ERROR_SYSCALL) {
    return make_errno_error("use the connection");
  }
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return make_error(ErrorCode::kSystem, "TLS: {}", reason != nullptr ? reason : "end of stream");
}

Status PeerStream::read_input(MonotonicTime now) {
  ERR_clear_error();
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> buffer;
  const std::uint64_t limit = received_byte_count_ + kMaxReadBytesPerCall;
  // epoll does not report the bytes that OpenSSL has buffered.
  while (received_byte_count_ < limit || SSL_has_pending(tls_.get()) == 1) {
    SSL_set_read_ahead(tls_.get(), received_byte_count_ < limit ? 1 : 0);
    std::size_t byte_count = 0;
    if (SSL_read_ex(tls_.get(), buffer.data(), buffer.size(), &byte_count) != 1) {
      return check_tls_result(0);
    }
    input_.append(buffer.data(), byte_count);
    received_byte_count_ += byte_count;
    last_receive_time_ = now;
    if (byte_count < buffer.size() && SSL_has_pending(tls_.get()) == 0) {
      break;  // Another read would most likely fail with EAGAIN. If not, epoll reports the socket.
    }
  }
  return {};
}

Status PeerStream::accept_greeting(const Keyring& keyring) {
  const Greeting greeting = *decode_header<Greeting>(input_);
  if (greeting.version != kTransportVersion || greeting.boot_id == 0) {
    return make_error(ErrorCode::kInvalidArgument, "transport version {} is not supported",
                      greeting.version);
  }
  const HostId sender(greeting.sender);
  const std::optional<KeyId> key_id = read_key_id(*SSL_get0_peer_certificate(tls_.get()));
  if (!key_id || !keyring.is_authorized(sender, *key_id) || (peer_.is_set() && sender != peer_)) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the certificate is revoked, or host id {} is not the expected one", sender);
  }
  input_.erase(0, sizeof(Greeting));
  peer_ = sender;
  peer_key_id_ = *key_id;
  peer_boot_id_ = greeting.boot_id;
  return {};
}

void PeerStream::queue_frame(const OutgoingMessage& message) {
  const FrameHeader header{static_cast<std::uint32_t>(message.bytes.size()), message.sequence,
                           received_byte_count_, message.needs_acknowledgement};
  output_.append(encode_header(header)).append(message.bytes);
  queued_byte_count_ += sizeof(header) + message.bytes.size();
  unacknowledged_since_.reset();
}

}  // namespace qfence
