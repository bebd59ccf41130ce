#include "daemon/host/slot_writer_command.h"

#include <fmt/format.h>

namespace qfence {

std::string get_storage_program(const storage_pb::Request& request,
                                const std::filesystem::path& program_directory) {
  const std::filesystem::path directory =
      program_directory.empty() ? std::filesystem::read_symlink("/proc/self/exe").parent_path()
                                : std::filesystem::absolute(program_directory);
  if (request.spec().type() == cluster_pb::DatastoreSpec::TYPE_UNSPECIFIED) {
    return directory / "qfence-slots";
  }
  const bool is_rbd = request.spec().type() == cluster_pb::DatastoreSpec::RBD;
  return directory / (is_rbd ? "qfence-rbd" : "qfence-storage");
}

std::vector<std::string> make_slot_writer_command(const storage_pb::Request& request,
                                                  const HostRuntimeOptions& options) {
  std::vector<std::string> command{get_storage_program(request, options.program_directory)};
  const auto append_option = [&command](std::string_view name, const auto& value) {
    if (const std::string text = fmt::to_string(value); !text.empty()) {
      command.push_back(fmt::format("--{}={}", name, text));
    }
  };
  append_option("cluster", request.cluster_id());
  append_option("host", request.host());
  append_option("incarnation", request.incarnation());
  if (request.datastore() == 0) {
    for (const std::string& address : options.storage_addresses) {
      append_option("server", address);
    }
    append_option("tls-directory", options.storage_tls_directory.string());
    return command;
  }
  // Datastores that share a slot volume have the same command, and so one writer.
  if (request.spec().type() == cluster_pb::DatastoreSpec::SCSI) {
    append_option("slot-volume", request.spec().slot_volume());
    append_option("volume-id", request.slot_volume());
    for (const cluster_pb::SlotExtent& extent : request.slot_extents()) {
      append_option("extent", fmt::format("{},{}", extent.range(), extent.index()));
    }
    return command;
  }
  append_option("path", request.spec().path());
  append_option("pool", request.spec().pool());
  append_option("user", request.spec().user());
  append_option("keyring", request.spec().keyring());
  for (const std::string& monitor : request.spec().monitors()) {
    append_option("monitor", monitor);
  }
  return command;
}

}  // namespace qfence
