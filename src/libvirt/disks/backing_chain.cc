#include "libvirt/disks/backing_chain.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>

#include "base/os/files.h"
#include "formats/domain_xml/disk_elements.h"
#include "images/image_access.h"
#include "images/label_file.h"
#include "images/qcow2_header.h"

namespace qfence {
namespace {

// Returns an empty string unless `image` is a qcow2 image with a backing file. QEMU cannot have
// written an image that neither root nor its owner may read.
Result<std::string> read_backing_name(const std::filesystem::path& image) {
  return read_qcow2_header(image).map(
      [](const Qcow2Header& header) { return header.backing_file; });
}

// Several snapshots in a row leave a chain, of which only the last overlay may have been written.
Result<bool> is_overlay_of(std::filesystem::path image, const struct stat& base) {
  constexpr int kMaxChainLength = 200;  // libvirt's limit.
  for (int length = 0; length < kMaxChainLength; ++length) {
    const Result<std::string> name = read_backing_name(image);
    QFENCE_RETURN_IF_ERROR(name);
    if (name->empty()) {
      break;
    }
    image = image.parent_path() / *name;
    const auto lookup = find_file_status(image);
    QFENCE_RETURN_IF_ERROR(lookup);
    const std::optional<struct stat>& status = *lookup;
    if (!status || !(S_ISREG(status->st_mode) || S_ISBLK(status->st_mode))) {
      break;
    }
    if (status->st_dev == base.st_dev && status->st_ino == base.st_ino) {
      return true;
    }
  }
  return false;
}

Result<std::vector<std::filesystem::path>> list_siblings(const std::filesystem::path& image) {
  const std::filesystem::path directory = image.parent_path();
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  const auto list_directory = [&] {
    paths.clear();
    for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
         entry.increment(error)) {
      paths.push_back(entry->path());
    }
    errno = error.value();
    return !error;
  };
  if (call_with_owner_fallback(image, list_directory) ||
      call_with_owner_fallback(directory, list_directory)) {
    std::erase(paths, image);
    return paths;
  }
  // Root is squashed, so no host can have created an overlay where only root may write.
  if (struct stat status{}; error == std::errc::permission_denied &&
                            ::stat(directory.c_str(), &status) == 0 && status.st_uid == 0 &&
                            (status.st_mode & (S_IWGRP | S_IWOTH)) == 0) {
    return {};
  }
  return make_error(ErrorCode::kSystem, "cannot list {}: {}", directory.string(), error.message());
}

// Returns the element below backing_store whose file is `path`. A commit or a pull that the
// definition has not followed leaves such a header. The images between still show the same data.
pugi::xml_node find_lower_image(pugi::xml_node backing_store, const std::filesystem::path& path) {
  for (const pugi::xml_node image : list_backing_images(backing_store)) {
    if (std::error_code error;
        std::filesystem::equivalent(get_source_path(image.child("source")), path, error)) {
      return image;
    }
  }
  return {};
}

// An element may correct a header whose path is obsolete. The two files then have the same name, or
// the header's is gone.
Result<bool> is_backing_file_omitted(const std::filesystem::path& backing_path,
                                     pugi::xml_node backing_store) {
  if (!backing_store.child("source")) {
    return true;
  }
  const std::filesystem::path stated_path = get_source_path(backing_store.child("source"));
  // The old location of a moved image may be unusable.
  const std::optional<struct stat> backing = find_file_status(backing_path).value_or(std::nullopt);
  const auto lookup = find_file_status(stated_path);
  QFENCE_RETURN_IF_ERROR(lookup);
  const std::optional<struct stat>& stated = *lookup;
  if (!backing || !stated) {
    return backing && backing_store.child("source").attribute("protocol") &&
           !read_backing_name(backing_path).value_or("").empty();
  }
  if ((backing->st_dev == stated->st_dev && backing->st_ino == stated->st_ino) ||
      (S_ISBLK(backing->st_mode) && backing->st_rdev == stated->st_rdev)) {
    return false;
  }
  if (find_lower_image(backing_store, backing_path)) {
    return false;
  }
  return backing_path.filename() != stated_path.filename() ? true
                                                           : is_overlay_of(backing_path, *stated);
}

// Returns the element that the header of `image` names, if the stated chain has others before it.
Result<pugi::xml_node> find_header_backing_store(pugi::xml_node image, bool is_disk) {
  const std::filesystem::path path = get_source_path(image.child("source"));
  if (path.empty() || !image.child("backingStore").child("backingStore").child("source") ||
      get_attribute(image.child(is_disk ? "driver" : "format"), "type") != "qcow2") {
    return pugi::xml_node();
  }
  return read_backing_name(path).map([&](const std::string& name) {
    return name.empty() ? pugi::xml_node()
                        : find_lower_image(image.child("backingStore"), path.parent_path() / name);
  });
}

// Its label shows that its file system is mounted.
bool is_deleted(pugi::xml_node image) {
  const std::filesystem::path path = get_source_path(image.child("source"));
  const auto status = find_file_status(path);
  return status && !*status && read_label_file(path).value_or(std::nullopt).has_value();
}

}  // namespace

