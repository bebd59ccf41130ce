#include "formats/domain_xml/device_history.h"

#include <algorithm>

#include "formats/domain_xml/definition.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/interface_settings.h"
#include "formats/domain_xml/writable_disks.h"

namespace qfence {
namespace {

constexpr const char* kHistoryElement = "qfence-devices:followed";
constexpr const char* kObsoleteImageElement = "qfence-devices:obsolete";
constexpr const char* kPossibleAliasElement = "qfence-devices:possible-alias";
constexpr const char* kInterfaceRevisionAttribute = "interface";
constexpr const char* kImportAttribute = "imported";

pugi::xml_node find_history(const pugi::xml_document& document) {
  return document.child("domain").child("metadata").child(kHistoryElement);
}

pugi::xml_node ensure_history(pugi::xml_document& document) {
  return ensure_child(ensure_child(document.child("domain"), "metadata"), kHistoryElement);
}

pugi::xml_node find_possible_alias(const pugi::xml_document& document,
                                   const std::string& identity) {
  return find_history(document).find_node([&](pugi::xml_node node) {
    return std::string_view(node.name()) == kPossibleAliasElement &&
           get_attribute(node, "image") == identity;
  });
}

unsigned int get_revision(const pugi::xml_document& document) {
  return find_history(document).attribute("revision").as_uint();
}

// Any change that feature version 1 recorded may have been a hot-plug.
unsigned int get_hot_plug_revision(const pugi::xml_document& document) {
  return find_history(document).attribute("hot-plug").as_uint(get_revision(document));
}

void set_revision(pugi::xml_document& document, unsigned int revision) {
  const pugi::xml_node element = ensure_history(document);
  set_attribute(element, "xmlns:qfence-devices", kHistoryNamespace);
  set_attribute(element, "revision", std::to_string(revision));
}

void set_revisions(pugi::xml_document& document, unsigned int revision,
                   unsigned int hot_plug_revision) {
  set_revision(document, revision);
  set_attribute(find_history(document), "hot-plug", std::to_string(hot_plug_revision));
}

// libvirt reads the rest of a chain from the images, unless an empty <backingStore> ends it.
bool contradicts_backing_chain(pugi::xml_node disk, pugi::xml_node stored,
                               const std::string& vm_name) {
  for (disk = disk.child("backingStore"), stored = stored.child("backingStore"); disk && stored;
       disk = disk.child("backingStore"), stored = stored.child("backingStore")) {
    if (!has_same_source(disk, stored, vm_name)) {
      return true;
    }
  }
  return false;
}

Status check_same_images(const pugi::xml_document& stored, const DeviceMap& new_devices,
                         const std::string& vm_name, DeviceRules rules) {
  const bool is_current = rules >= DeviceRules::kFeatureVersion2;
  for (const pugi::xml_node disk : list_disks(stored)) {
    const pugi::xml_node new_disk =
        is_current ? find_disk_by_source(new_devices, disk, vm_name)
                   : find_device(new_devices, "disk " + get_attribute(disk.child("target"), "dev"));
    const bool is_same = new_disk && has_same_source(new_disk, disk, vm_name, rules) &&
                         identify_mirror(new_disk) == identify_mirror(disk) &&
                         (!is_current || (has_same_format(new_disk, disk) &&
                                          get_unready_epoch(new_disk) == get_unready_epoch(disk) &&
                                          !contradicts_backing_chain(new_disk, disk, vm_name)));
    if (is_writable(disk) && !is_same) {
      return make_disk_error(
          disk, fmt::format("the VM now uses {}, after a snapshot, block job or hot-plug that this "
                            "XML predates, so "
                            "writes would be lost; edit the output of `qfence vm export` instead",
                            identify_source(disk.child("source"))));
    }
  }
  return {};
}

Status check_same_devices(const DeviceMap& stored_devices, const DeviceMap& new_devices,
                          const std::string& vm_name, bool has_interface_changed,
                          bool compares_images) {
  DeviceMap all_devices = stored_devices;
  all_devices.insert(new_devices.begin(), new_devices.end());
  for (const auto& [key, device] : all_devices) {
    const pugi::xml_node new_device = find_device(new_devices, key);
    const bool is_same =
        stored_devices.contains(key) && new_device &&
        (!has_interface_changed || !key.starts_with("interface") ||
         has_same_interface_settings(new_device, device)) &&
        (!key.starts_with("disk") ||
         (((!compares_images && is_writable(device)) ||
           (has_same_source(new_device, device, vm_name) &&
            !contradicts_backing_chain(new_device, device, vm_name))) &&
          (has_same_attachment(new_device, device) || has_same_attachment(device, new_device))));
    // An empty drive neither boots an installer again, nor needs a file that may be gone.
    const bool is_emptied = stored_devices.contains(key) &&
                            get_attribute(device, "device") == "cdrom" &&
                            get_attribute(new_device, "device") == "cdrom" &&
                            identify_source(new_device.child("source")).empty();
    if (!is_same && !is_emptied && !key.starts_with("controller")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "libvirt_xml predates a hot-plug or a change of medium, and differs from "
                        "the VM in {:.64}; edit "
                        "the output of `qfence vm export` instead",
                        key);
    }
  }
  return {};
}

}  // namespace

