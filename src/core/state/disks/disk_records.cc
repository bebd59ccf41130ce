#include "core/state/disks/disk_records.h"

#include <algorithm>
#include <map>

namespace qfence {
namespace {

using cluster_pb::Image;
using cluster_pb::VmDisks;

// Each backup can add one. The labels on the storage still protect those that are forgotten.
constexpr std::ptrdiff_t kMaxFormerImageCount = 64;
constexpr std::size_t kMaxRetiredRecordCount = 65'536;

Image::Role get_record_role(ImageRole role) {
  constexpr std::array kRoles{Image::TOP, Image::TRANSIENT, Image::AUXILIARY, Image::BACKING};
  return kRoles.at(static_cast<std::size_t>(role));
}

// Of several uses of one image, the first in the order of Image::Role counts.
std::map<std::string, WritableDisk> index_images(const DefinitionSummary& summary) {
  std::map<std::string, WritableDisk> images;
  for (const WritableDisk& claim : summary.claims) {
    if (!is_server_export_claim(claim)) {
      WritableDisk& image = images.emplace(claim.identity, claim).first->second;
      image.role = std::min(image.role, claim.role);
    }
  }
  return images;
}

bool is_in_use(const Image& image) {
  return image.role() <= Image::BACKING || image.is_job_target();
}

// libvirt reads the backing image from the header of an image whose XML has no <backingStore>.
bool is_probed_parent(const DefinitionSummary& summary, const std::string& source) {
  return std::ranges::none_of(summary.disks, [&](const DiskSummary& disk) {
    const auto image = std::ranges::find(disk.chain, source);
    return image != disk.chain.end() && (disk.is_chain_complete || image + 1 != disk.chain.end());
  });
}

void unbind_image(Image& image) {
  const bool has_history = image.was_written() || is_superseded(image);
  image.set_role(has_history && !image.is_job_target() ? Image::FORMER : Image::UNNAMED);
  image.clear_is_discovered();
  image.clear_is_pending();
  image.clear_parent_image();
  image.clear_confirmed_generation();
  image.clear_overrides_label();
}

// Returns the top image that replaces that of `disk`, or null if the disk was only removed.
const DiskSummary* find_successor(const VmDisks& disks, const cluster_pb::Disk& disk,
                                  const DefinitionSummary& summary) {
  const DiskSummary* successor = nullptr;
  for (const DiskSummary& candidate : summary.disks) {
    if (!has_top_image(disks, candidate.get_top_image()) &&
        (successor == nullptr || candidate.target == disk.target())) {
      successor = &candidate;
    }
  }
  return successor;
}

// An edit may have given the local image `previous` another name: as the top image of `successor`,
// or as one of its backing images in the same directory.
void presume_local_images(const Image& previous, const DiskSummary& successor, VmDisks& disks) {
  for (const std::string& source : successor.chain) {
    if (!WritableDisk{source}.is_resolvable() ||
        (source != successor.get_top_image() &&
         describe_image_directory(source) != describe_image_directory(previous.source()))) {
      continue;
    }
    if (Image& image = ensure_image(disks, source); !image.has_resolved()) {
      image.set_is_local(true);
      image.set_local_host(previous.local_host());
      image.set_boot_id(previous.boot_id());
    }
  }
}

void supersede_top_images(const DefinitionSummary& summary, VmDisks& disks) {
  for (const cluster_pb::Disk& disk : disks.disks()) {
    Image& image = ensure_image(disks, disk.top_image());
    if (summary.find_disk(image.source()) != nullptr) {
      continue;
    }
    const DiskSummary* successor = find_successor(disks, disk, summary);
    if (image.was_written()) {
      image.set_superseded_generation(disks.generation());
      // An image that was named again, but not opened, still lacks the same writes.
      if (successor != nullptr && !is_superseded(image)) {
        image.set_superseded_by(successor->get_top_image());
      }
    }
    if (successor != nullptr && image.is_local()) {
      presume_local_images(image, *successor, disks);
    }
  }
}

void bind_disks(const DefinitionSummary& summary, VmDisks& disks) {
  if (!std::ranges::is_permutation(disks.disks(), summary.disks, {}, &cluster_pb::Disk::top_image,
                                   &DiskSummary::get_top_image)) {
    disks.set_generation(disks.generation() + 1);
    supersede_top_images(summary, disks);
  }
  disks.clear_disks();
  for (const DiskSummary& named : summary.disks) {
    cluster_pb::Disk& disk = *disks.add_disks();
    disk.set_target(named.target);
    disk.set_top_image(named.get_top_image());
  }
}

void erase_oldest_former_images(VmDisks& disks) {
  auto& images = *disks.mutable_images();
  while (std::ranges::count(images, Image::FORMER, &Image::role) > kMaxFormerImageCount) {
    images.erase(std::ranges::min_element(images, {}, [](const Image& image) {
      return std::pair(image.role() != Image::FORMER, image.superseded_generation());
    }));
  }
}

// Unbinds the images that satisfy `is_unused`, and erases those of them that have no history.
bool drop_images(VmDisks& disks, const auto& is_unused) {
  std::set<std::string> sources;
  for (const Image& image : disks.images()) {
    if (is_unused(image)) {
      sources.insert(image.source());
    }
  }
  for (const std::string& source : sources) {
    unbind_image(ensure_image(disks, source));
  }
  erase_images(disks, [&](const Image& image) {
    return sources.contains(image.source()) && image.role() == Image::UNNAMED &&
           !image.is_job_target();
  });
  return !sources.empty();
}

// Outdates every earlier confirmation of `image`.
void supersede_image(VmDisks& disks, Image& image, const std::string& successor) {
  disks.set_generation(disks.generation() + 1);
  image.set_superseded_by(successor);
  image.set_superseded_generation(disks.generation());
}

void end_image_job(VmDisks& disks, Image& image) {
  // The pending definition must not start on a copy that the guest has not switched to.
  if (image.is_job_target() && image.is_pending() && !disks.disks().empty()) {
    supersede_image(disks, image, disks.disks(0).top_image());
  }
  image.clear_is_job_target();
}

// The image has new content, so another VM's history of it is obsolete.
void forget_other_histories(DiskTable& table, VmId vm, const Image& image) {
  const auto is_former = [](const DiskTable::User& user) {
    return user.image->role() == Image::FORMER;
  };
  for (DiskTable::User user;
       (user = table.find_other_user(vm, image, DiskTable::Use::kFormer, is_former)).image;) {
    VmDisks other = table.get_disks(user.vm);
    erase_images(other, [&](const Image& old) { return old.source() == user.image->source(); });
    table.insert_record(std::move(other));
  }
}

void mark_written(DiskTable& table, VmDisks& disks) {
  for (Image& image : *disks.mutable_images()) {
    if (image.is_pending()) {
      continue;
    }
    image.clear_confirmed_generation();
    image.clear_overrides_label();
    if (image.role() == Image::TOP) {
      image.set_was_written(true);
      image.clear_superseded_by();
      image.clear_superseded_generation();
      forget_other_histories(table, VmId(disks.vm()), image);
    }
  }
  drop_images(disks, [](const Image& image) {
    return image.role() == Image::UNNAMED && !image.is_job_target();
  });
  // A top image may be a former one under another name.
  erase_images(disks, [&](const Image& image) {
    return image.role() == Image::FORMER &&
           std::ranges::any_of(disks.disks(), [&](const cluster_pb::Disk& disk) {
             return have_overlap(image, *find_image(disks, disk.top_image()));
           });
  });
}

}  // namespace

void bind_definitions(const VmDefinitions& definitions, VmDisks& disks) {
  const DefinitionSummary& current = *definitions.current.summary;
  const std::map<std::string, WritableDisk> current_images = index_images(current);
  std::map<std::string, WritableDisk> images = current_images;
  images.merge(index_images(*definitions.latest.summary));
  const std::string previous_top = disks.disks().empty() ? "" : disks.disks(0).top_image();
  bind_disks(current, disks);
  for (const auto& [source, named] : images) {
    Image& image = ensure_image(disks, source);
    const bool is_pending = !current_images.contains(source);
    if (is_pending && image.is_discovered()) {
      continue;
    }
    // It was the target of a <mirror>, and is complete only if the guest has switched to it.
    if (image.role() == Image::AUXILIARY && !image.is_discovered() && !image.is_pending() &&
        named.role == ImageRole::kSource && !previous_top.empty()) {
      supersede_image(disks, image, previous_top);
    }
    image.set_role(get_record_role(named.role));
    image.set_is_shareable(named.is_shareable);
    image.set_is_pending(is_pending);
    image.set_is_job_target(image.is_job_target() && (is_pending || image.role() != Image::TOP));
    image.clear_is_discovered();
    image.clear_parent_image();
  }
  for (const DiskSummary& disk : current.disks) {
    for (std::size_t index = 1; index < disk.chain.size(); ++index) {
      ensure_image(disks, disk.chain[index]).set_parent_image(disk.chain[index - 1]);
    }
  }
  // A backing image stays in use if the definition merely omits it.
  for (Image& image : *disks.mutable_images()) {
    if (!current_images.contains(image.source()) && !image.parent_image().empty()) {
      image.set_is_discovered(image.role() != Image::BACKING ||
                              is_probed_parent(current, image.parent_image()));
    }
  }
  drop_images(disks, [&](const Image& image) {
    return image.role() <= Image::BACKING && !image.is_discovered() &&
           !images.contains(image.source());
  });
  erase_orphaned_images(disks);
  erase_oldest_former_images(disks);
}

void erase_orphaned_images(VmDisks& disks) {
  const auto is_orphaned = [&](const Image& image) {
    const Image* parent = find_image(disks, image.parent_image());
    return image.is_discovered() && (parent == nullptr || !is_in_use(*parent));
  };
  while (drop_images(disks, is_orphaned)) {
  }
}

bool release_images(VmDisks& disks, const std::set<std::string>& sources) {
  std::set<std::string> released_sources;
  for (Image& image : *disks.mutable_images()) {
    if (image.is_job_target() && sources.contains(image.source())) {
      released_sources.insert(image.source());
      end_image_job(disks, image);
    }
  }
  drop_images(disks, [&](const Image& image) {
    return image.role() == Image::UNNAMED && released_sources.contains(image.source());
  });
  erase_orphaned_images(disks);
  return !released_sources.empty();
}

void update_disk_records(StateData& data, const Vm& vm, const DiskEvents& events) {
  const VmDefinitions& definitions = data.definition_index.get_definitions(vm.id);
  const VmDisks& stored = data.disk_table.get_disks(vm.id);
  if (events == DiskEvents() || (!definitions.has_libvirt_xml() && stored.vm() == 0)) {
    return;
  }
  VmDisks disks = stored;
  // Plain libvirt may have switched the disks of a domain that returns.
  if (const VmId released_id = data.disk_table.find_released_vm(vm.get_name());
      stored.vm() == 0 && released_id.is_set() && vm.origin == InstanceOrigin::kAdoption) {
    disks = data.disk_table.get_disks(released_id);
    data.disk_table.erase_record(released_id);
  }
  disks.set_vm(vm.id.get_value());
  disks.set_vm_name(vm.get_name());
  if (events.has_followed_guest) {
    mark_written(data.disk_table, disks);
  }
  if (events.has_instance_ended) {
    disks.clear_problem();
    for (Image& image : *disks.mutable_images()) {
      end_image_job(disks, image);
    }
    erase_orphaned_images(disks);
  }
  if (events.has_new_definition) {
    bind_definitions(definitions, disks);
  }
  if (events.has_followed_guest || events.has_begun_running) {
    mark_written(data.disk_table, disks);
  }
  data.disk_table.insert_record(std::move(disks));
}

void store_retired_disks(StateData& data, VmDisks disks, bool is_released) {
  DiskTable& table = data.disk_table;
  if (!is_released) {
    disks.clear_disks();
  }
  disks.clear_problem();
  erase_images(disks, [&](const Image& image) {
    return !is_superseded(image) && !has_top_image(disks, image.source());
  });
  for (Image& image : *disks.mutable_images()) {
    image.clear_is_job_target();
    unbind_image(image);
    image.set_role(Image::FORMER);
  }
  if (disks.images().empty()) {
    table.erase_record(VmId(disks.vm()));
    return;
  }
  table.insert_record(std::move(disks));
  if (table.get_records().size() <= data.vms.size() + kMaxRetiredRecordCount) {
    return;
  }
  std::vector<VmId> ids;
  for (const VmDisks& record : table.get_records()) {
    if (ids.size() < kMaxRetiredRecordCount / 8 && data.vms.find(record.vm()) == nullptr) {
      ids.emplace_back(record.vm());
    }
  }
  std::ranges::for_each(ids, std::bind_front(&DiskTable::erase_record, &table));
}

std::string_view find_disk_violation(const ClusterState& state, const Vm& vm) {
  const VmDisks& disks = state.get_data().disk_table.get_disks(vm.id);
  const DefinitionSummary& summary = state.get_data().definition_index.get_current_summary(vm.id);
  if (!state.has_feature_version(3)) {
    return {};
  }
  for (const cluster_pb::Disk& disk : disks.disks()) {
    const Image* image = find_image(disks, disk.top_image());
    if (image == nullptr || image->role() > Image::TRANSIENT || image->is_pending()) {
      return "a disk's top image is not assigned to it";
    }
    if (vm.state == VmState::kRunning && image->role() == Image::TOP &&
        (is_superseded(*image) || !image->was_written())) {
      return "it runs on an image that is not recorded as current";
    }
  }
  if (!std::ranges::equal(disks.disks(), summary.disks, {}, &cluster_pb::Disk::top_image,
                          &DiskSummary::get_top_image)) {
    return "its definition has other top images than its record";
  }
  if (!vm.host.is_set() && std::ranges::any_of(disks.images(), [](const Image& image) {
        return image.is_job_target() || image.is_pending();
      })) {
    return "it has images of an instance, but no instance";
  }
  return {};
}

}  // namespace qfence
