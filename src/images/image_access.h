#pragma once

// Access to images on file systems that squash root. Every function blocks while the storage hangs.

#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <optional>

#include "base/os/file_descriptor.h"
#include "base/result.h"

namespace qfence {

// Calls `function` with the file system ids `user` and `group`, which affect only this thread.
// Preserves its errno.
bool call_as_user(uid_t user, gid_t group, const std::function<bool()>& function);

// If `function` fails with EACCES, repeats it as the owner of `path`, or else of the nearest
// ancestor that is visible.
bool call_with_owner_fallback(const std::filesystem::path& path,
                              const std::function<bool()>& function);

// Returns nothing if `path` cannot be opened, also as its owner. Requests no NFS delegation, which
// would delay each writer of the file by the server's lease if this host fails.
FileDescriptor open_image(const std::string& path, int flags);

// Reads up to 1 MiB with open_image(). Returns nullopt if `path` does not exist or is unreadable.
Result<std::optional<std::string>> read_small_file(const std::filesystem::path& path);

// Returns nullopt only if `path` certainly does not exist.
Result<std::optional<struct stat>> find_file_status(const std::filesystem::path& path);

}  // namespace qfence
