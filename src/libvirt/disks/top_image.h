#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "libvirt/devices/switch_markers.h"

namespace qfence {

// Fails if the VM's last writes may be in an image that stored_xml does not name as a disk's
// source: the image of a <mirror> that may be ready, a newer qcow2 overlay in the source's
// directory, or any image if a marker has other disks. Also fails if a <backingStore> omits an
// image, and with kSystem if a file cannot be examined. No file of abandoned_images, which lack
// the guest's last writes, counts as an overlay. Blocks for as long as the file system does.
Status check_top_images(const std::string& stored_xml, Epoch epoch = {},
                        const std::vector<std::string>& abandoned_images = {});

// Makes each of `images`, which a running domain writes, newer than the overlays that it has left.
void touch_top_images(const ImagePaths& images);

// Removes the overlays that a crash left of the <transient/> disks of launch_xml. libvirt would
// refuse to replace them, and their content was to be discarded.
void remove_transient_overlays(const std::string& launch_xml);

}  // namespace qfence
