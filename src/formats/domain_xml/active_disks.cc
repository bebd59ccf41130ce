#include "formats/domain_xml/active_disks.h"

namespace qfence {

std::string encode_active_disks(const std::vector<ActiveDisk>& disks) {
  std::string text;
  for (const auto& [vm_name, disk] : disks) {
    text += fmt::format("{:d}{}{}{}", disk.is_shareable, vm_name, disk.identity, '\0');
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
    disks.push_back(
        {std::string(text.substr(1, path_index - 1)),
         {std::string(text.substr(path_index, end_index - path_index)), text[0] == '1'}});
    text.remove_prefix(end_index + 1);
  }
  return disks;
}

}  // namespace qfence
