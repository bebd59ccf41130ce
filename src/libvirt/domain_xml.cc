#include "libvirt/domain_xml.h"

#include <algorithm>
#include <array>
#include <boost/uuid/name_generator_sha1.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

constexpr const char* kMarkerElement = "qfence:instance";

Status parse_domain(const std::string& xml, pugi::xml_document& document) {
  if (xml.find_first_not_of(" \n") == std::string::npos) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the VM has no libvirt_xml; run `qfence vm set NAME --libvirt-xml-file FILE`");
  }
  const pugi::xml_parse_result result = document.load_string(xml.c_str());
  if (!result) {
    return make_error(ErrorCode::kInvalidArgument, "libvirt_xml line {}: {}",
                      1 + std::ranges::count(xml.substr(0, result.offset), '\n'),
                      result.description());
  }
  if (!document.child("domain")) {
    return make_error(ErrorCode::kInvalidArgument, "libvirt_xml: the root element is not <domain>");
  }
  return {};
}

pugi::xml_node ensure_child(pugi::xml_node parent, const char* name) {
  return parent.child(name) ? parent.child(name) : parent.append_child(name);
}

void set_attribute(pugi::xml_node node, const char* name, const std::string& value) {
  node.remove_attribute(name);
  node.append_attribute(name) = value.c_str();
}

void set_default_attribute(pugi::xml_node node, const char* name, const std::string& value) {
  if (!node.attribute(name)) {
    set_attribute(node, name, value);
  }
}

// libvirt generates a missing UUID or MAC address anew for each transient domain, so the guest
// would find other hardware after a failover.
Status ensure_stable_identity(pugi::xml_node domain, const std::string& vm_name) {
  if (domain.select_node("devices/interface[not(@type='user') and not(mac/@address)]")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "libvirt_xml: an <interface> would get another MAC address at each start; "
                      "add <mac address='52:54:00:XX:XX:XX'/>");
  }
  ensure_child(domain, "name").text() = vm_name.c_str();
  if (!domain.select_node("uuid | sysinfo/system/entry[@name='uuid']")) {
    const boost::uuids::name_generator_sha1 generate_uuid(boost::uuids::ns::url());
    domain.append_child("uuid").text() =
        to_string(generate_uuid("urn:qfence:vm:" + vm_name)).c_str();
  }
  return {};
}

void set_marker(pugi::xml_node domain, Epoch epoch) {
  const pugi::xml_node marker = ensure_child(ensure_child(domain, "metadata"), kMarkerElement);
  set_attribute(marker, "xmlns:qfence", kMetadataNamespace);
  set_attribute(marker, "epoch", std::to_string(epoch.get_value()));
}

void set_server_address(pugi::xml_node source, const std::string& address) {
  const std::size_t colon_index = address.rfind(':');
  std::string name = address.substr(0, colon_index);
  std::erase_if(name, [](char character) { return character == '[' || character == ']'; });
  set_attribute(ensure_child(source, "host"), "name", name);
  set_attribute(source.child("host"), "port", address.substr(colon_index + 1));
}

tl::unexpected<Error> make_disk_error(pugi::xml_node disk, const std::string& problem) {
  return make_error(ErrorCode::kInvalidArgument, "libvirt_xml disk '{}': {}",
                    get_attribute(disk.child("target"), "dev"), problem);
}

Status assign_export(pugi::xml_node disk, const std::string& vm_name, const DomainOwner& owner) {
  const pugi::xml_node source = disk.child("source");
  const std::string disk_name = get_nbd_disk_name(disk, vm_name);
  if (!nbd::is_valid_identifier(disk_name)) {
    return make_disk_error(disk,
                           "export name '" + disk_name + "' must consist of A-Z a-z 0-9 _ - . :");
  }
  if (!source.child("host")) {
    const std::vector<std::string>& shards = owner.storage_addresses;
    if (shards.empty()) {
      return make_disk_error(disk,
                             "add a <host> element, or set storage addresses in qfenced.toml");
    }
    set_server_address(source, shards[nbd::choose_shard(disk_name, shards.size())]);
  }
  set_attribute(source, "name",
                nbd::format_export_name({.disk = disk_name,
                                         .epoch = owner.epoch.get_value(),
                                         .host = owner.host,
                                         .is_read_only = !is_writable(disk)}));
  return {};
}

