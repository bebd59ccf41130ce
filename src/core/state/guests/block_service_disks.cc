#include "core/state/guests/block_service_disks.h"

#include <algorithm>

#include "core/state/cluster_state.h"
#include "core/state/disk_claims.h"

namespace qfence {
namespace {

bool has_foreign_claim(const ClusterState& state, const Vm& vm, const std::string& identity) {
  return std::ranges::any_of(
      state.get_data().disk_claims.list_claims(identity),
      [&](const auto& claim) { return claim.first != vm.id && !claim.second.is_shareable; });
}

}  // namespace

std::string get_shard_export(const std::string& identity) {
  return identity.starts_with(kExportPrefix) && identity.find('@') == std::string::npos
             ? identity.substr(kExportPrefix.size())
             : "";
}

// A stand-in VM has one disk, with the VM's name.
std::vector<std::string> list_shard_exports(const DefinitionIndex& index, const Vm& vm) {
  return vm.spec->libvirt_xml().empty() ? std::vector{vm.get_name()}
                                        : index.get_current_summary(vm.id).shard_exports;
}

void record_opened_exports(const DefinitionIndex& index, Vm& vm) {
  if (std::vector<std::string> names = list_shard_exports(index, vm); names != *vm.opened_exports) {
    vm.opened_exports.get_mutable() = std::move(names);
  }
}

std::vector<std::string> list_opened_exports(const ClusterState& state, const Vm& vm) {
  std::vector<std::string> names = *vm.opened_exports;
  for (const cluster_pb::Image& image : state.get_data().disk_table.get_disks(vm.id).images()) {
    if (std::string name = get_shard_export(image.source());
        !name.empty() && image.role() < cluster_pb::Image::FORMER &&
        (image.was_written() || image.role() == cluster_pb::Image::BACKING)) {
      names.push_back(std::move(name));
    }
  }
  return names;
}

std::vector<std::string> list_conflicting_exports(const ClusterState& state, const Vm& vm) {
  std::vector<std::string> names = state.get_data().definition_index.get_server_exports(vm.id);
  std::erase_if(names, [&](const std::string& name) {
    return !has_foreign_claim(state, vm, std::string(kExportPrefix) + name);
  });
  return names;
}

std::vector<std::string> list_foreign_exports(const ClusterState& state, const Vm& vm) {
  std::vector<std::string> names = list_conflicting_exports(state, vm);
  if (vm.spec->libvirt_xml().find("<backingStore") == std::string::npos) {
    return names;
  }
  for (const WritableDisk& disk :
       state.get_data().definition_index.get_current_summary(vm.id).claims) {
    if (disk.role == ImageRole::kBacking && disk.identity.starts_with(kExportPrefix) &&
        has_foreign_claim(state, vm, disk.identity)) {
      names.push_back(disk.identity.substr(kExportPrefix.size()));
    }
  }
  return names;
}

}  // namespace qfence
