#include "libvirt/probes/offer_listing.h"

#include <libvirt/virterror.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <optional>
#include <pugixml.hpp>
#include <ranges>
#include <set>
#include <span>

#include "base/os/files.h"
#include "formats/domain_xml/host_offers.h"
#include "libvirt/connection.h"
#include "libvirt/probes/offer_probes.h"

namespace qfence {
namespace {

using OfferNames = std::optional<std::set<std::string>>;  // Empty if the listing failed.

// `list_all` is a virConnectListAll function.
template <typename Object, typename GetNames>
OfferNames list_object_names(virConnect* connection,
                             int (*list_all)(virConnect*, Object***, unsigned int),
                             unsigned int flags, int (*free_object)(Object*), GetNames get_names) {
  Object** objects = nullptr;
  const int count = list_all(connection, &objects, flags);
  if (count < 0) {
    // A domain's start needs the same driver, so a host without it has none of these objects.
    const int code = virGetLastErrorCode();
    const bool lacks_driver = (code == VIR_ERR_NO_SUPPORT || code == VIR_ERR_NO_CONNECT ||
                               code == VIR_ERR_SYSTEM_ERROR) &&
                              virConnectIsAlive(connection) == 1;
    return lacks_driver ? OfferNames(std::in_place) : std::nullopt;
  }
  const std::unique_ptr<void, decltype(&std::free)> array(static_cast<void*>(objects), std::free);
  std::set<std::string> names;
  for (Object* object : std::span(objects, static_cast<std::size_t>(count))) {
    names.merge(get_names(object));
    free_object(object);
  }
  return names;
}

// libvirt does not tell that of a private secret, and would log each attempt.
bool lacks_value(virSecret* secret) {
  const std::unique_ptr<char, decltype(&std::free)> xml(virSecretGetXMLDesc(secret, 0), std::free);
  pugi::xml_document document;
  if (!xml || !document.load_string(xml.get()) ||
      document.child("secret").attribute("private").as_bool()) {
    return false;
  }
  std::size_t size = 0;
  const std::unique_ptr<void, decltype(&std::free)> value(virSecretGetValue(secret, &size, 0),
                                                          std::free);
  return !value && virGetLastErrorCode() == VIR_ERR_NO_SECRET;
}

std::set<std::string> get_secret_names(virSecret* secret) {
  if (lacks_value(secret)) {
    return {};
  }
  std::array<char, VIR_UUID_STRING_BUFLEN> uuid{};
  virSecretGetUUIDString(secret, uuid.data());
  const char* usage = virSecretGetUsageID(secret);
  return {uuid.data(), usage != nullptr && *usage != '\0' ? usage : uuid.data()};
}

// `xpath` selects elements or attributes of the capabilities.
OfferNames list_capabilities(virConnect* connection, const char* xpath) {
  const std::unique_ptr<char, decltype(&std::free)> xml(virConnectGetCapabilities(connection),
                                                        std::free);
  pugi::xml_document document;
  if (!xml || !document.load_string(xml.get())) {
    return std::nullopt;
  }
  std::set<std::string> names;
  for (const pugi::xpath_node& match : document.select_nodes(xpath)) {
    names.emplace(match.attribute().as_string(match.node().child_value()));
  }
  return names.empty() ? OfferNames() : names;
}

OfferNames list_bridges() {
  std::error_code error;
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/class/net", error)) {
    if (std::error_code ignored; std::filesystem::exists(entry.path() / "bridge", ignored)) {
      names.insert(entry.path().filename());
    }
  }
  return error ? OfferNames() : names;
}

bool has_qemu_hook() {
  std::error_code error;
  for (const auto& hook : std::filesystem::directory_iterator("/etc/libvirt/hooks/qemu.d", error)) {
    if (hook.path().filename() != "qfence") {
      return true;
    }
  }
  return std::filesystem::exists("/etc/libvirt/hooks/qemu", error);
}

void print_offer_kind(const std::vector<std::string>& queries, std::string_view kind,
                      const OfferNames& names) {
  constexpr std::size_t kMaxNameCount = 512;  // Bounds the replicated state.
  if (names && names->size() <= kMaxNameCount) {
    fmt::print("{}\n", kind);
    for (const std::string& name : *names) {
      fmt::print("{} {}\n", kind, name);
    }
  } else if (names) {
    const auto is_lacked = [&](const std::string& query) {
      return get_offer_kind(query) == kind && !names->contains(query.substr(query.find(' ') + 1));
    };
    for (const std::string& query :
         queries | std::views::filter(is_lacked) | std::views::take(kMaxNameCount)) {
      fmt::print("{}{}\n", kMissingOfferPrefix, query);
    }
  }
}

}  // namespace

Status print_offers(const LibvirtDriverOptions& options) {
  const Result<LibvirtConnection> owner = open_connection(options.uri);
  virConnect* connection = owner ? owner->get() : nullptr;
  constexpr std::size_t kMaxQueryBytes = 64 << 20;
  const std::vector<std::string> queries =
      parse_offers(read_file(options.queries_path, kMaxQueryBytes).value_or(""));
  print_probed_offers(connection, queries, has_qemu_hook());
  if (!has_qemu_hook()) {  // A hook may allocate a domain's huge pages when the domain starts.
    print_memory_pools(options.reserved_memory_mib);
  }
  std::ignore = std::fflush(stdout);
  if (connection == nullptr) {
    return {};  // A directory stays local while libvirtd is down.
  }
  print_offer_kind(queries, offer_kind::kMachine,
                   list_capabilities(connection, "/*/guest//machine"));
  print_offer_kind(queries, offer_kind::kDomainType,
                   list_capabilities(connection, "/*/guest//domain/@type"));
  print_offer_kind(
      queries, offer_kind::kSecret,
      list_object_names(connection, virConnectListAllSecrets, 0, virSecretFree, get_secret_names));
  print_offer_kind(
      queries, offer_kind::kNetwork,
      list_object_names(
          connection, virConnectListAllNetworks, VIR_CONNECT_LIST_NETWORKS_ACTIVE, virNetworkFree,
          [](virNetwork* network) { return std::set<std::string>{virNetworkGetName(network)}; }));
  print_offer_kind(queries, offer_kind::kPool,
                   list_object_names(connection, virConnectListAllStoragePools,
                                     VIR_CONNECT_LIST_STORAGE_POOLS_ACTIVE, virStoragePoolFree,
                                     [](virStoragePool* pool) {
                                       print_shared_pool(pool, has_qemu_hook());
                                       return std::set<std::string>{virStoragePoolGetName(pool)};
                                     }));
  // A hook may create a domain's bridge when the domain starts.
  print_offer_kind(queries, offer_kind::kBridge, has_qemu_hook() ? OfferNames() : list_bridges());
  return {};
}

}  // namespace qfence
