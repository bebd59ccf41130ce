#pragma once

// The empty file raft.checkpoint-N has the write sequence of the last checkpoint in its name. A
// copy over the existing files keeps their identity, but does not remove this file.

#include <filesystem>

namespace qfence {

// The highest sequence among the markers in `directory`, or 0.
std::uint64_t read_checkpoint_marker(const std::filesystem::path& directory);

// Replaces all markers. Call it once the checkpoint is durable. A failure leaves an older marker,
// and must not fail the write: a file system without free inodes still has to store a recovery.
void update_checkpoint_marker(const std::filesystem::path& directory, std::uint64_t write_sequence);

}  // namespace qfence