void raise_revision(pugi::xml_document& document, const pugi::xml_document& stored,
                    bool has_hot_plug, DeviceRules rules) {
  if (rules == DeviceRules::kFeatureVersion1) {
    set_revision(document, get_revision(stored) + 1);
    return;
  }
  const unsigned int revision = std::max(get_revision(document), get_revision(stored)) + 1;
  set_revisions(document, revision, has_hot_plug ? revision : get_hot_plug_revision(document));
}

void record_interface_change(pugi::xml_document& document) {
  set_attribute(find_history(document), kInterfaceRevisionAttribute,
                std::to_string(get_revision(document)));
}

void record_imported_images(pugi::xml_document& document) {
  const pugi::xml_node domain = document.child("domain");
  set_revision(document, get_revision(document));
  set_attribute(find_history(document), kImportAttribute,
                compute_image_digest(format_node(domain), domain.child_value("name")));
}

std::string inherit_revision(const std::string& stored_xml, const std::string& new_xml) {
  const pugi::xml_document stored = parse_xml(stored_xml);
  pugi::xml_document document;
  if (get_revision(stored) == 0 || !parse_domain(new_xml, document) ||
      get_revision(document) >= get_revision(stored)) {
    return new_xml;
  }
  set_revisions(document, get_revision(stored), get_hot_plug_revision(stored));
  if (const pugi::xml_attribute revision =
          find_history(stored).attribute(kInterfaceRevisionAttribute)) {
    set_attribute(find_history(document), kInterfaceRevisionAttribute, revision.value());
  }
  for (const pugi::xml_node element : find_history(stored).children(kObsoleteImageElement)) {
    remove_obsolete_image(document, get_attribute(element, "image"));
    find_history(document).append_copy(element);
  }
  return format_node(document.child("domain"));
}

std::string record_corrected_images(const std::string& stored_xml, const std::string& new_xml,
                                    const std::string& vm_name) {
  // After a restore, the exports of the replaced cluster have the revisions that would follow.
  constexpr unsigned int kRevisionIncrement = 100'000;
  pugi::xml_document document;
  if (list_writable_disks(stored_xml, vm_name, false) ==
          list_writable_disks(new_xml, vm_name, false) ||
      !parse_domain(new_xml, document)) {
    return new_xml;
  }
  set_revisions(document, get_revision(document) + kRevisionIncrement,
                get_hot_plug_revision(document));
  return format_node(document.child("domain"));
}

std::string format_revisions(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  return get_revision(document) == 0
             ? ""
             : fmt::format("<followed revision='{}' hot-plug='{}'/>", get_revision(document),
                           get_hot_plug_revision(document));
}

void add_obsolete_image(pugi::xml_document& document, const std::string& identity,
                        const std::vector<std::string>& possible_aliases) {
  remove_obsolete_image(document, identity);
  // Each backup adds an overlay. The pending definition is older than all but the first images.
  constexpr std::size_t kMaxObsoleteImageCount = 64;
  std::vector<std::string> new_aliases = possible_aliases;
  std::erase_if(new_aliases, [&](const std::string& alias) {
    return !find_possible_alias(document, alias).empty();
  });
  if (new_aliases.empty() && list_obsolete_images(document).size() >= kMaxObsoleteImageCount) {
    return;
  }
  pugi::xml_node element = ensure_history(document).append_child(kObsoleteImageElement);
  set_attribute(element, "image", identity);
  for (const std::string& alias : new_aliases) {
    set_attribute(element.append_child(kPossibleAliasElement), "image", alias);
  }
}

