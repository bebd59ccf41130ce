#include "core/state/disks/image_claims.h"

#include <algorithm>
#include <array>

#include "base/text.h"
#include "core/state/disks/disk_records.h"
#include "core/state/guests/block_service_disks.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

using cluster_pb::ClaimImages;
using cluster_pb::Image;
using cluster_pb::ResolvedImage;
using cluster_pb::VmDisks;
using Use = DiskTable::Use;

// Far above a domain's disks times libvirt's limit of a chain's length.
constexpr int kMaxImageCount = 4096;

std::string get_boot_id(const Host& host) {
  return find_offer_name(*host.offers, offer_kind::kBootId);
}

bool is_writable_claim(const ResolvedImage& resolved) {
  return resolved.role() == ResolvedImage::TOP || resolved.role() == ResolvedImage::AUXILIARY;
}

// With shareBacking, a <transient> disk shares its image only with other readers.
bool tolerates_shared_writer(const Image& image) {
  return image.is_shareable() && image.role() != Image::TRANSIENT;
}

bool has_same_key(const Image& image, const ResolvedImage& resolved) {
  return image.has_resolved() && image.resolved().storage_key() == resolved.storage_key();
}

// Whether `image` was confirmed in place of `other`, and the keys cannot show that the two differ,
// as for one NBD export under two addresses.
bool may_be_renamed(const Image& image, const Image& other) {
  const auto has_key = [](const Image& record) {
    return record.has_resolved() && record.resolved().storage_key() != record.source();
  };
  return !image.was_written() && image.replaced_image() == other.source() &&
         !(has_key(image) && has_key(other));
}

// A definition that no instance has opened may never start, so it protects no backing image.
bool has_read(const ClusterState& state, const DiskTable::User& user) {
  return user.image->has_resolved() || user.image->has_inspected() ||
         std::ranges::any_of(state.get_data().disk_table.get_disks(user.vm).images(),
                             &Image::was_written);
}

bool may_have_open(const ClusterState& state, const DiskTable::User& user) {
  const Vm* vm = state.find_vm(user.vm);
  return vm != nullptr && vm->get_assigned_host().is_set() &&
         (!user.image->is_pending() || user.image->is_job_target());
}

std::string describe_user(const ClusterState& state, const Image& image,
                          const DiskTable::User& user) {
  const std::string& name = state.get_data().disk_table.get_disks(user.vm).vm_name();
  return user.image->source() == image.source()
             ? "VM " + name
             : fmt::format("VM {}, as {}", name, sanitize_text(user.image->source()));
}

// With needs_instance, only a VM that may have the image open counts, or one whose data an
// inspection has found there.
Status check_other_writers(const ClusterState& state, VmId vm, const Image& image,
                           bool needs_instance) {
  for (const Use use : {Use::kExclusive, Use::kShared}) {
    if (use == Use::kShared && tolerates_shared_writer(image)) {
      continue;
    }
    if (const DiskTable::User user = state.get_data().disk_table.find_other_user(
            vm, image, use,
            [&](const auto& other) {
              return !needs_instance || may_have_open(state, other) ||
                     (other.image->has_inspected() && is_written(image) && !image.was_written());
            });
        user.image != nullptr) {
      return make_error(ErrorCode::kConflict, "disk {} is also writable by {}",
                        sanitize_text(image.source()), describe_user(state, image, user));
    }
  }
  return {};
}

Status check_other_readers(const ClusterState& state, VmId vm, const Image& image) {
  const DiskTable::User user =
      state.get_data().disk_table.find_other_user(vm, image, Use::kRead, [&](const auto& other) {
        return has_read(state, other) &&
               !(image.is_shareable() && tolerates_shared_writer(*other.image));
      });
  return user.image == nullptr
             ? Status()
             : make_error(ErrorCode::kConflict,
                          "disk {} is a backing image of {}, whose disk a write would corrupt",
                          sanitize_text(image.source()), describe_user(state, image, user));
}

