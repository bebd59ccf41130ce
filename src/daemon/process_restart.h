#pragma once

#include <filesystem>

namespace qfence {

// Call it at the start, because after a package upgrade the result names a deleted file.
std::filesystem::path read_own_program_path();

// Starts `program` with this process's arguments. Keeps the process id, so it needs no service
// manager. Returns only on failure.
void replace_process(const std::filesystem::path& program);

// Whether a thread that writes files is in an uninterruptible system call. An exit or an exec then
// ends the lease thread but waits for that one, and no successor can bind the ports meanwhile.
bool is_blocked_on_disk();

}  // namespace qfence
