#pragma once

// The messages of boot admission. None of them is stored, and no promise of safety depends on one.

#include <cstdint>

#include "core/boot/boot.pb.h"
#include "core/boot/boot_load.h"
#include "core/boot/boot_scheduler.h"

namespace qfence {

boot_pb::Load encode_boot_load(const BootLoad& load);
// A rate that is negative or not finite becomes 0, like each such value of the next function.
BootLoad decode_boot_load(const boot_pb::Load& message);
boot_pb::Estimate encode_estimate(std::int64_t storage_key, const StormEstimate& estimate);
StormEstimate decode_estimate(const boot_pb::Estimate& message);

}  // namespace qfence
