#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "formats/domain_xml/active_disks.h"

namespace qfence {

// Fails if the VM's last writes may be in an image that stored_xml does not name as a disk's
// source: the image of a <mirror>, or a newer qcow2 overlay in the source's directory. No file of
// active_disks is read. Blocks for as long as the file system does.
Status check_top_images(const std::string& stored_xml, const std::vector<ActiveDisk>& active_disks);

// Removes the overlays that a crash left of the <transient/> disks of launch_xml. libvirt would
// refuse to replace them, and their content was to be discarded.
void remove_transient_overlays(const std::string& launch_xml, const std::string& vm_name);

}  // namespace qfence
