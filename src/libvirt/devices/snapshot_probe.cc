#include "libvirt/devices/snapshot_probe.h"

namespace qfence {
namespace {

Status check_memory_transfer(const LibvirtDomain& domain) {
  virDomainJobInfo job{};
  QFENCE_RETURN_IF_ERROR(check_call(virDomainGetJobInfo(domain.get(), &job), "query the job"));
  return job.memRemaining > 0 ? Status()
                              : make_error(ErrorCode::kNotFound, "the job saves no memory");
}

}  // namespace

MonotonicTime SnapshotProbe::update(std::uint64_t write_count, MonotonicTime now) {
  constexpr Duration kJobQueryInterval = 500ms;  // Most disk-only snapshots end sooner.
  if (std::exchange(write_count_, write_count) != write_count) {
    is_saving_memory_ = false;
    query_time_ = now + kJobQueryInterval;
  }
  if (const std::optional<Status> result = query_.take_result()) {
    is_saving_memory_ = *result && query_write_count_ == write_count;
    query_time_ = now + kJobQueryInterval;
  }
  if (!can_write_overlay() || query_.is_pending()) {
    return MonotonicTime::max();
  }
  if (now < query_time_) {
    return query_time_;
  }
  query_write_count_ = write_count;
  query_.start(domain_.get_options(), check_memory_transfer);
  return MonotonicTime::max();
}

bool SnapshotProbe::can_write_overlay() const {
  const DomainStatus& status = domain_.get_status();
  return status.async_job == "snapshot" && status.state != "paused" && !is_saving_memory_;
}

}  // namespace qfence
