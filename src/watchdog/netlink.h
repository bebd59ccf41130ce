#pragma once

#include <linux/netlink.h>

#include <functional>

#include "base/result.h"

namespace qfence {

// Sends the message that begins with `request`, and passes each message of the reply to
// handle_message. Precondition: the request has NLM_F_DUMP or NLM_F_ACK.
Status send_netlink_request(int protocol, const nlmsghdr& request,
                            const std::function<void(nlmsghdr*)>& handle_message);

}  // namespace qfence
