#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "libvirt/launch/domain_xml.h"

namespace qfence {

// Returns the index of the shard that has the image of `disk`, or else that of nbd::choose_shard().
// A change of `addresses` would otherwise make a shard create a blank image. Blocks, and fails if a
// shard that may have the image does not answer.
Result<DiskLocation> locate_shard(const std::vector<std::string>& addresses,
                                  const std::string& disk);

}  // namespace qfence