Status check_disk(pugi::xml_node disk, bool storage_enforces_epochs) {
  if (!is_writable(disk)) {
    return {};
  }
  if (get_export_name(disk)) {
    return disk.child("shareable")
               ? make_disk_error(disk, "the block service admits one writer; remove <shareable/>")
               : Status();
  }
  if (storage_enforces_epochs) {
    return make_disk_error(
        disk,
        "it is not an NBD export with an epoch; move it to the block service, or "
        "set storage_enforces_epochs = false");
  }
  const std::string cache = disk.child("driver").attribute("cache").as_string("default");
  if (cache != "none" && cache != "directsync") {
    return make_disk_error(
        disk,
        "with cache='" + cache + "' the host's page cache outlives a fenced VM; set cache='none'");
  }
  // The exit of a process waits for its threads and its native AIO, but not for io_uring requests.
  if (get_attribute(disk.child("driver"), "io") == "io_uring") {
    return make_disk_error(disk, "with io='io_uring' a write can outlive QEMU; set io='native'");
  }
  return {};
}

// QEMU fails requests while the block service restarts. With error_policy='stop' it pauses instead,
// and repeats them when the supervisor resumes it. The guest then cannot notice that a power loss
// of the service dropped unflushed writes, so this default needs every write to be durable.
void set_block_service_defaults(pugi::xml_node driver) {
  set_default_attribute(driver, "cache", "directsync");
  if (const std::string cache = get_attribute(driver, "cache");
      cache == "directsync" || cache == "writethrough") {
    set_default_attribute(driver, "error_policy", "stop");
  }
}

Status prepare_disk(pugi::xml_node disk, const std::string& vm_name, const DomainOwner& owner,
                    bool storage_enforces_epochs) {
  const std::string address = get_server_address(disk.child("source"));
  if (is_block_service_disk(disk, storage_enforces_epochs) ||
      (is_nbd_disk(disk) && std::ranges::count(owner.storage_addresses, address) != 0)) {
    QFENCE_RETURN_IF_ERROR(assign_export(disk, vm_name, owner));
    set_block_service_defaults(ensure_child(disk, "driver"));
  } else if (is_writable(disk)) {
    set_default_attribute(ensure_child(disk, "driver"), "cache", "none");
  }
  return check_disk(disk, storage_enforces_epochs);
}

// QEMU accepts each option with one dash or two.
bool is_storage_option(const pugi::xpath_node& argument) {
  constexpr std::array kOptions{"-blockdev", "-drive",      "-fda", "-fdb",   "-fsdev",
                                "-hda",      "-hdb",        "-hdc", "-hdd",   "-mtdblock",
                                "-pflash",   "-readconfig", "-sd",  "-virtfs"};
  const std::string value = get_attribute(argument.node(), "value");
  return std::ranges::count(kOptions, value.substr(value.starts_with("--") ? 1 : 0)) != 0;
}

// Devices that write through the host's page cache or through another process.
Status check_other_writers(const pugi::xml_document& document, bool storage_enforces_epochs) {
  if (storage_enforces_epochs &&
      document.select_node("/domain/devices/hostdev[@type='scsi' or @type='scsi_host']")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "libvirt_xml: a SCSI <hostdev> has no epoch; remove it, or set "
                      "storage_enforces_epochs = false");
  }
  if (document.select_node(
          "/domain/devices/memory[source/path and not(@access='private' or target/readonly)]")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "libvirt_xml: a persistent <memory> device writes through the host's page "
                      "cache, which outlives a fenced VM; set access='private', or use a <disk>");
  }
  if (document.select_node("/domain/devices/filesystem[not(readonly)]")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "libvirt_xml: a <filesystem> writes through the host's page cache, which "
                      "outlives a fenced VM; add <readonly/>, or mount it from inside the guest");
  }
  if (std::ranges::any_of(document.select_nodes("/domain/*/*[local-name()='arg']"),
                          is_storage_option) ||
      document.select_node("/domain/devices/disk[@type='vhostuser']")) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "libvirt_xml: a vhostuser disk, or a disk on the QEMU command line, cannot be "
        "fenced; use a <disk> of type file, block or network");
  }
  return {};
}

}  // namespace

