#include "core/state/guests/definition_summary.h"

#include "base/text.h"
#include "core/state/guests/block_service_disks.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/external_state.h"

namespace qfence {
namespace {

// Each start gives such a disk an export name with the instance's epoch, and a shard's address
// unless it names a server.
bool is_on_shard(pugi::xml_node disk, const cluster_pb::VmSpec& spec) {
  const pugi::xml_node server = disk.child("source").child("host");
  return is_nbd_disk(disk) &&
         (!server || (spec.storage_enforces_epochs() && !server.attribute("socket")));
}

FenceGap find_disk_gap(pugi::xml_node disk, const cluster_pb::VmSpec& spec) {
  if (is_shareable(disk)) {
    return FenceGap::kShareableDisk;
  }
  if (disk.child("mirror")) {
    return FenceGap::kBlockJob;
  }
  return is_nbd_disk(disk) && !is_on_shard(disk, spec) ? FenceGap::kNamedServer : FenceGap::kNone;
}

// Ceph refuses every write to a snapshot.
void add_backing_images(pugi::xml_node disk, StorageProfile& profile) {
  for (const pugi::xml_node image : list_backing_images(disk)) {
    const pugi::xml_node source = image.child("source");
    if (get_attribute(source, "protocol") != "rbd" ||
        get_attribute(source.child("snapshot"), "name").empty()) {
      profile.backing_images.push_back(identify_source(source));
    }
  }
}

StorageProfile derive_storage_profile(const cluster_pb::VmSpec& spec,
                                      const pugi::xml_document& document, bool is_well_formed,
                                      bool has_other_state) {
  static const pugi::xpath_query tpm_backends(
      "/domain/devices/tpm/backend[not(@persistent_state='no')]");
  StorageProfile profile{.nvram_image = is_well_formed ? find_sole_nvram_image(document) : ""};
  if (profile.nvram_image.empty() && (has_other_state || document.select_node(tpm_backends))) {
    profile.gap = FenceGap::kStateOutsideDisks;
  }
  for (const pugi::xml_node disk : list_disks(document)) {
    if (is_writable(disk) && disk.child("source")) {
      (is_on_shard(disk, spec) ? profile.uses_shards : profile.uses_other_disks) = true;
      profile.gap = profile.gap == FenceGap::kNone ? find_disk_gap(disk, spec) : profile.gap;
      if (is_nbd_disk(disk) && disk.child("source").child("host")) {
        profile.named_servers.push_back(get_server_address(disk.child("source")));
      }
      add_backing_images(disk, profile);
    }
  }
  if (profile.gap == FenceGap::kNone && !profile.uses_shards && !profile.uses_other_disks) {
    profile.gap = FenceGap::kNoDisk;
  }
  return profile;
}

// Only a host knows whether an NBD server is a shard of the block service. The added claim is
// shareable, so that exports of one name on two other servers do not conflict.
WritableDiskSet collect_claims(const std::vector<WritableDisk>& images) {
  WritableDiskSet claims(images.begin(), images.end());
  for (const WritableDisk& image : images) {
    const std::size_t server_index = image.identity.find('@');
    if (image.is_written() && !image.is_secondary && image.identity.starts_with(kExportPrefix) &&
        server_index != std::string::npos && image.identity[server_index + 1] != '/') {
      claims.insert({image.identity.substr(0, server_index), true, ImageRole::kAuxiliary});
    }
  }
  return claims;
}

std::vector<DiskSummary> list_disk_summaries(const cluster_pb::VmSpec& spec,
                                             const pugi::xml_document& document) {
  std::vector<DiskSummary> disks;
  for (const pugi::xml_node element : list_disks(document)) {
    DiskSummary disk{.target = sanitize_text(get_attribute(element.child("target"), "dev")),
                     .is_shareable = is_shareable(element),
                     .is_transient = !element.child("transient").empty(),
                     .format = sanitize_text(get_disk_format(element)),
                     .layout = describe_disk_layout(element)};
    for (const pugi::xml_node image : list_chain_images(element)) {
      std::string source = identify_image(image, spec.name(), spec.storage_enforces_epochs());
      if (source.empty()) {
        break;
      }
      disk.chain.push_back(std::move(source));
      disk.is_chain_complete = !image.child("backingStore").empty();
    }
    if (is_writable(element) && !disk.chain.empty()) {
      disks.push_back(std::move(disk));
    }
  }
  return disks;
}

void summarize_disks(const cluster_pb::VmSpec& spec, const std::string& xml,
                     const pugi::xml_document& document, DefinitionSummary& summary) {
  summary.disks = list_disk_summaries(spec, document);
  summary.images = list_disk_images(document, spec.name(), false);
  summary.claims =
      collect_claims(spec.storage_enforces_epochs() ? list_disk_images(document, spec.name(), true)
                                                    : summary.images);
  std::erase_if(summary.images,
                [](const WritableDisk& image) { return image.role == ImageRole::kBacking; });
  for (const WritableDisk& claim : summary.claims) {
    // As in 0.6.0, a protocol that is spelled with character references names no export.
    if (claim.identity.starts_with(kExportPrefix) &&
        claim.identity.find('@') == std::string::npos && xml.find("nbd") != std::string::npos) {
      (claim.is_shareable ? summary.server_exports : summary.shard_exports)
          .push_back(claim.identity.substr(kExportPrefix.size()));
    }
  }
}

std::string describe_refusal(const cluster_pb::VmSpec& spec, const std::string& xml,
                             const pugi::xml_document& document, bool is_well_formed) {
  const DefinitionContext context = get_definition_context(spec);
  if (is_well_formed && document.child("domain") && check_document(xml, document, context)) {
    return {};
  }
  const Result<CheckedDefinition> checked = check_definition(xml, context);
  return checked ? "" : sanitize_text(checked.error().message);
}

}  // namespace

WritableDiskSet DefinitionSummary::collect_writable_disks() const {
  WritableDiskSet disks;
  for (const WritableDisk& claim : claims) {
    if (claim.is_top_image()) {
      disks.insert({claim.identity, claim.is_shareable, ImageRole::kSource, claim.is_secondary});
    }
  }
  return disks;
}

const DiskSummary* DefinitionSummary::find_disk(std::string_view top_image) const {
  const auto disk = std::ranges::find(disks, top_image, &DiskSummary::get_top_image);
  return disk != disks.end() ? &*disk : nullptr;
}

bool is_server_export_claim(const WritableDisk& claim) {
  return claim.is_shareable && !get_shard_export(claim.identity).empty();
}

SummaryPointer summarize_definition(const cluster_pb::VmSpec& spec, const std::string& xml) {
  if (xml.empty()) {
    static const DefinitionSummary stand_in_summary;
    return {SummaryPointer(), &stand_in_summary};
  }
  auto summary = std::make_shared<DefinitionSummary>();
  // Every replica must read as 0.6.0 does: the offers and the pools in the declared encoding, and
  // the rest as UTF-8 up to a null byte. After a syntax error, `document` holds what precedes it.
  pugi::xml_document document;
  pugi::xml_parse_result result = document.load_buffer(xml.data(), xml.size());
  if (result) {
    summary->required_offers = list_required_offers(document);
    summary->pool_needs = list_pool_needs(document, spec.memory_mib());
  }
  if (result.encoding != pugi::encoding_utf8 || xml.find('\0') != std::string::npos) {
    result = document.load_string(xml.c_str());
  }
  if (result) {
    summarize_disks(spec, xml, document, *summary);
    summary->has_state_outside_disks = has_state_outside_disks(document);
  }
  summary->uuid = get_start_uuid(document, spec.name());
  summary->refusal = describe_refusal(spec, xml, document, result);
  summary->backing_offers = list_backing_offers(document);
  summary->has_default_tpm = has_default_tpm(document);
  summary->has_secondary_storage = has_secondary_storage(document);
  summary->storage_profile = derive_storage_profile(
      spec, document, result, summary->has_state_outside_disks || summary->has_secondary_storage);
  return summary;
}

}  // namespace qfence
