#include "formats/domain_xml/host_offers.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cstdint>
#include <filesystem>
#include <pugixml.hpp>

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxOfferLength = 1024;

bool is_unprintable(char byte) { return byte < ' ' || byte > '~'; }

// libvirt also accepts other notations of a UUID. Those yield an empty string.
std::string get_uuid_or_usage(const pugi::xml_node& secret) {
  constexpr std::size_t kUuidLength = 36;
  std::string uuid = secret.attribute("uuid").value();
  if (uuid.empty()) {
    return secret.attribute("usage").value();
  }
  std::ranges::transform(uuid, uuid.begin(),
                         [](unsigned char character) { return std::tolower(character); });
  return uuid.size() == kUuidLength ? uuid : "";
}

// Empty unless the domain names a model. libvirt checks an emulated CPU only on request.
std::string describe_cpu_model(const pugi::xml_node& domain) {
  const pugi::xml_node cpu = domain.child("cpu");
  if (cpu.child("model").text().empty() ||
      std::string_view(cpu.attribute("mode").as_string("custom")) != "custom") {
    return {};
  }
  const std::string type = get_attribute(domain, "type");
  std::string text = fmt::format("{} for {}", cpu.child_value("model"), type);
  if (std::string_view(cpu.attribute("check").as_string(type == "kvm" ? "" : "none")) == "none") {
    return text + " unchecked";
  }
  for (const pugi::xml_node& feature : cpu.children("feature")) {
    const std::string_view policy = feature.attribute("policy").as_string("require");
    text += (policy == "require" ? " +" : " -") + get_attribute(feature, "name");
  }
  return text;
}

// The path of the host's device that a child of <devices> uses, or an empty string.
std::string get_device_path(const pugi::xml_node& device) {
  const pugi::xml_node source = device.child("source");
  const pugi::xml_node address = source.child("address");
  const auto has_kind = [&](std::string_view name, std::string_view type) {
    return device.name() == name && device.attribute("type").value() == type;
  };
  if ((has_kind("hostdev", "pci") || has_kind("interface", "hostdev")) &&
      !address.attribute("slot").empty()) {
    return fmt::format("/sys/bus/pci/devices/{:04x}:{:02x}:{:02x}.{:x}",
                       address.attribute("domain").as_uint(), address.attribute("bus").as_uint(),
                       address.attribute("slot").as_uint(),
                       address.attribute("function").as_uint());
  }
  if (has_kind("hostdev", "mdev")) {
    return "/sys/bus/mdev/devices/" + get_uuid_or_usage(address);
  }
  if (has_kind("interface", "direct")) {
    return "/sys/class/net/" + get_attribute(source, "dev");
  }
  return has_kind("disk", "block") ? get_attribute(source, "dev") : "";
}

// Empty for a disk that is neither a file nor a pool's volume.
std::string describe_disk_directory(const pugi::xml_node& disk) {
  const pugi::xml_node source = disk.child("source");
  if (const std::filesystem::path file = get_attribute(source, "file"); file.is_absolute()) {
    static const pugi::xpath_query optional("self::*[@startupPolicy != 'mandatory']");
    const bool is_optional = source.select_node(optional);
    return is_optional ? std::string(kOptionalFilePrefix) + file.native()
                       : file.parent_path().native();
  }
  return get_attribute(disk, "type") == "volume"
             ? std::string(kPoolDirectoryPrefix) + source.attribute("pool").value()
             : "";
}

std::string make_directory_offer(const std::string& directory) {
  std::string offer = fmt::format("{} {}", offer_kind::kDirectory, escape_path(directory));
  if (offer.size() > kMaxOfferLength || std::ranges::any_of(offer, is_unprintable)) {
    offer.insert(offer_kind::kDirectory.size() + 1, kTruncatedDirectoryPrefix);
    offer.erase(std::ranges::find_if(offer, is_unprintable), offer.end());
    offer.resize(std::min({offer.size(), offer.rfind('/', kMaxOfferLength), kMaxOfferLength}));
  }
  return offer;
}

}  // namespace

std::string describe_image_directory(const std::string& identity) {
  constexpr std::string_view kVolumePrefix = "volume:";
  if (identity.starts_with(kVolumePrefix)) {
    const std::string volume = identity.substr(kVolumePrefix.size());
    return make_directory_offer(std::string(kPoolDirectoryPrefix) +
                                volume.substr(0, volume.find('/')));
  }
  return identity.starts_with('/') && !identity.starts_with("/dev/")
             ? make_directory_offer(std::filesystem::path(identity).parent_path())
             : "";
}

std::string describe_device(const pugi::xml_node& device) {
  const pugi::xml_node source = device.child("source");
  if (std::string_view(source.attribute("startupPolicy").as_string("mandatory")) != "mandatory") {
    return {};
  }
  if (!source.child("product").empty()) {
    return fmt::format("{} {:04x}:{:04x}", offer_kind::kUsbDevice,
                       source.child("vendor").attribute("id").as_uint(),
                       source.child("product").attribute("id").as_uint());
  }
  const std::string path = get_device_path(device);
  return path.empty() ? "" : fmt::format("{} {}", offer_kind::kDevice, path);
}

