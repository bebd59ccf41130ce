#include "daemon/raft_store/checkpoint_marker.h"

#include <map>

#include "base/integer_parser.h"
#include "base/os/files.h"
#include "daemon/raft_store/state_files.h"

namespace qfence {
namespace {

constexpr std::string_view kMarkerPrefix = "raft.checkpoint-";

std::map<std::uint64_t, std::filesystem::path> list_markers(
    const std::filesystem::path& directory) {
  std::map<std::uint64_t, std::filesystem::path> markers;
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory, error), end; !error && file != end;
       file.increment(error)) {
    const std::string name = file->path().filename();
    if (const auto sequence = name.starts_with(kMarkerPrefix)
                                  ? parse_unsigned(name.substr(kMarkerPrefix.size()))
                                  : std::nullopt) {
      markers.emplace(*sequence, file->path());
    }
  }
  return markers;
}

}  // namespace

std::uint64_t read_checkpoint_marker(const std::filesystem::path& directory) {
  const auto markers = list_markers(directory);
  return markers.empty() ? 0 : markers.rbegin()->first;
}

void update_checkpoint_marker(const std::filesystem::path& directory,
                              std::uint64_t write_sequence) {
  if (!open_private_file(directory / fmt::format("{}{}", kMarkerPrefix, write_sequence))) {
    return;
  }
  for (const auto& [sequence, path] : list_markers(directory)) {
    if (sequence != write_sequence) {
      ::unlink(path.c_str());
    }
  }
  std::ignore = synchronize_path(directory);
}

}  // namespace qfence
