#include "core/agent/version_2_image_checks.h"

#include "base/text.h"
#include "core/storage/image_labels.h"
#include "formats/domain_xml/device_history.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

using cluster_pb::ResolvedImage;

WritableDisk make_writable_disk(const ResolvedImage& image) {
  const bool is_written =
      image.role() == ResolvedImage::TOP || image.role() == ResolvedImage::AUXILIARY;
  return {image.source(), image.is_shareable(),
          is_written ? ImageRole::kSource : ImageRole::kBacking};
}

bool is_other_active_vm(const Vm* other, const Vm& vm) {
  return other != nullptr && other->id != vm.id && other->get_assigned_host().is_set();
}

// Returns another VM whose use of `source` excludes `disk`, or null.
const Vm* find_source_user(const ClusterState& state, const Vm& vm, const WritableDisk& disk,
                           const std::string& source, bool includes_inactive) {
  for (const auto& [id, claim] : state.get_data().disk_claims.list_claims(source)) {
    if (const Vm* other = state.find_vm(id); id != vm.id && disk.excludes(claim) &&
                                             (includes_inactive || is_other_active_vm(other, vm))) {
      return other;
    }
  }
  return nullptr;
}

const Vm* find_image_user(const ClusterState& state, const Vm& vm,
                          const storage_pb::ImageFacts& facts, bool is_job) {
  const WritableDisk disk = make_writable_disk(facts.image());
  std::vector<std::string> sources{disk.identity, facts.overlapping_source(),
                                   facts.canonical_path()};
  for (const ResolvedImage& top : facts.label().top_images()) {
    if (have_overlap(top, facts.image())) {
      sources.push_back(top.source());
    }
  }
  for (const std::string& source : sources) {
    if (const Vm* other = find_source_user(state, vm, disk, source, is_job && disk.is_written())) {
      return other;
    }
  }
  // An owner record of 0.6.0 does not tell under which path its VM has the image.
  const Vm* owner = state.find_vm(facts.label().vm());
  return facts.label().cluster_id().empty() && sources.size() > 3 && is_other_active_vm(owner, vm)
             ? owner
             : nullptr;
}

}  // namespace

void add_compared_sources(const ClusterState& state, const Vm& vm,
                          std::vector<storage_pb::ImageQuery>& queries) {
  if (state.has_feature_version(3)) {
    return;
  }
  const pugi::xml_document document = parse_xml(vm.spec->libvirt_xml());
  const auto claims = state.get_data().disk_claims.list_claims();
  for (storage_pb::ImageQuery& query : queries) {
    const WritableDisk disk = make_writable_disk(query.image());
    if (const std::string obsolete = find_aliased_image(document, disk.identity);
        !obsolete.empty()) {
      query.add_compared_sources(obsolete);
    }
    for (const auto& [id, claim] : claims) {
      const bool is_compared =
          query.image().role() == ResolvedImage::AUXILIARY && claim.is_written()
              ? id != vm.id && claim.is_resolvable()
              : (claim.identity.starts_with("/dev/") || claim.is_volume()) &&
                    is_other_active_vm(state.find_vm(id), vm);
      if (is_compared && disk.is_resolvable() && disk.excludes(claim) &&
          is_valid_utf8(claim.identity)) {
        query.add_compared_sources(claim.identity);
      }
    }
  }
}

Status check_version_2_conflicts(const ClusterState& state, const Vm& vm,
                                 const std::vector<storage_pb::ImageFacts>& images, bool is_job) {
  if (state.has_feature_version(3)) {
    return {};
  }
  for (const storage_pb::ImageFacts& facts : images) {
    if (const Vm* other = find_image_user(state, vm, facts, is_job)) {
      return make_error(ErrorCode::kConflict, "disk {} is also used by VM {}; use another disk",
                        sanitize_text(facts.image().source()), other->get_name());
    }
    if (!facts.overlapping_source().empty()) {
      return make_obsolete_image_error(facts.image().source());
    }
  }
  return {};
}

}  // namespace qfence
