#include "libvirt/devices/snapshot_metadata.h"

#include <zstd.h>

#include <cstdlib>

#include "core/agent/supervisor.pb.h"

namespace qfence {
namespace {

using supervisor_pb::SnapshotMetadata;
using Snapshot = std::unique_ptr<virDomainSnapshot, decltype(&virDomainSnapshotFree)>;
using Checkpoint = std::unique_ptr<virDomainCheckpoint, decltype(&virDomainCheckpointFree)>;

constexpr std::size_t kMaxCompressedBytes = 32 << 10;
constexpr std::size_t kMaxMetadataBytes = 64 << 20;

// Owns the result of a function that lists objects, each parent before its children.
template <typename Handle>
Result<std::vector<Handle>> list_objects(const LibvirtDomain& domain, const auto& list,
                                         unsigned int flags,
                                         typename Handle::deleter_type release) {
  typename Handle::pointer* objects = nullptr;
  const int count = list(domain.get(), &objects, flags);
  QFENCE_RETURN_IF_ERROR(check_call(count, "list the snapshots and checkpoints"));
  std::vector<Handle> handles;
  handles.reserve(count);
  for (int index = 0; index < count; ++index) {
    handles.emplace_back(objects[index], release);
  }
  std::free(static_cast<void*>(objects));
  return handles;
}

Result<std::vector<Snapshot>> list_snapshots(const LibvirtDomain& domain, unsigned int flags) {
  return list_objects<Snapshot>(domain, virDomainListAllSnapshots, flags, virDomainSnapshotFree);
}

// Takes ownership of `xml`.
Status add_entry(SnapshotMetadata::Entry& entry, const char* name, char* xml) {
  if (xml == nullptr) {
    return make_libvirt_error(fmt::format("read the metadata of '{}'", name));
  }
  entry.set_name(name);
  entry.set_xml(xml);
  std::free(xml);
  return {};
}

Result<std::string> compress_metadata(const SnapshotMetadata& metadata) {
  const std::string bytes = metadata.SerializeAsString();
  std::string frame(kMaxCompressedBytes, '\0');
  const std::size_t size = bytes.empty() ? 0
                                         : ZSTD_compress(frame.data(), frame.size(), bytes.data(),
                                                         bytes.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(size) != 0 || bytes.size() > kMaxMetadataBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the metadata of its {} snapshots and {} checkpoints exceeds {} KiB after "
                      "compression, so the latest ones do not follow the VM; delete some",
                      metadata.snapshots_size(), metadata.checkpoints_size(),
                      kMaxCompressedBytes >> 10U);
  }
  return frame.substr(0, size);
}

SnapshotMetadata decompress_metadata(const std::string& frame) {
  const std::size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  std::string bytes(size <= kMaxMetadataBytes ? size : 0, '\0');
  SnapshotMetadata metadata;
  if (ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) == size) {
    metadata.ParseFromString(bytes);
  }
  return metadata;
}

// A refusal is final, unlike a lost connection.
Status check_definition(bool is_defined) {
  const Status status = is_defined ? Status() : make_libvirt_error("restore a snapshot's metadata");
  return status || status.error().code == ErrorCode::kUnknownOutcome ? status : Status();
}

}  // namespace

Result<std::string> read_snapshot_metadata(const LibvirtDomain& domain) {
  const auto snapshots = list_snapshots(domain, VIR_DOMAIN_SNAPSHOT_LIST_TOPOLOGICAL);
  QFENCE_RETURN_IF_ERROR(snapshots);
  const auto checkpoints =
      list_objects<Checkpoint>(domain, virDomainListAllCheckpoints,
                               VIR_DOMAIN_CHECKPOINT_LIST_TOPOLOGICAL, virDomainCheckpointFree);
  QFENCE_RETURN_IF_ERROR(checkpoints);
  SnapshotMetadata metadata;
  for (const Snapshot& snapshot : *snapshots) {
    SnapshotMetadata::Entry& entry = *metadata.add_snapshots();
    QFENCE_RETURN_IF_ERROR(
        add_entry(entry, virDomainSnapshotGetName(snapshot.get()),
                  virDomainSnapshotGetXMLDesc(snapshot.get(), VIR_DOMAIN_SNAPSHOT_XML_SECURE)));
    entry.set_is_current(virDomainSnapshotIsCurrent(snapshot.get(), 0) == 1);
  }
  for (const Checkpoint& checkpoint : *checkpoints) {
    QFENCE_RETURN_IF_ERROR(add_entry(
        *metadata.add_checkpoints(), virDomainCheckpointGetName(checkpoint.get()),
        virDomainCheckpointGetXMLDesc(checkpoint.get(), VIR_DOMAIN_CHECKPOINT_XML_NO_DOMAIN)));
  }
  if (virDomainIsActive(domain.get()) != 1) {
    return make_error(ErrorCode::kNotFound, "the domain has ended");
  }
  return compress_metadata(metadata);
}

// libvirt verifies a checkpoint's bitmaps when a backup uses them.
Status restore_snapshot_metadata(const std::string& metadata, const LibvirtDomain& domain) {
  const SnapshotMetadata entries = decompress_metadata(metadata);
  for (const SnapshotMetadata::Entry& entry : entries.checkpoints()) {
    Checkpoint checkpoint(virDomainCheckpointLookupByName(domain.get(), entry.name().c_str(), 0),
                          virDomainCheckpointFree);
    if (!checkpoint) {
      checkpoint.reset(virDomainCheckpointCreateXML(domain.get(), entry.xml().c_str(),
                                                    VIR_DOMAIN_CHECKPOINT_CREATE_REDEFINE));
    }
    QFENCE_RETURN_IF_ERROR(check_definition(checkpoint != nullptr));
  }
  for (const SnapshotMetadata::Entry& entry : entries.snapshots()) {
    Snapshot snapshot(virDomainSnapshotLookupByName(domain.get(), entry.name().c_str(), 0),
                      virDomainSnapshotFree);
    if (!snapshot) {
      snapshot.reset(virDomainSnapshotCreateXML(
          domain.get(), entry.xml().c_str(),
          VIR_DOMAIN_SNAPSHOT_CREATE_REDEFINE |
              (entry.is_current() ? VIR_DOMAIN_SNAPSHOT_CREATE_CURRENT : 0)));
    }
    QFENCE_RETURN_IF_ERROR(check_definition(snapshot != nullptr));
  }
  return {};
}

Status remove_snapshot_metadata(const LibvirtDomain& domain, const std::string& stored_metadata) {
  const auto roots = list_snapshots(domain, VIR_DOMAIN_SNAPSHOT_LIST_ROOTS);
  QFENCE_RETURN_IF_ERROR(roots);
  if (roots->empty()) {
    return {};
  }
  const Result<std::string> metadata = read_snapshot_metadata(domain);
  QFENCE_RETURN_IF_ERROR(metadata);
  if (*metadata != stored_metadata) {
    return make_error(ErrorCode::kConflict, "the cluster has not stored its snapshots' metadata");
  }
  for (const Snapshot& root : *roots) {
    QFENCE_RETURN_IF_ERROR(check_call(
        virDomainSnapshotDelete(root.get(), VIR_DOMAIN_SNAPSHOT_DELETE_CHILDREN |
                                                VIR_DOMAIN_SNAPSHOT_DELETE_METADATA_ONLY),
        "remove a snapshot's metadata"));
  }
  return {};
}

}  // namespace qfence
