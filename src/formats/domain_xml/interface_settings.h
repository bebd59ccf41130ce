#pragma once

// The settings of an <interface> that `virsh update-device` changes in a running domain: its
// network, link state, VLANs and filter. Performs no I/O.

#include <pugixml.hpp>

namespace qfence {

bool has_same_interface_settings(pugi::xml_node first, pugi::xml_node second);

// Copies each setting in which `live` differs from `stored` to `interface`, which may be null.
void update_interface(pugi::xml_node interface, pugi::xml_node stored, pugi::xml_node live);

}  // namespace qfence
