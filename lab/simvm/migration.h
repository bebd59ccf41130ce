#pragma once

// The stand-in for a live migration's last step. The VM's whole state is its last acknowledged
// sequence number, so it travels in one UDP datagram, which the target echoes as acknowledgement.

#include <cstdint>
#include <optional>
#include <string>

#include "base/os/file_descriptor.h"
#include "base/os/socket_address.h"

namespace qfence::simvm {

// One end of the migration of `disk` to target_epoch. It ignores datagrams of any other migration.
class MigrationChannel {
 public:
  MigrationChannel(const SocketAddress& target, const std::string& disk,
                   const std::string& target_epoch);

  // Makes this end the target. Returns the bound address.
  std::optional<SocketAddress> bind_target();
  int get_descriptor() const { return socket_.get(); }

  // Sends to the target, or on the target to the sender of the last state received.
  void send_state(std::uint64_t last_sequence);
  // Does not block.
  std::optional<std::uint64_t> receive_state();

 private:
  FileDescriptor socket_;
  SocketAddress peer_;
  std::string header_;
};

}  // namespace qfence::simvm
