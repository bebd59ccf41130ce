#include "libvirt/probes/offer_probes.h"

#include <fmt/format.h>
#include <mntent.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <pugixml.hpp>
#include <set>
#include <sstream>

#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/host_offers.h"
#include "formats/domain_xml/resource_pools.h"

namespace qfence {
namespace {

using MountTypes = std::map<std::filesystem::path, std::string>;

template <typename Value>
Value read_first_value(const std::filesystem::path& path) {
  Value value{};
  std::ifstream(path) >> value;
  return value;
}

MountTypes read_mount_types() {
  MountTypes types;
  if (FILE* table = ::setmntent("/proc/self/mounts", "r")) {
    while (const mntent* mount = ::getmntent(table)) {
      types[mount->mnt_dir] = mount->mnt_type;
    }
    ::endmntent(table);
  }
  return types;
}

// Performs no I/O, so thousands of directories put no load on a file server, and cannot hang.
bool is_on_local_mount(const MountTypes& mounts, std::filesystem::path path) {
  static const std::set<std::string> local_types = {"btrfs",   "ext2",  "ext3", "ext4", "f2fs",
                                                    "overlay", "tmpfs", "xfs",  "zfs"};
  while (!mounts.contains(path) && path.has_relative_path()) {
    path = path.parent_path();
  }
  return mounts.contains(path) && local_types.contains(mounts.at(path));
}

bool contains_path(const std::filesystem::path& directory, const std::filesystem::path& path) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

// Whether no local file system holds `directory` or is mounted below it. Performs no I/O.
bool is_shared_tree(const MountTypes& mounts, const std::filesystem::path& directory) {
  for (auto mount = mounts.lower_bound(directory);
       mount != mounts.end() && contains_path(directory, mount->first); ++mount) {
    if (is_on_local_mount(mounts, mount->first)) {
      return false;
    }
  }
  return directory.has_relative_path() && !is_on_local_mount(mounts, directory);
}

// Needs no query, so it also covers the directories of VMs that are added later.
std::set<std::string> list_shared_mounts(const MountTypes& mounts) {
  static const std::set<std::filesystem::path> system_directories = {"dev", "proc", "run", "sys"};
  std::set<std::string> paths;
  for (const auto& [path, type] : mounts) {
    if (is_shared_tree(mounts, path) &&
        !system_directories.contains(*path.relative_path().begin())) {
      paths.insert(path);
    }
  }
  return paths;
}

// The highest ancestor of the shared `directory` that is shared as a whole. If a local file system
// is mounted below `directory`, the result names only that one directory.
std::filesystem::path find_shared_root(const MountTypes& mounts, std::filesystem::path directory) {
  const auto resolve_path = [&](const std::filesystem::path& path) {
    std::error_code error;
    return is_on_local_mount(mounts, path) ? std::filesystem::weakly_canonical(path, error) : path;
  };
  if (!is_shared_tree(mounts, resolve_path(directory))) {
    return directory.concat(kSingleDirectorySuffix);
  }
  while (is_shared_tree(mounts, resolve_path(directory.parent_path()))) {
    directory = directory.parent_path();
  }
  return directory;
}

bool is_path_absent(const std::filesystem::path& path) {
  std::error_code error;
  return !std::filesystem::exists(path, error) && !error;
}

// Returns the prefix of the answer, or an empty string for a directory on shared storage.
std::string_view probe_directory(const MountTypes& mounts, const std::filesystem::path& path) {
  std::error_code error;
  if (!is_on_local_mount(mounts, path) ||
      !is_on_local_mount(mounts, std::filesystem::weakly_canonical(path, error))) {
    return {};
  }
  // A mount point without its file system is empty.
  return is_path_absent(path) || std::filesystem::is_empty(path, error) ? kMissingOfferPrefix
                                                                        : kLocalOfferPrefix;
}

// The entry which says that the optional disk `name` is no local file, or an empty string.
std::string probe_optional_file(const MountTypes& mounts, const std::string& name) {
  const std::filesystem::path file = name.substr(kOptionalFilePrefix.size());
  if (probe_directory(mounts, file.parent_path()).empty()) {
    if (std::string root = find_shared_root(mounts, file.parent_path());
        !root.ends_with(kSingleDirectorySuffix)) {
      return root;
    }
  } else if (!is_path_absent(file)) {
    return {};
  }
  return name + std::string(kSingleDirectorySuffix);
}

// `id` is "VENDOR:PRODUCT", as lsusb prints it.
bool lacks_usb_device(const std::string& id) {
  std::error_code error;
  for (const auto& device : std::filesystem::directory_iterator("/sys/bus/usb/devices", error)) {
    if (id == read_first_value<std::string>(device.path() / "idVendor") + ":" +
                  read_first_value<std::string>(device.path() / "idProduct")) {
      return false;
    }
  }
  return true;
}

// `need` is "MODEL for DOMAIN_TYPE", then "unchecked" or each +REQUIRED and -DISABLED feature.
bool lacks_cpu_model(virConnect* connection, const std::string& need) {
  std::istringstream words(need);
  std::string model;
  std::string word;
  std::string type;
  words >> model >> word >> type;
  const std::unique_ptr<char, decltype(&std::free)> xml(
      virConnectGetDomainCapabilities(connection, nullptr, nullptr, nullptr, type.c_str(), 0),
      std::free);
  pugi::xml_document capabilities;
  capabilities.load_string(xml ? xml.get() : "");
  const pugi::xml_node models = capabilities.select_node("/*/cpu/mode[@name='custom']").node();
  const pugi::xml_node known =
      models.find_child([&](pugi::xml_node node) { return model == node.child_value(); });
  if (!known) {
    return !models.child("model").empty();
  }
  pugi::xml_document document;
  pugi::xml_node cpu = document.append_child("cpu");
  cpu.append_child("model").text() = model.c_str();
  bool has_required_feature = false;
  while (words >> word && word != "unchecked") {
    has_required_feature |= word[0] == '+';
    const pugi::xml_node feature = cpu.append_child("feature");
    set_attribute(feature, "policy", word[0] == '+' ? "require" : "disable");
    set_attribute(feature, "name", word.substr(1));
  }
  // libvirt's definition of a model can have features that QEMU's lacks, so QEMU's verdict wins.
  return word != "unchecked" && (has_required_feature || get_attribute(known, "usable") == "no") &&
         virConnectCompareHypervisorCPU(connection, nullptr, nullptr, nullptr, type.c_str(),
                                        format_node(cpu).c_str(),
                                        0) == VIR_CPU_COMPARE_INCOMPATIBLE;
}

}  // namespace

void print_memory_pools(std::uint64_t reserved_memory_mib) {
  std::ifstream statistics("/proc/meminfo");
  for (std::string word; statistics >> word && word != "Hugepagesize:";) {
  }
  std::uint64_t default_page_kib = 0;
  statistics >> default_page_kib;
  fmt::print("{} {}\n", offer_kind::kPageSize, default_page_kib);
  std::uint64_t persistent_mib = 0;
  std::error_code error;
  for (const auto& pool : std::filesystem::directory_iterator("/sys/kernel/mm/hugepages", error)) {
    const std::string name = pool.path().filename();  // "hugepages-2048kB"
    const std::uint64_t page_kib = std::stoull(name.substr(name.find('-') + 1));
    const auto read_mib = [&](const char* file_name) {
      return read_first_value<std::uint64_t>(pool.path() / file_name) * page_kib / 1024;
    };
    // nr_hugepages includes the surplus pages, which come and go with their users.
    const std::uint64_t total_mib = read_mib("nr_hugepages");
    const std::uint64_t mib = total_mib - std::min(total_mib, read_mib("surplus_hugepages"));
    persistent_mib += mib;
    fmt::print("{} {} {}\n", offer_kind::kCapacity, format_page_pool(page_kib),
               std::min<std::uint64_t>(mib + read_mib("nr_overcommit_hugepages"), kUnlimitedPool));
  }
  if (const std::uint64_t memory_mib = ::get_phys_pages() * ::getpagesize() >> 20;
      persistent_mib > 0) {
    fmt::print("{} {} {}\n", offer_kind::kCapacity, kOrdinaryMemoryPool,
               memory_mib - std::min(memory_mib, persistent_mib + reserved_memory_mib));
  }
}

void print_shared_pool(virStoragePool* pool, bool has_hook) {
  const std::unique_ptr<char, decltype(&std::free)> xml(virStoragePoolGetXMLDesc(pool, 0),
                                                        std::free);
  pugi::xml_document document;
  if (!xml || !document.load_string(xml.get())) {
    return;
  }
  // The volumes of the other types are on a server, or are block devices.
  const pugi::xml_node path =
      document.select_node("/pool[@type='dir' or @type='fs']/target/path").node();
  const std::string_view prefix =
      path.empty() ? std::string_view() : probe_directory(read_mount_types(), path.child_value());
  if (prefix.empty() || (has_hook && prefix == kMissingOfferPrefix)) {
    fmt::print("{}{} {}{}{}\n", kSharedOfferPrefix, offer_kind::kDirectory, kPoolDirectoryPrefix,
               escape_path(virStoragePoolGetName(pool)), kSingleDirectorySuffix);
  }
}

void print_probed_offers(virConnect* connection, const std::vector<std::string>& queries,
                         bool has_hook) {
  constexpr std::size_t kMaxAnswerCount = 1024;      // Bounds the replicated state.
  constexpr std::size_t kMaxSharedRootCount = 8192;  // A hook may mount one for each VM.
  fmt::print("{0}\n{0} {1}\n", offer_kind::kBootId,
             read_first_value<std::string>("/proc/sys/kernel/random/boot_id"));
  const MountTypes mounts = read_mount_types();
  // The cluster compares text, so "/a//b" is another entry than "/a/b".
  std::set<std::string> shared_roots = list_shared_mounts(mounts);
  std::size_t answer_count = 0;
  for (const std::string& query : queries) {
    const std::string_view kind = get_offer_kind(query);
    const std::string name = query.substr(query.find(' ') + 1);
    std::string_view prefix;
    if (kind == offer_kind::kCpuModel ? connection == nullptr
                                      : has_hook && kind != offer_kind::kDirectory) {
      continue;
    }
    if (kind == offer_kind::kDirectory && !name.starts_with('/')) {
      if (name.starts_with(kOptionalFilePrefix) && shared_roots.size() < kMaxSharedRootCount) {
        shared_roots.insert(probe_optional_file(mounts, unescape_path(name)));
      }
    } else if (kind == offer_kind::kDirectory) {
      prefix = probe_directory(mounts, unescape_path(name));
      // A hook may mount a missing directory.
      prefix = has_hook && prefix == kMissingOfferPrefix ? std::string_view() : prefix;
      if (prefix.empty() && shared_roots.size() < kMaxSharedRootCount) {
        shared_roots.insert(find_shared_root(mounts, unescape_path(name)));
      }
    } else if ((kind == offer_kind::kCpuModel && lacks_cpu_model(connection, name)) ||
               (kind == offer_kind::kDevice && is_path_absent(name)) ||
               (kind == offer_kind::kUsbDevice && lacks_usb_device(name))) {
      prefix = kMissingOfferPrefix;
    }
    if (!prefix.empty() && ++answer_count <= kMaxAnswerCount) {
      fmt::print("{}{}\n", prefix, query);
    }
  }
  shared_roots.erase("");
  for (const std::string& root : shared_roots) {
    fmt::print("{}{} {}\n", kSharedOfferPrefix, offer_kind::kDirectory, escape_path(root));
  }
}

}  // namespace qfence
