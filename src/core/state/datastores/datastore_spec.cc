#include "core/state/datastores/datastore_spec.h"

#include <algorithm>
#include <cctype>
#include <filesystem>

#include "base/text.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::DatastoreSpec;

constexpr std::size_t kMaxPathLength = 512;
constexpr std::size_t kMaxMonitorCount = 16;
constexpr std::uint32_t kMaxFailureTimeoutMs = 3'600'000;

Status validate_path(std::string_view field, const std::string& path) {
  if (!path.starts_with('/') || path != sanitize_text(path, kMaxPathLength) ||
      std::filesystem::path(path).lexically_normal() == "/") {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}=\"{}\": expected an absolute path below / of at most {} ASCII characters",
                      field, sanitize_text(path, kMaxPathLength), kMaxPathLength);
  }
  return {};
}

Status validate_monitor(const std::string& monitor) {
  const auto is_address_character = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view(".:-_[]").find(static_cast<char>(character)) != std::string_view::npos;
  };
  if (monitor.empty() || monitor.size() > kMaxPathLength ||
      !std::ranges::all_of(monitor, is_address_character)) {
    return make_error(ErrorCode::kInvalidArgument, "monitor \"{}\": expected HOST or HOST:PORT",
                      sanitize_text(monitor));
  }
  return {};
}

Status validate_rbd_fields(const DatastoreSpec& spec) {
  if (!spec.path().empty() || !spec.volume_group().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "type rbd has a pool, and no path or volume_group");
  }
  QFENCE_RETURN_IF_ERROR(validate_name("pool", spec.pool()));
  QFENCE_RETURN_IF_ERROR(validate_name("user", spec.user()));
  QFENCE_RETURN_IF_ERROR(
      validate_range("monitor count", spec.monitors_size(), 0, kMaxMonitorCount));
  for (const std::string& monitor : spec.monitors()) {
    QFENCE_RETURN_IF_ERROR(validate_monitor(monitor));
  }
  return spec.keyring().empty() ? Status() : validate_path("keyring", spec.keyring());
}

Status validate_path_fields(const DatastoreSpec& spec) {
  if (!spec.pool().empty() || !spec.monitors().empty() || !spec.user().empty() ||
      !spec.keyring().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "only type rbd has a pool, monitors, a user or a keyring");
  }
  QFENCE_RETURN_IF_ERROR(validate_path("path", spec.path()));
  if (spec.type() == DatastoreSpec::SHARED && spec.fencing()) {
    return make_error(ErrorCode::kInvalidArgument, "type shared does not support fencing=true");
  }
  if (spec.volume_group().empty()) {
    return {};
  }
  return spec.type() == DatastoreSpec::NFS
             ? make_error(ErrorCode::kInvalidArgument, "type nfs has no volume_group")
             : validate_name("volume_group", spec.volume_group());
}

Status validate_slot_volume(const DatastoreSpec& spec) {
  if (spec.slot_volume().empty()) {
    return {};
  }
  QFENCE_RETURN_IF_ERROR(validate_path("slot_volume", spec.slot_volume()));
  return spec.slot_volume() != spec.path()
             ? Status()
             : make_error(
                   ErrorCode::kInvalidArgument,
                   "slot_volume={} is the datastore's own path; expected a volume of its own",
                   spec.slot_volume());
}

Status validate_datastore_fields(const DatastoreSpec& spec) {
  if (spec.type() == DatastoreSpec::TYPE_UNSPECIFIED || !DatastoreSpec::Type_IsValid(spec.type())) {
    return make_error(ErrorCode::kInvalidArgument, "type must be rbd, scsi, nfs or shared");
  }
  QFENCE_RETURN_IF_ERROR(validate_range("failure_timeout_ms", spec.failure_timeout_ms(),
                                        kStorageDetectionMs, kMaxFailureTimeoutMs));
  QFENCE_RETURN_IF_ERROR(validate_range("host count", spec.hosts_size(), 0, kMaxHostCount));
  for (const std::string& host : spec.hosts()) {
    QFENCE_RETURN_IF_ERROR(validate_name("host or rack", host));
  }
  if (!spec.take_over_from().empty()) {
    QFENCE_RETURN_IF_ERROR(validate_name("take_over_from", spec.take_over_from()));
  }
  if (spec.trust_abort() && spec.type() != DatastoreSpec::SCSI) {
    return make_error(ErrorCode::kInvalidArgument, "only type scsi supports trust_abort=true");
  }
  if ((!spec.slot_volume().empty() || spec.has_fast_fence()) &&
      spec.type() != DatastoreSpec::SCSI) {
    return make_error(ErrorCode::kInvalidArgument, "only type scsi has slot_volume and fast_fence");
  }
  QFENCE_RETURN_IF_ERROR(validate_slot_volume(spec));
  return spec.type() == DatastoreSpec::RBD ? validate_rbd_fields(spec) : validate_path_fields(spec);
}

