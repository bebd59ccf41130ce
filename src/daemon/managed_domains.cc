#include "daemon/managed_domains.h"

#include <fcntl.h>
#include <google/protobuf/text_format.h>
#include <sys/file.h>
#include <unistd.h>

#include <set>
#include <sstream>

#include "base/os/file_descriptor.h"
#include "base/os/file_request.h"
#include "base/os/files.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/guests/guest_status.h"
#include "daemon/link_resolver.h"
#include "formats/domain_xml/active_disks.h"

namespace qfence {
namespace {

// A record is this key and the VM's name. No name or XML contains either control character.
std::string format_domain_key(std::string_view kind, std::string_view value) {
  return fmt::format("\x1e{} {}\x1f", kind, value);
}

std::string format_disk_key(const WritableDisk& disk) {
  const char* kind = disk.role == ImageRole::kBacking ? "backing" : "disk";
  return format_domain_key(disk.is_shareable ? "shareable" : kind, disk.identity);
}

// A domain runs without a supervisor before its adoption and after its release.
bool is_exclusively_managed(const Vm& vm) {
  return vm.origin != InstanceOrigin::kAdoption && !is_being_released(vm) &&
         (vm.is_active() || (vm.is_enabled && vm.state == VmState::kError) || vm.host.is_set());
}

constexpr std::string_view kDatastoreKind = "datastore";

struct DomainRecord {
  std::string kind;
  std::string value;
  std::string name;
};

std::vector<DomainRecord> parse_domain_records(const std::string& text) {
  std::vector<DomainRecord> records;
  std::istringstream stream(text);
  stream.ignore();
  for (DomainRecord record; std::getline(stream, record.kind, ' ') &&
                            std::getline(stream, record.value, '\x1f') &&
                            std::getline(stream, record.name, '\x1e');) {
    records.push_back(record);
  }
  return records;
}

std::string find_claiming_vm(const std::string& managed_domains, const std::string& domain_name,
                             const std::vector<WritableDisk>& images) {
  std::vector<std::string> keys{format_domain_key("name", domain_name)};
  for (const WritableDisk& disk : images) {
    for (const WritableDisk& claim : {WritableDisk{disk.identity},
                                      {disk.identity, true},
                                      {disk.identity, false, ImageRole::kBacking}}) {
      if (disk.role != ImageRole::kBacking && disk.excludes(claim)) {
        keys.push_back(format_disk_key(claim));
      }
    }
  }
  for (const std::string& key : keys) {
    if (const std::size_t index = managed_domains.find(key); index != std::string::npos) {
      const std::size_t name_index = index + key.size();
      return managed_domains.substr(name_index,
                                    managed_domains.find(key.front(), name_index) - name_index);
    }
  }
  return {};
}

// Returns the name of a datastore that holds one of the written `images`, or an empty string.
std::string find_written_datastore(const std::string& managed_domains,
                                   const std::vector<WritableDisk>& images) {
  for (const DomainRecord& record : parse_domain_records(managed_domains)) {
    cluster_pb::DatastoreSpec spec;
    if (record.kind == kDatastoreKind &&
        google::protobuf::TextFormat::ParseFromString(record.value, &spec) &&
        std::ranges::any_of(images, [&](const WritableDisk& image) {
          return image.is_written() && contains_disk(spec, image.identity);
        })) {
      return record.name;
    }
  }
  return {};
}

std::string read_managed_domains(const std::filesystem::path& path) {
  constexpr std::size_t kMaxManagedDomainsBytes = std::size_t{1} << 30;
  return read_file(path, kMaxManagedDomainsBytes).value_or("");
}

// The list and a domain's images. Both have each path also in its canonical form.
struct ResolvedClaims {
  std::string list;
  std::vector<WritableDisk> images;
};

ResolvedClaims resolve_claims(const std::string& managed_domains, const std::string& domain_name,
                              const std::string& xml) {
  constexpr Duration kLinkTimeout = 2s;
  const std::vector<WritableDisk> images = list_disk_images(xml, domain_name, false);
  ResolvedClaims claims{managed_domains, images};
  std::vector<std::string> own_paths;
  std::set<std::filesystem::path> file_names;
  for (const WritableDisk& image : images) {
    if (image.is_path()) {
      own_paths.push_back(image.identity);
      file_names.insert(std::filesystem::path(image.identity).filename());
    }
  }
  if (own_paths.empty()) {
    return claims;
  }
  const std::vector<DomainRecord> records = parse_domain_records(managed_domains);
  std::vector<std::string> devices;
  std::vector<std::string> similar_paths;
  std::vector<std::string> other_paths;
  for (const DomainRecord& record : records) {
    if (record.value.starts_with("/dev/")) {
      devices.push_back(record.value);
    } else if (const std::filesystem::path path = record.value; path.is_absolute()) {
      (file_names.contains(path.filename()) ? similar_paths : other_paths).push_back(record.value);
    }
  }
  const auto links = resolve_links({own_paths, devices, similar_paths, other_paths}, kLinkTimeout);
  for (const DomainRecord& record : records) {
    if (links.contains(record.value)) {
      claims.list += format_domain_key(record.kind, links.at(record.value)) + record.name;
    }
  }
  for (const WritableDisk& image : images) {
    if (links.contains(image.identity)) {
      claims.images.push_back({links.at(image.identity), image.is_shareable, image.role});
    }
  }
  return claims;
}

}  // namespace

std::string encode_managed_domains(const ClusterState& state) {
  std::string text;
  for (const Vm& vm : state.get_vms()) {
    if (is_exclusively_managed(vm)) {
      text += format_domain_key("name", vm.get_name()) + vm.get_name();
    }
  }
  for (const auto& [id, disk] : state.get_data().disk_claims.list_claims()) {
    if (const Vm& vm = *state.find_vm(id); is_exclusively_managed(vm)) {
      text += format_disk_key(disk) + vm.get_name();
    }
  }
  for (const Datastore& datastore : state.get_data().datastore_table.datastores) {
    cluster_pb::DatastoreSpec location;
    location.set_type(datastore.spec.type());
    location.set_pool(datastore.spec.pool());
    location.set_path(datastore.spec.path());
    location.set_volume_group(datastore.spec.volume_group());
    text += format_domain_key(kDatastoreKind, location.ShortDebugString()) + datastore.get_name();
  }
  return text;
}

std::string find_original_vm(const std::string& managed_domains, const std::string& domain_name,
                             const std::string& xml) {
  if (std::string name =
          find_claiming_vm(managed_domains, domain_name, list_disk_images(xml, domain_name, false));
      !name.empty()) {
    return name;
  }
  const auto [list, images] = resolve_claims(managed_domains, domain_name, xml);
  return find_claiming_vm(list, domain_name, images);
}

const Vm* find_running_original(const ClusterState& state, const std::string& domain_name,
                                const std::string& xml) {
  const auto is_running = [](const Vm* vm) {
    return vm != nullptr && vm->state == VmState::kRunning && is_exclusively_managed(*vm);
  };
  for (const WritableDisk& image : list_disk_images(xml, domain_name, false)) {
    for (const auto& [id, claim] : state.get_data().disk_claims.list_claims(image.identity)) {
      if (const Vm* vm = state.find_vm(id); image.role != ImageRole::kBacking &&
                                            image.excludes(claim) && is_running(vm) &&
                                            collect_disk_images(*vm->spec).contains(claim)) {
        return vm;
      }
    }
  }
  const Vm* vm = state.find_vm(domain_name);
  if (!is_running(vm)) {
    return nullptr;
  }
  const std::string uuid = get_start_uuid(vm->spec->libvirt_xml(), domain_name);
  return uuid.empty() || uuid == get_domain_uuid(xml) ? vm : nullptr;
}

bool has_supervisor(const HostRuntimeOptions& options, const std::string& domain_name) {
  const FileDescriptor lock(
      ::open((options.watchdog_directory / "domains" / (domain_name + ".lock")).c_str(),
             O_RDONLY | O_CLOEXEC));
  return lock.is_open() && ::flock(lock.get(), LOCK_SH | LOCK_NB) != 0;
}

Status check_domain_start(const HostRuntimeOptions& options,
                          const std::filesystem::path& state_directory,
                          const std::string& domain_name, const std::string& xml) {
  if (has_supervisor(options, domain_name)) {
    return {};
  }
  const std::filesystem::path path = state_directory / kManagedDomainsFileName;
  // Covers an election, and the start of qfenced during a boot.
  constexpr Duration kListTimeout = 15s;
  const auto [list, images] = resolve_claims(read_managed_domains(path), domain_name, xml);
  std::string vm_name = find_claiming_vm(list, domain_name, images);
  if (const std::string datastore = find_written_datastore(list, images);
      vm_name.empty() && !datastore.empty()) {
    if (!submit_file_request(options.watchdog_directory / kListRequestDirectoryName,
                             kListTimeout)) {
      return make_error(ErrorCode::kConflict,
                        "domain {} writes datastore {}, and qfenced on this host cannot confirm "
                        "that no VM has got its disks; start it once `qfence status` works here. "
                        "If this host has left the cluster, delete {}",
                        domain_name, datastore, path.string());
    }
    vm_name = find_original_vm(read_managed_domains(path), domain_name, xml);
  }
  if (vm_name.empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "domain {0} has the name or a writable disk of qfence's VM {1}, so it would be "
                    "a second copy; use `qfence vm migrate`, or first `qfence vm disable {1}`. If "
                    "this host has left the cluster, delete {2}",
                    domain_name, vm_name, path.string());
}

}  // namespace qfence