Result<std::string> remove_deleted_backing_stores(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  bool has_changed = false;
  for (const pugi::xml_node disk : list_disks(document)) {
    for (pugi::xml_node image = disk; image; image = image.child("backingStore")) {
      const Result<pugi::xml_node> lower = find_header_backing_store(image, image == disk);
      QFENCE_RETURN_IF_ERROR(lower);
      const pugi::xml_node stated = image.child("backingStore");
      bool has_deleted_image = false;
      for (pugi::xml_node skipped = stated; *lower && skipped && skipped != *lower;
           skipped = skipped.child("backingStore")) {
        has_deleted_image |= is_deleted(skipped);
      }
      if (has_deleted_image) {
        image.insert_move_before(*lower, stated);
        image.remove_child(stated);
        has_changed = true;
      }
    }
  }
  return has_changed ? format_node(document.child("domain")) : xml;
}

Result<std::filesystem::path> find_newer_overlay(
    const std::filesystem::path& base, const std::unordered_set<std::string>& skipped_paths) {
  const auto get_time = [](const struct stat& status) {
    return std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  };
  const auto base_lookup = find_file_status(base);
  QFENCE_RETURN_IF_ERROR(base_lookup);
  const std::optional<struct stat>& base_status = *base_lookup;
  if (!base_status || !S_ISREG(base_status->st_mode)) {
    return {};
  }
  const auto siblings = list_siblings(base);
  QFENCE_RETURN_IF_ERROR(siblings);
  const std::unordered_set<std::string> labeled_names = list_labeled_files(base.parent_path());
  for (const std::filesystem::path& path : *siblings) {
    if (skipped_paths.contains(path) || labeled_names.contains(path.filename())) {
      continue;
    }
    const auto lookup = find_file_status(path);
    // A symbolic link may lead to storage that this VM does not use.
    if (std::error_code error; !lookup && !std::filesystem::is_symlink(path, error)) {
      return tl::unexpected(lookup.error());
    }
    if (const std::optional<struct stat> status = lookup.value_or(std::nullopt);
        status && S_ISREG(status->st_mode) && get_time(*status) >= get_time(*base_status)) {
      const Result<bool> is_overlay = is_overlay_of(path, *base_status);
      QFENCE_RETURN_IF_ERROR(is_overlay);
      if (*is_overlay) {
        return path;
      }
    }
  }
  return {};
}

Status check_backing_stores(pugi::xml_node disk) {
  for (pugi::xml_node image = disk; image.child("backingStore");
       image = image.child("backingStore")) {
    const std::filesystem::path path = get_source_path(image.child("source"));
    if (path.empty() ||
        get_attribute(image.child(image == disk ? "driver" : "format"), "type") != "qcow2") {
      continue;
    }
    const Result<std::string> name = read_backing_name(path);
    QFENCE_RETURN_IF_ERROR(name);
    const Result<bool> is_omitted =
        name->empty()
            ? false
            : is_backing_file_omitted(path.parent_path() / *name, image.child("backingStore"));
    QFENCE_RETURN_IF_ERROR(is_omitted);
    if (*is_omitted) {
      return make_disk_error(
          disk, fmt::format("remove its <backingStore> element, which omits {}, the backing file "
                            "that the header of {} names",
                            *name, path.string()));
    }
  }
  return {};
}

}  // namespace qfence
