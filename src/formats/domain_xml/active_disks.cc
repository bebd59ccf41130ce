#include "formats/domain_xml/active_disks.h"

namespace qfence {
namespace {

constexpr unsigned int kShareableFlag = 1;
constexpr unsigned int kBackingFlag = 2;
constexpr unsigned int kNoPathFlag = 4;
constexpr unsigned int kInactiveFlag = 8;

}  // namespace

std::string encode_active_disks(const std::vector<ActiveDisk>& disks) {
  std::string text;
  for (const auto& [vm_name, disk, is_active] : disks) {
    const unsigned int flags = (disk.is_shareable ? kShareableFlag : 0) |
                               (disk.is_written() ? 0 : kBackingFlag) |
                               (disk.is_path() ? 0 : kNoPathFlag) | (is_active ? 0 : kInactiveFlag);
    text += fmt::format("{}{}{}{}{}", static_cast<char>('0' + flags), vm_name,
                        disk.is_path() ? "" : "/", disk.identity, '\0');
  }
  return text;
}

Result<std::vector<ActiveDisk>> decode_active_disks(std::string_view text) {
  std::vector<ActiveDisk> disks;
  while (!text.empty()) {
    const std::size_t path_index = text.find('/', 1);
    const std::size_t end_index = text.find('\0');
    if (end_index == std::string_view::npos || path_index > end_index) {
      return make_error(ErrorCode::kCorruptData, "record {} of the active disks is malformed",
                        disks.size() + 1);
    }
    const auto flags = static_cast<unsigned int>(text[0] - '0');
    const std::size_t identity_index = path_index + ((flags & kNoPathFlag) != 0 ? 1 : 0);
    disks.push_back({std::string(text.substr(1, path_index - 1)),
                     {std::string(text.substr(identity_index, end_index - identity_index)),
                      (flags & kShareableFlag) != 0,
                      (flags & kBackingFlag) != 0 ? ImageRole::kBacking : ImageRole::kSource},
                     (flags & kInactiveFlag) == 0});
    text.remove_prefix(end_index + 1);
  }
  return disks;
}

}  // namespace qfence
