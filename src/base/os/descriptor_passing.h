#pragma once

// Header-only and free of dependencies, so that the static qfence-simvm can use it.

#include <sys/socket.h>

#include <array>
#include <cstring>
#include <string>

#include "base/os/file_descriptor.h"

namespace qfence {

// One packet of a local socket, with at most one descriptor attached.
class DescriptorMessage {
 public:
  // `packet` is sent or overwritten, and must outlive this object.
  explicit DescriptorMessage(std::string& packet) : data_{packet.data(), packet.size()} {}
  DescriptorMessage(const DescriptorMessage&) = delete;

  bool send_packet(int socket, int attachment) { return send_bytes(socket, attachment) >= 0; }
  // Does not block. Leaves `attachment` unchanged if the packet has none.
  bool receive_packet(int socket, FileDescriptor& attachment) {
    return receive_bytes(socket, attachment) >= 0;
  }

  // These two also suit a stream. They return the number of bytes, or -1.
  ssize_t send_bytes(int socket, int attachment) {
    cmsghdr* header = CMSG_FIRSTHDR(&message_);
    *header = {
        .cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), &attachment, sizeof(int));
    return ::sendmsg(socket, &message_, MSG_NOSIGNAL);
  }

  ssize_t receive_bytes(int socket, FileDescriptor& attachment) {
    const ssize_t byte_count = ::recvmsg(socket, &message_, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (byte_count < 0) {
      return byte_count;
    }
    if (const cmsghdr* header = CMSG_FIRSTHDR(&message_)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(header), sizeof(int));
      attachment.reset(descriptor);
    }
    return byte_count;
  }

 private:
  iovec data_;
  // Without the padding of CMSG_SPACE, into which the kernel would put a second descriptor.
  alignas(cmsghdr) std::array<char, CMSG_LEN(sizeof(int))> control_{};
  msghdr message_{.msg_iov = &data_,
                  .msg_iovlen = 1,
                  .msg_control = control_.data(),
                  .msg_controllen = control_.size()};
};

}  // namespace qfence
