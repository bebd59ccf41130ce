#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/os/file_descriptor.h"
#include "base/time.h"
#include "security/keyring.h"
#include "security/openssl.h"

namespace qfence {

inline constexpr std::size_t kMaxPeerMessageBytes = std::size_t{128} << 20;

struct OutgoingMessage {
  std::uint64_t sequence = 0;  // Not 0.
  std::string_view bytes;
  bool needs_acknowledgement = true;  // If false, its delay does not count as a stall.
};

// One mutually authenticated connection that carries numbered messages in both directions. Each
// frame acknowledges the bytes received so far, so the sender notices a stall long before TCP does.
// No method blocks. After an error the stream must be destroyed.
class PeerStream {
 public:
  using MessageHandler = std::function<void(std::uint64_t sequence, std::string_view bytes)>;

  // `peer` is set for an outgoing connection, and unset for an accepted one.
  PeerStream(FileDescriptor socket, SSL_CTX& context, HostId peer, MonotonicTime now);

  // Continues the TLS handshake and the exchange of host ids, until is_established().
  Status continue_handshake(const Keyring& keyring, std::uint64_t boot_id, MonotonicTime now);
  Status receive_messages(const MessageHandler& handle_message, MonotonicTime now);
  // Neither function writes to the socket.
  void queue_message(const OutgoingMessage& message, MonotonicTime now);
  void queue_acknowledgement();
  Status flush_output();

  int get_descriptor() const { return socket_.get(); }
  bool is_established() const { return peer_boot_id_ != 0; }
  bool is_waiting_to_write() const { return is_waiting_to_write_; }
  HostId get_peer() const { return peer_; }
  std::uint64_t get_peer_boot_id() const { return peer_boot_id_; }
  const KeyId& get_peer_key_id() const { return peer_key_id_; }
  std::size_t get_queued_bytes() const { return output_.size() - output_offset_; }
  // The time of the last received byte, or of the construction.
  MonotonicTime get_last_receive_time() const { return last_receive_time_; }
  // Set while sent messages are unacknowledged: when the peer last showed progress.
  std::optional<MonotonicTime> get_waiting_since() const { return waiting_since_; }
  // Set while received messages are unacknowledged: when the first of them arrived.
  std::optional<MonotonicTime> get_unacknowledged_since() const { return unacknowledged_since_; }

 private:
  Status check_tls_result(int result);
  Status read_input(MonotonicTime now);
  Status accept_greeting(const Keyring& keyring);
  void queue_frame(const OutgoingMessage& message);

  FileDescriptor socket_;
  OpensslPointer<SSL> tls_;
  HostId peer_;
  KeyId peer_key_id_;
  std::uint64_t peer_boot_id_ = 0;
  bool has_sent_greeting_ = false;
  bool is_waiting_to_write_ = false;

  std::string input_;
  std::string output_;
  std::size_t output_offset_ = 0;
  std::uint64_t received_byte_count_ = 0;
  std::uint64_t queued_byte_count_ = 0;
  std::uint64_t last_message_end_ = 0;  // queued_byte_count_ after the latest message.
  std::uint64_t acknowledged_byte_count_ = 0;
  MonotonicTime last_receive_time_;
  std::optional<MonotonicTime> waiting_since_;
  std::optional<MonotonicTime> unacknowledged_since_;
};

}  // namespace qfence
