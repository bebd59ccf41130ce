#include "core/state/migration/version_3.h"

#include <algorithm>

#include "core/state/disks/disk_records.h"
#include "core/state/disks/local_storage.h"
#include "core/state/guests/block_service_disks.h"
#include "core/state/migration/local_disk_pins.h"
#include "core/state/migration/version_2.h"

namespace qfence {

cluster_pb::VmDisks derive_disks(const ClusterState& state, const Vm& vm, bool has_run) {
  cluster_pb::VmDisks disks;
  disks.set_vm(vm.id.get_value());
  disks.set_vm_name(vm.get_name());
  bind_definitions(state.get_data().definition_index.get_definitions(vm.id), disks);
  // Release 0.6.0 recorded no export for a VM with several that last ran under 0.5.0.
  const bool may_have_all_exports =
      vm.state == VmState::kRunning || (vm.opened_exports->empty() && may_have_run(vm));
  for (cluster_pb::Image& image : *disks.mutable_images()) {
    const std::string name = get_shard_export(image.source());
    const bool is_top = image.role() == cluster_pb::Image::TOP && !image.is_pending();
    image.set_was_written(name.empty() ? has_run && is_top
                                       : std::ranges::count(*vm.opened_exports, name) != 0 ||
                                             (is_top && may_have_all_exports));
  }
  if (const std::optional<cluster_pb::LocalDisk> pin = find_local_disk(state, vm)) {
    for (cluster_pb::Image& image : *disks.mutable_images()) {
      if (!describe_image_directory(image.source()).empty() &&
          (image.role() <= cluster_pb::Image::TRANSIENT ||
           std::ranges::count(pin->written_images(), image.source()) != 0)) {
        image.set_is_local(true);
        image.set_local_host(pin->host_id());
        image.set_boot_id(pin->boot_id());
      }
    }
  }
  return disks;
}

void clear_version_2_records(StateData& data, VmId id) {
  Vm& vm = data.vms.get_mutable(id.get_value());
  vm.local_disk = {};
  if (!vm.spec->libvirt_xml().empty()) {
    vm.opened_exports = {};
  }
}

void derive_all_disks(Transaction& transaction) {
  const ClusterState previous = transaction.get_state();
  for (const Vm& vm : previous.get_vms()) {
    if (!vm.get_latest_spec().libvirt_xml().empty()) {
      transaction.get_data().disk_table.insert_record(
          derive_disks(previous, vm, vm.epoch.is_set() || vm.previous_host.is_set()));
      clear_version_2_records(transaction.get_data(), vm.id);
    }
  }
  for (const Host& host : previous.get_hosts()) {
    release_unsafe_reservations(transaction, host.id);
  }
}

}  // namespace qfence
