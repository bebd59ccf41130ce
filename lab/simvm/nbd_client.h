#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/os/file_descriptor.h"
#include "base/os/socket_address.h"

namespace qfence::simvm {

enum class Outcome { kAccepted, kRefused, kDisconnected };

struct Reply {
  Outcome outcome = Outcome::kDisconnected;
  std::string payload;  // The data of a read, or the server's reason for a refused open.
};

// A blocking NBD client with one request in flight and no timeouts. libnbd is not used because its
// dependencies cannot be linked statically; see journal/block-service.md.
class NbdClient {
 public:
  Reply open_export(const SocketAddress& server, std::string_view export_name);
  bool is_connected() const { return socket_.is_open(); }

  Reply read_range(std::uint64_t offset, std::uint32_t length);
  Reply write_range(std::uint64_t offset, std::string_view data, bool uses_fua);

 private:
  Reply negotiate_export(std::string_view export_name);
  Reply execute_request(std::string_view request, std::size_t reply_length);
  bool send_bytes(std::string_view bytes);
  bool receive_bytes(std::string& buffer, std::size_t length);

  FileDescriptor socket_;
};

}  // namespace qfence::simvm
