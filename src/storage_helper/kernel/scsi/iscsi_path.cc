#include "storage_helper/kernel/scsi/iscsi_path.h"

#include <algorithm>

#include "base/integer_parser.h"
#include "core/state/datastores/iscsi_fence.h"

namespace qfence {
namespace {

namespace fs = std::filesystem;
using cluster_pb::IscsiSession;

constexpr std::uint64_t kSpareSessionCount = 2;

std::optional<std::uint64_t> parse_session_number(const fs::path& directory) {
  constexpr std::string_view kPrefix = "session";
  const std::string name = directory.filename();
  return name.starts_with(kPrefix) ? parse_unsigned(name.substr(kPrefix.size())) : std::nullopt;
}

std::string read_parameter(const fs::path& path) {
  const std::string text = read_sysfs_attribute(path);
  return text == "(null)" ? "" : text;
}

// The current address exists only while the session is connected, and differs after a redirection.
std::string read_portal(const fs::path& connection) {
  std::string address = read_parameter(connection / "address");
  std::string port = read_parameter(connection / "port");
  if (address.empty() || port.empty()) {
    address = read_parameter(connection / "persistent_address");
    port = read_parameter(connection / "persistent_port");
  }
  return address.find(':') == std::string::npos ? fmt::format("{}:{}", address, port)
                                                : fmt::format("[{}]:{}", address, port);
}

}  // namespace

// The device of a disk is .../hostH/sessionN/targetH:C:T/H:C:T:LUN.
Result<IscsiPath> read_iscsi_path(const ScsiPath& disk) {
  std::error_code error;
  const fs::path block = fs::path("/sys/class/block") / disk.name;
  const fs::path device = fs::canonical(block / "device", error);
  const fs::path parent = device.parent_path().parent_path();
  const fs::path host = parent.parent_path().filename();
  const std::optional<std::uint64_t> number = parse_session_number(parent);
  if (!number || read_parameter("/sys/class/scsi_host" / host / "proc_name") != "iscsi_tcp") {
    return make_error(ErrorCode::kInvalidArgument, "path {} does not use software iSCSI",
                      disk.name);
  }
  const fs::path session = "/sys/class/iscsi_session" / parent.filename();
  const std::string address = device.filename();
  const std::string interface = read_parameter("/sys/class/iscsi_host" / host / "netdev");
  IscsiPath path{
      .portal = read_portal(fmt::format("/sys/class/iscsi_connection/connection{}:0", *number)),
      .interface = fs::exists(fs::path("/sys/class/net") / interface, error) ? interface : "",
      .lun = parse_unsigned<std::uint16_t>(address.substr(address.rfind(':') + 1)).value_or(0),
      .block_bytes = parse_unsigned(read_parameter(block / "queue/logical_block_size")).value_or(0),
      .has_write_cache = read_parameter(block / "queue/write_cache") != "write through",
      .supports_fua = read_parameter(block / "queue/fua") == "1",
      .credentials = {read_parameter(session / "username"), read_parameter(session / "password"),
                      read_parameter(session / "username_in"),
                      read_parameter(session / "password_in")}};
  const auto portal_group = parse_unsigned<std::uint16_t>(read_parameter(session / "tpgt"));
  path.session.set_initiator(read_parameter(session / "initiatorname"));
  path.session.set_isid(kOpenIscsiIsidPrefix + *number);
  path.session.set_target(read_parameter(session / "targetname"));
  path.session.set_portal_group(portal_group.value_or(0));
  path.session.set_role(disk.is_running() ? IscsiSession::PATH : IscsiSession::SPARE);
  if (!portal_group || path.block_bytes == 0 || path.session.initiator().empty() ||
      path.session.target().empty() || path.session.isid() >= kMaxPathIsid) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot identify iSCSI session {} of path {}; reboot the host if this lasts",
                      *number, disk.name);
  }
  return path;
}

Result<std::vector<IscsiPath>> list_iscsi_paths(const std::set<ScsiPath>& paths) {
  std::vector<IscsiPath> iscsi_paths;
  for (const ScsiPath& disk : paths) {
    Result<IscsiPath> path = read_iscsi_path(disk);
    QFENCE_RETURN_IF_ERROR(path);
    iscsi_paths.push_back(std::move(*path));
  }
  return iscsi_paths;
}

std::vector<IscsiPath> select_portal_group(std::vector<IscsiPath> paths,
                                           const IscsiSession& session) {
  std::erase_if(paths, [&](const IscsiPath& path) {
    return path.session.target() != session.target() ||
           path.session.portal_group() != session.portal_group();
  });
  return paths;
}

IscsiSessions list_path_sessions(const std::vector<IscsiPath>& paths, std::uint64_t highest_isid) {
  IscsiSessions candidates;
  for (const IscsiPath& path : paths) {
    *candidates.Add() = path.session;
    for (std::uint64_t step = 1; step <= kSpareSessionCount; ++step) {
      IscsiSession& spare = *candidates.Add() = path.session;
      spare.set_isid(highest_isid + step);
      spare.set_role(IscsiSession::SPARE);
    }
  }
  IscsiSessions sessions;
  merge_iscsi_sessions(candidates, sessions);
  return sessions;
}

bool may_register_session(const storage_pb::Request::Probe& probe, const IscsiSession& session) {
  return probe.may_register() && (!probe.lists_iscsi_sessions() ||
                                  std::ranges::any_of(probe.committed_sessions(),
                                                      std::bind_front(is_same_session, session)));
}

std::uint64_t read_highest_isid() {
  std::uint64_t number = 0;
  std::error_code error;
  for (fs::directory_iterator entry("/sys/class/iscsi_session", error); entry != end(entry);
       entry.increment(error)) {
    number = std::max(number, parse_session_number(entry->path()).value_or(0));
  }
  return std::min(kOpenIscsiIsidPrefix + number, kMaxPathIsid);
}

}  // namespace qfence
