#include "libvirt/launch/domain_xml.h"

#include <algorithm>
#include <filesystem>

#include "base/text.h"
#include "formats/domain_xml/device_repairs.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/live_devices.h"

namespace qfence {
namespace {

constexpr const char* kMarkerElement = "qfence:instance";

// libvirt generates a missing UUID anew for each transient domain, so the guest would find other
// hardware after a failover. It refuses a domain without the other values.
void set_domain_defaults(pugi::xml_node domain, const DefinitionContext& context) {
  ensure_child(domain, "name").text() = context.name.c_str();
  if (!domain.select_node("uuid | sysinfo/system/entry[@name='uuid']")) {
    domain.append_child("uuid").text() = derive_uuid(context.name).c_str();
  }
  set_default_attribute(domain, "type", "kvm");
  if (!domain.select_node("memory | cpu/numa/cell")) {
    domain.append_child("memory").text() = context.memory_mib * 1024;
  }
  if (!domain.child("os").child("type")) {
    ensure_child(domain, "os").append_child("type").text() = "hvm";
  }
}

void set_marker(pugi::xml_node domain, Epoch epoch) {
  const pugi::xml_node marker = ensure_child(ensure_child(domain, "metadata"), kMarkerElement);
  set_attribute(marker, "xmlns:qfence", kMetadataNamespace);
  set_attribute(marker, "epoch", std::to_string(epoch.get_value()));
  set_attribute(marker, "name", domain.child_value("name"));
}

void set_server_address(pugi::xml_node source, const std::string& address) {
  const std::size_t colon_index = address.rfind(':');
  std::string name = address.substr(0, colon_index);
  std::erase_if(name, [](char character) { return character == '[' || character == ']'; });
  set_attribute(ensure_child(source, "host"), "name", name);
  set_attribute(source.child("host"), "port", address.substr(colon_index + 1));
}

Status assign_export(pugi::xml_node disk, const std::string& vm_name, const DomainOwner& owner,
                     bool is_read_only) {
  const pugi::xml_node source = disk.child("source");
  const std::string disk_name = get_nbd_disk_name(disk, vm_name);
  if (!is_read_only && std::ranges::count(owner.conflicting_exports, disk_name) != 0) {
    return make_disk_error(
        disk, fmt::format("another VM has the block service disk {}; rename one of the exports",
                          disk_name));
  }
  bool must_exist = false;
  if (!source.child("host")) {
    const std::vector<std::string>& shards = owner.storage_addresses;
    if (shards.empty()) {
      return make_disk_error(disk,
                             "add a <host> element, or set storage addresses in qfenced.toml");
    }
    const Result<DiskLocation> location =
        owner.locate_shard ? owner.locate_shard(disk_name)
                           : DiskLocation{nbd::choose_shard(disk_name, shards.size())};
    QFENCE_RETURN_IF_ERROR(location);
    const bool was_opened = std::ranges::count(owner.opened_exports, disk_name) != 0;
    if (was_opened && location->is_missing) {
      return make_disk_error(disk, nbd::describe_missing_image(disk_name));
    }
    must_exist = was_opened && location->is_checked_at_open;
    set_server_address(source, shards[location->shard_index]);
  }
  set_attribute(source, "name",
                nbd::format_export_name({.disk = disk_name,
                                         .epoch = owner.epoch.get_value(),
                                         .host = owner.host,
                                         .is_read_only = is_read_only,
                                         .must_exist = must_exist}));
  return {};
}

// QEMU refuses an error policy for a floppy drive or an SD card.
void set_default_error_policy(pugi::xml_node driver) {
  if (!driver.select_node("parent::*[@device='floppy' or target/@bus='sd']")) {
    set_default_attribute(driver, "error_policy", "stop");
  }
}

// QEMU fails requests while the block service restarts. With error_policy='stop' it pauses instead,
// and repeats them when the supervisor resumes it. The guest then cannot notice that a power loss
// of the service dropped unflushed writes, so this default needs every write to be durable.
void set_block_service_defaults(pugi::xml_node driver) {
  set_default_attribute(driver, "cache", "directsync");
  if (const std::string cache = get_attribute(driver, "cache");
      cache == "directsync" || cache == "writethrough") {
    set_default_error_policy(driver);
  }
}

// With error_policy='stop', a guest outlasts a storage outage without an I/O error. A kill ends the
// wait of QEMU's thread pool for an NFS or SMB write, which the kernel then still sends; the exit
// of a process waits for native AIO.
void set_shared_storage_defaults(pugi::xml_node disk) {
  const pugi::xml_node driver = ensure_child(disk, "driver");
  if (!has_direct_io(disk)) {
    set_attribute(driver, "cache", get_direct_cache_mode(disk));
  }
  set_default_error_policy(driver);
  if (has_host_file(disk)) {
    set_attribute(driver, "io", "native");
  }
}

Status prepare_disk(pugi::xml_node disk, const DefinitionContext& context,
                    const DomainOwner& owner) {
  disk.remove_child("mirror");
  const std::string address = get_server_address(disk.child("source"));
  if (is_block_service_disk(disk, context.storage_enforces_epochs) ||
      (is_nbd_disk(disk) && std::ranges::count(owner.storage_addresses, address) != 0)) {
    QFENCE_RETURN_IF_ERROR(check_export(disk, context.name));
    QFENCE_RETURN_IF_ERROR(assign_export(disk, context.name, owner, !is_writable(disk)));
    set_block_service_defaults(ensure_child(disk, "driver"));
  } else if (is_writable(disk)) {
    set_shared_storage_defaults(disk);
  }
  // A block commit writes the export below a snapshot's overlay. The owner of a shared template
  // would fence each VM with a lower epoch.
  for (const pugi::xml_node image : list_backing_images(disk)) {
    if (is_block_service_disk(image, false)) {
      const bool is_read_only = !is_writable(disk) ||
                                get_export_name(image).value_or(nbd::ExportName()).is_read_only ||
                                std::ranges::count(owner.conflicting_exports,
                                                   get_nbd_disk_name(image, context.name)) != 0;
      QFENCE_RETURN_IF_ERROR(assign_export(image, context.name, owner, is_read_only));
    }
  }
  return {};
}

void assign_standby_export(pugi::xml_node image, const DomainOwner& source,
                           const DomainOwner& target) {
  const std::optional<nbd::ExportName> name = get_export_name(image);
  if (!name) {
    return;
  }
  const pugi::xml_node element = image.child("source");
  set_attribute(element, "name",
                nbd::format_export_name({.disk = name->disk,
                                         .epoch = target.epoch.get_value(),
                                         .host = target.host,
                                         .is_standby = true,
                                         .is_read_only = name->is_read_only,
                                         .must_exist = name->must_exist}));
  const std::vector<std::string>& shards = source.storage_addresses;
  const std::size_t index = std::ranges::find(shards, get_server_address(element)) - shards.begin();
  // An address that both hosts have is one shard, wherever each lists it.
  if (index < std::min(shards.size(), target.storage_addresses.size()) &&
      std::ranges::count(target.storage_addresses, shards[index]) == 0 &&
      std::ranges::count(shards, target.storage_addresses[index]) == 0) {
    set_server_address(element, target.storage_addresses[index]);
  }
}

bool has_same_variables(pugi::xml_node stored, pugi::xml_node live) {
  const auto identify_variables = [](pugi::xml_node domain) {
    const pugi::xml_node element = domain.child("os").child("nvram");
    return element.child("source")
               ? identify_source(element.child("source"))
               : std::filesystem::path(element.child_value()).lexically_normal().string();
  };
  const std::string identity = identify_variables(live);
  // Without a path, libvirt derives one from the domain's name.
  const bool is_default =
      identify_variables(stored).empty() &&
      stored.select_node("os[@firmware='efi' or loader/@type='pflash']") &&
      identity.find(fmt::format("/nvram/{}_VARS.", live.child_value("name"))) != std::string::npos;
  return identity.empty() || is_default || identity == identify_variables(stored);
}

}  // namespace

Result<std::string> prepare_launch_xml(const std::string& xml, const DefinitionContext& context,
                                       const DomainOwner& owner) {
  const Result<CheckedDefinition> checked = check_definition(xml, context);
  QFENCE_RETURN_IF_ERROR(checked);
  const pugi::xml_document document = parse_xml(checked->xml);
  set_domain_defaults(document.child("domain"), context);
  set_marker(document.child("domain"), owner.epoch);
  // By default, libvirt deletes the TPM state of a transient domain when it stops.
  for (const pugi::xpath_node& backend :
       document.select_nodes("/domain/devices/tpm/backend[@type='emulator']")) {
    set_default_attribute(backend.node(), "persistent_state", "yes");
  }
  for (const pugi::xml_node disk : list_disks(document)) {
    QFENCE_RETURN_IF_ERROR(prepare_disk(disk, context, owner));
  }
  return format_node(document.child("domain"));
}

Status check_adopted_xml(const std::string& live_xml, const std::string& stored_xml, Epoch epoch) {
  pugi::xml_document document;
  QFENCE_RETURN_IF_ERROR(parse_domain(live_xml, document));
  for (const pugi::xml_node disk : list_disks(document)) {
    if (const auto name = get_export_name(disk); name && Epoch(name->epoch) > epoch) {
      return make_disk_error(
          disk, fmt::format("its epoch={} exceeds the VM's epoch={}, so the block service would "
                            "refuse a failover; each `qfence vm enable` raises the VM's epoch by 1",
                            name->epoch, epoch));
    }
  }
  const DomainSize live = get_domain_size(live_xml);
  const DomainSize stored = get_domain_size(stored_xml);
  const pugi::xml_document stored_document = parse_xml(stored_xml);
  // `virsh dumpxml --migratable` omits the end of a chain that libvirt has read from the images.
  const DeviceMap stored_devices = index_devices(stored_document);
  for (const pugi::xml_node disk : list_disks(document)) {
    pugi::xml_node image = disk;
    for (pugi::xml_node stored_image = find_device(stored_devices, get_device_key(disk));
         stored_image.child("backingStore"); stored_image = stored_image.child("backingStore")) {
      image = image.child("backingStore");
    }
    image.remove_child("backingStore");
  }
  std::vector<std::string> differences =
      list_changed_disks(stored_xml, extract_devices(format_node(document.child("domain"))));
  // libvirt rounds the memory up to whole MiB.
  if (live.memory_kib >= stored.memory_kib + 1024 || live.memory_kib < stored.memory_kib ||
      live.vcpus != stored.vcpus) {
    differences.push_back(
        fmt::format("its size ({} KiB and {} vCPUs)", live.memory_kib, live.vcpus));
  }
  // libvirt finds a TPM's state by the domain's UUID.
  constexpr const char* kPersistentTpm = "/domain/devices/tpm/backend[@persistent_state='yes']";
  const bool has_tpm = !document.select_nodes(kPersistentTpm).empty();
  if (const std::string uuid = get_domain_uuid(live_xml);
      uuid != get_domain_uuid(stored_xml) &&
      (has_tpm ||
       get_domain_uuid(stored_xml) != derive_uuid(document.child("domain").child_value("name")))) {
    differences.push_back("its UUID (" + uuid + ")");
  }
  if (has_tpm && !stored_document.select_node(kPersistentTpm)) {
    differences.emplace_back("its TPM");
  }
  if (!has_same_variables(stored_document.child("domain"), document.child("domain"))) {
    differences.emplace_back("its UEFI variables");
  }
  if (!differences.empty()) {
    return make_error(ErrorCode::kConflict,
                      "the running domain differs from libvirt_xml in {}; set libvirt_xml to the "
                      "output of `virsh dumpxml --migratable`",
                      format_names(differences));
  }
  return {};
}

Result<std::string> prepare_target_xml(const std::string& xml, const DomainOwner& source,
                                       const DomainOwner& target) {
  pugi::xml_document document;
  QFENCE_RETURN_IF_ERROR(parse_domain(xml, document));
  set_marker(document.child("domain"), target.epoch);
  for (const pugi::xml_node disk : list_disks(document)) {
    if (!get_export_name(disk) && is_writable(disk)) {
      set_shared_storage_defaults(disk);  // For an adopted domain or a hot-plugged disk.
    }
    for (const pugi::xml_node image : list_chain_images(disk)) {
      assign_standby_export(image, source, target);
    }
  }
  return format_node(document.child("domain"));
}

std::string prepare_persistent_xml(const std::string& live_xml) {
  pugi::xml_document document;
  return !parse_domain(live_xml, document) || repair_devices(document).empty()
             ? live_xml
             : format_node(document.child("domain"));
}

Epoch get_managed_epoch(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  const pugi::xml_node marker = document.child("domain").child("metadata").child(kMarkerElement);
  // A clone inherits the marker. That of a guest which 0.5.0 started or migrated has no name.
  const char* name = document.child("domain").child_value("name");
  return std::string_view(marker.attribute("name").as_string(name)) == name
             ? Epoch(marker.attribute("epoch").as_ullong())
             : Epoch();
}

}  // namespace qfence
