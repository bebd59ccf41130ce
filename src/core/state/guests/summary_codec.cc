#include "core/state/guests/summary_codec.h"

#include <boost/pfr/tuple_size.hpp>

#include "core/state/record_fields.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

// A replica would lose a field that is not stored. Add it below, and raise kSummaryParserVersion.
static_assert(boost::pfr::tuple_size_v<DefinitionSummary> == 15);
static_assert(boost::pfr::tuple_size_v<DiskSummary> == 7);
static_assert(boost::pfr::tuple_size_v<WritableDisk> == 4);
static_assert(boost::pfr::tuple_size_v<BackingOffer> == 2);
static_assert(boost::pfr::tuple_size_v<StorageProfile> == 6);

QFENCE_DEFINE_FIELDS(DefinitionSummary, cluster_pb::StoredSummary, parser_version, uuid, refusal,
                     has_state_outside_disks, has_default_tpm, has_secondary_storage);
QFENCE_DEFINE_FIELDS(DiskSummary, cluster_pb::StoredDiskSummary, target, is_chain_complete,
                     is_shareable, is_transient, format, layout);
QFENCE_DEFINE_FIELDS(WritableDisk, cluster_pb::StoredWritableDisk, identity, is_shareable, role,
                     is_secondary);
QFENCE_DEFINE_FIELDS(BackingOffer, cluster_pb::StoredBackingOffer, image, offer);
QFENCE_DEFINE_FIELDS(StorageProfile, cluster_pb::StoredStorageProfile, uses_shards,
                     uses_other_disks, gap, nvram_image);

using StoredTexts = google::protobuf::RepeatedPtrField<std::string>;

void encode_texts(const std::vector<std::string>& texts, StoredTexts& stored) {
  for (const std::string& text : texts) {
    *stored.Add() = text;
  }
}

std::vector<std::string> decode_texts(const StoredTexts& stored) {
  return {stored.begin(), stored.end()};
}

Status decode_images(const google::protobuf::RepeatedPtrField<cluster_pb::StoredWritableDisk>& list,
                     auto& images) {
  for (const cluster_pb::StoredWritableDisk& stored : list) {
    QFENCE_RETURN_IF_ERROR(validate_range("image role", stored.role(), 0,
                                          static_cast<std::uint64_t>(ImageRole::kBacking)));
    WritableDisk image;
    decode_fields(stored, image);
    images.insert(images.end(), std::move(image));
  }
  return {};
}

}  // namespace

void encode_summary(const DefinitionSummary& summary, cluster_pb::StoredSummary& stored) {
  encode_fields(summary, stored);
  encode_texts(summary.required_offers, *stored.mutable_required_offers());
  encode_texts(summary.shard_exports, *stored.mutable_shard_exports());
  encode_texts(summary.server_exports, *stored.mutable_server_exports());
  for (const BackingOffer& offer : summary.backing_offers) {
    encode_fields(offer, *stored.add_backing_offers());
  }
  for (const auto& [pool, amount] : summary.pool_needs) {
    cluster_pb::StoredPoolNeed& need = *stored.add_pool_needs();
    need.set_pool(pool);
    need.set_amount(amount);
  }
  for (const WritableDisk& claim : summary.claims) {
    encode_fields(claim, *stored.add_claims());
  }
  for (const WritableDisk& image : summary.images) {
    encode_fields(image, *stored.add_images());
  }
  for (const DiskSummary& disk : summary.disks) {
    cluster_pb::StoredDiskSummary& stored_disk = *stored.add_disks();
    encode_fields(disk, stored_disk);
    encode_texts(disk.chain, *stored_disk.mutable_chain());
  }
  cluster_pb::StoredStorageProfile& profile = *stored.mutable_storage_profile();
  encode_fields(summary.storage_profile, profile);
  encode_texts(summary.storage_profile.named_servers, *profile.mutable_named_servers());
  encode_texts(summary.storage_profile.backing_images, *profile.mutable_backing_images());
}

Result<SummaryPointer> decode_summary(const cluster_pb::StoredSummary& stored) {
  auto summary = std::make_shared<DefinitionSummary>();
  decode_fields(stored, *summary);
  summary->required_offers = decode_texts(stored.required_offers());
  summary->shard_exports = decode_texts(stored.shard_exports());
  summary->server_exports = decode_texts(stored.server_exports());
  for (const cluster_pb::StoredBackingOffer& offer : stored.backing_offers()) {
    decode_fields(offer, summary->backing_offers.emplace_back());
  }
  for (const cluster_pb::StoredPoolNeed& need : stored.pool_needs()) {
    summary->pool_needs[need.pool()] = need.amount();
  }
  QFENCE_RETURN_IF_ERROR(decode_images(stored.claims(), summary->claims));
  QFENCE_RETURN_IF_ERROR(decode_images(stored.images(), summary->images));
  summary->disks.reserve(stored.disks_size());
  for (const cluster_pb::StoredDiskSummary& stored_disk : stored.disks()) {
    QFENCE_RETURN_IF_ERROR(validate_range("chain length", stored_disk.chain_size(), 1, INT32_MAX));
    DiskSummary& disk = summary->disks.emplace_back();
    decode_fields(stored_disk, disk);
    disk.chain = decode_texts(stored_disk.chain());
  }
  const cluster_pb::StoredStorageProfile& profile = stored.storage_profile();
  QFENCE_RETURN_IF_ERROR(
      validate_range("gap", profile.gap(), 0, static_cast<std::uint64_t>(FenceGap::kNoDisk)));
  decode_fields(profile, summary->storage_profile);
  summary->storage_profile.named_servers = decode_texts(profile.named_servers());
  summary->storage_profile.backing_images = decode_texts(profile.backing_images());
  return summary;
}

}  // namespace qfence