// Returns the record of `resolved`, which becomes a discovered one if only a header names it.
Image& ensure_named_image(VmDisks& disks, const ResolvedImage& resolved) {
  Image& image = ensure_image(disks, resolved.source());
  if (image.role() <= Image::BACKING && !image.is_discovered()) {
    return image;
  }
  if (!resolved.parent_source().empty()) {
    image.set_role(is_writable_claim(resolved) ? Image::AUXILIARY : Image::BACKING);
    image.set_is_discovered(true);
    image.set_parent_image(resolved.parent_source());
  } else if (image.role() == Image::FORMER) {
    image.set_role(Image::UNNAMED);
  }
  image.set_is_shareable(resolved.is_shareable());
  return image;
}

// The records of one VM, while the images of a claim are applied to them.
class ClaimEvaluation {
 public:
  ClaimEvaluation(const ClusterState& state, const Vm& vm, const Host& host)
      : state_(state),
        vm_(vm),
        host_(host),
        stored_(state.get_data().disk_table.get_disks(vm.id)),
        disks_(stored_) {}

  // Records every image, and returns the first refusal.
  Status apply_claim(const ClaimImages& claim) {
    for (const ResolvedImage& resolved : claim.images()) {
      record_image(resolved);
    }
    forget_unlisted_children(claim);
    Status status;
    for (const ResolvedImage& resolved : claim.images()) {
      if (const Image* image = find_image(disks_, resolved.source()); status && image != nullptr) {
        status = check_image(*image, resolved);
      }
    }
    forget_renamed_images();
    return status;
  }

  const VmDisks& get_disks() const { return disks_; }

 private:
  void record_image(const ResolvedImage& resolved) {
    Image& image = ensure_named_image(disks_, resolved);
    if (image.role() == Image::UNNAMED && !is_writable_claim(resolved)) {
      image.set_role(Image::BACKING);  // Of a disk that is about to be attached.
    }
    if (is_writable_claim(resolved) && resolved.parent_source().empty() &&
        (!is_written(image) || image.is_pending())) {
      image.set_is_job_target(true);
      image.set_was_written(image.was_written() || image.role() == Image::BACKING);
    }
    *image.mutable_resolved() = resolved;
    image.clear_inspected();
    record_location(image, resolved);
  }

  // Only the machine that has the image can refute that it is local: another one may mount it.
  void record_location(Image& image, const ResolvedImage& resolved) const {
    if (resolved.is_local()) {
      image.set_is_local(true);
      image.set_local_host(host_.id.get_value());
      image.set_boot_id(get_boot_id(host_));
    } else if (const Image* stored = find_image(stored_, image.source());
               stored == nullptr || !stored->is_local() || !stored->resolved().is_local() ||
               is_on_local_machine(state_, image, host_)) {
      image.clear_is_local();
      image.clear_local_host();
      image.clear_boot_id();
    } else {
      image.mutable_resolved()->set_is_local(true);
    }
  }

  // A claim has the whole chain below each of its images.
  void forget_unlisted_children(const ClaimImages& claim) {
    const auto is_claimed = [&](const std::string& source) {
      return std::ranges::count(claim.images(), source, &ResolvedImage::source) != 0;
    };
    for (Image& image : *disks_.mutable_images()) {
      if (image.is_discovered() && is_claimed(image.parent_image()) &&
          !is_claimed(image.source())) {
        image.clear_parent_image();
      }
    }
    erase_orphaned_images(disks_);
  }

  // An edit that gave an image another name has not superseded it.
  void forget_renamed_images() {
    const VmDisks disks = disks_;
    erase_images(disks_, [&](const Image& image) {
      const Image* successor = find_image(disks, image.superseded_by());
      return image.role() == Image::FORMER && successor != nullptr &&
             have_overlap(image, *successor);
    });
  }