bool is_at_or_below(const std::string& path, const std::string& directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || path[directory.size()] == '/');
}

// The device mapper names a volume GROUP-VOLUME, with each hyphen inside the two names doubled.
std::string double_hyphens(const std::string& name) {
  std::string result;
  for (const char character : name) {
    result.append(character == '-' ? 2 : 1, character);
  }
  return result;
}

std::string get_mapper_prefix(const std::string& volume_group) {
  return "/dev/mapper/" + double_hyphens(volume_group) + '-';
}

bool is_mapper_volume(const std::string& path, const std::string& volume_group) {
  const std::string prefix = get_mapper_prefix(volume_group);
  return path.size() > prefix.size() && path.starts_with(prefix) && path[prefix.size()] != '-';
}

std::string normalize_path(const std::string& path) {
  return path.starts_with('/')
             ? std::filesystem::path(path + "/").lexically_normal().parent_path().string()
             : path;
}

}  // namespace

Status validate_datastore_spec(const DatastoreSpec& spec) {
  QFENCE_RETURN_IF_ERROR(validate_name("datastore name", spec.name()));
  return validate_datastore_fields(spec).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("datastore {}: {}", spec.name(), error.message)};
  });
}

DatastoreSpec fill_datastore_defaults(DatastoreSpec spec, const DatastoreSpec* stored) {
  if (!spec.has_fast_fence() && stored != nullptr && stored->has_fast_fence()) {
    spec.set_fast_fence(stored->fast_fence());
  }
  if (!spec.has_failure_timeout_ms()) {
    spec.set_failure_timeout_ms(kDefaultFailureTimeoutMs);
  }
  if (!spec.has_fencing()) {
    spec.set_fencing(spec.type() != DatastoreSpec::SHARED);
  }
  if (spec.type() == DatastoreSpec::RBD && spec.user().empty()) {
    spec.set_user("qfence");
  }
  spec.set_path(normalize_path(spec.path()));
  if (spec.slot_volume().empty()) {
    spec.clear_slot_volume();
  } else {
    spec.set_slot_volume(normalize_path(spec.slot_volume()));
  }
  return spec;
}

bool contains_disk(const DatastoreSpec& spec, const std::string& identity) {
  if (spec.type() == DatastoreSpec::RBD) {
    return identity.starts_with("rbd:" + spec.pool() + "/");
  }
  return is_at_or_below(identity, spec.path()) ||
         (!spec.volume_group().empty() &&
          (is_at_or_below(identity, "/dev/" + spec.volume_group()) ||
           is_mapper_volume(identity, spec.volume_group())));
}

std::string get_group_volume_name(const DatastoreSpec& spec, const std::string& path) {
  const std::string& group = spec.volume_group();
  if (const std::string prefix = "/dev/" + group + "/";
      !group.empty() && path.starts_with(prefix)) {
    return double_hyphens(path.substr(prefix.size()));
  }
  return !group.empty() && is_mapper_volume(path, group)
             ? path.substr(get_mapper_prefix(group).size())
             : "";
}

bool is_slot_volume(const DatastoreSpec& spec, const std::string& path) {
  if (spec.slot_volume().empty()) {
    return false;
  }
  const std::string name = get_group_volume_name(spec, spec.slot_volume());
  return path == spec.slot_volume() || (!name.empty() && name == get_group_volume_name(spec, path));
}

bool are_overlapping(const DatastoreSpec& first, const DatastoreSpec& second) {
  if (first.type() == DatastoreSpec::RBD || second.type() == DatastoreSpec::RBD) {
    return first.pool() == second.pool();
  }
  return contains_disk(first, second.path()) || contains_disk(second, first.path());
}

bool is_lio_unit_id(const std::string& id) {
  return id.starts_with("naa.6001405") || id.starts_with("t10.LIO-ORG");
}

std::string describe_shared_unit(const std::string& owner_name) {
  return fmt::format(
      "its logical unit belongs to datastore {}; declare each unit once, with its volume_group",
      owner_name);
}

bool matches_host(const std::string& selector, const cluster_pb::HostSpec& host) {
  return selector == "all" || selector == host.name() || selector == host.rack();
}

bool includes_host(const DatastoreSpec& spec, const cluster_pb::HostSpec& host) {
  return !host.is_witness() &&
         (spec.hosts().empty() || std::ranges::any_of(spec.hosts(), [&](const std::string& name) {
            return matches_host(name, host);
          }));
}

}  // namespace qfence
