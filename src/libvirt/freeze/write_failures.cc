#include "libvirt/freeze/write_failures.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

// A failed write counts as gone once the guest has run this long without another failure.
constexpr Duration kFailedWriteLifetime = 60s;
constexpr Duration kFailureSampleInterval = 30s;

// Without error_policy, only ENOSPC pauses a guest.
bool can_fail_without_pause(const std::string& live_xml) {
  const pugi::xml_document document = parse_xml(live_xml);
  return std::ranges::any_of(list_disks(document), [](pugi::xml_node disk) {
    return is_writable(disk) && get_attribute(disk.child("driver"), "error_policy") != "stop";
  });
}

Result<FailureCounts> query_failure_counts(const QmpFunction& execute) {
  return execute("query-blockstats", {}).map([](const nlohmann::json& entries) {
    FailureCounts counts;
    for (const nlohmann::json& entry : entries) {
      counts[entry.value("qdev", "")] +=
          entry.value("/stats/failed_wr_operations"_json_pointer, std::uint64_t{0});
    }
    std::erase_if(counts, [](const auto& entry) { return entry.second == 0; });
    return counts;
  });
}

}  // namespace

Status check_failed_writes(const QmpFunction& execute, const ExpiredFailures& expired,
                           bool has_new_error) {
  const auto failure = make_error(ErrorCode::kConflict, "a write has failed");
  const Result<nlohmann::json> disks = execute("query-block", {});
  QFENCE_RETURN_IF_ERROR(disks);
  if (std::ranges::any_of(*disks, [](const nlohmann::json& disk) {
        return disk.value("io-status", "ok") != "ok";
      })) {
    // The run state shows a failure before `stop`. Only an event shows one during `stop`.
    const Result<nlohmann::json> state = execute("query-status", {});
    QFENCE_RETURN_IF_ERROR(state);
    if (!expired.includes_io_status || state->value("status", "") != "paused" || has_new_error) {
      return failure;
    }
  }
  if (expired.counts) {
    const Result<FailureCounts> counts = query_failure_counts(execute);
    QFENCE_RETURN_IF_ERROR(counts);
    if (!std::ranges::includes(*expired.counts, *counts)) {
      return failure;
    }
  }
  return {};
}

MonotonicTime WriteFailureTracker::update(bool is_pause_observed, MonotonicTime now) {
  const DomainStatus& status = domain_.get_status();
  const bool has_io_error = status.reason == "ioerror";
  if (std::exchange(had_io_error_, has_io_error) || has_io_error) {
    failure_expiry_ = now + kFailedWriteLifetime;
  }
  // A write that fails while the guest is being paused does not change the pause's reason.
  const bool has_unobserved_pause = status.state != "running" && !is_pause_observed;
  if (std::exchange(had_unobserved_pause_, has_unobserved_pause) || has_unobserved_pause) {
    io_status_expiry_ = now + kFailedWriteLifetime;
  }
  return sample_counts(now);
}

ExpiredFailures WriteFailureTracker::get_expired_failures(MonotonicTime now) const {
  return {.includes_io_status = now >= io_status_expiry_,
          .counts = can_fail_without_pause(domain_.get_status().live_xml) ? std::optional(counts_)
                                                                          : std::nullopt};
}

MonotonicTime WriteFailureTracker::sample_counts(MonotonicTime now) {
  if (const std::optional<Status> result = sample_.take_result(); result && *result) {
    if (!std::ranges::includes(counts_, sampled_counts_)) {
      failure_expiry_ = now + kFailedWriteLifetime;
    }
    counts_ = sampled_counts_;
  }
  sample_time_ = sample_time_.value_or(now + kFailureSampleInterval);
  if (now < *sample_time_) {
    return *sample_time_;
  }
  sample_time_ = now + kFailureSampleInterval;
  if (const DomainStatus& status = domain_.get_status();
      !sample_.is_pending() && !domain_.is_held() && status.state == "running" &&
      status.async_job.empty() && can_fail_without_pause(status.live_xml)) {
    sample_.start([this] {
      return query_failure_counts(domain_.get_monitor()).map([this](const FailureCounts& counts) {
        sampled_counts_ = counts;
      });
    });
  }
  return *sample_time_;
}

}  // namespace qfence