  Status check_image(const Image& image, const ResolvedImage& resolved) const {
    const Image* stored = find_image(stored_, image.source());
    // Two VMs can have one image only after an upgrade, which must not prevent a recovery.
    const bool is_established =
        stored != nullptr && has_same_key(*stored, resolved) &&
        (is_writable_claim(resolved) ? is_written(*stored) : stored->role() <= Image::BACKING);
    if (is_writable_claim(resolved)) {
      QFENCE_RETURN_IF_ERROR(check_other_writers(state_, vm_.id, image, is_established));
      QFENCE_RETURN_IF_ERROR(check_other_readers(state_, vm_.id, image));
    } else if (!is_established) {
      QFENCE_RETURN_IF_ERROR(check_other_writers(state_, vm_.id, image, true));
    }
    if (image.role() == Image::TOP && !image.is_pending()) {
      if (const Status status = check_current_image(state_, disks_, image); !status) {
        return make_error(ErrorCode::kConflict,
                          "{}; name the current image, or run `qfence disk confirm {}` to discard "
                          "them",
                          status.error().message, vm_.get_name());
      }
    }
    return stored != nullptr && image.role() <= Image::BACKING && !image.is_pending()
               ? check_same_storage(*stored, resolved)
               : Status();
  }

  Status check_same_storage(const Image& stored, const ResolvedImage& resolved) const {
    if (stored.confirmed_generation() != 0 ||
        (!stored.was_written() && stored.role() != Image::BACKING)) {
      return {};
    }
    if (stored.resolved().is_stable_key() && resolved.is_stable_key() &&
        !has_same_key(stored, resolved)) {
      return make_error(ErrorCode::kConflict,
                        "disk {} is now {}, but the VM's data is on {}; if the data was moved, run "
                        "`qfence disk confirm {}`",
                        sanitize_text(stored.source()), sanitize_text(resolved.storage_key()),
                        sanitize_text(stored.resolved().storage_key()), vm_.get_name());
    }
    // An unmounted mount point can hold an outdated copy of a shared image. A template of which
    // each host has a copy becomes local with a commit into it.
    if (resolved.is_local() &&
        (stored.is_local() ? !is_on_local_machine(state_, stored, host_)
                           : stored.has_resolved() && stored.was_written())) {
      return make_error(ErrorCode::kConflict,
                        "disk {} is local to host {}, but the VM's data is elsewhere; if "
                        "the data was moved, run `qfence disk confirm {}`",
                        sanitize_text(stored.source()), host_.get_name(), vm_.get_name());
    }
    return {};
  }

  const ClusterState& state_;
  const Vm& vm_;
  const Host& host_;
  const VmDisks& stored_;
  VmDisks disks_;
};

struct ClaimOutcome {
  VmDisks disks;
  ClaimNeed need = ClaimNeed::kNone;
};

std::string encode_exclusive_fields(VmDisks disks) {
  for (Image& image : *disks.mutable_images()) {
    image.clear_boot_id();
    image.set_local_host(image.is_local() ? 1 : 0);
    if (image.has_resolved()) {
      const ResolvedImage resolved = std::exchange(*image.mutable_resolved(), {});
      image.mutable_resolved()->set_storage_key(resolved.storage_key());
      *image.mutable_resolved()->mutable_container_keys() = resolved.container_keys();
    }
  }
  return disks.SerializeAsString();
}

// An inspection must not take an image from a VM that already writes it, or refuse its recovery.
bool has_established_writer(const ClusterState& state, VmId vm, const Image& image) {
  const auto is_established = [&](const DiskTable::User& user) {
    const Vm* writer = state.find_vm(user.vm);
    return writer != nullptr && ((is_written(image) && user.image->was_written()) ||
                                 (writer->is_active() && !begins_to_write(state, *writer)));
  };
  return std::ranges::any_of(std::array{Use::kExclusive, Use::kShared}, [&](Use use) {
    return state.get_data().disk_table.find_other_user(vm, image, use, is_established).image !=
           nullptr;
  });
}

