#pragma once

// Converts between BlockImage, QEMU's options and libvirt's elements.

#include <pugixml.hpp>

#include "core/guest/block_graph.h"

namespace qfence {

// Describes the storage of a protocol node, with the format "raw". Fails for a driver whose writes
// cannot be fenced.
Result<BlockImage> describe_protocol_node(const QmpValue& options);

// Returns the WritableDisk::identity for a file name of QEMU that begins with a protocol, such as a
// URI or "json:". It is empty for a snapshot of RBD, and for what no VM may write.
std::string identify_protocol_name(const std::string& name);

// `element` is a <disk>, <backingStore> or <mirror> of a running domain.
unsigned int get_image_index(pugi::xml_node element);
BlockImage describe_image_element(pugi::xml_node element);
// Replaces the images of `disk` by `chain`, which runs from the top down and is not empty.
void set_disk_chain(pugi::xml_node disk, const std::vector<BlockImage>& chain);

}  // namespace qfence
