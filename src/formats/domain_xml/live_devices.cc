#include "formats/domain_xml/live_devices.h"

#include <algorithm>
#include <array>
#include <set>

#include "formats/domain_xml/definition.h"
#include "formats/domain_xml/device_repairs.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/interface_settings.h"
#include "formats/nbd/epoch_generation.h"

namespace qfence {
namespace {

bool has_switched_image(const DeviceChange& change, const std::string& vm_name, DeviceRules rules) {
  if (!has_same_source(change.stored, change.live, vm_name, rules)) {
    return true;
  }
  // A copy of an export to another server keeps its name.
  const std::string mirror = identify_mirror(change.stored);
  return rules >= DeviceRules::kFeatureVersion2 &&
         (!has_same_format(change.stored, change.live) ||
          (!mirror.empty() && mirror == identify_source(change.live.child("source"))));
}

// A child of the <domain> of extract_devices(): the ejection of its media will have a
// kRemovedSourceElement. A report that 0.5.0 stored has neither.
constexpr const char* kTrackedMediaElement = "tracked-media";

bool is_interface_update(const DeviceChange& change) {
  return change.stored && change.live && change.key.starts_with("interface");
}

bool has_medium_file(pugi::xml_node disk) {
  return get_attribute(disk, "device") == "cdrom" && disk.child("source").attribute("file");
}

// Keeps the operator's other settings of `disk`.
void update_disk(pugi::xml_node disk, const DeviceChange& change, const std::string& vm_name,
                 DeviceRules rules) {
  const bool is_switched = has_switched_image(change, vm_name, rules);
  const auto copy_child = [&](const char* name) {
    disk.remove_child(name);
    disk.append_copy(change.live.child(name));
  };
  if (is_switched || change.live.child("mirror") || !is_expected_mirror(disk)) {
    copy_child("mirror");
  }
  if (is_switched) {
    set_attribute(disk, "type", get_attribute(change.live, "type"));
    set_attribute(ensure_child(disk, "driver"), "type", get_disk_format(change.live));
    // The older notation has these two beside <source>, where they would apply to the new image.
    copy_child("auth");
    copy_child("encryption");
    copy_child("source");
  }
  if (has_same_source(disk, change.live, vm_name, rules)) {
    copy_child("backingStore");
  }
}

// An export that change.stored names without a server keeps the address that each host has for it.
void remove_assigned_servers(pugi::xml_node disk, const DeviceChange& change,
                             const std::string& vm_name) {
  const bool is_copy = get_attribute(change.stored.child("mirror"), "job") == "copy";
  for (const pugi::xml_node stored : list_chain_images(change.stored)) {
    if (!is_nbd_disk(stored) || stored.child("source").child("host")) {
      continue;
    }
    for (const pugi::xml_node image :
         is_copy ? list_backing_images(disk) : list_chain_images(disk)) {
      if (has_same_source(stored, image, vm_name)) {
        image.child("source").remove_child("host");
      }
    }
  }
}

// Returns the first of vda to vdz, vdaa and so on that is free, for the prefix "vd".
std::string find_free_target(const DeviceMap& devices, const std::string& prefix) {
  constexpr std::size_t kLetterCount = 26;
  for (std::size_t number = 1;; ++number) {
    std::string target = prefix;
    for (std::size_t rest = number; rest != 0; rest = (rest - 1) / kLetterCount) {
      target.insert(prefix.size(), 1, static_cast<char>('a' + (rest - 1) % kLetterCount));
    }
    if (!devices.contains("disk " + target)) {
      return target;
    }
  }
}

bool has_same_address(pugi::xml_node first, pugi::xml_node second) {
  const auto get_number = [](pugi::xml_node device, const char* name) {
    return device.child("address").attribute(name).as_uint();
  };
  const std::string type = get_attribute(first.child("address"), "type");
  return type == get_attribute(second.child("address"), "type") &&
         (type != "usb" || get_attribute(first.child("address"), "port") ==
                               get_attribute(second.child("address"), "port")) &&
         (type != "drive" || get_attribute(first.child("target"), "bus") ==
                                 get_attribute(second.child("target"), "bus")) &&
         std::ranges::all_of(
             std::array{"controller", "bus", "slot", "function", "target", "unit", "port", "devno",
                        "reg"},
             [&](const char* name) { return get_number(first, name) == get_number(second, name); });
}

// Applies changes of the running domain to a definition, which may be a pending one in which the
// operator has renamed, replaced, added or removed devices.
class DefinitionUpdater {
 public:
  DefinitionUpdater(pugi::xml_document& document, const pugi::xml_document& stored,
                    std::string vm_name, bool is_pending, DeviceRules rules)
      : document_(document),
        stored_devices_(index_devices(stored)),
        vm_name_(std::move(vm_name)),
        is_pending_(is_pending),
        records_obsolete_images_(rules == DeviceRules::kFeatureVersion2) {}

