#include "daemon/managed_domains.h"

#include <fcntl.h>
#include <google/protobuf/text_format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <sstream>
#include <tuple>

#include "base/integer_parser.h"
#include "base/os/file_descriptor.h"
#include "base/os/file_request.h"
#include "base/os/files.h"
#include "base/text.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/guests/guest_status.h"
#include "core/storage/image_labels.h"
#include "daemon/domain_images.h"
#include "images/pool_volumes.h"

namespace qfence {
namespace {

using cluster_pb::ResolvedImage;
using storage_pb::ImageFacts;

// Marks the key of a device below a VM's disk.
constexpr const char* kContainerPrefix = "container:";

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
constexpr std::string_view kInactiveVmKind = "inactive";
constexpr std::string_view kEpochFloorKind = "epoch-floor";  // Each later VM has a higher epoch.
constexpr std::string_view kWatchdogKind = "watchdog";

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

std::string find_record_value(const std::vector<DomainRecord>& records, std::string_view kind) {
  const auto record = std::ranges::find(records, kind, &DomainRecord::kind);
  return record == records.end() ? "" : record->value;
}

// Returns why a VM may have got `image` since the list was stored, or an empty string.
std::string describe_possible_claim(const std::vector<DomainRecord>& records,
                                    const ImageFacts& facts) {
  if (facts.has_label() || facts.image().can_hold_label()) {
    // QEMU's image lock covers a file whose VM has written no label yet.
    const storage_pb::ImageLabel& label = facts.label();
    const std::uint64_t epoch_floor =
        parse_unsigned(find_record_value(records, kEpochFloorKind)).value_or(0);
    const bool may_exist =
        facts.has_label() && (label.epoch() > epoch_floor ||
                              std::ranges::any_of(records, [&](const DomainRecord& record) {
                                return record.kind != kDatastoreKind && record.name == label.vm();
                              }));
    return may_exist ? "an image that was last written by VM " + sanitize_text(label.vm()) : "";
  }
  for (const DomainRecord& record : records) {
    if (cluster_pb::DatastoreSpec spec;
        record.kind == kDatastoreKind &&
        google::protobuf::TextFormat::ParseFromString(record.value, &spec) &&
        (contains_disk(spec, facts.image().source()) ||
         contains_disk(spec, facts.canonical_path()))) {
      return "datastore " + record.name;
    }
  }
  const WritableDisk disk{facts.image().source()};
  return (facts.is_san_device() || !disk.is_resolvable()) && !records.empty()
             ? "the shared disk " + sanitize_text(disk.identity)
             : "";
}

// A host that has never joined a cluster, or has left it, has an empty list.
Result<std::string> read_managed_domains(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::exists(path, error)) {
    return "";
  }
  Result<std::string> list = read_file(path, kMaxManagedDomainsBytes);
  if (!list || !(list->empty() || list->starts_with('\x1e'))) {
    return make_error(
        ErrorCode::kCorruptData,
        "cannot tell whether the domain is a second copy of a VM, because {} is damaged; start "
        "qfenced, which replaces that file. If this host has left the cluster, delete it",
        path.string());
  }
  return list;
}

// Returns `facts` under each name by which the list can have it.
std::vector<WritableDisk> list_image_names(const ImageFacts& facts) {
  const ResolvedImage& image = facts.image();
  std::vector<std::string> names{image.source(), image.storage_key(),
                                 kContainerPrefix + image.storage_key()};
  names.insert(names.end(), image.alias_keys().begin(), image.alias_keys().end());
  names.insert(names.end(), image.container_keys().begin(), image.container_keys().end());
  // These find a VM that no host has resolved.
  names.push_back(facts.canonical_path());
  for (const ResolvedImage& top : facts.label().top_images()) {
    names.push_back(have_overlap(top, image) ? top.source() : "");
  }
  std::erase(names, "");
  std::vector<WritableDisk> disks;
  disks.reserve(names.size());
  for (std::string& name : names) {
    disks.push_back(
        {std::move(name), image.is_shareable(),
         image.role() == ResolvedImage::TRANSIENT ? ImageRole::kTransient : ImageRole::kSource});
  }
  return disks;
}

// Returns the list with each volume and device also under its path on this host. Reads no storage.
std::string add_host_paths(const std::string& managed_domains,
                           const std::filesystem::path& pid_directory) {
  std::string list = managed_domains;
  for (const DomainRecord& record : parse_domain_records(managed_domains)) {
    std::string path = record.value.starts_with("volume:")
                           ? derive_volume_path(pid_directory, record.value)
                           : record.value;
    if (std::error_code error; path.starts_with("/dev/")) {
      path = std::filesystem::weakly_canonical(path, error);
    }
    if (!path.empty() && path != record.value) {
      list += format_domain_key(record.kind, path) + record.name;
    }
  }
  return list;
}

std::string encode_image_keys(const cluster_pb::VmDisks& disks) {
  std::string text;
  for (const cluster_pb::Image& image : disks.images()) {
    if (!image.has_resolved() ||
        (image.role() > cluster_pb::Image::BACKING && !image.is_job_target())) {
      continue;
    }
    std::vector<std::string> keys{image.source(), image.resolved().storage_key()};
    keys.insert(keys.end(), image.resolved().alias_keys().begin(),
                image.resolved().alias_keys().end());
    for (const std::string& key : image.resolved().container_keys()) {
      keys.push_back(kContainerPrefix + key);
    }
    for (const std::string& key : keys) {
      text += format_disk_key({key, image.is_shareable(),
                               is_written(image) ? ImageRole::kSource : ImageRole::kBacking}) +
              disks.vm_name();
    }
  }
  return text;
}

}  // namespace

