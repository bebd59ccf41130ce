#include "libvirt_driver/domain_xml.h"

#include <algorithm>
#include <pugixml.hpp>
#include <sstream>

#include "nbd/export_name.h"

namespace qfence {
namespace {

constexpr const char* kMarkerElement = "qfence:instance";

Status parse_domain(const std::string& xml, pugi::xml_document& document) {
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

std::string format_document(const pugi::xml_document& document) {
  std::ostringstream output;
  document.save(output, "", pugi::format_raw | pugi::format_no_declaration);
  return output.str();
}

pugi::xml_node ensure_child(pugi::xml_node parent, const char* name) {
  return parent.child(name) ? parent.child(name) : parent.append_child(name);
}

std::string get_attribute(pugi::xml_node node, const char* name) {
  return node.attribute(name).value();
}

void set_attribute(pugi::xml_node node, const char* name, const std::string& value) {
  node.remove_attribute(name);
  node.append_attribute(name) = value.c_str();
}

void set_marker(pugi::xml_node domain, Epoch epoch) {
  const pugi::xml_node marker = ensure_child(ensure_child(domain, "metadata"), kMarkerElement);
  set_attribute(marker, "xmlns:qfence", kMetadataNamespace);
  set_attribute(marker, "epoch", std::to_string(epoch.get_value()));
}

auto list_disks(const pugi::xml_document& document) {
  return document.child("domain").child("devices").children("disk");
}

bool is_nbd_disk(pugi::xml_node disk) {
  return get_attribute(disk.child("source"), "protocol") == "nbd";
}

std::optional<nbd::ExportName> get_export_name(pugi::xml_node disk) {
  return is_nbd_disk(disk) ? nbd::parse_export_name(get_attribute(disk.child("source"), "name"))
                           : std::nullopt;
}

std::string get_server_address(pugi::xml_node source) {
  const pugi::xml_node host = source.child("host");
  const std::string name = get_attribute(host, "name");
  return (name.find(':') == std::string::npos ? name : "[" + name + "]") + ":" +
         host.attribute("port").as_string("10809");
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
  const std::string name = source.attribute("name").as_string(vm_name.c_str());
  const std::string disk_name = name.substr(0, name.find("/epoch="));
  if (!nbd::is_valid_identifier(disk_name)) {
    return make_disk_error(disk, "export name '" + name + "' must consist of A-Z a-z 0-9 _ - . :");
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
                nbd::format_export_name({disk_name, owner.epoch.get_value(), owner.host}));
  return {};
}

bool is_writable(pugi::xml_node disk) {
  return !disk.child("readonly") && get_attribute(disk, "device") != "cdrom";
}

Status check_disk(pugi::xml_node disk, bool storage_enforces_epochs) {
  if (!is_writable(disk) || get_export_name(disk)) {
    return {};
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
  return {};
}

Status prepare_disk(pugi::xml_node disk, const std::string& vm_name, const DomainOwner& owner,
                    bool storage_enforces_epochs) {
  const pugi::xml_node source = disk.child("source");
  if (is_nbd_disk(disk) &&
      (storage_enforces_epochs || !source.child("host") || get_export_name(disk) ||
       std::ranges::count(owner.storage_addresses, get_server_address(source)) != 0)) {
    return assign_export(disk, vm_name, owner);
  }
  if (is_writable(disk) && !disk.child("driver").attribute("cache")) {
    set_attribute(ensure_child(disk, "driver"), "cache", "none");
  }
  return check_disk(disk, storage_enforces_epochs);
}

// Devices that write through the host's page cache or through another process.
Status check_other_writers(const pugi::xml_document& document) {
  if (document.select_node("/domain/devices/filesystem[not(readonly)]")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "libvirt_xml: a <filesystem> writes through the host's page cache, which "
                      "outlives a fenced VM; add <readonly/>, or mount it from inside the guest");
  }
  if (document.select_node("/domain/*/*[local-name()='arg'][@value='-drive' or @value='-blockdev']"
                           " | /domain/devices/disk[@type='vhostuser']")) {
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
  QFENCE_RETURN_IF_ERROR(check_other_writers(document));
  ensure_child(document.child("domain"), "name").text() = vm_name.c_str();
  set_marker(document.child("domain"), owner.epoch);
  for (const pugi::xml_node disk : list_disks(document)) {
    QFENCE_RETURN_IF_ERROR(prepare_disk(disk, vm_name, owner, storage_enforces_epochs));
  }
  return format_document(document);
}

Status check_adopted_xml(const std::string& xml, bool storage_enforces_epochs) {
  pugi::xml_document document;
  QFENCE_RETURN_IF_ERROR(parse_domain(xml, document));
  for (const pugi::xml_node disk : list_disks(document)) {
    QFENCE_RETURN_IF_ERROR(check_disk(disk, storage_enforces_epochs));
  }
  return check_other_writers(document);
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
                                           .is_standby = true}));
    const std::vector<std::string>& shards = source.storage_addresses;
    const std::size_t index =
        std::ranges::find(shards, get_server_address(element)) - shards.begin();
    if (index < std::min(shards.size(), target.storage_addresses.size())) {
      set_server_address(element, target.storage_addresses[index]);
    }
  }
  return format_document(document);
}

Epoch get_managed_epoch(const std::string& xml) {
  pugi::xml_document document;
  document.load_string(xml.c_str());
  const pugi::xml_node marker = document.child("domain").child("metadata").child(kMarkerElement);
  return Epoch(marker.attribute("epoch").as_ullong());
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