  // Returns whether more has changed than the images of the definition's writable disks.
  bool apply_changes(const std::vector<DeviceChange>& changes) {
    // All are found first, because one change can give a disk the former source of another.
    const std::vector<pugi::xml_node> devices = find_changed_devices(changes);
    std::vector<DeviceChange> additions;
    bool has_hot_plug = false;
    for (std::size_t index = 0; index < changes.size(); ++index) {
      const DeviceChange& change = changes[index];
      if (is_interface_update(change)) {
        update_interface(devices[index], change.stored, change.live);
        has_hot_plug = true;
        continue;
      }
      if (change.stored && change.live && has_same_attachment(change.stored, change.live)) {
        switch_images(devices[index], change);
        has_hot_plug |= !devices[index] || !is_writable(change.live);
        continue;
      }
      has_hot_plug = true;
      devices[index].parent().remove_child(devices[index]);
      if (change.live) {
        additions.push_back({change.key, {}, change.live});
      }
    }
    for (const DeviceChange& addition : additions) {
      add_device(addition);
    }
    for (const DeviceChange& change : changes) {
      if (!change.live.child("mirror")) {
        remove_obsolete_image(document_, identify_source(change.live.child("source")));
      }
    }
    // The start of the running domain has checked these.
    for (const std::string& identity :
         is_pending_ ? std::vector<std::string>() : list_obsolete_images(document_)) {
      remove_obsolete_image(document_, identity);
    }
    return has_hot_plug;
  }

 private:
  // Returns one node for each change, which is null if the definition lacks that device.
  std::vector<pugi::xml_node> find_changed_devices(const std::vector<DeviceChange>& changes) const {
    DeviceMap candidates = index_devices(document_);
    std::vector<pugi::xml_node> devices;
    for (const DeviceChange& change : changes) {
      pugi::xml_node& device = devices.emplace_back();
      if (change.stored) {
        device = change.key.starts_with("disk")
                     ? find_disk_by_source(candidates, change.stored, vm_name_)
                     : find_device(candidates, change.key);
      }
      std::erase_if(candidates, [&](const auto& entry) { return entry.second == device; });
    }
    return devices;
  }

  void switch_images(pugi::xml_node disk, const DeviceChange& change) {
    if (disk) {
      update_disk(disk, change, vm_name_, DeviceRules::kCurrent);
      remove_assigned_servers(disk, change, vm_name_);
      return;
    }
    // A definition that already names a job's target must not start on an incomplete copy.
    const pugi::xml_node mirror = change.live.child("mirror");
    if (const pugi::xml_node job = mirror ? mirror : change.stored.child("mirror")) {
      pugi::xml_node target = find_disk_by_source(index_devices(document_), job, vm_name_);
      target.remove_child("mirror");
      target.append_copy(mirror);
      if (records_obsolete_images_ && target && !mirror &&
          !has_same_source(target, change.live, vm_name_)) {
        add_obsolete_image(document_, identify_source(target.child("source")));
      }
    }
    if (records_obsolete_images_ && is_writable(change.stored) &&
        (change.live.child("mirror") || !has_same_source(change.stored, change.live, vm_name_))) {
      add_obsolete_image(document_, identify_source(change.stored.child("source")),
                         list_possible_aliases(change.key));
    }
  }

