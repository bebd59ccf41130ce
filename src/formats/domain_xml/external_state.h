#pragma once

#include <pugixml.hpp>
#include <string>

namespace qfence {

// Whether the domain can write storage other than its <disk> elements: UEFI variables, TPM state, a
// shared directory, persistent memory or a host device.
bool has_state_outside_disks(const pugi::xml_document& document);
// Whether the domain has a TPM whose state a start makes persistent, which the above omits.
bool has_default_tpm(const pugi::xml_document& document);
// Whether it writes a data file, a TPM's <source>, a <pstore> or its firmware image, which the
// above omit too.
bool has_secondary_storage(const pugi::xml_document& document);
// The WritableDisk::identity of the UEFI variables, if the domain names their image and writes
// nothing else outside its disks. Otherwise empty.
std::string find_sole_nvram_image(const pugi::xml_document& document);

}  // namespace qfence
