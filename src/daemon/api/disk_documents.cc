#include "daemon/api/disk_documents.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "core/state/guests/block_service_disks.h"
#include "core/state/migration/version_3.h"
#include "daemon/api/json_values.h"

namespace qfence {
namespace {

using cluster_pb::Image;
using cluster_pb::VmDisks;

constexpr std::size_t kMaxSourceLength = 4096;

// A stand-in VM has no stored record, and neither has any VM during an upgrade.
VmDisks get_visible_disks(const ClusterState& state, VmId id) {
  const VmDisks& stored = state.get_data().disk_table.get_disks(id);
  const Vm* vm = state.find_vm(id);
  if (vm == nullptr || stored.vm() != 0) {
    return stored;
  }
  VmDisks disks = derive_disks(state, *vm, false);
  if (vm->spec->libvirt_xml().empty()) {
    ensure_image(disks, std::string(kExportPrefix) + vm->get_name()).set_role(Image::TOP);
  }
  return disks;
}

bool is_former(const Image& image) {
  return image.role() > Image::BACKING && !image.is_job_target();
}

const char* get_role_name(const Image& image) {
  constexpr std::array kNames{"top", "transient", "auxiliary", "backing"};
  if (image.role() <= Image::BACKING) {
    return kNames.at(image.role());
  }
  return image.is_job_target() ? "job_target" : "former";
}

// Returns the disk whose chain has `image`, or null.
const cluster_pb::Disk* find_owning_disk(const VmDisks& disks, const Image* image) {
  for (int depth = 0; image != nullptr && depth < disks.images_size(); ++depth) {
    const auto disk =
        std::ranges::find(disks.disks(), image->source(), &cluster_pb::Disk::top_image);
    if (disk != disks.disks().end()) {
      return &*disk;
    }
    image = find_image(disks, image->parent_image());
  }
  return nullptr;
}

Json encode_source(const std::string& source) {
  return encode_text(sanitize_text(source, kMaxSourceLength));
}

}  // namespace

void append_image_rows(const ClusterState& state, VmId vm, bool includes_former,
                       std::vector<ImageRow>& rows) {
  const VmDisks disks = get_visible_disks(state, vm);
  for (int index = 0; index < disks.images_size(); ++index) {
    if (includes_former || !is_former(disks.images(index))) {
      rows.push_back({vm, index});
    }
  }
}

std::uint64_t get_page_key(const ImageRow& row) {
  return (row.vm.get_value() << 16U) + static_cast<std::uint64_t>(row.image_index);
}

Json encode_image_row(const ClusterState& state, const ImageRow& row) {
  const VmDisks disks = get_visible_disks(state, row.vm);
  const Image& image = disks.images(row.image_index);
  const cluster_pb::Disk* disk = find_owning_disk(disks, &image);
  const DiskSummary* summary =
      state.get_data().definition_index.get_current_summary(row.vm).find_disk(image.source());
  const Host* host = state.find_host(HostId(image.local_host()));
  return Json{
      {"vm", disks.vm_name()},
      {"vm_removed", state.find_vm(row.vm) == nullptr},
      {"target", encode_text(disk != nullptr ? disk->target() : "")},
      {"role", get_role_name(image)},
      {"source", encode_source(image.source())},
      {"format", encode_source(summary != nullptr ? summary->format : image.resolved().format())},
      {"storage_key", encode_source(image.resolved().storage_key())},
      {"shareable", image.is_shareable()},
      {"pending", image.is_pending()},
      {"local", is_pinning(image)},
      {"local_host", encode_text(host != nullptr && is_pinning(image) ? host->get_name() : "")},
      {"superseded_by", encode_source(image.superseded_by())}};
}

}  // namespace qfence
