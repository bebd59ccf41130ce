#pragma once

// The server's records of its clients (RFC 8881, 18.35.4), and the fence that is built on them.
//
// EXCHANGE_ID with a client's owner and a new verifier announces its restart. That only adds an
// unconfirmed record, the replacement. CREATE_SESSION confirms it, and the server then drops the
// old record with its locks. A client id is never reused, so a replacement takes effect at most
// once, however late or often its requests arrive.

#include <array>

#include "storage_helper/kernel/nfs/nfs_connection.h"

namespace qfence {

// Succeeds if the server has a confirmed record of `owner` that this credential may replace.
// Changes nothing.
Status verify_client_owner(NfsConnection& connection, const std::string& owner);
// Adds an unconfirmed record of `owner`, in place of an earlier unconfirmed one.
Result<cluster_pb::NfsRecord> add_client_record(NfsConnection& connection,
                                                const std::string& owner);

struct ReplacementOutcome {
  Status status;          // Success: the old client's requests have ended, and its locks are free.
  bool is_spent = false;  // The replacement can no longer take effect.
};
// Confirms `replacement`, and then destroys it.
ReplacementOutcome replace_client_record(NfsConnection& connection,
                                         const cluster_pb::NfsRecord& replacement);

// A client with a random owner, and a session of one slot. It opens no file, so the server keeps
// nothing of it after its lease. Its methods block. Not thread-safe.
class NfsSession {
 public:
  static constexpr std::uint32_t kMaxMessageBytes = 64 << 10;

  static Result<std::shared_ptr<NfsSession>> open(const cluster_pb::NfsServer& server);
  explicit NfsSession(NfsConnection connection) : connection_(std::move(connection)) {}
  NfsSession(const NfsSession&) = delete;
  ~NfsSession();

  // Returns kOk, kNoent or kExist. After an error, every call fails.
  Result<NfsStatus> call_operations(std::vector<NfsOperation> operations);
  // How many operations one call may have.
  std::size_t get_max_operation_count() const { return max_operation_count_ - 1; }

 private:
  NfsConnection connection_;
  cluster_pb::NfsRecord record_;
  std::array<std::uint64_t, 2> id_{};
  std::uint32_t max_operation_count_ = 0;
  std::uint32_t sequence_ = 0;
  bool is_usable_ = false;
};

}  // namespace qfence
