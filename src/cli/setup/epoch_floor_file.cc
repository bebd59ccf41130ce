#include "cli/setup/epoch_floor_file.h"

#include "base/integer_parser.h"
#include "base/os/files.h"
#include "formats/nbd/epoch_generation.h"

namespace qfence {

Result<std::uint64_t> read_epoch_floor(const std::filesystem::path& backup_path) {
  constexpr std::size_t kMaxFileBytes = 64;
  const std::filesystem::path path = backup_path.parent_path() / nbd::kEpochFloorFileName;
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return 0;
  }
  const Result<std::string> text = read_file(path, kMaxFileBytes);
  QFENCE_RETURN_IF_ERROR(text);
  const std::uint64_t epoch_floor = parse_unsigned(text->substr(0, text->find('\n'))).value_or(0);
  if (nbd::get_generation(epoch_floor) == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} must hold an epoch of the latest restored cluster; correct or delete it",
                      path.string());
  }
  return epoch_floor;
}

Status write_epoch_floor(const std::filesystem::path& backup_path, std::uint64_t epoch_floor) {
  std::error_code error;
  return write_file_atomically(
      std::filesystem::absolute(backup_path, error).parent_path() / nbd::kEpochFloorFileName,
      fmt::format("{}\n", epoch_floor), 0644);
}

}  // namespace qfence
