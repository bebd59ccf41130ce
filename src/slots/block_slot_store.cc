#include "slots/block_slot_store.h"

#include <netinet/tcp.h>

#include <array>
#include <deque>

#include "base/os/files.h"
#include "base/text.h"
#include "base/tls/tls_filter.h"
#include "formats/nbd/slot_option.h"
#include "slots/hedging_slot_store.h"

namespace qfence {
namespace {

// A new connection costs the shard some microseconds. It delays a probe by up to 0.2 s.
constexpr Duration kBlockWriteInterval = 200ms;
constexpr Duration kBlockProbeInterval = 500ms;
// A new session then has 1.4 s for its handshake before it is replaced.
constexpr std::size_t kMaxBlockSessionCount = 8;

Result<SlotValues> decode_slot_reply(std::uint32_t type, std::string_view data,
                                     std::size_t operation_count) {
  if (type == nbd::kReplyErrorUnsupported) {
    return make_error(ErrorCode::kConflict, "it has no slots; upgrade its qfence-blockd");
  }
  if (type == nbd::kReplyErrorTlsRequired) {
    return make_error(ErrorCode::kConflict,
                      "it requires TLS; set storage_tls_directory in qfenced.toml");
  }
  if ((type & nbd::kReplyErrorBit) != 0) {
    return make_error(ErrorCode::kConflict, "{}", sanitize_text(data));
  }
  std::optional<SlotValues> values = nbd::decode_slot_values(data);
  if (type != nbd::kReplySlots || !values || values->size() != operation_count) {
    return make_error(ErrorCode::kCorruptData, "its reply of type {} and {} bytes is malformed",
                      type, data.size());
  }
  return std::move(*values);
}

// Sends its first option without waiting for the greeting, which saves a round trip.
class BlockSlotSession final : public SlotSession {
 public:
  // tls_context is shared with the store's other sessions, and null until it is loaded.
  BlockSlotSession(const BlockSlotStoreOptions& options, TlsContext& tls_context)
      : options_(options), tls_context_(tls_context), status_(connect_socket()) {
    nbd::append_integers(output_, std::uint32_t{nbd::kFlagFixedNewstyle});
    if (uses_tls()) {
      output_ += nbd::encode_option(nbd::kOptionStartTls, {});
    }
  }

  void send_request(std::uint64_t id, const std::vector<SlotOperation>& operations) override {
    sent_requests_.push_back({id, operations.size()});
    options_output_ += nbd::encode_option(
        nbd::kOptionSlots,
        nbd::encode_slot_request({options_.cluster_id, options_.shard_index, operations}));
  }

  int get_descriptor() const override { return socket_.get(); }

  Status transfer_data(Replies& replies) override {
    QFENCE_RETURN_IF_ERROR(status_);
    const Status input_status = receive_input();
    QFENCE_RETURN_IF_ERROR(parse_input(replies));
    if (tls_ && tls_->has_input_ended()) {
      tls_context_.reset();  // The certificates may have been renewed.
      return make_error(ErrorCode::kSystem, "the TLS session ended: {}", tls_->get_error());
    }
    QFENCE_RETURN_IF_ERROR(input_status);
    return send_output();
  }

 private:
  struct SentRequest {
    std::uint64_t id;
    std::size_t operation_count;
  };

  bool uses_tls() const { return !options_.tls_directory.empty(); }

