#pragma once

#include <compare>
#include <pugixml.hpp>
#include <string>
#include <vector>

namespace qfence {

enum class ImageRole {
  kSource,     // The top image of a writable disk.
  kTransient,  // The same of a <transient> disk, whose writes go to a temporary overlay.
  kAuxiliary,  // The target of a block job, the UEFI variables, or other written storage.
  kBacking,    // Below a source. Several VMs may read it, and only a block commit writes it.
};

struct WritableDisk {
  std::string identity;  // A normalized path, or "PROTOCOL:NAME".
  bool is_shareable = false;
  ImageRole role = ImageRole::kSource;
  // An image's <dataStore>, a TPM's <source>, a <pstore>, a writable <loader> or an iSCSI
  // <hostdev>. The replicated state ignores these below feature version 3.
  bool is_secondary = false;

  bool is_path() const { return identity.starts_with('/'); }
  bool is_volume() const { return identity.starts_with("volume:"); }
  // Whether a host can compare it with another identity.
  bool is_resolvable() const { return is_path() || is_volume(); }
  bool is_written() const { return role == ImageRole::kSource || role == ImageRole::kAuxiliary; }
  bool is_top_image() const { return role == ImageRole::kSource || role == ImageRole::kTransient; }
  // Whether two VMs must not use one image as this disk and as `other`.
  bool excludes(const WritableDisk& other) const {
    return !(is_shareable && other.is_shareable) &&
           (is_written() || other.is_written() || (is_top_image() && other.is_top_image()));
  }
  auto operator<=>(const WritableDisk&) const = default;
};

// Returns every image that a domain can write, or nothing if `xml` is malformed. Performs no I/O,
// so two aliases of one disk, such as symbolic links, have different identities.
std::vector<WritableDisk> list_disk_images(const std::string& xml, const std::string& vm_name,
                                           bool storage_enforces_epochs);
std::vector<WritableDisk> list_disk_images(const pugi::xml_document& document,
                                           const std::string& vm_name,
                                           bool storage_enforces_epochs);
// Returns only the top images, each with ImageRole::kSource.
std::vector<WritableDisk> list_writable_disks(const std::string& xml, const std::string& vm_name,
                                              bool storage_enforces_epochs);

}  // namespace qfence
