#pragma once

#include <linux/netlink.h>

#include <cstddef>
#include <functional>
#include <string_view>

#include "base/result.h"

namespace qfence {

// Sends the message that begins with `request`, and passes each message of the reply to
// handle_message. Precondition: the request has NLM_F_DUMP or NLM_F_ACK.
Status send_netlink_request(int protocol, const nlmsghdr& request,
                            const std::function<void(nlmsghdr*)>& handle_message);

// A view of the attributes of a message, or of those nested in one attribute.
class NetlinkAttributes {
 public:
  explicit NetlinkAttributes(std::string_view bytes) : bytes_(bytes) {}
  // The attributes follow a fixed part of body_size bytes.
  NetlinkAttributes(const nlmsghdr& message, std::size_t body_size);

  // Empty if the attribute is absent.
  std::string_view get_bytes(int type) const;

  // The bytes that the attribute lacks are zero.
  template <typename Value>
  Value get_value(int type) const {
    Value value{};
    get_bytes(type).copy(reinterpret_cast<char*>(&value), sizeof(value));
    return value;
  }

 private:
  std::string_view bytes_;
};

}  // namespace qfence