// It replaces no key, so hosts that see different storage do not undo each other's inspections.
ClaimOutcome evaluate_inspection(const ClusterState& state, const ClaimImages& claim) {
  ClaimOutcome outcome{state.get_data().disk_table.get_disks(VmId(claim.vm()))};
  for (const ResolvedImage& resolved : claim.images()) {
    const Image* stored = find_image(outcome.disks, resolved.source());
    const Image* named = resolved.parent_source().empty()
                             ? stored
                             : find_image(outcome.disks, resolved.parent_source());
    if (named == nullptr || named->role() > Image::BACKING || named->has_resolved() ||
        resolved.source().empty() || outcome.disks.images_size() >= kMaxImageCount ||
        (stored != nullptr && (stored->has_resolved() || stored->has_inspected()))) {
      continue;
    }
    VmDisks disks = outcome.disks;
    Image& image = ensure_named_image(disks, resolved);
    *image.mutable_inspected() = resolved;
    if (!has_established_writer(state, VmId(claim.vm()), image)) {
      outcome = {std::move(disks), ClaimNeed::kCommit};
    }
  }
  return outcome;
}

Result<ClaimOutcome> evaluate_claim(const ClusterState& state, const ClaimImages& claim) {
  if (claim.is_inspection()) {
    return evaluate_inspection(state, claim);
  }
  const Vm* vm = state.find_vm(VmId(claim.vm()));
  const HostId host(claim.host());
  const std::optional<DesiredInstance> instance =
      state.get_desired_instance(host, VmId(claim.vm()));
  if (!instance || instance->epoch != Epoch(claim.epoch()) || vm->spec->libvirt_xml().empty()) {
    return make_error(ErrorCode::kConflict, "the claim for VM id {} at epoch {} is stale",
                      claim.vm(), claim.epoch());
  }
  const VmDisks& stored = state.get_data().disk_table.get_disks(vm->id);
  if (claim.images_size() > kMaxImageCount || stored.images_size() > kMaxImageCount ||
      std::ranges::count(claim.images(), "", &ResolvedImage::source) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a claim of VM {} needs a source for each image, and at most {} images",
                      vm->get_name(), kMaxImageCount);
  }
  if (!state.has_feature_version(3)) {
    return ClaimOutcome();
  }
  ClaimEvaluation evaluation(state, *vm, *state.find_host(host));
  const Status status = evaluation.apply_claim(claim);
  QFENCE_RETURN_IF_ERROR(claim.is_open() ? Status() : status);
  ClaimOutcome outcome{evaluation.get_disks()};
  if (claim.is_open()) {
    outcome.disks.set_problem(status ? "" : sanitize_text(status.error().message));
  }
  if (host == vm->host && outcome.disks.SerializeAsString() != stored.SerializeAsString()) {
    outcome.need = encode_exclusive_fields(outcome.disks) == encode_exclusive_fields(stored)
                       ? ClaimNeed::kBackground
                       : ClaimNeed::kCommit;
  }
  return outcome;
}

// Only a host knows that the server which a disk names is a shard. Release 0.5.0 could give such an
// export to two VMs.
bool writes_foreign_export(const ClusterState& state, const ClaimImages& claim) {
  return std::ranges::any_of(claim.images(), [&](const ResolvedImage& resolved) {
    Image image;
    image.set_source(resolved.storage_key());
    image.set_is_shareable(resolved.is_shareable());
    return is_writable_claim(resolved) && image.source() != resolved.source() &&
           !get_shard_export(image.source()).empty() &&
           !check_other_writers(state, VmId(claim.vm()), image, true);
  });
}

void store_disks(Transaction& transaction, VmDisks disks) {
  transaction.get_result().changed_vms.emplace_back(disks.vm());
  transaction.get_data().disk_table.insert_record(std::move(disks));
}

}  // namespace

bool is_on_local_machine(const ClusterState& state, const Image& image, const Host& host) {
  // The machine may have rebooted.
  const Host* owner = state.find_host(HostId(image.local_host()));
  std::string boot_id = owner != nullptr ? get_boot_id(*owner) : "";
  boot_id = boot_id.empty() ? image.boot_id() : boot_id;
  return owner == &host || (!boot_id.empty() && boot_id == get_boot_id(host));
}