std::string find_aliased_image(const pugi::xml_document& document, const std::string& identity) {
  return get_attribute(find_possible_alias(document, identity).parent(), "image");
}

bool remove_possible_alias(pugi::xml_document& document, const std::string& identity) {
  const pugi::xml_node alias = find_possible_alias(document, identity);
  return alias.parent().remove_child(alias);
}

void remove_obsolete_image(pugi::xml_document& document, const std::string& identity) {
  pugi::xml_node history = find_history(document);
  history.remove_child(
      history.find_child_by_attribute(kObsoleteImageElement, "image", identity.c_str()));
}

std::vector<std::string> list_obsolete_images(const pugi::xml_document& document) {
  std::vector<std::string> identities;
  for (const pugi::xml_node element : find_history(document).children(kObsoleteImageElement)) {
    identities.push_back(get_attribute(element, "image"));
  }
  return identities;
}

tl::unexpected<Error> make_obsolete_image_error(const std::string& identity) {
  return make_error(ErrorCode::kInvalidArgument,
                    "disk {} lacks the VM's writes since a snapshot or block job, or cannot be "
                    "told from an image that does; name the new "
                    "image in libvirt_xml, or remove its <{}> to discard them",
                    identity, kObsoleteImageElement);
}

std::string compute_image_digest(const std::string& xml, const std::string& vm_name) {
  std::string text;
  for (const WritableDisk& disk : list_writable_disks(xml, vm_name, false)) {
    text += "top " + disk.identity + "\n";
  }
  for (const std::string& identity : list_obsolete_images(parse_xml(xml))) {
    text += "obsolete " + identity + "\n";
  }
  return derive_uuid(text);
}

Status check_replacement(const std::string& stored_xml, const std::string& new_xml,
                         const std::string& vm_name, DeviceRules rules) {
  const pugi::xml_document stored = parse_xml(stored_xml);
  pugi::xml_document replacement;
  if (!replacement.load_string(new_xml.c_str())) {
    return {};
  }
  const std::string imported = get_attribute(find_history(replacement), kImportAttribute);
  const bool is_other_import = rules >= DeviceRules::kFeatureVersion2 && !imported.empty() &&
                               imported != get_attribute(find_history(stored), kImportAttribute);
  if (!is_other_import &&
      (get_revision(stored) == 0 || get_revision(replacement) == get_revision(stored))) {
    return {};
  }
  const DeviceMap new_devices = index_devices(replacement);
  if (rules == DeviceRules::kFeatureVersion1) {
    return check_same_images(stored, new_devices, stored.child("domain").child_value("name"),
                             rules);
  }
  const Status status = check_same_images(stored, new_devices, vm_name, rules);
  if (!status && !is_other_import && get_revision(replacement) > get_revision(stored)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "libvirt_xml has other disks than the VM, from a change that this cluster "
                      "does not record, as before a restore; if they are current, put them in the "
                      "output of `qfence vm export`");
  }
  QFENCE_RETURN_IF_ERROR(status);
  return check_hot_plugs(stored_xml, new_xml, vm_name, true);
}

Status check_hot_plugs(const std::string& stored_xml, const std::string& new_xml,
                       const std::string& vm_name, bool compares_images) {
  const pugi::xml_document stored = parse_xml(stored_xml);
  pugi::xml_document replacement;
  if (get_revision(stored) == 0 || !replacement.load_string(new_xml.c_str()) ||
      get_revision(replacement) == get_revision(stored) ||
      get_revision(replacement) >= get_hot_plug_revision(stored)) {
    return {};
  }
  return check_same_devices(
      index_devices(stored), index_devices(replacement), vm_name,
      get_revision(replacement) <
          find_history(stored).attribute(kInterfaceRevisionAttribute).as_uint(),
      compares_images);
}

std::string remove_switch_records(const std::string& xml) {
  pugi::xml_document document;
  bool has_changed = false;
  if (parse_domain(xml, document)) {
    for (pugi::xml_node disk : list_disks(document)) {
      has_changed |= disk.remove_child("mirror");
    }
    while (find_history(document).remove_child(kObsoleteImageElement)) {
      has_changed = true;
    }
  }
  return has_changed ? format_node(document.child("domain")) : xml;
}

}  // namespace qfence
