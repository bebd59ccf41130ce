#include "daemon/host/link_speed.h"

#include <ifaddrs.h>

#include <cstring>
#include <memory>

#include "base/os/files.h"
#include "base/os/socket_address.h"

namespace qfence {
namespace {

std::optional<SocketAddress> parse_uri_address(std::string_view uri) {
  const std::size_t scheme_end = uri.find("://");
  uri.remove_prefix(scheme_end != std::string_view::npos ? scheme_end + 3 : uri.size());
  uri = uri.substr(0, uri.find('/'));
  uri.remove_prefix(uri.find('@') + 1);
  return parse_ip_address(uri.starts_with('[') ? uri.substr(1, uri.find(']') - 1)
                                               : uri.substr(0, uri.find(':')));
}

bool has_address(const ifaddrs& entry, const SocketAddress& address) {
  if (entry.ifa_addr == nullptr || entry.ifa_addr->sa_family != address.generic.sa_family) {
    return false;
  }
  SocketAddress entry_address;
  std::memcpy(&entry_address, entry.ifa_addr, address.get_length());
  return format_ip_address(entry_address) == format_ip_address(address);
}

}  // namespace

std::uint32_t read_link_mbit_s(const HostRuntimeOptions& options) {
  std::optional<SocketAddress> address = parse_uri_address(options.libvirt_migration_uri);
  address = address ? address : parse_ip_address(options.migration_address);
  ifaddrs* entries = nullptr;
  if (!address || ::getifaddrs(&entries) != 0) {
    return 0;
  }
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(entries, ::freeifaddrs);
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    if (has_address(*entry, *address)) {
      // An IPv4 address can have a label, as in "eth0:1". An unknown speed is -1, or an error.
      const std::string_view label = entry->ifa_name;
      const std::string text =
          read_file(fmt::format("/sys/class/net/{}/speed", label.substr(0, label.find(':'))), 4096)
              .value_or("");
      return parse_unsigned<std::uint32_t>(text.substr(0, text.find('\n'))).value_or(0);
    }
  }
  return 0;
}

}  // namespace qfence
