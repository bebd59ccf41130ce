#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace qfence {

// Returns "cannot <operation>: <description of errno>".
tl::unexpected<Error> make_errno_error(std::string_view operation);

// Fails with kTooLarge if the file holds more than max_bytes.
Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_bytes);

// Writes all of `bytes` to a blocking descriptor.
Status write_all(int descriptor, std::string_view bytes);

// Calls fsync on a file or a directory.
Status synchronize_path(const std::filesystem::path& path);

// Creates `path` and its missing ancestors so that they survive a power loss.
Status create_durable_directory(const std::filesystem::path& path);

// Replaces the file durably: after a power loss it has either its old or its new content.
Status write_file_atomically(const std::filesystem::path& path, std::string_view content,
                             mode_t mode = 0600);

}  // namespace qfence