  Status connect_socket() {
    if (uses_tls() && !tls_context_) {
      const Result<TlsContext> context = load_tls_context(options_.tls_directory, TlsRole::kClient);
      QFENCE_RETURN_IF_ERROR(context);
      tls_context_ = *context;
    }
    own_tls_context_ = tls_context_;
    const SocketAddress& address = options_.address;
    socket_.reset(
        ::socket(address.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (!socket_.is_open() ||
        (::connect(socket_.get(), &address.generic, address.get_length()) != 0 &&
         errno != EINPROGRESS)) {
      return make_errno_error("connect");
    }
    set_socket_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
    enable_reset_on_close(socket_.get());
    return {};
  }

  Status receive_input() {
    std::array<char, 4096> buffer;
    while (input_.size() <= std::size_t{2} * nbd::kMaxSlotOptionBytes) {
      const ssize_t byte_count = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
      if (byte_count == 0) {
        return make_error(ErrorCode::kSystem,
                          "it closed the connection; check that its --allow admits this host");
      }
      if (byte_count < 0) {
        return errno == EAGAIN ? Status() : make_errno_error("communicate");
      }
      const std::string_view bytes(buffer.data(), byte_count);
      input_ += tls_ ? tls_->decrypt_input(bytes) : std::string(bytes);
    }
    return make_error(ErrorCode::kTooLarge, "it sent {} bytes at once", input_.size());
  }

  Status parse_input(Replies& replies) {
    if (!has_greeting_) {
      if (input_.size() < nbd::kGreetingBytes) {
        return {};
      }
      if (!input_.starts_with(nbd::kGreetingMagic)) {
        return make_error(ErrorCode::kCorruptData, "it is not an NBD server");
      }
      has_greeting_ = true;
      input_.erase(0, nbd::kGreetingBytes);
    }
    while (input_.size() >= nbd::kOptionReplyHeaderBytes) {
      std::string_view input = input_;
      const auto magic = nbd::take_integer<std::uint64_t>(input);
      const auto option = nbd::take_integer<std::uint32_t>(input);
      const auto type = nbd::take_integer<std::uint32_t>(input);
      const auto length = nbd::take_integer<std::uint32_t>(input);
      const bool awaits_tls = uses_tls() && !tls_;
      if (magic != nbd::kOptionReplyMagic || sent_requests_.empty() ||
          option != (awaits_tls ? nbd::kOptionStartTls : nbd::kOptionSlots)) {
        return make_error(ErrorCode::kCorruptData, "it sent an unexpected reply to option {:#x}",
                          option);
      }
      if (input.size() < length) {
        break;
      }
      if (awaits_tls) {
        return start_tls(type, input.substr(0, length));
      }
      const SentRequest request = sent_requests_.front();
      sent_requests_.pop_front();
      replies.emplace_back(
          request.id, decode_slot_reply(type, input.substr(0, length), request.operation_count));
      input_.erase(0, nbd::kOptionReplyHeaderBytes + length);
    }
    return {};
  }

  Status start_tls(std::uint32_t reply_type, std::string_view message) {
    if (reply_type != nbd::kReplyAck) {
      return make_error(ErrorCode::kConflict,
                        "storage_tls_directory is set, but it refuses TLS: {}",
                        sanitize_text(message));
    }
    input_.clear();  // Plaintext behind the acknowledgement is not authenticated.
    tls_.emplace(own_tls_context_, format_ip_address(options_.address));
    return {};
  }

  Status send_output() {
    if (!uses_tls()) {
      output_ += std::exchange(options_output_, {});
    } else if (tls_) {
      output_ +=
          tls_->encrypt_output(tls_->is_established() ? std::exchange(options_output_, {}) : "");
    }
    while (!output_.empty()) {
      const ssize_t byte_count =
          ::send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
      if (byte_count < 0) {
        return errno == EAGAIN ? Status() : make_errno_error("communicate");
      }
      output_.erase(0, byte_count);
    }
    return {};
  }

  const BlockSlotStoreOptions& options_;
  TlsContext& tls_context_;
  TlsContext own_tls_context_;
  FileDescriptor socket_;
  Status status_;  // Of connect_socket(), which sets the members above.
  std::optional<TlsFilter> tls_;
  bool has_greeting_ = false;
  std::string input_;           // Plaintext.
  std::string options_output_;  // Plaintext that awaits the TLS handshake.
  std::string output_;
  std::deque<SentRequest> sent_requests_;
};

}  // namespace

std::unique_ptr<SlotStore> make_block_slot_store(BlockSlotStoreOptions options) {
  std::string name =
      fmt::format("shard {} at {}", options.shard_index, format_socket_address(options.address));
  return std::make_unique<HedgingSlotStore>(
      HedgingOptions{.store_name = std::move(name),
                     .write_interval = kBlockWriteInterval,
                     .probe_interval = kBlockProbeInterval,
                     .max_session_count = kMaxBlockSessionCount,
                     .open_session = [options = std::move(options),
                                      tls_context = TlsContext()](std::size_t) mutable {
                       return std::make_unique<BlockSlotSession>(options, tls_context);
                     }});
}

}  // namespace qfence
