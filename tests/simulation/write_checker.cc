#include "simulation/write_checker.h"

#include "simulation/violation.h"

namespace qfence {
namespace {

// The fence margin, less the drift between two clocks during the longest simulated lease, 45 s.
constexpr Duration kMinTrueMargin = 405ms;

}  // namespace

void WriteChecker::record_launch(const std::string& disk, Epoch epoch) {
  const bool is_new = launches_.emplace(disk, epoch).second;
  QFENCE_REQUIRE(is_new, "P1: epoch {} of {} started a second instance", epoch, disk);
}

void WriteChecker::record_first_write(const std::string& disk, HostId host, Incarnation incarnation,
                                      Epoch epoch) {
  QFENCE_REQUIRE(!fences_.contains({host, incarnation}),
                 "P2: {} writes on host {} after incarnation {} was fenced", disk, host,
                 incarnation);
  std::vector<WriterRecord>& writers = writers_[disk];
  if (!writers.empty()) {
    const WriterRecord& previous = writers.back();
    QFENCE_REQUIRE(previous.last_write_time <= scheduler_.get_time() ||
                       (previous.last_write_time != TrueTime::max() &&
                        exclusions_.contains({disk, previous.epoch})),
                   "P1: {} has two writers, epoch {} on host {} and epoch {} on host {}", disk,
                   previous.epoch, previous.host, epoch, host);
    QFENCE_REQUIRE(previous.epoch <= epoch, "P1: {} is written under epoch {} after epoch {}", disk,
                   epoch, previous.epoch);
  }
  writers.push_back({host, incarnation, epoch, scheduler_.get_time()});
}

void WriteChecker::record_last_write(const std::string& disk, Duration landing_delay) {
  writers_.at(disk).back().last_write_time = scheduler_.get_time() + landing_delay;
}

void WriteChecker::record_deadline(HostId host, Incarnation incarnation, TrueTime deadline) {
  QFENCE_REQUIRE(!fences_.contains({host, incarnation}),
                 "P2: host {} renewed incarnation {} after it was fenced", host, incarnation);
  deadlines_[{host, incarnation}] = deadline;
}

void WriteChecker::record_fence(HostId host, Incarnation incarnation) {
  const Duration margin = scheduler_.get_time() - get_deadline(host, incarnation);
  QFENCE_REQUIRE(margin > kMinTrueMargin,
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
