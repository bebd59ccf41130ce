#include "core/state/disks/disk_replacement.h"

#include <algorithm>

#include "base/text.h"
#include "core/state/commands/handlers.h"
#include "core/state/disks/image_claims.h"
#include "core/state/guests/guest_status.h"
#include "formats/domain_xml/device_history.h"

namespace qfence {
namespace {

using cluster_pb::Image;
using cluster_pb::VmDisks;

Image make_candidate(const VmDisks& disks, const WritableDisk& claim) {
  const Image* stored = find_image(disks, claim.identity);
  Image image = stored != nullptr ? *stored : Image();
  image.set_source(claim.identity);
  image.set_is_shareable(claim.is_shareable);
  return image;
}

// Returns a top image that the VM has written and `summary` lacks, or null. It prefers the one with
// the target of `successor`, which may be null.
const Image* find_dropped_image(const VmDisks& disks, const DefinitionSummary& summary,
                                const DiskSummary* successor) {
  const Image* dropped = nullptr;
  for (const cluster_pb::Disk& disk : disks.disks()) {
    const Image* image = find_image(disks, disk.top_image());
    if (image->was_written() && summary.find_disk(image->source()) == nullptr &&
        (dropped == nullptr || (successor != nullptr && successor->target == disk.target()))) {
      dropped = image;
    }
  }
  return dropped;
}

// libvirt reads the rest of a chain from the images, unless an empty <backingStore> ends it.
bool have_compatible_chains(const DiskSummary& first, const DiskSummary& second) {
  const auto [first_end, second_end] = std::ranges::mismatch(first.chain, second.chain);
  const bool has_first_ended = first_end == first.chain.end();
  const bool has_second_ended = second_end == second.chain.end();
  return has_first_ended ? has_second_ended || !first.is_chain_complete
                         : has_second_ended && !second.is_chain_complete;
}

// Fails if the guest could lose writes on `disk`, a disk of `summary`.
Status check_disk(const ClusterState& state, const VmDisks& disks, const DefinitionSummary& summary,
                  const DiskSummary& disk) {
  const VmDefinitions& stored = state.get_data().definition_index.get_definitions(VmId(disks.vm()));
  const std::string& source = disk.get_top_image();
  const DiskSummary* previous = stored.latest.summary->find_disk(source);
  previous = previous != nullptr ? previous : stored.current.summary->find_disk(source);
  if (previous != nullptr) {
    const bool is_same = disk.layout == previous->layout && have_compatible_chains(disk, *previous);
    return is_same || !find_image(disks, source)->was_written()
               ? Status()
               : make_error(ErrorCode::kConflict,
                            "disk {} has another format, backing chain or <mirror> than the VM "
                            "now uses",
                            sanitize_text(source));
  }
  if (const Image* dropped = find_dropped_image(disks, summary, &disk)) {
    return make_error(ErrorCode::kConflict,
                      "the VM now uses {}, which this libvirt_xml replaces by {}, so writes would "
                      "be lost",
                      sanitize_text(dropped->source()), sanitize_text(source));
  }
  return disk.is_transient ? Status()
                           : check_current_image(
                                 state, disks, make_candidate(disks, {source, disk.is_shareable}));
}

}  // namespace

Result<std::set<std::string>> check_disk_replacement(const ClusterState& state, const Vm* vm,
                                                     const StoredSpec& spec, bool replace_disks) {
  if (!state.has_feature_version(3) || spec.libvirt_xml().empty() ||
      (vm != nullptr && spec.has_equal_domain(vm->get_latest_spec()))) {
    return std::set<std::string>();
  }
  const DefinitionSummary& summary = *spec.get_summary();
  const VmId id = vm != nullptr ? vm->id : VmId();
  const VmDisks& disks = state.get_data().disk_table.get_disks(id);
  for (const WritableDisk& claim : summary.claims) {
    if (const Image* stored = find_image(disks, claim.identity);
        claim.is_written() && !is_server_export_claim(claim) &&
        (stored == nullptr || !is_written(*stored))) {
      QFENCE_RETURN_IF_ERROR(check_new_writer(state, id, make_candidate(disks, claim)));
    }
  }
  std::set<std::string> sources;
  for (const DiskSummary& disk : summary.disks) {
    const Status status = check_disk(state, disks, summary, disk);
    // An adoption compares the definition with the domain, whose images are the current ones.
    const bool is_adoption =
        vm != nullptr ? awaits_adoption(state, *vm) : !spec.adopt_host().empty();
    if (!status && !replace_disks && !is_adoption) {
      return make_error(ErrorCode::kConflict,
                        "{}; edit the output of `qfence vm export`, or pass --replace-disk "
                        "(replace_disks in the API) if this XML is right",
                        status.error().message);
    }
    if (!status && replace_disks) {
      sources.insert(disk.get_top_image());
    }
  }
  if (vm != nullptr && !awaits_adoption(state, *vm)) {
    QFENCE_RETURN_IF_ERROR(check_hot_plugs(vm->get_latest_spec().libvirt_xml(), spec.libvirt_xml(),
                                           spec.name(), false));
  }
  return sources;
}

void confirm_images(StateData& data, VmId vm, const std::set<std::string>& sources) {
  if (sources.empty()) {
    return;
  }
  VmDisks disks = data.disk_table.get_disks(vm);
  disks.set_generation(disks.generation() + 1);
  const DefinitionSummary& latest = *data.definition_index.get_definitions(vm).latest.summary;
  for (const std::string& source : sources) {
    const Image* replaced = find_dropped_image(disks, latest, latest.find_disk(source));
    Image& image = ensure_image(disks, source);
    image.set_confirmed_generation(disks.generation());
    image.set_replaced_image(replaced != nullptr ? replaced->source() : "");
  }
  data.disk_table.insert_record(std::move(disks));
}

Status apply_command(Transaction& transaction, const cluster_pb::ConfirmDisks& command) {
  const ClusterState& state = transaction.get_state();
  const Result<const Vm*> vm = resolve_vm(state, command.vm());
  QFENCE_RETURN_IF_ERROR(vm);
  if ((*vm)->host.is_set() || (*vm)->spec->libvirt_xml().empty() || !state.has_feature_version(3)) {
    return make_error(ErrorCode::kConflict,
                      "cannot confirm the disks of VM {} in state {}: it must be a libvirt guest "
                      "without an instance",
                      command.vm(), get_state_name((*vm)->state));
  }
  const VmId id = (*vm)->id;
  return transaction.apply_atomically([&] {
    transaction.update_vm(id, [](Vm& changed) {
      changed.spec = changed.spec->replace_xml(remove_switch_records(changed.spec->libvirt_xml()));
    });
    VmDisks disks = state.get_data().disk_table.get_disks(id);
    std::set<std::string> sources;
    for (Image& image : *disks.mutable_images()) {
      if (image.role() <= Image::BACKING) {
        sources.insert(image.source());
        image.set_overrides_label(true);
        image.clear_inspected();
        image.clear_is_local();
        image.clear_local_host();
        image.clear_boot_id();
      }
    }
    transaction.get_data().disk_table.insert_record(std::move(disks));
    confirm_images(transaction.get_data(), id, sources);
    const Vm& confirmed = *state.find_vm(id);
    return confirmed.state == VmState::kError && confirmed.is_enabled
               ? activate_vm(transaction, id, VmCause::kEnabled)
               : Status();
  });
}

}  // namespace qfence
