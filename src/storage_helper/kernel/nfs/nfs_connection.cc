#include "storage_helper/kernel/nfs/nfs_connection.h"

#include <netdb.h>
#include <netinet/tcp.h>

#include <array>
#include <map>

#include "base/os/files.h"
#include "base/os/socket_address.h"

namespace qfence {
namespace {

constexpr rpcprog_t kNfsProgram = 100003;
constexpr rpcvers_t kNfsVersion = 4;
constexpr rpcproc_t kCompoundProcedure = 1;
constexpr std::uint32_t kMaxStringBytes = 4096;
constexpr timeval kNfsTimeout{.tv_sec = 5};  // Of a connection attempt, a write and a reply.

struct Compound {
  const std::vector<NfsOperation>& operations;
  std::uint32_t minor_version = 0;
  NfsStatus status = NfsStatus::kOk;
};

bool_t encode_compound(XDR* xdr, Compound* compound) {
  XdrStream stream(xdr);
  stream.write_string(/*tag*/ "")
      .write_words(
          {compound->minor_version, static_cast<std::uint32_t>(compound->operations.size())});
  for (const NfsOperation& operation : compound->operations) {
    stream.write_words({operation.opcode});
    if (operation.encode_arguments) {
      operation.encode_arguments(stream);
    }
  }
  return stream.is_valid() ? TRUE : FALSE;
}

bool_t decode_compound(XDR* xdr, Compound* compound) {
  XdrStream stream(xdr);
  compound->status = static_cast<NfsStatus>(stream.read_word());
  if (compound->status != NfsStatus::kOk) {
    return TRUE;
  }
  stream.read_string();  // The tag.
  if (stream.read_word() != compound->operations.size()) {
    return FALSE;
  }
  for (const NfsOperation& operation : compound->operations) {
    if (stream.read_word() != operation.opcode || stream.read_word() != 0) {
      return FALSE;
    }
    if (operation.decode_result) {
      operation.decode_result(stream);
    }
  }
  return stream.is_valid() ? TRUE : FALSE;
}

void destroy_client(CLIENT* client) {
  auth_destroy(client->cl_auth);
  clnt_destroy(client);
}

}  // namespace

tl::unexpected<Error> make_nfs_error(std::string_view action, NfsStatus status) {
  static const std::map<NfsStatus, std::string> kNames{
      {NfsStatus::kOk, "NFS4_OK"},
      {NfsStatus::kPerm, "NFS4ERR_PERM"},
      {NfsStatus::kNoent, "NFS4ERR_NOENT"},
      {NfsStatus::kAccess, "NFS4ERR_ACCESS"},
      {NfsStatus::kNospc, "NFS4ERR_NOSPC"},
      {NfsStatus::kRofs, "NFS4ERR_ROFS"},
      {NfsStatus::kDquot, "NFS4ERR_DQUOT"},
      {NfsStatus::kDelay, "NFS4ERR_DELAY"},
      {NfsStatus::kGrace, "NFS4ERR_GRACE"},
      {NfsStatus::kClidInuse, "NFS4ERR_CLID_INUSE"},
      {NfsStatus::kStaleClientid, "NFS4ERR_STALE_CLIENTID"}};
  const auto name = kNames.find(status);
  return make_error(
      ErrorCode::kSystem, "cannot {}: the NFS server answered {}", action,
      name != kNames.end() ? name->second : fmt::format("status {}", fmt::underlying(status)));
}

XdrStream& XdrStream::write_words(std::initializer_list<std::uint32_t> words) {
  for (std::uint32_t word : words) {
    is_valid_ = is_valid_ && ::xdr_uint32_t(stream_, &word) != 0;
  }
  return *this;
}

XdrStream& XdrStream::write_hyper(std::uint64_t value) {
  is_valid_ = is_valid_ && ::xdr_uint64_t(stream_, &value) != 0;
  return *this;
}

XdrStream& XdrStream::write_string(std::string text) {
  write_words({static_cast<std::uint32_t>(text.size())});
  is_valid_ = is_valid_ && ::xdr_opaque(stream_, text.data(), text.size()) != 0;
  return *this;
}

std::uint32_t XdrStream::read_word() {
  std::uint32_t word = 0;
  is_valid_ = is_valid_ && ::xdr_uint32_t(stream_, &word) != 0;
  return is_valid_ ? word : 0;
}

std::uint64_t XdrStream::read_hyper() {
  std::uint64_t value = 0;
  is_valid_ = is_valid_ && ::xdr_uint64_t(stream_, &value) != 0;
  return is_valid_ ? value : 0;
}

std::string XdrStream::read_string() {
  const std::uint32_t size = read_word();
  is_valid_ = is_valid_ && size <= kMaxStringBytes;
  std::string text(is_valid_ ? size : 0, '\0');
  is_valid_ = is_valid_ && ::xdr_opaque(stream_, text.data(), size) != 0;
  return is_valid_ ? text : "";
}

void XdrStream::skip_words(std::uint32_t count) {
  for (std::uint32_t index = 0; index < count && is_valid_; ++index) {
    read_word();
  }
}

Result<FileDescriptor> connect_to_nfs_server(const cluster_pb::NfsServer& server) {
  const std::optional<SocketAddress> address = parse_socket_address(server.address());
  if (!address) {
    return make_error(ErrorCode::kInvalidArgument, "the NFS server's address={} is not IP:PORT",
                      server.address());
  }
  int source_port = IPPORT_RESERVED - 1;
  FileDescriptor socket(::rresvport_af(&source_port, address->generic.sa_family));
  if (!socket.is_open()) {
    return make_errno_error("bind a reserved port");
  }
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &kNfsTimeout, sizeof(kNfsTimeout));
  set_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  enable_reset_on_close(socket.get());  // TIME_WAIT would keep one of the few reserved ports.
  if (::connect(socket.get(), &address->generic, address->get_length()) != 0) {
    errno = errno == EINPROGRESS ? ETIMEDOUT : errno;
    return make_errno_error("connect to the NFS server " + server.address());
  }
  return socket;
}

