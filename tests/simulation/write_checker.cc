#include "simulation/write_checker.h"

#include "base/instrumentation.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

// The fence margin, less the drift between two clocks during the longest simulated lease, 45 s.
constexpr Duration kMinTrueMargin = 405ms;

}  // namespace

void WriteChecker::record_launch(const std::string& disk, Epoch epoch) {
  const bool is_new = launch_times_.try_emplace({disk, epoch}, scheduler_.get_time()).second;
  QFENCE_REQUIRE(is_new, "P1: epoch {} of {} started a second instance", epoch, disk);
}

void WriteChecker::record_first_write(const std::string& disk, HostId host, Incarnation incarnation,
                                      Epoch epoch, bool storage_enforces_epochs) {
  QFENCE_REQUIRE(!fences_.contains({host, incarnation}) || has_lost_win(host, incarnation),
                 "P2: {} writes on host {} after incarnation {} was fenced", disk, host,
                 incarnation);
  std::vector<WriterRecord>& writers = writers_[disk];
  const WriterRecord next{host, incarnation, epoch, scheduler_.get_time()};
  if (!writers.empty() && has_lost_win(host, incarnation) && epoch < writers.back().epoch &&
      (storage_enforces_epochs || exclusions_.contains({disk, epoch}))) {
    return;  // The storage rejects it.
  }
  if (!writers.empty()) {
    check_succession(disk, writers.back(), next, storage_enforces_epochs);
  }
  writers.push_back(next);
}

void WriteChecker::check_succession(const std::string& disk, WriterRecord& previous,
                                    const WriterRecord& next, bool storage_enforces_epochs) {
  const TrueTime now = scheduler_.get_time();
  const bool is_excluded = exclusions_.contains({disk, previous.epoch});
  QFENCE_REQUIRE(previous.epoch <= next.epoch, "P1: {} is written under epoch {} after epoch {}",
                 disk, next.epoch, previous.epoch);
  if (has_lost_win(previous.host, previous.incarnation) && previous.epoch < next.epoch &&
      (is_excluded || storage_enforces_epochs)) {
    if (previous.last_write_time > now) {
      QFENCE_PROBE("storage_rejects_writer_after_lost_win");
      previous.last_write_time = now;
    }
    return;
  }
  QFENCE_REQUIRE(
      previous.last_write_time <= now || (previous.last_write_time != TrueTime::max() &&
                                          (is_excluded || locks_.contains({disk, previous.epoch}))),
      "P1: {} has two writers, epoch {} on host {} and epoch {} on host {}", disk, previous.epoch,
      previous.host, next.epoch, next.host);
  const TrueTime deadline = get_deadline(previous.host, previous.incarnation);
  QFENCE_REQUIRE(
      previous.epoch == next.epoch || exits_.contains({disk, previous.epoch}) || deadline < now,
      "P2: {} starts on host {}, {} ms before the deadline of host {}", disk, next.host,
      to_milliseconds(deadline - now), previous.host);
}

void WriteChecker::record_last_write(const std::string& disk, Epoch epoch, Duration landing_delay) {
  if (WriterRecord& writer = writers_.at(disk).back(); writer.epoch == epoch) {
    writer.last_write_time = scheduler_.get_time() + landing_delay;
  }
}

void WriteChecker::record_partial_exclusion(const std::string& disk, Epoch epoch,
                                            const std::string& datastore) {
  if (first_excluding_datastores_.try_emplace({disk, epoch}, datastore).first->second !=
      datastore) {
    record_exclusion(disk, epoch);
  }
}

void WriteChecker::record_deadline(HostId host, Incarnation incarnation, TrueTime deadline) {
  QFENCE_REQUIRE(!fences_.contains({host, incarnation}) || has_lost_win(host, incarnation),
                 "P2: host {} renewed incarnation {} after it was fenced", host, incarnation);
  const TrueTime previous = std::exchange(deadlines_[{host, incarnation}], deadline);
  QFENCE_REQUIRE(previous <= deadline, "P2: the deadline of host {} moves {} ms earlier", host,
                 to_milliseconds(previous - deadline));
}

void WriteChecker::record_fence(HostId host, Incarnation incarnation) {
  const Duration margin = scheduler_.get_time() - get_deadline(host, incarnation);
  QFENCE_REQUIRE(margin > kMinTrueMargin || has_lost_win(host, incarnation),
                 "P2: incarnation {} of host {} was fenced {} ms after its deadline", incarnation,
                 host, to_milliseconds(margin));
  fences_.emplace(host, incarnation);
}

std::vector<WriterRecord> WriteChecker::get_writers(const std::string& disk) const {
  const auto writers = writers_.find(disk);
  return writers == writers_.end() ? std::vector<WriterRecord>() : writers->second;
}

const WriterRecord* WriteChecker::find_active_writer(const std::string& disk) const {
  const auto writers = writers_.find(disk);
  const bool is_active =
      writers != writers_.end() && writers->second.back().last_write_time == TrueTime::max();
  return is_active ? &writers->second.back() : nullptr;
}

TrueTime WriteChecker::get_deadline(HostId host, Incarnation incarnation) const {
  const auto deadline = deadlines_.find({host, incarnation});
  return deadline == deadlines_.end() ? TrueTime() : deadline->second;
}

}  // namespace qfence
