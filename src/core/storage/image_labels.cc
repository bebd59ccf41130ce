#include "core/storage/image_labels.h"

#include <algorithm>

#include "base/text.h"
#include "formats/nbd/epoch_generation.h"

namespace qfence {
namespace {

using cluster_pb::ResolvedImage;
using storage_pb::ImageFacts;
using storage_pb::ImageLabel;

// An imported label has only the epoch to tell its cluster by.
bool is_newer_than_state(const ClusterState& state, const Vm& vm, const ImageLabel& label) {
  const ClusterMetadata& metadata = *state.get_data().metadata;
  if (label.cluster_id().empty()) {
    return nbd::get_generation(label.epoch()) != nbd::get_generation(vm.highest_epoch.get_value());
  }
  return label.cluster_id() != metadata.cluster_id &&
         (label.cluster_id() != metadata.restored_cluster_id || label.is_switching() ||
          LogIndex(label.revision()) > LogIndex(metadata.restored_revision));
}

// Returns an empty string if `label` permits the VM to write `image` together with `images`.
std::string describe_contradiction(const Vm& vm, const ResolvedImage& image,
                                   const ImageLabel& label, const std::vector<ImageFacts>& images) {
  if (!label.vm().empty() && label.vm() != vm.get_name()) {
    return fmt::format(
        "its owner is uncertain: before the restore, VM {} {}", sanitize_text(label.vm()),
        is_labeled_as_top(label, image) ? "last wrote it" : "had an overlay on it, or left it");
  }
  if (label.is_switching()) {
    return fmt::format(
        "its top image is uncertain: before the restore, the VM began to change its disks{}{}",
        label.switch_targets().empty() ? "" : ", and may have last written ",
        sanitize_text(
            format_names({label.switch_targets().begin(), label.switch_targets().end()})));
  }
  if (label.top_images().empty()) {
    return "its top image is uncertain: before the restore, the VM's disks were all detached, or "
           "their change could not be recorded";
  }
  for (const ResolvedImage& top : label.top_images()) {
    if (std::ranges::none_of(images, [&](const ImageFacts& facts) {
          return facts.image().role() == ResolvedImage::TOP && have_overlap(facts.image(), top);
        })) {
      return fmt::format(
          "its top image is uncertain: before the restore, the VM last wrote {}, which the backup "
          "lacks",
          sanitize_text(top.source()));
    }
  }
  return {};
}

}  // namespace

bool is_exclusive_top(const ResolvedImage& image) {
  return image.role() == ResolvedImage::TOP && !image.is_shareable();
}

bool have_overlap(const ResolvedImage& first, const ResolvedImage& second) {
  cluster_pb::Image first_record;
  cluster_pb::Image second_record;
  first_record.set_source(first.source());
  second_record.set_source(second.source());
  *first_record.mutable_resolved() = first;
  *second_record.mutable_resolved() = second;
  return have_overlap(first_record, second_record);
}

bool is_labeled_as_top(const ImageLabel& label, const ResolvedImage& image) {
  return std::ranges::any_of(label.top_images(),
                             [&](const ResolvedImage& top) { return have_overlap(top, image); });
}

bool is_restored_cluster(const ClusterState& state) {
  return nbd::get_generation(state.get_data().epoch_floor.get_value()) != 0;
}

ImageLabel make_label(const ClusterState& state, const Vm& vm,
                      const std::vector<ImageFacts>& images, bool is_switching) {
  ImageLabel label;
  label.set_cluster_id(state.get_cluster_id());
  label.set_revision(state.get_revision().get_value());
  label.set_vm(vm.get_name());
  label.set_epoch(vm.epoch.get_value());
  for (const ImageFacts& facts : images) {
    if (facts.image().role() == ResolvedImage::TOP) {
      ResolvedImage& top = *label.add_top_images();
      top.set_source(facts.image().source());
      top.set_storage_key(facts.image().storage_key());
      *top.mutable_alias_keys() = facts.image().alias_keys();
    }
  }
  label.set_is_switching(is_switching);
  for (const cluster_pb::Image& image : state.get_data().disk_table.get_disks(vm.id).images()) {
    if (is_switching && image.is_job_target() && is_valid_utf8(image.source())) {
      label.add_switch_targets(image.source());
    }
  }
  return label;
}

bool needs_label(const ImageFacts& facts, const ImageLabel& label) {
  const ResolvedImage& image = facts.image();
  const ImageLabel& stored = facts.label();
  if (facts.is_missing() || (!image.can_hold_label() && stored.cluster_id().empty()) ||
      image.is_shareable() || image.role() == ResolvedImage::AUXILIARY) {
    return false;
  }
  if (stored.cluster_id().empty()) {
    return true;
  }
  if (!is_exclusive_top(image) && stored.vm() != label.vm()) {
    return is_labeled_as_top(stored, image) && !is_labeled_as_top(label, image);
  }
  if (is_exclusive_top(image)
          ? stored.is_switching() != label.is_switching() ||
                !std::ranges::equal(stored.switch_targets(), label.switch_targets())
          : stored.is_switching() && !label.is_switching()) {
    return true;
  }
  return stored.cluster_id() != label.cluster_id() || stored.vm() != label.vm() ||
         !std::ranges::is_permutation(stored.top_images(), label.top_images(), {},
                                      &ResolvedImage::source, &ResolvedImage::source);
}

Status check_labels(const ClusterState& state, const Vm& vm,
                    const std::vector<ImageFacts>& images) {
  if (!is_restored_cluster(state)) {
    return {};
  }
  for (const ImageFacts& facts : images) {
    const ImageLabel& label = facts.label();
    if (!facts.has_label() || !is_exclusive_top(facts.image()) ||
        !is_newer_than_state(state, vm, label)) {
      continue;
    }
    if (Epoch(label.epoch()) > vm.highest_epoch) {
      return make_error(ErrorCode::kConflict,
                        "an earlier restore had a later clock, and ran the VM at epoch {}; write "
                        "that number to the file {} beside the backup, and restore again",
                        label.epoch(), nbd::kEpochFloorFileName);
    }
    const cluster_pb::Image* record =
        find_image(state.get_data().disk_table.get_disks(vm.id), facts.image().source());
    // A template can be newer than an overlay that has no data yet.
    if (label.epoch() == 0 && !label.vm().empty() && record != nullptr && !record->was_written()) {
      continue;
    }
    if (const std::string text = describe_contradiction(vm, facts.image(), label, images);
        !text.empty() && (record == nullptr || !record->overrides_label())) {
      return make_error(ErrorCode::kConflict,
                        "disk {}: {}; correct the VM's disks, or run `qfence disk confirm {}`",
                        sanitize_text(facts.image().source()), text, vm.get_name());
    }
  }
  return {};
}

}  // namespace qfence
