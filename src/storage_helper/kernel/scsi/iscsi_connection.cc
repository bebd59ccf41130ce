#include "storage_helper/kernel/scsi/iscsi_connection.h"

#include <iscsi/iscsi.h>
#include <iscsi/scsi-lowlevel.h>
#include <poll.h>
#include <sys/socket.h>

// Newer versions of libiscsi define it as a macro, which breaks the C++ headers that follow.
#undef static_assert

#include <algorithm>
#include <atomic>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/os/clock.h"
#include "base/os/file_descriptor.h"

namespace qfence {
namespace {

constexpr Duration kConnectionInterval = 250ms;
constexpr std::uint8_t kForceUnitAccess = 0x08;

void wait_for_descriptors(std::span<pollfd> entries, MonotonicTime deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      std::max<Duration>(deadline - read_monotonic_time(), 0s));
  ::poll(entries.data(), entries.size(), static_cast<int>(timeout.count()));
}

pollfd make_poll_entry(iscsi_context* context) {
  return {.fd = ::iscsi_get_fd(context),
          .events = static_cast<short>(::iscsi_which_events(context))};
}

// LIO (Linux 6.1) pads a login response with bytes of the previous one, and libiscsi 1.19 rejects
// them as a key. That breaks mutual CHAP with a short name, so such a response is passed on through
// a socket pair, with zeros. Returns false, and reads nothing, for any other input.
bool receive_padded_login_response(iscsi_context* context) {
  constexpr std::size_t kHeaderBytes = 48;
  constexpr std::uint8_t kLoginResponse = 0x23;
  const int socket = ::iscsi_get_fd(context);
  std::array<std::uint8_t, 1024> pdu{};
  const ssize_t size = ::recv(socket, pdu.data(), pdu.size(), MSG_PEEK | MSG_DONTWAIT);
  const std::size_t data_end = kHeaderBytes + boost::endian::load_big_u32(&pdu[4]);
  std::array<int, 2> pair{};
  if (pdu[0] != kLoginResponse || data_end % 4 == 0 ||
      std::cmp_not_equal(size, (data_end | 3U) + 1) ||
      ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data()) != 0) {
    return false;
  }
  const std::array descriptors{FileDescriptor(pair[0]), FileDescriptor(pair[1]),
                               FileDescriptor(::dup(socket))};
  if (!descriptors[2].is_open()) {
    return false;
  }
  ::recv(socket, pdu.data(), size, 0);
  std::fill(pdu.begin() + data_end, pdu.end(), 0);
  ::send(pair[1], pdu.data(), size, 0);
  ::dup2(pair[0], socket);
  ::iscsi_service(context, POLLIN);
  ::dup2(descriptors[2].get(), socket);
  return true;
}

std::array<std::uint8_t, 16> make_transfer_command(std::uint8_t opcode, std::uint8_t flags,
                                                   std::uint64_t first_block,
                                                   std::size_t block_count) {
  std::array<std::uint8_t, 16> command{opcode, flags};
  boost::endian::store_big_u64(&command[2], first_block);
  boost::endian::store_big_u32(&command[10], block_count);
  return command;
}

}  // namespace

