#include "formats/domain_xml/device_comparison.h"

#include <algorithm>
#include <cctype>

#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/interface_settings.h"

namespace qfence {
namespace {

bool has_medium(pugi::xml_node disk) { return !identify_source(disk.child("source")).empty(); }

bool has_same_backing_chain(pugi::xml_node stored, pugi::xml_node live, const std::string& vm_name,
                            DeviceRules rules) {
  return std::ranges::equal(list_backing_images(stored), list_backing_images(live),
                            [&](pugi::xml_node first, pugi::xml_node second) {
                              return rules >= DeviceRules::kFeatureVersion2
                                         ? has_same_source(first, second, vm_name)
                                         : identify_source(first.child("source")) ==
                                               identify_source(second.child("source"));
                            });
}

// libvirt drops a missing optional source for one start, which does not change the definition.
bool is_dropped_at_start(const DeviceChange& change, pugi::xml_node live_domain) {
  const pugi::xml_attribute policy = change.stored.child("source").attribute("startupPolicy");
  return std::string_view(policy.as_string("mandatory")) != "mandatory" &&
         !has_medium(change.live) &&
         !live_domain.find_child_by_attribute(kRemovedSourceElement, "key", change.key.c_str());
}

bool has_disk_changed(const DeviceChange& change, pugi::xml_node live_domain, DeviceRules rules) {
  const auto& [key, stored, live] = change;
  const bool is_current = rules >= DeviceRules::kFeatureVersion2;
  if (is_current ? is_dropped_at_start(change, live_domain)
                 : stored.child("transient") ||
                       (stored.child("source").attribute("startupPolicy") && !has_medium(live))) {
    return false;
  }
  const std::string vm_name = live_domain.child_value("name");
  if (!live || !has_same_source(stored, live, vm_name, rules) ||
      (is_current && !(has_same_format(stored, live) && has_same_attachment(stored, live)))) {
    return true;
  }
  return !stored.child("transient") &&
         ((stored.child("backingStore") && !has_same_backing_chain(stored, live, vm_name, rules)) ||
          (is_current && get_unready_epoch(stored) != get_unready_epoch(live)) ||
          (is_expected_mirror(stored) ? "" : identify_mirror(stored)) != identify_mirror(live));
}

bool has_interface_changed(const DeviceChange& change, DeviceRules rules) {
  return rules >= DeviceRules::kFeatureVersion2 && change.key.starts_with("interface") &&
         !has_same_interface_settings(change.stored, change.live);
}

bool has_same_model(pugi::xml_node stored, pugi::xml_node live) {
  return get_attribute(stored, "type") == get_attribute(live, "type") &&
         (!stored.child("model") || get_attribute(stored.child("model"), "type") ==
                                        get_attribute(live.child("model"), "type"));
}

// Each start gives an interface without an address one of its own.
void erase_unaddressed_interfaces(const pugi::xml_document& stored, const pugi::xml_document& live,
                                  DeviceMap& added_devices, DeviceRules rules) {
  for (const pugi::xpath_node& match :
       stored.select_nodes("/domain/devices/interface[not(mac/@address)]")) {
    const pugi::xml_node similar =
        live.child("domain").child("devices").find_child([&](pugi::xml_node device) {
          const std::string key = get_device_key(device);
          return rules >= DeviceRules::kFeatureVersion2 && key.starts_with("interface") &&
                 added_devices.contains(key) && has_same_model(match.node(), device);
        });
    if (similar) {
      added_devices.erase(get_device_key(similar));
    } else if (const auto first = added_devices.lower_bound("interface");
               first != added_devices.end()) {
      added_devices.erase(first);
    }
  }
}

}  // namespace

std::string get_device_key(pugi::xml_node device) {
  const std::string kind = device.name();
  if (kind == "disk") {
    return "disk " + get_attribute(device.child("target"), "dev");
  }
  if (kind == "controller" && get_attribute(device, "type") == "scsi") {
    return fmt::format("controller {}", device.attribute("index").as_uint());
  }
  std::string address = kind == "interface" ? get_attribute(device.child("mac"), "address") : "";
  std::ranges::transform(address, address.begin(),
                         [](unsigned char digit) { return std::tolower(digit); });
  return address.empty() ? "" : "interface " + address;
}

DeviceMap index_devices(const pugi::xml_document& document) {
  DeviceMap devices;
  for (const pugi::xpath_node& match : document.select_nodes("/domain/devices/*")) {
    devices.emplace(get_device_key(match.node()), match.node());
  }
  devices.erase("");
  return devices;
}

pugi::xml_node find_device(const DeviceMap& devices, const std::string& key) {
  return devices.contains(key) ? devices.at(key) : pugi::xml_node();
}

bool has_same_source(pugi::xml_node stored, pugi::xml_node live, const std::string& vm_name,
                     DeviceRules rules) {
  const bool is_export =
      rules >= DeviceRules::kFeatureVersion2
          ? is_block_service_disk(stored, false) || is_block_service_disk(live, false)
          : get_export_name(live).has_value();
  if (is_export && is_nbd_disk(stored) && is_nbd_disk(live)) {
    return get_nbd_disk_name(stored, vm_name) == get_nbd_disk_name(live, vm_name);
  }
  return identify_source(stored.child("source")) == identify_source(live.child("source"));
}

bool has_same_format(pugi::xml_node stored, pugi::xml_node live) {
  const auto describe_layout = [](pugi::xml_node disk) {
    const pugi::xml_node source = disk.child("source");
    return std::pair(disk.child("encryption") || source.child("encryption"),
                     source.child("slices").child("slice").attribute("offset").as_ullong());
  };
  // A volume can get its format from its pool.
  const bool is_format_open =
      stored.child("source").attribute("volume") && !stored.child("driver").attribute("type");
  return !has_medium(live) ||
         ((is_format_open || get_disk_format(stored) == get_disk_format(live)) &&
          describe_layout(stored) == describe_layout(live));
}

bool has_same_attachment(pugi::xml_node stored, pugi::xml_node live) {
  const auto describe_attachment = [&](pugi::xml_node disk) {
    return std::tuple<bool, bool, bool, std::string, std::string, std::string>(
        is_writable(disk), is_shareable(disk), !disk.child("transient").empty(),
        disk.attribute("device").as_string("disk"), disk.child_value("serial"),
        disk.child("target").attribute("bus").as_string(
            live.child("target").attribute("bus").value()));
  };
  return describe_attachment(stored) == describe_attachment(live);
}

pugi::xml_node find_disk_by_source(const DeviceMap& devices, pugi::xml_node disk,
                                   const std::string& vm_name) {
  if (const pugi::xml_node same_target = find_device(devices, get_device_key(disk));
      same_target && has_same_source(same_target, disk, vm_name)) {
    return same_target;
  }
  for (const auto& [key, device] : devices) {
    if (key.starts_with("disk") && has_medium(disk) && has_same_source(device, disk, vm_name)) {
      return device;
    }
  }
  return {};
}

bool is_expected_mirror(pugi::xml_node disk) {
  return get_attribute(disk.child("mirror"), "job") == kExpectedJob;
}

std::string identify_mirror(pugi::xml_node disk) {
  return identify_source(disk.child("mirror").child("source"));
}

std::uint64_t get_unready_epoch(pugi::xml_node disk) {
  return disk.child("mirror").attribute(kUnreadyEpochAttribute).as_ullong();
}

std::vector<DeviceChange> compare_devices(const pugi::xml_document& stored,
                                          const pugi::xml_document& live, DeviceRules rules) {
  DeviceMap added_devices = index_devices(live);
  std::vector<DeviceChange> changes;
  for (const auto& [key, device] : index_devices(stored)) {
    const DeviceChange change{key, device, find_device(added_devices, key)};
    added_devices.erase(key);
    if (key.starts_with("disk") ? has_disk_changed(change, live.child("domain"), rules)
                                : !change.live || has_interface_changed(change, rules)) {
      changes.push_back(change);
    }
  }
  erase_unaddressed_interfaces(stored, live, added_devices, rules);
  // libvirt adds a controller for a SCSI disk by itself, which needs no change of the definition.
  const bool has_new_disk = std::ranges::any_of(
      added_devices, [](const auto& entry) { return entry.first.starts_with("disk"); });
  for (const auto& [key, device] : added_devices) {
    if (has_new_disk || !key.starts_with("controller")) {
      changes.push_back({key, {}, device});
    }
  }
  return changes;
}

}  // namespace qfence
