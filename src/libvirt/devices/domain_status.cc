#include "libvirt/devices/domain_status.h"

#include <fcntl.h>

#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

// Returns the identity of the image that has the QEMU node node_name, or an empty string.
std::string find_image(pugi::xml_node root, const std::string& node_name) {
  for (const pugi::xpath_node& source : root.select_nodes("domain/devices/disk//source")) {
    if (source.node()
            .child("privateData")
            .child("nodenames")
            .find_child_by_attribute("name", node_name.c_str())) {
      return identify_source(source.node());
    }
  }
  return {};
}

std::map<std::string, std::string> list_scratch_files(pugi::xml_node root) {
  std::map<std::string, std::string> files;
  for (const pugi::xpath_node& scratch : root.select_nodes("backups//disk/scratch[@file]")) {
    for (const pugi::xpath_node& target :
         root.select_nodes("domain/devices/disk[source/@file]/target")) {
      if (get_attribute(target.node(), "dev") == get_attribute(scratch.parent(), "name")) {
        files[identify_source(target.parent().child("source"))] = identify_source(scratch.node());
      }
    }
  }
  return files;
}

}  // namespace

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
  const pugi::xml_node new_job = root.select_node("blockjobs/blockjob[@state='new']").node();
  // A commit writes its base, but a pull does not.
  const pugi::xml_node written_base = new_job.select_node("self::*[@type!='pull']/base").node();
  return DomainStatus{
      .state = get_attribute(root, "state"),
      .reason = get_attribute(root, "reason"),
      .async_job = async_job == "none" ? "" : async_job,
      .live_xml = format_node(root.child("domain")),
      .has_block_job = !root.child("blockjobs").child("blockjob").empty(),
      .has_ready_job =
          !root.select_nodes("blockjobs/blockjob[disk/@mirror='yes' and @state!='running']")
               .empty(),
      .new_job = get_attribute(new_job, "name"),
      .new_job_base = find_image(root, get_attribute(written_base, "node")),
      .scratch_files = list_scratch_files(root)};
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
