#include "core/state/disks/disk_table.h"

#include <algorithm>
#include <bit>

namespace qfence {
namespace {

using cluster_pb::Image;
using cluster_pb::VmDisks;
using Use = DiskTable::Use;
using IndexEntries = std::set<std::pair<std::string, Use>>;

constexpr std::uint64_t kBitsPerWord = 64;

// Two images overlap if a lookup key of one is an index key of the other. The first character
// separates the kinds: 's' is a source, 'k' a storage key, 'a' an alias key, 'c' a container key.
// The index also has 'n' for the name of a released VM.
std::vector<std::string> list_keys(const Image& image, bool is_lookup) {
  const cluster_pb::ResolvedImage& resolved =
      image.has_resolved() ? image.resolved() : image.inspected();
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
  if (is_released_record(disks)) {
    entries.emplace("n" + disks.vm_name(), Use::kFormer);
  }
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

bool is_released_record(const VmDisks& disks) {
  return !disks.disks().empty() &&
         std::ranges::count(disks.images(), Image::FORMER, &Image::role) == disks.images_size();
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
      set_membership(entry.first, entry.second, vm, true);
    }
  }
  for (const auto& [key, use] : obsolete_entries) {
    set_membership(key, use, vm, false);
  }
  records_.assign(vm.get_value(), std::move(disks));
}

void DiskTable::erase_record(VmId vm) {
  for (const auto& [key, use] : collect_index_entries(get_disks(vm))) {
    set_membership(key, use, vm, false);
  }
  records_.erase(vm.get_value());
}

void DiskTable::set_membership(const std::string& key, Use use, VmId vm, bool is_member) {
  Users& users = users_.get_mutable(key);
  const Users::key_type word(use, vm.get_value() / kBitsPerWord);
  const std::uint64_t bit = std::uint64_t{1} << (vm.get_value() % kBitsPerWord);
  users[word] = is_member ? users[word] | bit : users[word] & ~bit;
  if (users[word] == 0) {
    users.erase(word);
  }
  if (users.empty()) {
    users_.erase(key);
  }
}

VmId DiskTable::find_user(const std::string& key, Use use,
                          const std::function<bool(VmId)>& matches) const {
  const Users* users = users_.find(key);
  if (users == nullptr) {
    return {};
  }
  for (auto word = users->lower_bound({use, 0}); word != users->end() && word->first.first == use;
       ++word) {
    for (std::uint64_t bits = word->second; bits != 0; bits &= bits - 1) {
      if (const VmId vm(word->first.second * kBitsPerWord + std::countr_zero(bits)); matches(vm)) {
        return vm;
      }
    }
  }
  return {};
}

VmId DiskTable::find_released_vm(const std::string& name) const {
  return find_user("n" + name, Use::kFormer, [](VmId) { return true; });
}

DiskTable::User DiskTable::find_other_user(VmId vm, const Image& image, Use use,
                                           const std::function<bool(const User&)>& matches) const {
  User user;
  const auto has_matching_image = [&](VmId id) {
    return id != vm && std::ranges::any_of(get_disks(id).images(), [&](const Image& other) {
             user = {id, &other};
             return std::ranges::count(list_uses(other), use) != 0 && have_overlap(image, other) &&
                    (!matches || matches(user));
           });
  };
  for (const std::string& key : list_keys(image, true)) {
    if (find_user(key, use, has_matching_image).is_set()) {
      return user;
    }
  }
  return {};
}

}  // namespace qfence
