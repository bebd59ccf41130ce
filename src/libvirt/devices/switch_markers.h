#pragma once

// A marker is a file beside an image. It holds the latest devices of a domain whose disks have
// changed while the cluster could store nothing. Every function blocks while the storage hangs.

#include <set>
#include <string>

#include "base/ids.h"
#include "base/result.h"

namespace qfence {

using ImagePaths = std::set<std::string>;

// Returns the paths of the top images that only the domain `xml` writes.
ImagePaths list_exclusive_images(const std::string& xml);

// Writes a marker beside each file of `images`. Also fails if a writable disk of `devices` is not
// among those files, because a successor that has only that disk would find no marker.
Status write_switch_markers(const ImagePaths& images, const std::string& devices);
void remove_switch_markers(const ImagePaths& images);

// Fails if a marker beside an image of stored_xml has other disks than stored_xml, and with kSystem
// if that cannot be determined. stored_xml is a result of remove_unready_mirrors() for `epoch`.
Status check_switch_markers(const std::string& stored_xml, Epoch epoch);

}  // namespace qfence
