#include "cli/setup/backup_sources.h"

#include <algorithm>
#include <mutex>

#include "base/os/files.h"
#include "base/os/threads.h"
#include "cli/client/api_client.h"
#include "core/state/backup.h"

namespace qfence {
namespace {

bool is_newer_backup(const cluster_pb::Backup& left, const cluster_pb::Backup& right) {
  return std::pair(left.source().last_term(), left.revision()) >
         std::pair(right.source().last_term(), right.revision());
}

// A removed host still answers, and another may have taken its name and its address.
void count_answer(const cluster_pb::Backup::Source& source, NewestBackup& newest) {
  const cluster_pb::Backup& backup = newest.backup;
  for (int index = 0; index < std::min(backup.hosts_size(), backup.host_ids_size()); ++index) {
    if (backup.host_ids(index) == source.host_id()) {
      newest.answering_hosts.insert(backup.hosts(index).name());
      if (source.is_log_verified()) {
        newest.verified_hosts.insert(backup.hosts(index).name());
      }
    }
  }
}

class BackupCollector {
 public:
  explicit BackupCollector(ClientConfig config)
      : config_(std::move(config)),
        endpoints_(config_.endpoints.begin(), config_.endpoints.end()) {}

  Result<NewestBackup> collect_answers(bool discovers_hosts) {
    std::set<std::string> queried_endpoints;
    Status failure;
    do {
      std::vector<std::string> batch;
      std::ranges::set_difference(endpoints_, queried_endpoints, std::back_inserter(batch));
      queried_endpoints = endpoints_;
      std::vector<std::future<Status>> requests;
      requests.reserve(batch.size());
      for (const std::string& endpoint : batch) {
        requests.push_back(
            run_async("backup-request", [this, endpoint] { return query_endpoint(endpoint); }));
      }
      for (std::future<Status>& request : requests) {
        // A refusal explains more than an unreachable host does.
        if (Status status = request.get();
            !status && (failure || is_transient_error(failure.error()))) {
          failure = std::move(status);
        }
      }
    } while (discovers_hosts && endpoints_.size() > queried_endpoints.size());
    if (newest_.bytes.empty()) {
      return make_error(failure.error().code, "none of {} endpoints returned a backup: {}",
                        queried_endpoints.size(), failure.error().message);
    }
    for (const cluster_pb::Backup::Source& answer : answers_) {
      count_answer(answer, newest_);
    }
    return std::move(newest_);
  }

 private:
  Status query_endpoint(const std::string& endpoint) {
    ClientConfig config = config_;
    config.endpoints = {endpoint};
    Result<std::string> bytes = ApiClient(config).fetch_bytes({.target = "/v1/backup?stale=true"});
    QFENCE_RETURN_IF_ERROR(bytes);
    const std::lock_guard lock(mutex_);
    Result<cluster_pb::Backup> backup = decode_backup(*bytes);
    QFENCE_RETURN_IF_ERROR(backup);
    answers_.push_back(backup->source());
    for (const cluster_pb::HostSpec& host : backup->hosts()) {
      endpoints_.insert(host.api_address());
    }
    if (newest_.bytes.empty() || is_newer_backup(*backup, newest_.backup)) {
      newest_.bytes = std::move(*bytes);
      newest_.backup = std::move(*backup);
    }
    return {};
  }

  ClientConfig config_;
  std::mutex mutex_;  // Guards the members below while requests run.
  std::set<std::string> endpoints_;
  std::vector<cluster_pb::Backup::Source> answers_;
  NewestBackup newest_;
};

}  // namespace

Result<cluster_pb::Backup> read_backup_file(const std::filesystem::path& path) {
  constexpr std::size_t kMaxBackupBytes = std::size_t{1} << 30;
  return read_file(path, kMaxBackupBytes).and_then(decode_backup);
}

bool NewestBackup::has_majority(const std::set<std::string>& hosts) const {
  return std::ranges::count_if(backup.hosts(), [&](const cluster_pb::HostSpec& host) {
           return hosts.contains(host.name());
         }) > backup.hosts_size() / 2;
}

Result<NewestBackup> fetch_newest_backup(const ClientConfig& config, bool discovers_hosts) {
  return BackupCollector(config).collect_answers(discovers_hosts);
}

}  // namespace qfence
