#include "core/boot/boot_messages.h"

#include <cmath>

namespace qfence {
namespace {

double decode_quantity(float value) { return std::isfinite(value) && value > 0 ? value : 0; }

}  // namespace

boot_pb::Load encode_boot_load(const BootLoad& load) {
  boot_pb::Load message;
  message.set_vm(load.vm.get_value());
  message.set_age_ms(to_milliseconds(load.age));
  message.set_remaining_time_ms(static_cast<std::int32_t>(to_milliseconds(load.remaining_time)));
  message.set_request_rate(static_cast<float>(load.request_rate));
  message.set_byte_rate(static_cast<float>(load.byte_rate));
  message.set_read_rate(static_cast<float>(load.read_rate));
  message.set_read_depth(static_cast<float>(load.read_depth));
  message.set_write_depth(static_cast<float>(load.write_depth));
  message.set_request_count(load.request_count);
  message.set_requests_to_first_write(load.requests_to_first_write);
  message.set_has_written(load.has_written);
  message.set_is_throttled(load.is_throttled);
  message.set_is_busy(load.is_busy);
  message.set_is_overdue(load.is_overdue);
  message.set_is_due(load.is_due);
  message.set_needs_release(load.needs_release);
  return message;
}

BootLoad decode_boot_load(const boot_pb::Load& message) {
  return {.vm = VmId(message.vm()),
          .age = from_milliseconds(message.age_ms()),
          .remaining_time = from_milliseconds(message.remaining_time_ms()),
          .request_rate = decode_quantity(message.request_rate()),
          .byte_rate = decode_quantity(message.byte_rate()),
          .read_rate = decode_quantity(message.read_rate()),
          .read_depth = decode_quantity(message.read_depth()),
          .write_depth = decode_quantity(message.write_depth()),
          .request_count = message.request_count(),
          .requests_to_first_write = message.requests_to_first_write(),
          .has_written = message.has_written(),
          .is_throttled = message.is_throttled(),
          .is_busy = message.is_busy(),
          .is_overdue = message.is_overdue(),
          .is_due = message.is_due(),
          .needs_release = message.needs_release()};
}

boot_pb::Estimate encode_estimate(std::int64_t storage_key, const StormEstimate& estimate) {
  boot_pb::Estimate message;
  message.set_storage_key(storage_key);
  message.set_base_latency_s(static_cast<float>(estimate.storage.base_latency_s));
  message.set_saturating_count(static_cast<float>(estimate.storage.saturating_count));
  message.set_peak_count(static_cast<float>(estimate.storage.peak_count));
  message.set_request_rate(static_cast<float>(estimate.storage.request_rate));
  message.set_first_write_request_count(static_cast<float>(estimate.first_write_request_count));
  message.set_lead_time_ms(to_milliseconds(estimate.lead_time));
  return message;
}

StormEstimate decode_estimate(const boot_pb::Estimate& message) {
  return {{decode_quantity(message.base_latency_s()), decode_quantity(message.saturating_count()),
           decode_quantity(message.peak_count()), decode_quantity(message.request_rate())},
          decode_quantity(message.first_write_request_count()),
          from_milliseconds(message.lead_time_ms())};
}

}  // namespace qfence
