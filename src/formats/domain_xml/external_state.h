#pragma once

#include <string>

namespace qfence {

// Whether the domain can write storage other than its <disk> elements: UEFI variables, TPM state, a
// shared directory, persistent memory or a host device. True if `xml` is malformed.
bool has_state_outside_disks(const std::string& xml);
// Whether the domain has a TPM whose state a start makes persistent, which the above omits.
bool has_default_tpm(const std::string& xml);
// Whether it writes a data file, a TPM's <source> or a <pstore>, which the above omit too.
bool has_secondary_storage(const std::string& xml);

}  // namespace qfence
