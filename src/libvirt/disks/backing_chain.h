#pragma once

// Reads the backing chains that qcow2 headers record. Every function blocks while the storage
// hangs, and fails with kSystem if a file that it needs cannot be examined.

#include <filesystem>
#include <pugixml.hpp>
#include <string>
#include <unordered_set>

#include "base/result.h"

namespace qfence {

// Returns an overlay of `base` in its directory that is not older than it, or an empty path. An
// older one was committed or abandoned before the VM's last write. Reads none of skipped_paths,
// and no file that has a label: that is another VM's image, or one that this VM has left.
Result<std::filesystem::path> find_newer_overlay(
    const std::filesystem::path& base, const std::unordered_set<std::string>& skipped_paths);

// libvirt follows a <backingStore> without a look at the image. Fails if that element of `disk`
// omits a backing file that an image needs.
Status check_backing_stores(pugi::xml_node disk);

// Returns `xml` without the backing images that `blockcommit --delete` has merged and deleted
// before the definition could follow.
Result<std::string> remove_deleted_backing_stores(const std::string& xml);

}  // namespace qfence
