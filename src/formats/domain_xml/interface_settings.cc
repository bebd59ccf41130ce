#include "formats/domain_xml/interface_settings.h"

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

constexpr std::array kInterfaceSettings{"source", "link", "vlan", "filterref"};

// Omits the values that libvirt ignores or adds by itself. `setting` is the name of an element.
std::vector<std::string> describe_interface_setting(pugi::xml_node interface,
                                                    const std::string& setting) {
  const pugi::xml_node element = interface.child(setting.c_str());
  if (setting == "link") {
    return {element.attribute("state").as_string("up")};
  }
  if (setting == "filterref") {
    return {get_attribute(element, "filter")};
  }
  if (setting == "vlan") {
    std::vector<std::string> tags;
    for (const pugi::xml_node tag : element.children("tag")) {
      tags.push_back(std::to_string(tag.attribute("id").as_uint()));
    }
    return tags;
  }
  const std::string type = get_attribute(interface, "type");
  if (type == "network") {
    return {type, get_attribute(element, "network"), get_attribute(element, "portgroup")};
  }
  return {type, type == "bridge" ? get_attribute(element, "bridge") : ""};
}

bool has_same_setting(pugi::xml_node first, pugi::xml_node second, const char* setting) {
  return describe_interface_setting(first, setting) == describe_interface_setting(second, setting);
}

}  // namespace

bool has_same_interface_settings(pugi::xml_node first, pugi::xml_node second) {
  return std::ranges::all_of(kInterfaceSettings, [&](const char* setting) {
    return has_same_setting(first, second, setting);
  });
}

void update_interface(pugi::xml_node interface, pugi::xml_node stored, pugi::xml_node live) {
  const auto copy_child = [&](const char* name) {
    interface.remove_child(name);
    interface.append_copy(live.child(name));
  };
  for (const char* setting : kInterfaceSettings) {
    if (!has_same_setting(stored, live, setting)) {
      copy_child(setting);
    }
  }
  if (!has_same_setting(stored, live, "source")) {
    set_attribute(interface, "type", get_attribute(live, "type"));
    copy_child("virtualport");
  }
}

}  // namespace qfence
