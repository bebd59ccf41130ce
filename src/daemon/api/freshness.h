#pragma once

// Whether a leader confirms this host's state, for the routes that also answer without one.

#include <functional>
#include <memory>
#include <vector>

#include "daemon/api/api_context.h"

namespace qfence {

using SuccessCallback = std::function<void(bool)>;

// Returns a function that forwards to `done`. If `timeout` passes first, calls done(false) instead.
SuccessCallback race_with_timeout(ApiContext& context, Duration timeout, SuccessCallback done);

// Calls `done` within 1 s, with whether the local state is then linearizable.
void attempt_read(ApiContext& context, const SuccessCallback& done);

// Shares one read among any number of callers. Use on the API thread only.
class ReadProbe : public std::enable_shared_from_this<ReadProbe> {
 public:
  explicit ReadProbe(ApiContext& context) : context_(context) {}

  // Passes `done` the outcome of the read in progress, or of a new one.
  void request_read(SuccessCallback done);

 private:
  ApiContext& context_;
  std::vector<SuccessCallback> callbacks_;
};

}  // namespace qfence