  bool has_new_source(pugi::xml_node disk) const {
    return disk && !find_disk_by_source(stored_devices_, disk, vm_name_);
  }

  // Returns the sources by which the definition may name the running domain's disk `key`.
  std::vector<std::string> list_possible_aliases(const std::string& key) const {
    const pugi::xml_node same_target = find_device(index_devices(document_), key);
    std::vector<std::string> identities;
    for (const pugi::xml_node disk :
         has_new_source(same_target) ? std::vector{same_target} : list_disks(document_)) {
      if (std::string identity = identify_source(disk.child("source"));
          !identity.empty() && is_writable(disk) && has_new_source(disk)) {
        identities.push_back(std::move(identity));
      }
    }
    return identities;
  }

  // False if the disk `key` of `devices` may be one of the running domain under another target.
  bool is_added_disk(const DeviceMap& devices, const std::string& key) const {
    return has_new_source(find_device(devices, key)) &&
           std::ranges::all_of(stored_devices_, [&](const auto& entry) {
             return !entry.first.starts_with("disk") ||
                    find_disk_by_source(devices, entry.second, vm_name_) ||
                    has_new_source(find_device(devices, entry.first));
           });
  }

  void add_device(const DeviceChange& change) {
    const DeviceMap devices = index_devices(document_);
    const bool is_disk = change.key.starts_with("disk");
    if (is_pending_ && (is_disk ? find_disk_by_source(devices, change.live, vm_name_)
                                : find_device(devices, change.key))) {
      if (is_disk) {
        switch_images(find_disk_by_source(devices, change.live, vm_name_), change);
      }
      return;
    }
    pugi::xml_node copy =
        ensure_child(document_.child("domain"), "devices").append_copy(change.live);
    if (is_disk && is_added_disk(devices, change.key)) {
      // The two may be one image, which a domain cannot open twice. The hot-plug is the later
      // change.
      devices.at(change.key).parent().remove_child(devices.at(change.key));
    } else if (devices.contains(change.key)) {
      const pugi::xml_node target = copy.child("target");
      set_attribute(target, "dev",
                    find_free_target(devices, get_attribute(target, "dev").substr(0, 2)));
      copy.remove_child("address");
    }
    remove_conflicts(copy);
  }

  void remove_conflicts(pugi::xml_node device) {
    for (const pugi::xpath_node& match : document_.select_nodes("/domain/devices/*")) {
      const pugi::xml_node other = match.node();
      // Unless the definition is pending, `other` was unplugged, and is of a kind that is not
      // followed.
      pugi::xml_node reassigned = is_pending_ ? device : other;
      if (other != device && has_same_address(device, other)) {
        reassigned.remove_child("address");
      }
      if (other != device && get_attribute(device.child("boot"), "order") ==
                                 get_attribute(other.child("boot"), "order")) {
        reassigned.remove_child("boot");
      }
    }
  }