IscsiConnection::IscsiConnection(IscsiPath path)
    : path_(std::move(path)), context_(::iscsi_create_context(path_.session.initiator().c_str())) {
  if (context_ == nullptr) {
    throw std::bad_alloc();
  }
  ::iscsi_set_targetname(context_, path_.session.target().c_str());
  ::iscsi_set_session_type(context_, ISCSI_SESSION_NORMAL);
  ::iscsi_set_noautoreconnect(context_, 1);
  const ChapCredentials& chap = path_.credentials;
  ::iscsi_set_initiator_username_pwd(context_, chap.user.c_str(), chap.password.c_str());
  ::iscsi_set_target_username_pwd(context_, chap.target_user.c_str(), chap.target_password.c_str());
  if (!path_.interface.empty()) {
    ::iscsi_set_bind_interfaces(context_, path_.interface.data());
  }
  if (::iscsi_connect_async(context_, path_.portal.c_str(), store_status, this) != 0) {
    status_ = SCSI_STATUS_ERROR;
    return;
  }
  // An unsent command must not outlive the connection, or this process.
  const linger no_linger{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(::iscsi_get_fd(context_), SOL_SOCKET, SO_LINGER, &no_linger, sizeof(no_linger));
}

Result<IscsiConnection::Pointer> IscsiConnection::connect(const std::vector<IscsiPath>& paths,
                                                          MonotonicTime deadline) {
  // Successive sessions begin with different paths, since one may connect and still not work.
  static std::atomic<std::size_t> connection_count = 0;
  std::size_t path_index = connection_count++;
  std::vector<Pointer> attempts;
  Error error{ErrorCode::kSystem, "no iSCSI portal answers"};
  MonotonicTime attempt_time = read_monotonic_time();
  while (!paths.empty() && read_monotonic_time() < deadline) {
    if (read_monotonic_time() >= attempt_time) {
      attempts.push_back(std::make_unique<IscsiConnection>(paths[path_index++ % paths.size()]));
      attempt_time = read_monotonic_time() + kConnectionInterval / paths.size();
    }
    std::vector<pollfd> entries;
    entries.reserve(attempts.size());
    for (const Pointer& attempt : attempts) {
      entries.push_back(make_poll_entry(attempt->context_));
    }
    wait_for_descriptors(entries, std::min(attempt_time, deadline));
    for (std::size_t index = 0; index < attempts.size(); ++index) {
      attempts[index]->handle_events(entries[index].revents);
      if (attempts[index]->status_ == SCSI_STATUS_GOOD) {
        return std::move(attempts[index]);
      }
      if (attempts[index]->status_) {
        error = std::exchange(attempts[index], nullptr)
                    ->make_failure(ErrorCode::kSystem, "the connection")
                    .value();
      }
    }
    std::erase(attempts, nullptr);
  }
  return tl::unexpected(error);
}

Result<IscsiConnection::Pointer> IscsiConnection::open_session(const std::vector<IscsiPath>& paths,
                                                               std::uint64_t isid,
                                                               MonotonicTime deadline) {
  Result<Pointer> connection = connect(paths, deadline);
  QFENCE_RETURN_IF_ERROR(connection);
  QFENCE_RETURN_IF_ERROR((*connection)->log_in(isid, deadline));
  return connection;
}

Status IscsiConnection::log_in(std::uint64_t isid, MonotonicTime deadline) {
  constexpr unsigned kQualifierBits = 24;
  ::iscsi_set_isid_oui(context_, isid >> kQualifierBits, isid & ((1U << kQualifierBits) - 1));
  const std::string operation = "the login of " + path_.session.initiator();
  status_.reset();
  if (::iscsi_login_async(context_, store_status, this) != 0) {
    return make_failure(ErrorCode::kConflict, operation);
  }
  QFENCE_RETURN_IF_ERROR(wait_for_status(operation, deadline));
  return status_ == SCSI_STATUS_GOOD ? Status() : make_failure(ErrorCode::kConflict, operation);
}

void IscsiConnection::log_out(MonotonicTime deadline) {
  status_.reset();
  if (context_ != nullptr && ::iscsi_logout_async(context_, store_status, this) == 0) {
    std::ignore = wait_for_status("the logout", deadline);
  }
  close();
}

Status IscsiConnection::test_unit(MonotonicTime deadline) {
  std::array<std::uint8_t, 6> command{SCSI_OPCODE_TESTUNITREADY};
  QFENCE_RETURN_IF_ERROR(execute_command(command, 0, "", deadline));
  return {};
}

Result<std::string> IscsiConnection::read_bytes(std::uint64_t offset, std::size_t size,
                                                MonotonicTime deadline) {
  auto command = make_transfer_command(SCSI_OPCODE_READ16, 0, offset / path_.block_bytes,
                                       size / path_.block_bytes);
  return execute_command(command, size, "", deadline);
}

Status IscsiConnection::write_bytes(std::uint64_t offset, std::string data,
                                    MonotonicTime deadline) {
  auto command =
      make_transfer_command(SCSI_OPCODE_WRITE16, path_.supports_fua ? kForceUnitAccess : 0,
                            offset / path_.block_bytes, data.size() / path_.block_bytes);
  QFENCE_RETURN_IF_ERROR(execute_command(command, 0, std::move(data), deadline));
  if (path_.has_write_cache && !path_.supports_fua) {
    std::array<std::uint8_t, 10> flush{SCSI_OPCODE_SYNCHRONIZECACHE10};
    QFENCE_RETURN_IF_ERROR(execute_command(flush, 0, "", deadline));
  }
  return {};
}

Status IscsiConnection::send_action(ReservationAction action, std::uint64_t own_key,
                                    std::uint64_t action_key, MonotonicTime deadline) {
  ReservationCommand command = make_reservation_command(action, own_key, action_key);
  const auto* parameters = reinterpret_cast<const char*>(command.parameters.data());
  QFENCE_RETURN_IF_ERROR(
      execute_command(command.block, 0, {parameters, sizeof(command.parameters)}, deadline));
  return {};
}

// The first status stays: that of the socket follows the cancellation of its commands.
void IscsiConnection::store_status(iscsi_context* /*context*/, int status, void* /*data*/,
                                   void* connection) {
  std::optional<int>& stored = static_cast<IscsiConnection*>(connection)->status_;
  stored = stored.value_or(status);
}

void IscsiConnection::handle_events(short events) {
  if (events == POLLIN && ::iscsi_is_logged_in(context_) == 0 &&
      receive_padded_login_response(context_)) {
    return;
  }
  if (events != 0 && ::iscsi_service(context_, events) < 0) {
    status_ = status_.value_or(SCSI_STATUS_ERROR);
  }
}

Status IscsiConnection::wait_for_status(std::string_view operation, MonotonicTime deadline) {
  while (!status_ && read_monotonic_time() < deadline) {
    std::array entries{make_poll_entry(context_)};
    wait_for_descriptors(entries, deadline);
    handle_events(entries[0].revents);
  }
  if (status_) {
    return {};
  }
  close();
  return make_error(ErrorCode::kSystem, "{} on portal {} timed out", operation, path_.portal);
}

Result<std::string> IscsiConnection::execute_command(std::span<std::uint8_t> command,
                                                     std::size_t response_size, std::string data,
                                                     MonotonicTime deadline) {
  const std::string operation = fmt::format("SCSI command {:#x}", command[0]);
  const int direction = response_size != 0 ? SCSI_XFER_READ
                        : data.empty()     ? SCSI_XFER_NONE
                                           : SCSI_XFER_WRITE;
  for (int attempt = 0; context_ != nullptr; ++attempt) {
    const std::unique_ptr<scsi_task, decltype(&::scsi_free_scsi_task)> task(
        ::scsi_create_task(static_cast<int>(command.size()), command.data(), direction,
                           static_cast<int>(response_size + data.size())),
        ::scsi_free_scsi_task);
    iscsi_data output{.size = data.size(), .data = reinterpret_cast<std::uint8_t*>(data.data())};
    status_.reset();
    if (::iscsi_scsi_command_async(context_, path_.lun, task.get(), store_status,
                                   data.empty() ? nullptr : &output, this) != 0) {
      status_ = SCSI_STATUS_ERROR;
    }
    QFENCE_RETURN_IF_ERROR(wait_for_status(operation, deadline));
    if (status_ >= SCSI_STATUS_CANCELLED) {
      const tl::unexpected<Error> failure = make_failure(ErrorCode::kSystem, operation);
      close();  // The context may still refer to `task`.
      return failure;
    }
    if (status_ == SCSI_STATUS_GOOD && task->residual == 0 &&
        std::cmp_equal(task->datain.size, response_size)) {
      return std::string(task->datain.data, task->datain.data + response_size);
    }
    const bool has_sense = status_ == SCSI_STATUS_CHECK_CONDITION;
    if (!has_sense || task->sense.key != SCSI_SENSE_UNIT_ATTENTION ||
        attempt == kMaxUnitAttentionCount) {
      const bool is_illegal = has_sense && task->sense.key == SCSI_SENSE_ILLEGAL_REQUEST;
      return make_error(status_ == SCSI_STATUS_RESERVATION_CONFLICT ? ErrorCode::kConflict
                        : is_illegal                                ? ErrorCode::kInvalidArgument
                                                                    : ErrorCode::kSystem,
                        "{} on portal {} failed: status={:#x}, sense_key={:#x}", operation,
                        path_.portal, status_.value_or(0), static_cast<int>(task->sense.key));
    }
  }
  return make_error(ErrorCode::kSystem, "the connection to portal {} is closed", path_.portal);
}

tl::unexpected<Error> IscsiConnection::make_failure(ErrorCode code,
                                                    std::string_view operation) const {
  // libiscsi replaces the cause of a lost connection by the name of one of its functions.
  const std::string_view cause = ::iscsi_get_error(context_);
  return make_error(
      code, "{} on portal {} failed: {}", operation, path_.portal,
      cause.empty() || cause.starts_with("iscsi_service") ? "the connection is lost" : cause);
}

void IscsiConnection::close() { ::iscsi_destroy_context(std::exchange(context_, nullptr)); }

}  // namespace qfence
