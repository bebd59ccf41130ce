#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/os/socket_address.h"
#include "base/time.h"
#include "formats/nbd/export_name.h"

namespace qfence::simvm {

struct Options {
  SocketAddress server;
  std::vector<SocketAddress> shards;  // If not empty, one of them must have the disk already.
  nbd::ExportName export_name;
  Duration boot_time{};
  Duration write_interval = 250ms;
  SocketAddress standby_address;  // Set if export_name.is_standby.
  bool uses_fua = false;
};

// `arguments` excludes the program name. Exits the process after --help or a bad option.
Options parse_options(std::span<char* const> arguments);

}  // namespace qfence::simvm
