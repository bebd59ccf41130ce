#pragma once

#include <string>

namespace qfence {

// Stands for a secret in a definition that a read-only token has read. None with it is stored.
inline constexpr const char* kRedactedSecret = "qfence-redacted-secret";

// Replaces console passwords, the cookies and queries of disks' URLs, QEMU's arguments and
// environment, the strings of its device overrides, OEM and firmware strings, and comments that
// mention a password or a secret. Returns `xml` unchanged if it has none.
std::string redact_secrets(const std::string& xml);

// Replaces what `message` quotes of those secrets, also in part, after its first colon.
std::string redact_quoted_secrets(const std::string& message, const std::string& xml);

// Replaces the query of each disk's URL that `message` names, in the form "PROTOCOL:PATH?QUERY".
std::string redact_url_queries(const std::string& message);

}  // namespace qfence