  pugi::xml_document& document_;
  DeviceMap stored_devices_;
  std::string vm_name_;
  bool is_pending_;
  bool records_obsolete_images_;
};

// An image that the domain writes is current. Returns whether `document` has changed.
bool confirm_live_images(pugi::xml_document& document, const pugi::xml_document& live) {
  bool has_changed = false;
  for (const pugi::xml_node disk : list_obsolete_images(document).empty()
                                       ? std::vector<pugi::xml_node>()
                                       : list_disks(document)) {
    if (find_disk_by_source(index_devices(live), disk, live.child("domain").child_value("name"))) {
      has_changed |= remove_possible_alias(document, identify_source(disk.child("source")));
    }
  }
  return has_changed;
}

// The rule of DeviceRules::kFeatureVersion1.
void apply_changes_by_target(pugi::xml_document& document, const std::vector<DeviceChange>& changes,
                             const std::string& vm_name) {
  const DeviceMap devices = index_devices(document);
  for (const DeviceChange& change : changes) {
    const pugi::xml_node device = find_device(devices, change.key);
    if (change.stored && change.live) {
      update_disk(device, change, vm_name, DeviceRules::kFeatureVersion1);
      continue;
    }
    device.parent().remove_child(device);
    ensure_child(document.child("domain"), "devices").append_copy(change.live);
  }
}

void add_removed_sources(pugi::xml_document& extract, const pugi::xml_document& previous) {
  std::set<std::string> keys;
  for (const pugi::xml_node element : previous.child("domain").children(kRemovedSourceElement)) {
    keys.insert(get_attribute(element, "key"));
  }
  for (const auto& [key, device] : index_devices(previous)) {
    if (const pugi::xml_node source = device.child("source");
        (source.attribute("startupPolicy") || has_medium_file(device)) &&
        !identify_source(source).empty()) {
      keys.insert(key);
    }
  }
  const DeviceMap devices = index_devices(extract);
  for (const std::string& key : keys) {
    if (identify_source(find_device(devices, key).child("source")).empty()) {
      set_attribute(extract.child("domain").append_child(kRemovedSourceElement), "key", key);
    }
  }
}

}  // namespace

void make_media_optional(const pugi::xml_document& document) {
  for (const pugi::xml_node disk : list_disks(document)) {
    if (has_medium_file(disk)) {
      set_default_attribute(disk.child("source"), "startupPolicy", "optional");
    }
  }
}

std::string mark_unready_mirrors(const std::string& live_xml, Epoch epoch) {
  const pugi::xml_document document = parse_xml(live_xml);
  for (const pugi::xml_node disk : list_disks(document)) {
    set_attribute(disk.child("mirror"), kUnreadyEpochAttribute, std::to_string(epoch.get_value()));
  }
  return format_node(document.child("domain"));
}

std::string remove_unready_mirrors(const std::string& xml, Epoch epoch) {
  const pugi::xml_document document = parse_xml(xml);
  for (pugi::xml_node disk : list_disks(document)) {
    const pugi::xml_node mirror = disk.child("mirror");
    // A job can have continued after a backup, and a pending definition can name its target. An
    // export without a name counts as that target.
    if (const std::uint64_t job_epoch = get_unready_epoch(disk);
        job_epoch != 0 &&
        nbd::get_generation(job_epoch) == nbd::get_generation(epoch.get_value()) &&
        !has_same_source(disk, mirror, get_nbd_disk_name(mirror, ""))) {
      disk.remove_child(mirror);
    }
  }
  return format_node(document.child("domain"));
}

std::string extract_devices(const std::string& live_xml, const std::string& previous_devices) {
  const pugi::xml_document live = parse_xml(live_xml);
  pugi::xml_document extract;
  pugi::xml_node domain = extract.append_child("domain");
  domain.append_copy(live.child("domain").child("name"));
  pugi::xml_node devices = domain.append_child("devices");
  // In libvirt's order, which has the interfaces of the start before the hot-plugged ones.
  const DeviceMap followed_devices = index_devices(live);
  for (const pugi::xml_node device : live.child("domain").child("devices").children()) {
    if (find_device(followed_devices, get_device_key(device)) == device) {
      devices.append_copy(device);
    }
  }
  // In reverse document order, so that a node is removed after its descendants.
  pugi::xpath_node_set runtime_values = devices.select_nodes(
      ".//privateData | .//@index[not(parent::controller)] | */alias[not(starts-with(@name, "
      "'ua-'))] | "
      "disk/mirror/backingStore | disk/mirror/@ready | disk/diskSecretsPlacement | "
      "interface/actual | interface/source/@portid | "
      "interface/target[starts-with(@dev, 'vnet') or starts-with(@dev, 'macvtap')]");
  runtime_values.sort(true);
  for (const pugi::xpath_node& value : runtime_values) {
    std::ignore = value.node() ? value.parent().remove_child(value.node())
                               : value.parent().remove_attribute(value.attribute());
  }
  if (std::ranges::any_of(list_disks(extract), has_medium_file)) {
    domain.append_child(kTrackedMediaElement);
  }
  add_removed_sources(extract, parse_xml(previous_devices));
  return format_node(domain);
}

std::string follow_devices(const std::string& xml, const std::string& stored_xml,
                           const std::string& devices, DeviceRules rules) {
  pugi::xml_document document;
  pugi::xml_document stored;
  pugi::xml_document live;
  if (!parse_domain(xml, document) || !parse_domain(stored_xml, stored) ||
      !parse_domain(devices, live)) {
    return xml;
  }
  if (rules >= DeviceRules::kFeatureVersion2) {
    for (pugi::xml_document* domain : {&document, &stored, &live}) {
      restore_transient_sources(*domain);
    }
    // The rules of feature version 1 would ignore the ejection of an optional medium.
    if (live.child("domain").child(kTrackedMediaElement)) {
      make_media_optional(live);
    }
  }
  const std::vector<DeviceChange> changes = compare_devices(stored, live, rules);
  if (changes.empty()) {
    return rules >= DeviceRules::kFeatureVersion2 && confirm_live_images(document, live)
               ? format_node(document.child("domain"))
               : xml;
  }
  const std::string vm_name = live.child("domain").child_value("name");
  bool has_hot_plug = true;
  if (rules >= DeviceRules::kFeatureVersion2) {
    has_hot_plug = DefinitionUpdater(document, stored, vm_name, xml != stored_xml, rules)
                       .apply_changes(changes);
    confirm_live_images(document, live);
    repair_devices(document);
  } else {
    apply_changes_by_target(document, changes, vm_name);
  }
  raise_revision(document, stored, has_hot_plug, rules);
  if (std::ranges::any_of(changes, is_interface_update)) {
    record_interface_change(document);
  }
  return format_node(document.child("domain"));
}

std::vector<std::string> list_changed_disks(const std::string& stored_xml,
                                            const std::string& devices) {
  pugi::xml_document stored = parse_xml(stored_xml);
  pugi::xml_document live = parse_xml(devices);
  restore_transient_sources(stored);
  restore_transient_sources(live);
  std::vector<std::string> keys;
  for (const DeviceChange& change : compare_devices(stored, live, DeviceRules::kCurrent)) {
    if (change.key.starts_with("disk") && ((change.live && is_writable(change.live)) ||
                                           (change.stored && is_writable(change.stored)))) {
      keys.push_back(change.key);
    }
  }
  return keys;
}

std::vector<std::string> list_updated_interfaces(const std::string& stored_xml,
                                                 const std::string& devices) {
  const pugi::xml_document stored = parse_xml(stored_xml);
  const pugi::xml_document live = parse_xml(devices);
  std::vector<std::string> keys;
  for (const DeviceChange& change : compare_devices(stored, live, DeviceRules::kCurrent)) {
    if (is_interface_update(change)) {
      keys.push_back(change.key);
    }
  }
  return keys;
}

Result<std::string> set_expected_image(const std::string& xml, const std::string& target,
                                       const std::string& path, DeviceRules rules) {
  pugi::xml_document document;
  QFENCE_RETURN_IF_ERROR(parse_domain(xml, document));
  pugi::xml_node disk = find_device(index_devices(document), "disk " + target);
  if (!disk) {
    return make_error(ErrorCode::kNotFound, "libvirt_xml has no disk with <target dev='{:.32}'/>",
                      target);
  }
  disk.remove_child("mirror");
  if (!path.empty()) {
    pugi::xml_node mirror = disk.append_child("mirror");
    set_attribute(mirror, "job", kExpectedJob);
    set_attribute(mirror.append_child("source"), "file", path);
  }
  raise_revision(document, document, false, rules);
  return format_node(document.child("domain"));
}

std::string find_pending_target(const std::string& pending_xml, const std::string& stored_xml,
                                const std::string& target, const std::string& vm_name) {
  const pugi::xml_document pending = parse_xml(pending_xml);
  const pugi::xml_document stored = parse_xml(stored_xml);
  const pugi::xml_node disk = find_disk_by_source(
      index_devices(pending), find_device(index_devices(stored), "disk " + target), vm_name);
  return disk ? get_attribute(disk.child("target"), "dev") : target;
}

}  // namespace qfence