std::string encode_managed_domains(const ClusterState& state,
                                   const std::filesystem::path& watchdog_directory) {
  std::string text =
      format_domain_key(kWatchdogKind, watchdog_directory.native()) +
      format_domain_key(kEpochFloorKind, std::to_string(state.get_data().epoch_floor.get_value()));
  for (const Vm& vm : state.get_vms()) {
    text +=
        format_domain_key(is_exclusively_managed(vm) ? "name" : kInactiveVmKind, vm.get_name()) +
        vm.get_name();
    if (is_exclusively_managed(vm)) {
      text += encode_image_keys(state.get_data().disk_table.get_disks(vm.id));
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

bool have_equal_domain_lists(const ClusterState& left, const ClusterState& right) {
  // A VM's disk claims derive from the summaries of its definitions.
  const auto get_listed_fields = [](const ClusterState& state, const Vm& vm) {
    const VmDefinitions& definitions = state.get_data().definition_index.get_definitions(vm.id);
    return std::tuple(vm.id, std::string_view(vm.get_name()), is_exclusively_managed(vm),
                      vm.get_assigned_host().is_set(), vm.pending_spec != nullptr,
                      definitions.current.summary.get(), definitions.latest.summary.get());
  };
  const auto have_equal_keys = [](const cluster_pb::VmDisks& first,
                                  const cluster_pb::VmDisks& second) {
    return &first == &second || encode_image_keys(first) == encode_image_keys(second);
  };
  return left.get_data().epoch_floor == right.get_data().epoch_floor &&
         std::ranges::equal(left.get_data().disk_table.get_records(),
                            right.get_data().disk_table.get_records(), have_equal_keys) &&
         std::ranges::equal(
             left.get_data().datastore_table.datastores,
             right.get_data().datastore_table.datastores,
             [](const Datastore& first, const Datastore& second) { return &first == &second; }) &&
         std::ranges::equal(
             left.get_vms(), right.get_vms(), [&](const Vm& first, const Vm& second) {
               return &first == &second ||
                      get_listed_fields(left, first) == get_listed_fields(right, second);
             });
}

std::string find_original_vm(const std::string& managed_domains, const std::string& domain_name,
                             const std::vector<ImageFacts>& images,
                             const std::filesystem::path& pid_directory) {
  std::vector<WritableDisk> disks;
  for (const ImageFacts& facts : images) {
    std::ranges::move(list_image_names(facts), std::back_inserter(disks));
  }
  return find_claiming_vm(add_host_paths(managed_domains, pid_directory), domain_name, disks);
}

const Vm* find_running_original(const ClusterState& state, const std::string& domain_name,
                                const std::string& xml, const std::vector<ImageFacts>& images) {
  const auto is_running = [](const Vm* vm) {
    return vm != nullptr && vm->state == VmState::kRunning && is_exclusively_managed(*vm);
  };
  for (const WritableDisk& image : list_disk_images(xml, domain_name, false)) {
    for (const auto& [id, claim] : state.get_data().disk_claims.list_claims(image.identity)) {
      if (const Vm* vm = state.find_vm(id); image.role != ImageRole::kBacking &&
                                            image.excludes(claim) && is_running(vm) &&
                                            vm->spec->get_summary()->claims.contains(claim)) {
        return vm;
      }
    }
  }
  for (const ImageFacts& facts : images) {
    cluster_pb::Image image;
    image.set_source(facts.image().source());
    *image.mutable_resolved() = facts.image();
    if (const DiskTable::User user = state.get_data().disk_table.find_other_user(
            {}, image, DiskTable::Use::kExclusive,
            [&](const DiskTable::User& other) {
              return !other.image->is_pending() && is_running(state.find_vm(other.vm));
            });
        user.image != nullptr && facts.image().role() != ResolvedImage::TRANSIENT) {
      return state.find_vm(user.vm);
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

std::filesystem::path read_listed_watchdog_directory(const std::filesystem::path& state_directory) {
  return find_record_value(
      parse_domain_records(
          read_managed_domains(state_directory / kManagedDomainsFileName).value_or("")),
      kWatchdogKind);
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
  const auto refresh_list = [&] {
    return submit_file_request(options.watchdog_directory / kListRequestDirectoryName,
                               kListTimeout);
  };
  Result<std::string> stored_list = read_managed_domains(path);
  if (!stored_list && refresh_list()) {
    stored_list = read_managed_domains(path);
  }
  QFENCE_RETURN_IF_ERROR(stored_list);
  const std::vector<ImageFacts> images =
      resolve_domain_images(domain_name, xml, options.libvirt_pid_directory);
  std::string vm_name =
      find_original_vm(*stored_list, domain_name, images, options.libvirt_pid_directory);
  const std::vector<DomainRecord> records = parse_domain_records(*stored_list);
  std::string claim;
  for (const ImageFacts& facts : images) {
    if (vm_name.empty() && claim.empty() && facts.image().role() != ResolvedImage::TRANSIENT) {
      claim = describe_possible_claim(records, facts);
    }
  }
  if (!claim.empty()) {
    if (!refresh_list()) {
      return make_error(ErrorCode::kConflict,
                        "domain {} writes {}, and qfenced on this host cannot confirm "
                        "that no VM has got its disks; start it once `qfence status` works here. "
                        "If this host has left the cluster, delete {}",
                        domain_name, claim, path.string());
    }
    vm_name = find_original_vm(read_managed_domains(path).value_or(""), domain_name, images,
                               options.libvirt_pid_directory);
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
