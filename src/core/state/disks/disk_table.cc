#include "core/state/disks/disk_table.h"

#include <algorithm>

namespace qfence {
namespace {

using cluster_pb::Image;
using cluster_pb::VmDisks;
using Use = DiskTable::Use;
using IndexEntries = std::set<std::pair<std::string, Use>>;

// Two images overlap if a lookup key of one is an index key of the other. The first character
// separates the kinds: 's' is a source, 'k' a storage key, 'a' an alias key, 'c' a container key.
std::vector<std::string> list_keys(const Image& image, bool is_lookup) {
  const cluster_pb::ResolvedImage& resolved = image.resolved();
  std::vector keys{"s" + image.source()};
  if (!resolved.storage_key().empty()) {
    keys.push_back("k" + resolved.storage_key());
    if (is_lookup) {
      keys.push_back("c" + resolved.storage_key());
    }
  }
  for (const std::string& key : resolved.alias_keys()) {
    keys.push_back("a" + key);
  }
  for (const std::string& key : resolved.container_keys()) {
    keys.push_back((is_lookup ? "k" : "c") + key);
  }
  return keys;
}

std::vector<Use> list_uses(const Image& image) {
  std::vector<Use> uses;
  if (is_written(image)) {
    uses.push_back(image.is_shareable() ? Use::kShared : Use::kExclusive);
  } else if (image.role() == Image::TRANSIENT || image.role() == Image::BACKING) {
    uses.push_back(Use::kRead);
  }
  if (image.role() == Image::FORMER || is_superseded(image)) {
    uses.push_back(Use::kFormer);
  }
  return uses;
}

IndexEntries collect_index_entries(const VmDisks& disks) {
  IndexEntries entries;
  for (const Image& image : disks.images()) {
    for (const std::string& key : list_keys(image, false)) {
      for (const Use use : list_uses(image)) {
        entries.emplace(key, use);
      }
    }
  }
  return entries;
}

}  // namespace

const Image* find_image(const VmDisks& disks, std::string_view source) {
  const auto image = std::ranges::find(disks.images(), source, &Image::source);
  return image != disks.images().end() ? &*image : nullptr;
}

bool has_top_image(const VmDisks& disks, std::string_view source) {
  return std::ranges::count(disks.disks(), source, &cluster_pb::Disk::top_image) != 0;
}

Image& ensure_image(VmDisks& disks, const std::string& source) {
  const auto stored = std::ranges::find(*disks.mutable_images(), source, &Image::source);
  if (stored != disks.mutable_images()->end()) {
    return *stored;
  }
  Image& image = *disks.add_images();
  image.set_source(source);
  image.set_role(Image::UNNAMED);
  return image;
}

void erase_images(VmDisks& disks, const std::function<bool(const Image&)>& is_erased) {
  for (int index = disks.images_size() - 1; index >= 0; --index) {
    if (is_erased(disks.images(index))) {
      disks.mutable_images()->DeleteSubrange(index, 1);
    }
  }
}

// Each host can have UEFI variables of its own.
bool is_pinning(const Image& image) {
  return image.is_local() && image.role() <= Image::BACKING &&
         (image.role() != Image::AUXILIARY || image.is_discovered());
}

bool is_written(const Image& image) {
  return image.role() == Image::TOP || image.role() == Image::AUXILIARY || image.is_job_target();
}

bool have_overlap(const Image& first, const Image& second) {
  const std::vector<std::string> keys = list_keys(first, true);
  return std::ranges::find_first_of(keys, list_keys(second, false)) != keys.end();
}

const VmDisks& DiskTable::get_disks(VmId vm) const {
  const VmDisks* disks = records_.find(vm.get_value());
  return disks != nullptr ? *disks : VmDisks::default_instance();
}

void DiskTable::insert_record(VmDisks disks) {
  const VmId vm(disks.vm());
  IndexEntries obsolete_entries = collect_index_entries(get_disks(vm));
  for (const auto& entry : collect_index_entries(disks)) {
    if (obsolete_entries.erase(entry) == 0) {
      users_.get_mutable(entry.first).get_mutable().emplace(entry.second, vm);
    }
  }
  for (const auto& [key, use] : obsolete_entries) {
    Users& users = users_.get_mutable(key).get_mutable();
    users.erase({use, vm});
    if (users.empty()) {
      users_.erase(key);
    }
  }
  records_.get_mutable(vm.get_value()) = std::move(disks);
}

void DiskTable::erase_record(VmId vm) {
  if (records_.find(vm.get_value()) != nullptr) {
    VmDisks empty_record;
    empty_record.set_vm(vm.get_value());
    insert_record(std::move(empty_record));
    records_.erase(vm.get_value());
  }
}

DiskTable::User DiskTable::find_other_user(VmId vm, const Image& image, Use use,
                                           const std::function<bool(const User&)>& matches) const {
  for (const std::string& key : list_keys(image, true)) {
    const CopyOnWrite<Users>* users = users_.find(key);
    if (users == nullptr) {
      continue;
    }
    for (auto entry = (*users)->lower_bound({use, VmId()});
         entry != (*users)->end() && entry->first == use; ++entry) {
      for (const Image& other : get_disks(entry->second).images()) {
        if (const User user{entry->second, &other};
            user.vm != vm && std::ranges::count(list_uses(other), use) != 0 &&
            have_overlap(image, other) && (!matches || matches(user))) {
          return user;
        }
      }
    }
  }
  return {};
}

}  // namespace qfence
