#pragma once

#include <filesystem>

#include "base/os/file_descriptor.h"
#include "base/result.h"

namespace qfence {

// Of each thread that can block on the state disk.
inline constexpr const char* kDiskThreadName = "disk";

// Opens or creates a file that only its owner may read, since the state holds credentials.
Result<FileDescriptor> open_private_file(const std::filesystem::path& path);

// Creates `directory` if necessary. Fails with kConflict if another process holds the lock.
Result<FileDescriptor> lock_state_directory(const std::filesystem::path& directory);

// One write and one fdatasync. `path` names `file` in the error.
Status write_durably(const FileDescriptor& file, const std::filesystem::path& path,
                     std::size_t offset, std::string_view bytes);

// Makes reads of the file, if it exists, return only durable data. Needs no free space.
Status flush_and_evict_file(const std::filesystem::path& path);

// The inode number and birth time, which no copy of the file shares. A rename, a copy over the
// file, and a rollback of the file system keep them.
Result<std::string> read_file_identity(const std::filesystem::path& path);

// Renames raft.db, raft.db-wal and raft.log to names with ".corrupt".
Status rename_corrupt_files(const std::filesystem::path& directory);
Status write_at_offset(const FileDescriptor& file, const std::filesystem::path& path,
                       std::size_t offset, std::string_view bytes);

}  // namespace qfence
