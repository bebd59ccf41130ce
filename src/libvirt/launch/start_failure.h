#pragma once

#include <string>

#include "base/result.h"
#include "core/agent/supervisor_messages.h"

namespace qfence {

struct StartFailure {
  StartFailure(FailureKind failure_kind, std::string text)
      : kind(failure_kind), message(std::move(text)) {}
  // Derives the kind from an error of libvirt or of the storage. kPermissionDenied is UNSAFE.
  StartFailure(const Error& error);  // NOLINT(google-explicit-constructor)

  FailureKind kind;
  std::string message;
};

// A check that has found a danger makes the refusal final. One that could not be completed, with
// kSystem, is repeated, and the next host must pass it too.
StartFailure classify_disk_error(const Error& error);

}  // namespace qfence
