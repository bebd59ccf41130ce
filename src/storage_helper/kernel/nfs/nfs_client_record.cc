#include "storage_helper/kernel/nfs/nfs_client_record.h"

#include <random>
#include <thread>

#include "base/os/clock.h"

namespace qfence {
namespace {

using cluster_pb::NfsRecord;
using SessionId = std::array<std::uint64_t, 2>;

constexpr std::uint32_t kExchangeId = 42;
constexpr std::uint32_t kCreateSession = 43;
constexpr std::uint32_t kDestroySession = 44;
constexpr std::uint32_t kSequence = 53;
constexpr std::uint32_t kDestroyClientId = 57;
constexpr std::uint32_t kUpdateConfirmedRecordFlag = 0x40000000;
// A client that keeps writing can delay its replacement for longer. The fence is then repeated.
constexpr Duration kReplacementTimeout = 5s;
constexpr Duration kDelayRetryInterval = 5ms;

std::uint64_t draw_random_number() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

Result<NfsStatus> exchange_id(NfsConnection& connection, const std::string& owner,
                              std::uint32_t flags, NfsRecord& record) {
  const auto encode_arguments = [&](XdrStream& stream) {
    // The verifier, no state protection and no implementation id.
    stream.write_hyper(draw_random_number()).write_string(owner).write_words({flags, 0, 0});
  };
  const auto decode_result = [&](XdrStream& stream) {
    record.set_client_id(stream.read_hyper());
    record.set_sequence(stream.read_word());
  };
  return connection.call_operations({{kExchangeId, encode_arguments, decode_result}});
}

struct SessionAttributes {
  SessionId id{};
  std::uint32_t max_operation_count = 0;
};

Result<NfsStatus> create_session(NfsConnection& connection, const NfsRecord& record,
                                 SessionAttributes& session) {
  const auto encode_arguments = [&](XdrStream& stream) {
    constexpr std::uint32_t kBytes = NfsSession::kMaxMessageBytes;
    stream.write_hyper(record.client_id()).write_words({record.sequence(), /*flags*/ 0});
    // Each channel has a padding, three sizes, the operations, the slots and no RDMA.
    stream.write_words({0, kBytes, kBytes, 1024, 16, 1, 0})
        .write_words({0, 4096, 4096, 0, 2, 1, 0});
    stream.write_words({/*callback program*/ 0, /*flavor count*/ 1, AUTH_NONE});
  };
  const auto decode_result = [&](XdrStream& stream) {
    session.id = {stream.read_hyper(), stream.read_hyper()};
    stream.skip_words(6);  // The sequence, the flags, and the fore channel's padding and sizes.
    session.max_operation_count = stream.read_word();
  };
  return connection.call_operations({{kCreateSession, encode_arguments, decode_result}});
}

void destroy_session(NfsConnection& connection, const SessionId& id) {
  std::ignore = connection.call_operations({{kDestroySession, [&](XdrStream& stream) {
                                               stream.write_hyper(id[0]).write_hyper(id[1]);
                                             }}});
}

// Returns whether the server no longer has `record`.
bool destroy_record(NfsConnection& connection, const NfsRecord& record) {
  const Result<NfsStatus> status = connection.call_operations(
      {{kDestroyClientId, [&](XdrStream& stream) { stream.write_hyper(record.client_id()); }}});
  return status == NfsStatus::kOk || status == NfsStatus::kStaleClientid;
}

Status expect_status(const Result<NfsStatus>& status, NfsStatus expected, std::string_view action) {
  QFENCE_RETURN_IF_ERROR(status);
  return *status == expected ? Status() : make_nfs_error(action, *status);
}

}  // namespace

// An update with another verifier is refused, but only after the checks of owner and credential.
Status verify_client_owner(NfsConnection& connection, const std::string& owner) {
  NfsRecord record;
  const Result<NfsStatus> status =
      exchange_id(connection, owner, kUpdateConfirmedRecordFlag, record);
  if (status == NfsStatus::kNoent) {
    return make_error(ErrorCode::kNotFound,
                      "the NFS server knows no client \"{}\"; after a change of the host name or "
                      "of the NFS client's identifier, drain and reboot the host",
                      owner);
  }
  return expect_status(status, NfsStatus::kNotSame,
                       fmt::format("act as client \"{}\" with sec=sys", owner));
}

Result<NfsRecord> add_client_record(NfsConnection& connection, const std::string& owner) {
  NfsRecord record;
  QFENCE_RETURN_IF_ERROR(expect_status(exchange_id(connection, owner, 0, record), NfsStatus::kOk,
                                       fmt::format("announce the start of client \"{}\"", owner)));
  return record;
}

// It sends no RECLAIM_COMPLETE, which would entitle the owner to reclaim its locks after a restart
// of the server.
ReplacementOutcome replace_client_record(NfsConnection& connection, const NfsRecord& replacement) {
  const MonotonicTime deadline = read_monotonic_time() + kReplacementTimeout;
  SessionAttributes session;
  Result<NfsStatus> status;
  // Linux answers DELAY while it executes a request of the old client.
  while ((status = create_session(connection, replacement, session)) == NfsStatus::kDelay &&
         read_monotonic_time() < deadline) {
    std::this_thread::sleep_for(kDelayRetryInterval);
  }
  const bool is_confirmed = status == NfsStatus::kOk;
  if (is_confirmed) {
    destroy_session(connection, session.id);
  }
  const bool is_destroyed = status && destroy_record(connection, replacement);
  return {expect_status(status, NfsStatus::kOk, "confirm the client's restart"),
          is_confirmed || is_destroyed};
}

Result<std::shared_ptr<NfsSession>> NfsSession::open(const cluster_pb::NfsServer& server) {
  Result<NfsConnection> connection = NfsConnection::open(server);
  QFENCE_RETURN_IF_ERROR(connection);
  const Result<NfsRecord> record = add_client_record(
      *connection,
      fmt::format("qfence {:016x}{:016x}", draw_random_number(), draw_random_number()));
  QFENCE_RETURN_IF_ERROR(record);
  SessionAttributes attributes;
  QFENCE_RETURN_IF_ERROR(expect_status(create_session(*connection, *record, attributes),
                                       NfsStatus::kOk, "create a session"));
  auto session = std::make_shared<NfsSession>(std::move(*connection));
  session->record_ = *record;
  session->id_ = attributes.id;
  session->max_operation_count_ = std::max(attributes.max_operation_count, 1U);
  session->is_usable_ = true;
  return session;
}

NfsSession::~NfsSession() {
  if (is_usable_) {
    destroy_session(connection_, id_);
    destroy_record(connection_, record_);
  }
}

Result<NfsStatus> NfsSession::call_operations(std::vector<NfsOperation> operations) {
  if (!is_usable_) {
    return make_error(ErrorCode::kSystem, "an earlier call of this NFS session has failed");
  }
  const auto encode_arguments = [this](XdrStream& stream) {
    // Slot 0 of 1, and no cached reply: a request is never repeated in the same session.
    stream.write_hyper(id_[0]).write_hyper(id_[1]).write_words({sequence_, 0, 0, 0});
  };
  ++sequence_;
  operations.insert(operations.begin(),
                    {kSequence, encode_arguments, [](XdrStream& stream) { stream.skip_words(9); }});
  Result<NfsStatus> status = connection_.call_operations(operations);
  // SEQUENCE returns none of these errors, so it has advanced the slot.
  is_usable_ = status == NfsStatus::kOk || status == NfsStatus::kNoent ||
               status == NfsStatus::kExist || status == NfsStatus::kGrace;
  if (status && !is_usable_) {
    destroy_session(connection_, id_);
    destroy_record(connection_, record_);
    return make_nfs_error("access the slots", *status);
  }
  return status;
}

}  // namespace qfence
