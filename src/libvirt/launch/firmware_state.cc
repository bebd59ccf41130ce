#include "libvirt/launch/firmware_state.h"

#include <linux/gfs2_ondisk.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "formats/domain_xml/disk_elements.h"
#include "images/image_access.h"

namespace qfence {
namespace {

bool has_shared_file_system_type(const std::filesystem::path& path) {
  constexpr auto kSharedTypes =
      std::to_array<std::uint32_t>({NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC,
                                    CEPH_SUPER_MAGIC, GFS2_MAGIC, OCFS2_SUPER_MAGIC});
  struct statfs status{};
  return ::statfs(path.c_str(), &status) == 0 &&
         std::ranges::count(kSharedTypes, static_cast<std::uint32_t>(status.f_type)) != 0;
}

// A file system of any type is shared if it holds a writable disk of the VM.
bool is_on_shared_file_system(const std::filesystem::path& path, const pugi::xml_document& domain) {
  const auto state = find_file_status(path).value_or(std::nullopt);
  return has_shared_file_system_type(path) ||
         std::ranges::any_of(list_disks(domain), [&](pugi::xml_node disk) {
           const auto image =
               find_file_status(get_source_path(disk.child("source"))).value_or(std::nullopt);
           return is_writable(disk) && state && image && S_ISREG(image->st_mode) &&
                  image->st_dev == state->st_dev;
         });
}

// A path is empty for variables on network storage, which QEMU writes without the page cache.
std::vector<std::string> list_variable_paths(const pugi::xml_document& domain) {
  std::vector<std::string> paths;
  for (const pugi::xpath_node& match : domain.select_nodes(
           "/domain/os/nvram | /domain/os/loader[@type='pflash' and not(@readonly='yes')]")) {
    const pugi::xml_node source = match.node().child("source");
    paths.push_back(source ? get_source_path(source) : match.node().text().as_string());
  }
  return paths;
}

}  // namespace

TpmLocation find_tpm_source(const std::string& xml) {
  const pugi::xml_document domain = parse_xml(xml);
  const pugi::xml_node source =
      domain.select_node("/domain/devices/tpm/backend[@type='emulator']/source").node();
  if (!source) {
    return {};
  }
  const std::filesystem::path path = get_attribute(source, "path");
  return get_attribute(source, "type") == "file"
             ? TpmLocation{path, TpmLocation::Kind::kFile}
             : TpmLocation{(path / "").parent_path(), TpmLocation::Kind::kDirectory};
}

bool has_persistent_tpm(const std::string& xml) {
  const pugi::xml_document domain = parse_xml(xml);
  return !domain.select_nodes("/domain/devices/tpm/backend[@persistent_state='yes']").empty();
}

Status check_firmware_state(const std::string& live_xml, const TpmLocation& tpm) {
  const pugi::xml_document domain = parse_xml(live_xml);
  const std::vector<std::string> variable_paths = list_variable_paths(domain);
  for (const std::string& path : variable_paths) {
    if (!path.empty() && !is_on_shared_file_system(path, domain)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the UEFI variables are not on a shared file system; set <nvram> to a file "
                        "on one instead of {}, or use <loader stateless='yes'/>",
                        path);
    }
  }
  if (!tpm.path.empty() && !is_on_shared_file_system(tpm.path, domain)) {
    const std::filesystem::path directory = tpm.kind == TpmLocation::Kind::kDefault
                                                ? tpm.path.parent_path().parent_path()
                                                : tpm.path.parent_path();
    return make_error(ErrorCode::kInvalidArgument,
                      "a failover would lose the TPM state; mount a shared file system at {} on "
                      "every host, or set persistent_state='no'",
                      directory.string());
  }
  return {};
}

std::vector<std::string> list_variable_files(const std::string& live_xml) {
  std::vector<std::string> paths = list_variable_paths(parse_xml(live_xml));
  std::erase(paths, "");
  return paths;
}

}  // namespace qfence
