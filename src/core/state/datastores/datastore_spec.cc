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
  return spec.type() == DatastoreSpec::RBD ? validate_rbd_fields(spec) : validate_path_fields(spec);
}

bool is_at_or_below(const std::string& path, const std::string& directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || path[directory.size()] == '/');
}

// The device mapper names a volume GROUP-VOLUME, with each hyphen inside the two names doubled.
bool is_mapper_volume(const std::string& path, const std::string& volume_group) {
  std::string prefix = "/dev/mapper/";
  for (const char character : volume_group) {
    prefix.append(character == '-' ? 2 : 1, character);
  }
  prefix += '-';
  return path.size() > prefix.size() && path.starts_with(prefix) && path[prefix.size()] != '-';
}

}  // namespace

Status validate_datastore_spec(const DatastoreSpec& spec) {
  QFENCE_RETURN_IF_ERROR(validate_name("datastore name", spec.name()));
  return validate_datastore_fields(spec).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("datastore {}: {}", spec.name(), error.message)};
  });
}

DatastoreSpec fill_datastore_defaults(DatastoreSpec spec) {
  if (!spec.has_failure_timeout_ms()) {
    spec.set_failure_timeout_ms(kDefaultFailureTimeoutMs);
  }
  if (!spec.has_fencing()) {
    spec.set_fencing(spec.type() != DatastoreSpec::SHARED);
  }
  if (spec.type() == DatastoreSpec::RBD && spec.user().empty()) {
    spec.set_user("qfence");
  }
  if (spec.path().starts_with('/')) {
    spec.set_path(std::filesystem::path(spec.path() + "/").lexically_normal().parent_path());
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

bool are_overlapping(const DatastoreSpec& first, const DatastoreSpec& second) {
  if (first.type() == DatastoreSpec::RBD || second.type() == DatastoreSpec::RBD) {
    return first.pool() == second.pool();
  }
  return contains_disk(first, second.path()) || contains_disk(second, first.path());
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