Result<NfsConnection> NfsConnection::open(const cluster_pb::NfsServer& server) {
  Result<FileDescriptor> socket = connect_to_nfs_server(server);
  QFENCE_RETURN_IF_ERROR(socket);
  SocketAddress address = parse_socket_address(server.address()).value_or(SocketAddress());
  const netbuf peer{.maxlen = sizeof(address), .len = address.get_length(), .buf = &address};
  NfsConnection connection;
  connection.client_ = {::clnt_vc_create(socket->get(), &peer, kNfsProgram, kNfsVersion, 0, 0),
                        destroy_client};
  if (!connection.client_) {
    return make_errno_error("create an RPC client for " + server.address());
  }
  connection.client_->cl_auth = ::authunix_create(std::to_array("qfence").data(), 0, 0, 0, nullptr);
  connection.socket_ = std::move(*socket);
  connection.minor_version_ = server.minor_version();
  return connection;
}

Result<NfsStatus> NfsConnection::call_operations(const std::vector<NfsOperation>& operations) {
  Compound compound{operations, minor_version_};
  // xdrproc_t is variadic, and libtirpc calls it with these two arguments.
  const auto to_procedure = [](bool_t (*function)(XDR*, Compound*)) {
    return reinterpret_cast<xdrproc_t>(reinterpret_cast<void (*)()>(function));
  };
  const clnt_stat status =
      clnt_call(client_.get(), kCompoundProcedure, to_procedure(encode_compound), &compound,
                to_procedure(decode_compound), &compound, kNfsTimeout);
  if (status != RPC_SUCCESS) {
    return make_error(ErrorCode::kSystem, "a call to the NFS server failed: {}",
                      ::clnt_sperrno(status));
  }
  return compound.status;
}

}  // namespace qfence
