#include "core/state/migration/local_disk_pins.h"

#include <set>

#include "core/state/disks/local_storage.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {
namespace {

bool was_written(const Vm& vm, const std::string& image) {
  return std::ranges::count(vm.local_disk->written_images(), image) != 0;
}

void add_written_images(const ClusterState& state, const Vm& vm, cluster_pb::LocalDisk& disk) {
  const DefinitionIndex& index = state.get_data().definition_index;
  std::set<std::string> images;
  std::ranges::copy(index.get_top_images(vm.id), std::inserter(images, images.end()));
  // A commit can move the writes of a backing image into any image below it.
  const bool can_commit = has_pinned_backing_image(state, vm);
  for (const BackingOffer& backing : index.get_backing_offers(vm.id)) {
    if (was_written(vm, backing.image) ||
        (can_commit && backing.offer == vm.local_disk->directory())) {
      images.insert(backing.image);
    }
  }
  disk.mutable_written_images()->Assign(images.begin(), images.end());
}

}  // namespace

bool has_local_disk_pins(const ClusterState& state) {
  return state.has_feature_version(2) && !state.has_feature_version(3);
}

bool is_reported_as_local(const cluster_pb::LocalDisk& disk) {
  return !disk.directory().empty() && !disk.is_presumed();
}

HostId get_latest_host(const Vm& vm) { return vm.host.is_set() ? vm.host : vm.previous_host; }

bool has_pinned_backing_image(const ClusterState& state, const Vm& vm) {
  return !vm.local_disk->directory().empty() &&
         std::ranges::any_of(state.get_data().definition_index.get_backing_offers(vm.id),
                             [&](const BackingOffer& backing) {
                               return backing.offer == vm.local_disk->directory() &&
                                      was_written(vm, backing.image);
                             });
}

std::vector<std::string> list_vm_offers(const ClusterState& state, const Vm& vm) {
  std::vector<std::string> offers = state.get_data().definition_index.get_required_offers(vm.id);
  if (!has_pinned_backing_image(state, vm)) {
    return offers;
  }
  offers.push_back(vm.local_disk->directory());
  return normalize_offers(std::move(offers));
}

bool uses_pinned_directory(const ClusterState& state, const Vm& vm) {
  return !vm.local_disk->directory().empty() &&
         std::ranges::binary_search(list_vm_offers(state, vm), vm.local_disk->directory());
}

cluster_pb::LocalDisk make_local_disk_pin(const ClusterState& state, const Vm& vm,
                                          const Host* host) {
  cluster_pb::LocalDisk disk;
  for (const std::string& offer : list_vm_offers(state, vm)) {
    if (host != nullptr ? !may_be_local_directory(*host, offer)
                        : get_offer_kind(offer) != offer_kind::kDirectory) {
      continue;
    }
    const bool is_local =
        host != nullptr && has_offer_entry(*host->offers, kLocalOfferPrefix, offer);
    if (is_local || !is_reported_as_local(disk)) {
      disk.set_directory(offer);
      disk.set_is_presumed(!is_local);
    }
  }
  if (!disk.directory().empty()) {
    add_written_images(state, vm, disk);
  }
  if (host != nullptr && !disk.directory().empty()) {
    disk.set_host_id(host->id.get_value());
    disk.set_boot_id(find_offer_name(*host->offers, offer_kind::kBootId));
  }
  return disk;
}

std::optional<cluster_pb::LocalDisk> find_local_disk(const ClusterState& state, const Vm& vm) {
  if (uses_pinned_directory(state, vm)) {
    return *vm.local_disk;
  }
  // Nothing is presumed here, because the VM may never have run on that host.
  cluster_pb::LocalDisk disk = make_local_disk_pin(state, vm, state.find_host(get_latest_host(vm)));
  return is_reported_as_local(disk) ? std::optional(std::move(disk)) : std::nullopt;
}

void pin_local_disk(const ClusterState& state, Vm& vm) {
  if (!has_local_disk_pins(state) || vm.state != VmState::kRunning) {
    return;
  }
  cluster_pb::LocalDisk disk = make_local_disk_pin(state, vm, state.find_host(vm.host));
  // Only the pinned host can refute a presumption: another one may mount its local directory.
  const bool is_refuted =
      vm.local_disk->is_presumed() && HostId(vm.local_disk->host_id()) == vm.host;
  // An earlier host's presumption must not hide a disk that the VM has got on this one.
  const bool is_superseded = vm.local_disk->is_presumed() && disk.is_presumed() &&
                             disk.directory() != vm.local_disk->directory();
  const bool is_obsolete = !uses_pinned_directory(state, vm) &&
                           (disk.is_presumed() || (!vm.local_disk->directory().empty() &&
                                                   HostId(vm.local_disk->host_id()) != vm.host));
  if (is_reported_as_local(disk) || is_refuted || is_superseded || is_obsolete) {
    vm.local_disk.get_mutable() = std::move(disk);
  }
}

void transfer_local_disk_pin(const ClusterState& state, Vm& vm) {
  if (uses_pinned_directory(state, vm)) {
    return;
  }
  for (const BackingOffer& backing : state.get_data().definition_index.get_backing_offers(vm.id)) {
    if (backing.offer == vm.local_disk->directory()) {
      vm.local_disk.get_mutable().add_written_images(backing.image);
    }
  }
  if (uses_pinned_directory(state, vm)) {
    return;
  }
  if (cluster_pb::LocalDisk disk =
          make_local_disk_pin(state, vm, state.find_host(HostId(vm.local_disk->host_id())));
      !disk.directory().empty()) {
    disk.set_host_id(vm.local_disk->host_id());
    disk.set_boot_id(vm.local_disk->boot_id());
    vm.local_disk.get_mutable() = std::move(disk);
  }
}

void pin_local_disks(Transaction& transaction, HostId host) {
  if (transaction.get_state().has_feature_version(3)) {
    return;
  }
  for (const VmId id : transaction.get_state().get_vm_ids(host)) {
    pin_local_disk(transaction.get_state(), transaction.get_data().vms.get_mutable(id.get_value()));
  }
}

}  // namespace qfence
