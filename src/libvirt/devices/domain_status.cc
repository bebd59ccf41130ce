#include "libvirt/devices/domain_status.h"

#include <fcntl.h>

#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {

std::optional<std::string> read_status_text(const std::filesystem::path& pid_directory,
                                            const std::string& name) {
  constexpr std::size_t kMaxStatusBytes = std::size_t{1} << 30U;
  Result<std::string> text = read_file(pid_directory / (name + ".xml"), kMaxStatusBytes);
  return text ? std::optional(std::move(*text)) : std::nullopt;
}

std::optional<DomainStatus> read_domain_status(const std::filesystem::path& pid_directory,
                                               const std::string& name) {
  return parse_domain_status(read_status_text(pid_directory, name).value_or(""));
}

std::optional<DomainStatus> parse_domain_status(const std::string& text) {
  pugi::xml_document document;
  if (!document.load_buffer(text.data(), text.size())) {
    return std::nullopt;
  }
  const pugi::xml_node root = document.child("domstatus");
  const std::string async_job = get_attribute(root.child("job"), "async");
  return DomainStatus{.state = get_attribute(root, "state"),
                      .reason = get_attribute(root, "reason"),
                      .async_job = async_job == "none" ? "" : async_job,
                      .live_xml = format_node(root.child("domain")),
                      .has_block_job = !root.child("blockjobs").child("blockjob").empty()};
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
