#include "daemon/api/freshness.h"

#include <utility>

namespace qfence {

SuccessCallback race_with_timeout(ApiContext& context, Duration timeout, SuccessCallback done) {
  auto complete = [pending = std::make_shared<SuccessCallback>(std::move(done))](bool is_success) {
    if (*pending) {
      std::exchange(*pending, nullptr)(is_success);
    }
  };
  context.scheduler.post_task([complete] { complete(false); }, timeout);
  return complete;
}

void attempt_read(ApiContext& context, const SuccessCallback& done) {
  constexpr Duration kReadTimeout = 1s;
  if (!context.make_view(true).reaches_majority()) {
    done(false);
    return;
  }
  const auto complete = race_with_timeout(context, kReadTimeout, done);
  context.backend.submit_read(context.bind_to_api_thread(
      [complete](const Status& status) { complete(status.has_value()); }));
}

void ReadProbe::request_read(SuccessCallback done) {
  callbacks_.push_back(std::move(done));
  if (callbacks_.size() > 1) {
    return;
  }
  context_.backend.submit_read(
      context_.bind_to_api_thread([self = shared_from_this()](const Status& status) {
        for (const SuccessCallback& callback : std::exchange(self->callbacks_, {})) {
          callback(status.has_value());
        }
      }));
}

}  // namespace qfence
