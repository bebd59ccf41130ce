#include "formats/domain_xml/host_offers.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <pugixml.hpp>

namespace qfence {
namespace {

// libvirt also accepts other notations of a UUID. Those yield an empty string.
std::string get_secret_name(const pugi::xml_node& secret) {
  constexpr std::size_t kUuidLength = 36;
  std::string uuid = secret.attribute("uuid").value();
  if (uuid.empty()) {
    return secret.attribute("usage").value();
  }
  std::ranges::transform(uuid, uuid.begin(),
                         [](unsigned char character) { return std::tolower(character); });
  return uuid.size() == kUuidLength ? uuid : "";
}

}  // namespace

std::vector<std::string> list_required_offers(const std::string& xml) {
  pugi::xml_document document;
  if (!document.load_buffer(xml.data(), xml.size())) {
    return {};
  }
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
  for (const pugi::xpath_node& source :
       devices.select_nodes("disk[@type='volume']/source[not(@startupPolicy)]")) {
    add_offer(offer_kind::kPool, source.node().attribute("pool").value());
  }
  for (const pugi::xpath_node& secret : devices.select_nodes("disk//secret")) {
    add_offer(offer_kind::kSecret, get_secret_name(secret.node()));
  }
  // A host lists only the machine types of the distribution's emulators.
  if (const std::string_view emulator = devices.child_value("emulator");
      emulator.empty() || emulator.starts_with("/usr/bin/") ||
      emulator.starts_with("/usr/libexec/")) {
    add_offer(offer_kind::kMachine,
              document.first_element_by_path("domain/os/type").attribute("machine").value());
  }
  return normalize_offers(std::move(offers));
}

std::vector<std::string> normalize_offers(std::vector<std::string> offers) {
  constexpr std::size_t kMaxOfferLength = 128;
  std::erase_if(offers, [](const std::string& offer) {
    return offer.size() > kMaxOfferLength ||
           std::ranges::any_of(offer, [](char byte) { return byte < ' ' || byte > '~'; });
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
  const auto is_listed = [&](std::string_view entry) {
    return std::ranges::binary_search(host_offers, entry, std::less<>());
  };
  return is_listed(offer.substr(0, offer.find(' '))) && !is_listed(offer);
}

}  // namespace qfence