bool has_unwritten_top_image(const VmDisks& disks) {
  return std::ranges::any_of(disks.images(), [](const Image& image) {
    return image.role() == Image::TOP && !image.is_pending() && !image.was_written();
  });
}

bool begins_to_write(const ClusterState& state, const Vm& vm) {
  const auto last_run = std::ranges::find(vm.history.rbegin(), vm.history.rend(), VmState::kRunning,
                                          &VmTransition::state);
  const auto is_operator_start = [](const auto& record) {
    return record.cause == VmCause::kAdded || record.cause == VmCause::kEnabled ||
           record.cause == VmCause::kClusterStarted;
  };
  return vm.state != VmState::kRunning && vm.state != VmState::kMigrating &&
         (is_operator_start(vm) || std::any_of(vm.history.rbegin(), last_run, is_operator_start) ||
          has_unwritten_top_image(state.get_data().disk_table.get_disks(vm.id)));
}

Status check_new_writer(const ClusterState& state, VmId vm, const Image& image) {
  return check_other_writers(state, vm, image, false).and_then([&] {
    return check_other_readers(state, vm, image);
  });
}

Status check_current_image(const ClusterState& state, const VmDisks& disks, const Image& image) {
  const auto make_refusal = [&](const Image& superseded, const std::string& vm_name) {
    return make_error(ErrorCode::kConflict, "disk {} lacks the writes that VM {} made to {}",
                      sanitize_text(image.source()), vm_name,
                      sanitize_text(superseded.superseded_by()));
  };
  for (const Image& other : disks.images()) {
    if (is_superseded(other) && other.superseded_by() != image.source() &&
        other.superseded_generation() >= image.confirmed_generation() &&
        (have_overlap(image, other) || may_be_renamed(image, other))) {
      return make_refusal(other, disks.vm_name());
    }
  }
  if (image.was_written() || image.is_shareable() || image.confirmed_generation() != 0) {
    return {};
  }
  const DiskTable& table = state.get_data().disk_table;
  const DiskTable::User user =
      table.find_other_user(VmId(disks.vm()), image, Use::kFormer,
                            [](const auto& other) { return is_superseded(*other.image); });
  return user.image != nullptr ? make_refusal(*user.image, table.get_disks(user.vm).vm_name())
                               : Status();
}

Result<ClaimNeed> check_image_claim(const ClusterState& state, const ClaimImages& claim) {
  return evaluate_claim(state, claim).map([](const ClaimOutcome& outcome) { return outcome.need; });
}

// A revoked host's claim still counts: its guest may have opened the images.
Status apply_command(Transaction& transaction, const ClaimImages& command) {
  return evaluate_claim(transaction.get_state(), command).map([&](ClaimOutcome outcome) {
    if (outcome.need != ClaimNeed::kNone) {
      store_disks(transaction, std::move(outcome.disks));
    }
    const ClusterState& state = transaction.get_state();
    if (const VmId id(command.vm());
        outcome.need != ClaimNeed::kNone && command.is_open() && !command.is_inspection() &&
        state.find_vm(id)->state == VmState::kRunning && writes_foreign_export(state, command)) {
      transaction.update_vm(id, [](Vm& vm) {
        set_cause(vm, VmCause::kRestarted, "another VM writes its block service disk");
        reassign_vm(vm, HostId());
      });
    }
  });
}

Status apply_command(Transaction& transaction, const cluster_pb::ReleaseImages& command) {
  const Vm* vm = transaction.get_state().find_vm(VmId(command.vm()));
  if (vm == nullptr || !vm->host.is_set() || vm->epoch != Epoch(command.epoch())) {
    return make_error(ErrorCode::kConflict, "the release for VM id {} at epoch {} is stale",
                      command.vm(), command.epoch());
  }
  VmDisks disks = transaction.get_data().disk_table.get_disks(vm->id);
  if (release_images(disks, {command.sources().begin(), command.sources().end()})) {
    store_disks(transaction, std::move(disks));
  }
  return {};
}

}  // namespace qfence
