#include "daemon/version_2_disk_list.h"

namespace qfence {

// Each disk is '0' plus its flags, its VM's name, its identity as a path, and a null byte.
std::string encode_version_2_disk_list(const ClusterState& state) {
  enum Flag : std::uint8_t { kShareable = 1, kBacking = 2, kNoPath = 4, kInactive = 8 };
  std::string text;
  for (const auto& [id, disk] : state.get_data().disk_claims.list_claims()) {
    const Vm& vm = *state.find_vm(id);
    const bool is_active =
        disk.is_resolvable() && vm.get_assigned_host().is_set() &&
        state.get_data().definition_index.get_current_summary(id).claims.contains(disk);
    text += static_cast<char>('0' + (disk.is_shareable ? kShareable : 0) +
                              (disk.is_written() ? 0 : kBacking) + (disk.is_path() ? 0 : kNoPath) +
                              (is_active ? 0 : kInactive));
    text += vm.get_name() + (disk.is_path() ? "" : "/") + disk.identity + '\0';
  }
  return text;
}

}  // namespace qfence
