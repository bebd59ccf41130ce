#include "watchdog/netlink.h"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <array>

#include "base/os/file_descriptor.h"
#include "base/os/files.h"

namespace qfence {

Status send_netlink_request(int protocol, const nlmsghdr& request,
                            const std::function<void(nlmsghdr*)>& handle_message) {
  constexpr std::size_t kMaxReplyBytes = 32768;
  const FileDescriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, protocol));
  if (::send(netlink.get(), &request, request.nlmsg_len, 0) < 0) {
    return make_errno_error("send a netlink request");
  }
  alignas(nlmsghdr) std::array<char, kMaxReplyBytes> reply{};
  while (true) {
    ssize_t byte_count = ::recv(netlink.get(), reply.data(), reply.size(), 0);
    if (byte_count <= 0) {
      return make_errno_error("receive a netlink reply");
    }
    for (auto* header = reinterpret_cast<nlmsghdr*>(reply.data()); NLMSG_OK(header, byte_count);
         header = NLMSG_NEXT(header, byte_count)) {
      if (header->nlmsg_type >= NLMSG_MIN_TYPE) {
        handle_message(header);
      } else if (const int result = *static_cast<const int*>(NLMSG_DATA(header)); result < 0) {
        return make_error(ErrorCode::kSystem, "netlink request type={} failed with errno={}",
                          request.nlmsg_type, -result);
      } else {
        return {};  // NLMSG_DONE, or an acknowledgement.
      }
    }
  }
}

NetlinkAttributes::NetlinkAttributes(const nlmsghdr& message, std::size_t body_size)
    : bytes_(reinterpret_cast<const char*>(&message) + NLMSG_SPACE(body_size),
             NLMSG_PAYLOAD(&message, body_size)) {}

std::string_view NetlinkAttributes::get_bytes(int type) const {
  int byte_count = static_cast<int>(bytes_.size());
  for (const auto* attribute = reinterpret_cast<const rtattr*>(bytes_.data());
       RTA_OK(attribute, byte_count); attribute = RTA_NEXT(attribute, byte_count)) {
    if ((attribute->rta_type & NLA_TYPE_MASK) == type) {
      return {static_cast<const char*>(RTA_DATA(attribute)), RTA_PAYLOAD(attribute)};
    }
  }
  return {};
}

}  // namespace qfence