std::vector<std::string> list_required_offers(const pugi::xml_document& document) {
  static const pugi::xpath_query volumes("disk[@type='volume']/source[not(@startupPolicy)]");
  static const pugi::xpath_query secrets("disk//secret");
  std::vector<std::string> offers;
  const auto add_offer = [&](std::string_view kind, std::string_view name) {
    if (!name.empty()) {
      offers.push_back(fmt::format("{} {}", kind, name));
    }
  };
  const pugi::xml_node devices = document.child("domain").child("devices");
  for (const pugi::xml_node& interface : devices.children("interface")) {
    const std::string_view type = interface.attribute("type").value();
    const pugi::xml_node source = interface.child("source");
    if (type == "network") {
      add_offer(offer_kind::kNetwork, source.attribute("network").value());
    } else if (type == "bridge" && source.attribute("network").empty() &&
               interface.child("virtualport").empty()) {
      // A <virtualport> names a bridge of Open vSwitch, which the kernel does not list.
      add_offer(offer_kind::kBridge, source.attribute("bridge").value());
    }
  }
  for (const pugi::xpath_node& source : devices.select_nodes(volumes)) {
    add_offer(offer_kind::kPool, source.node().attribute("pool").value());
  }
  for (const pugi::xpath_node& secret : devices.select_nodes(secrets)) {
    add_offer(offer_kind::kSecret, get_uuid_or_usage(secret.node()));
  }
  const pugi::xml_node domain = document.child("domain");
  for (const pugi::xml_node& device : devices.children()) {
    if (std::string offer = describe_device(device); !offer.empty()) {
      offers.push_back(std::move(offer));
    }
  }
  for (const pugi::xml_node& disk : devices.children("disk")) {
    if (const std::string directory = describe_disk_directory(disk);
        is_writable(disk) && !directory.empty()) {
      offers.push_back(make_directory_offer(directory));
    }
  }
  // A host lists only the machine types and CPU models of the distribution's emulators.
  if (const std::string_view emulator = devices.child_value("emulator");
      emulator.empty() || emulator.starts_with("/usr/bin/") ||
      emulator.starts_with("/usr/libexec/")) {
    add_offer(offer_kind::kCpuModel, describe_cpu_model(domain));
    add_offer(offer_kind::kDomainType, domain.attribute("type").value());
    add_offer(offer_kind::kMachine,
              document.first_element_by_path("domain/os/type").attribute("machine").value());
  }
  return normalize_offers(std::move(offers));
}

std::vector<BackingOffer> list_backing_offers(const pugi::xml_document& document) {
  std::vector<BackingOffer> offers;
  for (const pugi::xml_node disk : list_disks(document)) {
    for (pugi::xml_node image = disk.child("backingStore"); image && is_writable(disk);
         image = image.child("backingStore")) {
      const std::string identity = identify_source(image.child("source"));
      if (const std::string directory = describe_disk_directory(image); !directory.empty()) {
        offers.push_back({identity, make_directory_offer(directory)});
      }
      // A snapshot leaves startupPolicy with the top image.
      if (const std::string file = get_attribute(image.child("source"), "file"); !file.empty()) {
        offers.push_back({identity, make_directory_offer(std::string(kOptionalFilePrefix) + file)});
      }
    }
  }
  return offers;
}

std::string escape_path(std::string_view path) {
  std::string name;
  for (const char character : path) {
    const auto byte = static_cast<std::uint8_t>(character);
    name += byte > 0x7f ? fmt::format("\\x{:02x}", byte) : std::string(1, character);
  }
  return name;
}

std::string unescape_path(std::string_view name) {
  constexpr std::size_t kEscapeLength = 4;
  std::string path;
  while (!name.empty()) {
    std::uint8_t byte = 0;
    if (name.size() >= kEscapeLength && name.starts_with("\\x")) {
      std::from_chars(&name[2], name.data() + kEscapeLength, byte, 16);
    }
    path += byte > 0x7f ? static_cast<char>(byte) : name.front();
    name.remove_prefix(byte > 0x7f ? kEscapeLength : 1);
  }
  return path;
}

std::vector<std::string> normalize_offers(std::vector<std::string> offers) {
  std::erase_if(offers, [](const std::string& offer) {
    return offer.size() > kMaxOfferLength || std::ranges::any_of(offer, is_unprintable);
  });
  std::ranges::sort(offers);
  offers.erase(std::ranges::unique(offers).begin(), offers.end());
  return offers;
}

std::vector<std::string> parse_offers(const std::string& text) {
  std::vector<std::string> offers;
  for (std::size_t start = 0; start < text.size(); start += offers.back().size() + 1) {
    offers.push_back(text.substr(start, text.find('\n', start) - start));
  }
  return normalize_offers(std::move(offers));
}

bool lacks_offer(const std::vector<std::string>& host_offers, std::string_view offer) {
  return (has_offer_entry(host_offers, "", get_offer_kind(offer)) &&
          !has_offer_entry(host_offers, "", offer)) ||
         has_offer_entry(host_offers, kMissingOfferPrefix, offer);
}

bool has_offer_entry(const std::vector<std::string>& host_offers, std::string_view prefix,
                     std::string_view offer) {
  return std::ranges::binary_search(host_offers, std::string(prefix).append(offer));
}

std::string find_offer_name(const std::vector<std::string>& host_offers, std::string_view kind) {
  const std::string prefix = fmt::format("{} ", kind);
  const auto offer = std::ranges::lower_bound(host_offers, prefix);
  return offer != host_offers.end() && offer->starts_with(prefix) ? offer->substr(prefix.size())
                                                                  : "";
}

}  // namespace qfence
