#pragma once

#include "libvirt/connection.h"

namespace qfence {

// Receives a domain's I/O error events during its lifetime, without an event loop: libvirt's client
// reads them with the replies on the domain's connection. At most one may exist at a time.
class IoErrorListener {
 public:
  explicit IoErrorListener(const LibvirtDomain& domain);
  IoErrorListener(const IoErrorListener&) = delete;
  IoErrorListener& operator=(const IoErrorListener&) = delete;
  ~IoErrorListener();

  // Also true if the subscription failed. libvirtd sends events from the loop that reads requests,
  // so an error counts at the latest with the second call that is made after it.
  bool may_have_error();

 private:
  virConnect* connection_;
  int callback_id_ = -1;
  bool has_error_ = false;
};

}  // namespace qfence
