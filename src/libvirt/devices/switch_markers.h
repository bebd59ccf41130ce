#pragma once

// A marker is a file beside an image, which a supervisor of 0.6.0 writes. It holds the latest
// devices of a domain whose disks have changed while the cluster could store nothing. Every
// function blocks while the storage hangs.

#include <set>
#include <string>

#include "base/ids.h"
#include "base/result.h"

namespace qfence {

using ImagePaths = std::set<std::string>;

// Returns the paths of the top images that only the domain `xml` writes.
ImagePaths list_exclusive_images(const std::string& xml);

// Returns the scratch file of a pull-mode backup of `image` that such a supervisor has recorded, or
// an empty string. It has the header of a snapshot's overlay, but holds old data.
std::string read_scratch_record(const std::string& image);
// Also removes the records of scratch files.
void remove_switch_markers(const ImagePaths& images);

// Fails if a marker beside an image of stored_xml has other disks than stored_xml, and with kSystem
// if that cannot be determined. stored_xml is a result of remove_unready_mirrors() for `epoch`.
Status check_switch_markers(const std::string& stored_xml, Epoch epoch);

}  // namespace qfence
