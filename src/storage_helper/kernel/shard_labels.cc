#include "storage_helper/kernel/shard_labels.h"

#include <sys/socket.h>

#include <array>
#include <optional>

#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "base/os/socket_address.h"
#include "base/text.h"
#include "base/tls/tls_filter.h"
#include "formats/nbd/export_name.h"
#include "formats/nbd/protocol.h"

namespace qfence {
namespace {

struct OptionReply {
  std::uint32_t type = 0;
  std::string data;
};

// The option phase of one NBD connection.
class OptionClient {
 public:
  Status open_connection(const SocketAddress& address, const std::string& tls_directory) {
    constexpr timeval kTimeout{.tv_sec = 10};
    socket_.reset(::socket(address.generic.sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
      ::setsockopt(socket_.get(), SOL_SOCKET, option, &kTimeout, sizeof(kTimeout));
    }
    if (::connect(socket_.get(), &address.generic, address.get_length()) != 0) {
      return make_errno_error("connect");
    }
    nbd::append_integers(output_, std::uint32_t{nbd::kFlagFixedNewstyle});
    QFENCE_RETURN_IF_ERROR(take_bytes(nbd::kGreetingBytes));
    if (tls_directory.empty()) {
      return {};
    }
    const Result<TlsContext> context = load_tls_context(tls_directory, TlsRole::kClient);
    QFENCE_RETURN_IF_ERROR(context);
    const Result<OptionReply> reply = send_option(nbd::kOptionStartTls, {});
    QFENCE_RETURN_IF_ERROR(reply);
    if (reply->type != nbd::kReplyAck) {
      return make_error(ErrorCode::kSystem, "storage_tls_directory is set, but it refuses TLS");
    }
    input_.clear();  // Plaintext behind the acknowledgement is not authenticated.
    tls_.emplace(*context, format_ip_address(address));
    return {};
  }

  Result<OptionReply> send_option(std::uint32_t option, std::string_view data) {
    output_ += nbd::encode_option(option, data);
    const Result<std::string> header = take_bytes(nbd::kOptionReplyHeaderBytes);
    QFENCE_RETURN_IF_ERROR(header);
    std::string_view fields =
        std::string_view(*header).substr(sizeof(nbd::kOptionReplyMagic) + sizeof(option));
    const auto type = nbd::take_integer<std::uint32_t>(fields);
    return take_bytes(std::min(nbd::take_integer<std::uint32_t>(fields), nbd::kMaxLabelOptionBytes))
        .map([&](std::string bytes) { return OptionReply{type, std::move(bytes)}; });
  }

 private:
  // Sends output_ as soon as the TLS handshake permits.
  Result<std::string> take_bytes(std::size_t count) {
    while (input_.size() < count) {
      std::string output = tls_ && !tls_->is_established() ? "" : std::exchange(output_, {});
      QFENCE_RETURN_IF_ERROR(
          write_all(socket_.get(), tls_ ? tls_->encrypt_output(output) : output));
      std::array<char, 4096> buffer{};
      const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
      const std::string_view bytes(buffer.data(), std::max<ssize_t>(size, 0));
      input_ += tls_ ? tls_->decrypt_input(bytes) : std::string(bytes);
      if (size <= 0 || (tls_ && tls_->has_input_ended())) {
        return make_error(ErrorCode::kSystem, "the connection ended or timed out");
      }
    }
    return std::exchange(input_, input_.substr(count)).substr(0, count);
  }

  FileDescriptor socket_;
  std::optional<TlsFilter> tls_;
  std::string input_;
  std::string output_;
};

Result<OptionReply> send_label_option(const storage_pb::ImageQuery& query,
                                      const std::string& address, const std::string& name) {
  OptionClient client;
  return client
      .open_connection(parse_socket_address(address).value_or(SocketAddress()),
                       query.shard_tls_directory())
      .and_then([&] {
        return client.send_option(nbd::kOptionLabel,
                                  name + '/' + query.new_label().SerializeAsString());
      })
      .map_error([&](const Error& error) {
        return Error{ErrorCode::kSystem, fmt::format("cannot query shard {} for disk {}: {}",
                                                     address, name, error.message)};
      });
}

}  // namespace

Result<storage_pb::ImageFacts> query_shard_label(const storage_pb::ImageQuery& query,
                                                 const std::string& name) {
  storage_pb::ImageFacts facts;
  *facts.mutable_image() = query.image();
  facts.mutable_image()->set_storage_key("nbd:" + name);
  const int shard_count = query.shard_addresses_size();
  Status status;
  // Like a launch, it prefers the hashed shard, and needs its answer.
  for (int offset = 0; offset < shard_count && (status || offset > 1); ++offset) {
    const std::string& address = query.shard_addresses(
        static_cast<int>((nbd::choose_shard(name, shard_count) + offset) % shard_count));
    const Result<OptionReply> reply = send_label_option(query, address, name);
    if (!reply) {
      status = tl::unexpected(reply.error());
    } else if (reply->type == nbd::kReplyErrorPolicy) {
      return make_error(ErrorCode::kSystem, "shard {}: {}", address, sanitize_text(reply->data));
    } else if (reply->type != nbd::kReplyErrorUnknownExport) {
      // A shard of 0.6.0 has no labels, and one with TLS shows none to a host without a
      // certificate.
      facts.mutable_image()->set_can_hold_label(reply->type == nbd::kReplyLabel);
      if (reply->type == nbd::kReplyLabel && !reply->data.empty() &&
          !facts.mutable_label()->ParseFromString(reply->data)) {
        facts.mutable_label()->Clear();
      }
      return facts;
    }
  }
  facts.set_is_missing(true);
  return status.map([&] { return facts; });
}

}  // namespace qfence
