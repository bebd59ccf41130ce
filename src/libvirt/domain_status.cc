#include "libvirt/domain_status.h"

#include <fcntl.h>

#include "base/os/file_descriptor.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {

std::optional<DomainStatus> read_domain_status(const std::filesystem::path& pid_directory,
                                               const std::string& name) {
  pugi::xml_document document;
  if (!document.load_file((pid_directory / (name + ".xml")).c_str())) {
    return std::nullopt;
  }
  const pugi::xml_node root = document.child("domstatus");
  const std::string async_job = get_attribute(root.child("job"), "async");
  return DomainStatus{
      .state = get_attribute(root, "state"),
      .reason = get_attribute(root, "reason"),
      .async_job = async_job == "none" ? "" : async_job,
      .live_xml = format_node(root.child("domain")),
      .has_ready_job =
          !root.select_nodes("blockjobs/blockjob[disk/@mirror='yes' and @state!='running']")
               .empty()};
}

std::optional<pid_t> find_libvirtd(const std::filesystem::path& pid_directory) {
  const FileDescriptor file(::open((pid_directory / "driver.pid").c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
    return std::nullopt;
  }
  return lock.l_pid;
}

}  // namespace qfence
