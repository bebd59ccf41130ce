#pragma once

// Texts that stored entries and snapshots hold, and that the state interprets.

#include <string_view>

namespace qfence {

// The value of GuestCondition.release once the domain has a persistent definition.
inline constexpr const char* kReleaseDefined = "defined";

// Of Vm::failure_detail. From feature version 3, ReportInstance.failure_kind decides instead.
namespace failure_prefix {

// Set by the agent below feature version 1, where each failed start is repeated on the same host.
inline constexpr std::string_view kHostFailure = "its host could not start it: ";
// It starts VmSpec.guest_restart_interval_ms.
inline constexpr std::string_view kGuestHung = "the guest hung: ";
inline constexpr std::string_view kUnsafeStart = "unsafe: ";
// Part of such a refusal, if the VM may have last written another image than its definition's.
inline constexpr std::string_view kUncertainTopImage = "its top image is uncertain";

}  // namespace failure_prefix
}  // namespace qfence
