#include "libvirt/freeze/io_error_listener.h"

#include <utility>

namespace qfence {
namespace {

// libvirt queues a connection's events, and delivers them when this timer's callback runs.
struct DeliveryTimer {
  virEventTimeoutCallback deliver_events = nullptr;
  void* queue = nullptr;
  virFreeCallback release_queue = nullptr;
};

constexpr int kDeliveryTimerId = 1;
DeliveryTimer delivery_timer;

// Without a watch on its socket, a connection behaves as it does without an event loop.
void register_event_functions() {
  virEventRegisterImpl([](int, int, virEventHandleCallback, void*, virFreeCallback) { return -1; },
                       [](int, int) {}, [](int) { return -1; },
                       [](int /*interval_ms*/, virEventTimeoutCallback callback, void* queue,
                          virFreeCallback release_queue) {
                         delivery_timer = {callback, queue, release_queue};
                         return kDeliveryTimerId;
                       },
                       [](int, int) {}, [](int) { return 0; });
}

void record_io_error(virConnect* /*connection*/, virDomain* /*domain*/, const char* /*path*/,
                     const char* /*alias*/, int /*action*/, void* has_error) {
  *static_cast<bool*>(has_error) = true;
}

}  // namespace

IoErrorListener::IoErrorListener(const LibvirtDomain& domain)
    : connection_(virDomainGetConnect(domain.get())) {
  if (static bool is_registered = false; !std::exchange(is_registered, true)) {
    register_event_functions();
  }
  callback_id_ = virConnectDomainEventRegisterAny(
      connection_, domain.get(), VIR_DOMAIN_EVENT_ID_IO_ERROR,
      VIR_DOMAIN_EVENT_CALLBACK(record_io_error), &has_error_, nullptr);
}

IoErrorListener::~IoErrorListener() {
  if (callback_id_ >= 0) {
    virConnectDomainEventDeregisterAny(connection_, callback_id_);
  }
  if (const DeliveryTimer timer = std::exchange(delivery_timer, {});
      timer.release_queue != nullptr) {
    timer.release_queue(timer.queue);
  }
}

bool IoErrorListener::may_have_error() {
  if (callback_id_ < 0 || delivery_timer.deliver_events == nullptr) {
    return true;
  }
  delivery_timer.deliver_events(kDeliveryTimerId, delivery_timer.queue);
  return has_error_;
}

}  // namespace qfence
