#include "daemon/host/lease_extension_sender.h"

#include <cerrno>

#include "watchdog/protocol/messages.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {

void LeaseExtensionSender::send_extension(const LeaseExtension& extension) {
  const std::string packet = encode_watchdog_message(extension);
  if (socket_.is_open() && (send_packet(socket_.get(), packet) || errno == EAGAIN)) {
    return;
  }
  socket_ = connect_to_watchdog(watchdog_directory_).value_or(FileDescriptor());
  if (socket_.is_open()) {
    send_packet(socket_.get(), packet);
  }
}

}  // namespace qfence
