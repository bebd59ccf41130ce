#pragma once

// COMPOUND calls of NFSv4.1 and later (RFC 8881) from user space. They bypass the kernel's client.

#include <rpc/rpc.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/result.h"
#include "core/state/datastore.pb.h"

namespace qfence {

// The values of nfsstat4 that callers distinguish. A reply can have any other one.
enum class NfsStatus : std::uint32_t {
  kOk = 0,
  kPerm = 1,
  kNoent = 2,
  kAccess = 13,
  kExist = 17,
  kNospc = 28,
  kRofs = 30,
  kDquot = 69,
  kDelay = 10008,
  kGrace = 10013,
  kClidInuse = 10017,
  kStaleClientid = 10022,
  kNotSame = 10027,
};

tl::unexpected<Error> make_nfs_error(std::string_view action, NfsStatus status);

// Encodes or decodes XDR items. After a failure, nothing has an effect, and reads yield zeros.
class XdrStream {
 public:
  explicit XdrStream(XDR* stream) : stream_(stream) {}

  XdrStream& write_words(std::initializer_list<std::uint32_t> words);
  XdrStream& write_hyper(std::uint64_t value);
  XdrStream& write_string(std::string text);
  std::uint32_t read_word();
  std::uint64_t read_hyper();
  std::string read_string();
  void skip_words(std::uint32_t count);
  bool is_valid() const { return is_valid_; }

 private:
  XDR* stream_;
  bool is_valid_ = true;
};

struct NfsOperation {
  std::uint32_t opcode = 0;
  std::function<void(XdrStream&)> encode_arguments;
  // Runs only if the operation succeeded. Unless it is the last one, it reads the whole result.
  std::function<void(XdrStream&)> decode_result;
};

// Connects from a reserved port, which servers require by default.
Result<FileDescriptor> connect_to_nfs_server(const cluster_pb::NfsServer& server);

// A TCP connection with the AUTH_SYS credential that the kernel's client uses for its lease: uid 0,
// gid 0 and no groups. Its methods block. Not thread-safe.
class NfsConnection {
 public:
  static Result<NfsConnection> open(const cluster_pb::NfsServer& server);

  // Returns the status of the first operation that failed, or kOk. After an error, each operation
  // may or may not have taken effect, or still take effect.
  Result<NfsStatus> call_operations(const std::vector<NfsOperation>& operations);

 private:
  FileDescriptor socket_;
  std::unique_ptr<CLIENT, void (*)(CLIENT*)> client_{nullptr, nullptr};
  std::uint32_t minor_version_ = 0;
};

}  // namespace qfence
