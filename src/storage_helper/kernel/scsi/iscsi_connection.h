#pragma once

#include <memory>
#include <span>

#include "base/time.h"
#include "storage_helper/kernel/scsi/iscsi_path.h"

struct iscsi_context;

namespace qfence {

// An iSCSI session in user space. It sends only SIMPLE commands, since an ORDERED one can hang a
// unit of LIO for every host. Each method blocks until `deadline` at most. After a timeout the
// connection is closed. Not thread-safe.
//
// Errors: kConflict if the target refuses, and kSystem if the outcome is unknown.
class IscsiConnection {
 public:
  using Pointer = std::unique_ptr<IscsiConnection>;

  // Connects to the first portal that answers. TCP's retransmissions back off during a stall, so
  // each portal gets a new attempt four times a second.
  static Result<Pointer> connect(const std::vector<IscsiPath>& paths, MonotonicTime deadline);
  // Connects and logs in.
  static Result<Pointer> open_session(const std::vector<IscsiPath>& paths, std::uint64_t isid,
                                      MonotonicTime deadline);

  explicit IscsiConnection(IscsiPath path);
  IscsiConnection(const IscsiConnection&) = delete;
  ~IscsiConnection() { close(); }

  // Replaces the session with the same initiator and `isid` in the portal group.
  Status log_in(std::uint64_t isid, MonotonicTime deadline);
  void log_out(MonotonicTime deadline);

  Status test_unit(MonotonicTime deadline);
  // Offsets and sizes are multiples of the block size. A write is durable once it has succeeded.
  Result<std::string> read_bytes(std::uint64_t offset, std::size_t size, MonotonicTime deadline);
  Status write_bytes(std::uint64_t offset, std::string data, MonotonicTime deadline);
  Status send_action(ReservationAction action, std::uint64_t own_key, std::uint64_t action_key,
                     MonotonicTime deadline);

 private:
  static void store_status(iscsi_context* context, int status, void* data, void* connection);
  void handle_events(short events);
  Status wait_for_status(std::string_view operation, MonotonicTime deadline);
  Result<std::string> execute_command(std::span<std::uint8_t> command, std::size_t response_size,
                                      std::string data, MonotonicTime deadline);
  tl::unexpected<Error> make_failure(ErrorCode code, std::string_view operation) const;
  void close();

  IscsiPath path_;
  iscsi_context* context_;
  std::optional<int> status_;  // Of the operation in progress.
};

}  // namespace qfence