Result<std::string> prepare_launch_xml(const std::string& xml, const std::string& vm_name,
                                       const DomainOwner& owner, bool storage_enforces_epochs) {
  pugi::xml_document document;
  QFENCE_RETURN_IF_ERROR(parse_domain(xml, document));
  QFENCE_RETURN_IF_ERROR(check_other_writers(document, storage_enforces_epochs));
  QFENCE_RETURN_IF_ERROR(ensure_stable_identity(document.child("domain"), vm_name));
  set_marker(document.child("domain"), owner.epoch);
  // By default, libvirt deletes the TPM state of a transient domain when it stops.
  for (const pugi::xpath_node& backend :
       document.select_nodes("/domain/devices/tpm/backend[@type='emulator']")) {
    set_default_attribute(backend.node(), "persistent_state", "yes");
  }
  for (const pugi::xml_node disk : list_disks(document)) {
    QFENCE_RETURN_IF_ERROR(prepare_disk(disk, vm_name, owner, storage_enforces_epochs));
  }
  return format_node(document.child("domain"));
}

Status check_adopted_xml(const std::string& xml, Epoch epoch, bool storage_enforces_epochs) {
  pugi::xml_document document;
  QFENCE_RETURN_IF_ERROR(parse_domain(xml, document));
  for (const pugi::xml_node disk : list_disks(document)) {
    QFENCE_RETURN_IF_ERROR(check_disk(disk, storage_enforces_epochs));
    if (const auto name = get_export_name(disk); name && Epoch(name->epoch) > epoch) {
      return make_disk_error(
          disk, fmt::format("its epoch={} exceeds the VM's epoch={}, so the block service would "
                            "refuse a failover; each `qfence vm enable` raises the VM's epoch by 1",
                            name->epoch, epoch));
    }
  }
  return check_other_writers(document, storage_enforces_epochs);
}

Result<std::string> prepare_target_xml(const std::string& xml, const DomainOwner& source,
                                       const DomainOwner& target) {
  pugi::xml_document document;
  QFENCE_RETURN_IF_ERROR(parse_domain(xml, document));
  set_marker(document.child("domain"), target.epoch);
  for (const pugi::xml_node disk : list_disks(document)) {
    const std::optional<nbd::ExportName> name = get_export_name(disk);
    if (!name) {
      continue;
    }
    const pugi::xml_node element = disk.child("source");
    set_attribute(element, "name",
                  nbd::format_export_name({.disk = name->disk,
                                           .epoch = target.epoch.get_value(),
                                           .host = target.host,
                                           .is_standby = true,
                                           .is_read_only = name->is_read_only}));
    const std::vector<std::string>& shards = source.storage_addresses;
    const std::size_t index =
        std::ranges::find(shards, get_server_address(element)) - shards.begin();
    if (index < std::min(shards.size(), target.storage_addresses.size())) {
      set_server_address(element, target.storage_addresses[index]);
    }
  }
  return format_node(document.child("domain"));
}

Epoch get_managed_epoch(const std::string& xml) {
  pugi::xml_document document;
  document.load_string(xml.c_str());
  const pugi::xml_node marker = document.child("domain").child("metadata").child(kMarkerElement);
  return Epoch(marker.attribute("epoch").as_ullong());
}

std::string get_domain_uuid(const std::string& xml) {
  pugi::xml_document document;
  document.load_string(xml.c_str());
  std::string uuid =
      document.select_node("/domain/uuid | /domain/sysinfo/system/entry[@name='uuid']")
          .node()
          .text()
          .as_string();
  std::erase_if(uuid, [](unsigned char character) {
    return character == '-' || std::isspace(character) != 0;
  });
  if (uuid.size() != 32 || uuid.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    return {};
  }
  std::ranges::transform(uuid, uuid.begin(),
                         [](unsigned char digit) { return std::tolower(digit); });
  for (const std::size_t index : {8, 13, 18, 23}) {
    uuid.insert(index, "-");
  }
  return uuid;
}

DomainSize get_domain_size(const std::string& xml) {
  pugi::xml_document document;
  document.load_string(xml.c_str());
  const pugi::xml_node domain = document.child("domain");
  const pugi::xml_node vcpu = domain.child("vcpu");
  return {domain.child("memory").text().as_ullong(),
          vcpu.attribute("current").as_uint(vcpu.text().as_uint())};
}

}  // namespace qfence
