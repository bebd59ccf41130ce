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

// A blocking NBD client without timeouts. libnbd is not used because its
// dependencies cannot be linked statically; see journal/block-service.md.
class NbdClient {
 public:
  // With is_shared, the parent gets a copy of the connection.
  Reply open_export(const SocketAddress& server, std::string_view export_name,
                    bool is_shared = true);
  bool is_connected() const { return socket_.is_open(); }
  int get_descriptor() const { return socket_.get(); }

  Reply read_range(std::uint64_t offset, std::uint32_t length);
  Reply write_range(std::uint64_t offset, std::string_view data, bool uses_fua);
  // For several pending reads. The block service answers them in order.
  bool send_read(std::uint64_t offset, std::uint32_t length);
  Reply receive_reply(std::size_t length);

 private:
  Reply negotiate_export(std::string_view export_name);
  bool send_request(std::string_view request);
  bool send_bytes(std::string_view bytes);
  bool receive_bytes(std::string& buffer, std::size_t length);

  FileDescriptor socket_;
};

}  // namespace qfence::simvm
