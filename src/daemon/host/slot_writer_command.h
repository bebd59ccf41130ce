#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/storage/storage_helper.pb.h"
#include "daemon/host/host_runtime_options.h"

namespace qfence {

// The program that serves a datastore, or the slots of the block service. An empty
// program_directory selects that of the running executable.
std::string get_storage_program(const storage_pb::Request& request,
                                const std::filesystem::path& program_directory);

// The program and arguments that write the slot of request.host() and request.incarnation() in the
// store that `request` names. All shards of the block service have the same command, and share one
// process: it confirms a win once any shard does, and a create or probe once all of them do.
std::vector<std::string> make_slot_writer_command(const storage_pb::Request& request,
                                                  const HostRuntimeOptions& options);

}  // namespace qfence
