#include "images/image_resolver.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/gfs2_ondisk.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <span>

#include "base/text.h"
#include "core/guest/image_sources.h"
#include "images/device_keys.h"
#include "images/image_access.h"
#include "images/label_file.h"
#include "images/pool_volumes.h"
#include "images/qcow2_header.h"
#include "images/sidecar_importer.h"

namespace qfence {
namespace {

using cluster_pb::ResolvedImage;
using std::filesystem::path;
using storage_pb::ImageFacts;
using storage_pb::ImageQuery;

constexpr std::uint32_t kZfsMagic = 0x2fc12fc1;
constexpr auto kLocalFileSystems =
    std::to_array<std::uint32_t>({BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                                  OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC, kZfsMagic});
// Each host has the same handle for one of their files.
constexpr auto kPortableFileSystems = std::to_array<std::uint32_t>(
    {NFS_SUPER_MAGIC, CEPH_SUPER_MAGIC, GFS2_MAGIC, OCFS2_SUPER_MAGIC});

path resolve_links(const path& source) {
  path resolved;
  call_with_owner_fallback(source, [&] {
    std::error_code error;
    resolved = std::filesystem::weakly_canonical(source, error);
    errno = error.value();
    return !error;
  });
  return resolved.empty() ? source : resolved;
}

// Protobuf refuses a string that is not UTF-8.
std::string make_text(const std::string& bytes) {
  return is_valid_utf8(bytes) ? bytes : sanitize_text(bytes, bytes.size());
}

// Equal for each hard link and each mount of `file`, but not for a later file with its inode.
std::string make_inode_key(const path& file, const struct statfs& file_system) {
  alignas(file_handle) std::array<unsigned char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  auto* const handle = new (buffer.data()) file_handle{.handle_bytes = MAX_HANDLE_SZ};
  const auto type = static_cast<std::uint32_t>(file_system.f_type);
  if (int mount_id = 0; std::ranges::count(kPortableFileSystems, type) != 0 &&
                        ::name_to_handle_at(AT_FDCWD, file.c_str(), handle, &mount_id, 0) == 0) {
    // An NFS handle has the server's id of the file system, whereas f_fsid is the client's.
    return fmt::format(
        "handle:{:x}/{:02x}", type == NFS_SUPER_MAGIC ? 0 : file_system.f_fsid.__val[0],
        fmt::join(std::span(buffer).subspan(sizeof(file_handle), handle->handle_bytes), ""));
  }
  struct statx status{};
  return ::statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0
             ? "file:" + make_text(file)
             : fmt::format("inode:{}/{}:{}/{}/{}.{}", get_boot_id(), status.stx_dev_major,
                           status.stx_dev_minor, status.stx_ino, status.stx_btime.tv_sec,
                           status.stx_btime.tv_nsec);
}

// The probe of a datastore verifies its claim, so its name denotes the same storage on every host.
void set_path_keys(const ImageQuery& query, const path& file, ResolvedImage& image) {
  image.set_storage_key("file:" + make_text(file));
  if (query.datastore_path().empty()) {
    return;
  }
  if (const path relative = file.lexically_relative(resolve_links(query.datastore_path()));
      !relative.empty() && *relative.begin() != "..") {
    image.add_alias_keys(image.storage_key());
    image.set_storage_key(
        fmt::format("datastore:{}/{}", query.datastore_name(), make_text(relative)));
  }
}

// Whether this host's NFS server offers `file` to others. The table escapes a space as \040.
bool is_exported(const path& file) {
  std::ifstream table("/var/lib/nfs/etab");
  for (std::string directory, clients; table >> directory && std::getline(table, clients);) {
    for (std::size_t index = 0; (index = directory.find("\\040")) != std::string::npos;) {
      directory.replace(index, 4, " ");
    }
    if (const path root = directory; std::ranges::mismatch(root, file).in1 == root.end()) {
      return true;
    }
  }
  return false;
}

void set_inode_keys(const path& file, ResolvedImage& image) {
  call_with_owner_fallback(file, [&] {
    struct statfs file_system{};
    if (::statfs(file.c_str(), &file_system) != 0) {
      return false;
    }
    image.add_alias_keys(make_inode_key(file, file_system));
    image.set_is_local(std::ranges::count(kLocalFileSystems,
                                          static_cast<std::uint32_t>(file_system.f_type)) != 0 &&
                       !is_exported(file));
    return true;
  });
}

// Returns the WritableDisk::identity for a name in the header of `parent`, or an empty string.
std::string identify_child(const path& parent, const std::string& name) {
  if (const std::size_t protocol_end = name.find_first_of(":/");
      name.empty() || (protocol_end != std::string::npos && name[protocol_end] == ':')) {
    return identify_protocol_name(name);
  }
  const path child = parent.parent_path() / name;
  return std::ranges::count(child, "..") != 0 ? resolve_links(child) : child.lexically_normal();
}

// QEMU and libvirt follow a relative name from the image's path, not from its canonical one.
Status add_children(const ImageQuery& query, const path& file, ImageFacts& facts) {
  const ResolvedImage& parent = query.image();
  if (parent.format() != "qcow2" || (query.ignores_backing_file() && query.ignores_data_file())) {
    return {};
  }
  const Result<Qcow2Header> header = read_qcow2_header(file);
  QFENCE_RETURN_IF_ERROR(header);
  const auto add_child = [&](const std::string& name, ResolvedImage::Role role,
                             const std::string& format) {
    if (const std::string source =
            identify_child(parent.source().starts_with('/') ? path(parent.source()) : file, name);
        !source.empty() && is_valid_utf8(source)) {
      ResolvedImage& child = *facts.add_children();
      child.set_source(source);
      child.set_role(role);
      child.set_is_shareable(parent.is_shareable());
      child.set_parent_source(parent.source());
      child.set_format(sanitize_text(format));
    }
  };
  if (!query.ignores_backing_file()) {
    add_child(header->backing_file, ResolvedImage::BACKING, header->backing_format);
  }
  if (!query.ignores_data_file()) {
    const bool is_written =
        parent.role() == ResolvedImage::TOP || parent.role() == ResolvedImage::AUXILIARY;
    add_child(header->data_file, is_written ? ResolvedImage::AUXILIARY : ResolvedImage::BACKING,
              "raw");
  }
  return {};
}

Status add_label(const ImageQuery& query, const path& file, ImageFacts& facts) {
  facts.mutable_image()->set_can_hold_label(can_write_label_file(file));
  Result<std::optional<storage_pb::ImageLabel>> label = read_label_file(file);
  QFENCE_RETURN_IF_ERROR(label);
  if (query.imports_sidecars()) {
    const auto imported = import_sidecars(query, facts.image(), file);
    QFENCE_RETURN_IF_ERROR(imported);
    // During an upgrade, a host of 0.6.0 can run the VM after one that writes labels.
    if (*imported && (!*label || (*imported)->epoch() > (*label)->epoch())) {
      label = imported;
    }
  }
  if (*label) {
    *facts.mutable_label() = **label;
  }
  return {};
}

}  // namespace

path locate_image(const ImageQuery& query) {
  const std::string& source = query.image().source();
  const path file = source.starts_with("volume:")
                        ? derive_volume_path(query.libvirt_pid_directory(), source)
                        : source;
  return file.is_absolute() ? resolve_links(file) : path();
}

Result<ImageFacts> resolve_image(const ImageQuery& query) {
  ImageFacts facts;
  ResolvedImage& image = *facts.mutable_image() = query.image();
  image.set_storage_key(image.source());
  const path file = locate_image(query);
  if (file.empty()) {
    facts.set_is_missing(image.source().starts_with("volume:"));
    return facts;
  }
  facts.set_canonical_path(make_text(file));
  const auto lookup = find_file_status(file);
  if (!lookup && errno != EACCES && errno != ELOOP) {
    return tl::unexpected(lookup.error());
  }
  const std::optional<struct stat> status = lookup.value_or(std::nullopt);
  if (status && S_ISBLK(status->st_mode)) {
    set_device_keys(
        fmt::format("/sys/dev/block/{}:{}", major(status->st_rdev), minor(status->st_rdev)), facts);
  } else {
    set_path_keys(query, file, image);
    facts.set_is_missing(!status);
    image.set_can_hold_label(!status && !file.native().starts_with("/dev/") &&
                             can_write_label_file(file));
  }
  if (status && S_ISREG(status->st_mode)) {
    set_inode_keys(file, image);
    QFENCE_RETURN_IF_ERROR(add_label(query, file, facts));
  }
  image.set_is_local(image.is_local() && query.datastore_name().empty());
  if (status && (S_ISREG(status->st_mode) || S_ISBLK(status->st_mode))) {
    QFENCE_RETURN_IF_ERROR(add_children(query, file, facts));
  }
  return facts;
}

}  // namespace qfence
