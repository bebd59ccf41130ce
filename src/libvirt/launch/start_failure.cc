#include "libvirt/launch/start_failure.h"

#include <algorithm>

namespace qfence {
namespace {

using supervisor_pb::Failure;

bool contains_any(std::string_view text, std::initializer_list<std::string_view> phrases) {
  return std::ranges::any_of(phrases, [&](std::string_view phrase) {
    return text.find(phrase) != std::string_view::npos;
  });
}

bool is_storage_outage(std::string_view message) {
  return contains_any(
      message, {"Input/output error", "Stale file handle", "Connection refused", "timed out",
                "Connection reset", "No route to host", "Network is unreachable", "Host is down",
                "endpoint is not connected", "Unexpected end-of-file"});
}

// libvirt passes on QEMU's and swtpm's errors only as text, which both write in the C locale.
FailureKind classify_error(const Error& error) {
  if (error.code == ErrorCode::kUnknownOutcome) {
    return Failure::HYPERVISOR_UNAVAILABLE;
  }
  if (error.code == ErrorCode::kPermissionDenied) {
    return Failure::UNSAFE;
  }
  if (error.code != ErrorCode::kSystem) {
    return Failure::OTHER;
  }
  if (contains_any(error.message, {"\" lock", "Failed to lock byte", "Lockspace resource",
                                   "Failed to acquire lock", "Could not lock"})) {
    return Failure::DISK_LOCKED;
  }
  const bool is_disk_error = contains_any(
      error.message, {"-blockdev", "storage file", "backing file", "unable to set user and group"});
  return is_disk_error && is_storage_outage(error.message) ? Failure::STORAGE_UNAVAILABLE
                                                           : Failure::OTHER;
}

}  // namespace

StartFailure::StartFailure(const Error& error)
    : StartFailure(classify_error(error), error.message) {}

StartFailure classify_disk_error(const Error& error) {
  if (error.code != ErrorCode::kSystem) {
    return {Failure::UNSAFE, error.message};
  }
  return is_storage_outage(error.message)
             ? StartFailure(Failure::STORAGE_UNAVAILABLE, error.message)
             : StartFailure(error);
}

}  // namespace qfence
