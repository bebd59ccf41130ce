#pragma once

#include "core/state/host.h"

namespace qfence {

// Sets the fields `host` and `incarnation` of `message`, and returns it.
template <typename Message>
Message& identify_host(Message* message, const Host& host) {
  message->set_host(host.id.get_value());
  message->set_incarnation(host.incarnation.get_value());
  return *message;
}

}  // namespace qfence
