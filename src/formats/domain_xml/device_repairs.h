#pragma once

// Corrects what a definition can inherit from a running domain, and libvirt refuses at the next
// start. Performs no I/O.

#include <pugixml.hpp>
#include <string>
#include <vector>

namespace qfence {

// Replaces the temporary overlay of each running <transient> disk by the disk's own image. Returns
// a description of each change.
std::vector<std::string> restore_transient_sources(pugi::xml_document& document);

// Also defines each I/O thread that a device uses, and removes qcow2's options from other formats.
std::vector<std::string> repair_devices(pugi::xml_document& document);

}  // namespace qfence
