#include "libvirt/supervisor/io_stall_detector.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/os/files.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

constexpr Duration kQueueSampleInterval = 10s;
// The index has 16 bits, so a third sample rules out that it has wrapped around.
constexpr Duration kStalledQueueSampleInterval = 2s;

QueueCounts list_virtio_storage_devices(const std::string& live_xml) {
  const pugi::xml_document document = parse_xml(live_xml);
  QueueCounts devices;
  for (const pugi::xpath_node& alias : document.select_nodes(
           "/domain/devices/disk[target/@bus='virtio' and @type!='vhostuser']/alias | "
           "/domain/devices/controller[@type='scsi' and starts-with(@model, 'virtio')]/alias")) {
    devices.try_emplace(get_attribute(alias.node(), "name"));
  }
  return devices;
}

// Stores each device's count of queues in `devices`, and so asks for it only once.
BusyQueues query_busy_queues(const QmpFunction& execute, QueueCounts& devices) {
  BusyQueues queues;
  for (auto& [alias, queue_count] : devices) {
    const std::string path = fmt::format("/machine/peripheral/{}/virtio-backend", alias);
    if (!queue_count) {
      if (const auto device = execute("x-query-virtio-status", {{"path", path}})) {
        queue_count = device->value("num-vqs", 0);
      }
    }
    for (int index = 0; index < queue_count.value_or(0); ++index) {
      const auto status =
          execute("x-query-virtio-queue-status", {{"path", path}, {"queue", index}});
      if (!status) {
        break;
      }
      if (status->value("inuse", 0) != 0) {
        queues[fmt::format("{} {}", alias, index)] = status->value("used-idx", 0);
      }
    }
  }
  return queues;
}

// Changes whenever the main thread of `process` runs.
std::uint64_t hash_scheduler_counters(const Process& process) {
  constexpr std::size_t kMaxCounterBytes = 256;
  return std::hash<std::string>()(
      read_file(fmt::format("/proc/{}/schedstat", process.get_pid()), kMaxCounterBytes)
          .value_or(""));
}

BusyQueues intersect_queues(const BusyQueues& first, const BusyQueues& second) {
  BusyQueues queues;
  std::ranges::set_intersection(first, second, std::inserter(queues, queues.end()));
  return queues;
}

}  // namespace

MonotonicTime IoStallDetector::update(MonotonicTime now) {
  if (const std::optional<Status> result = sample_.take_result(); result && *result) {
    compare_sample(sampled_queues_);
    sample_time_ = get_next_sample_time(now);
  }
  sample_time_ = sample_time_.value_or(now + kQueueSampleInterval);
  if (now < *sample_time_) {
    return *sample_time_;
  }
  const DomainStatus& status = domain_.get_status();
  if (const std::size_t hash = std::hash<std::string>()(status.live_xml);
      !sample_.is_pending() && std::exchange(live_xml_hash_, hash) != hash) {
    queue_counts_ = list_virtio_storage_devices(status.live_xml);
  }
  const char process_state = domain_.get_qemu().read_state();
  if (process_state == 'D') {
    compare_sample({{"main loop", hash_scheduler_counters(domain_.get_qemu())}});
  } else if (queue_counts_.empty() || status.state != "running" || !status.async_job.empty() ||
             process_state == 'T' || domain_.is_held()) {
    compare_sample({});
  } else if (!sample_.is_pending()) {
    sample_.start([this] {
      sampled_queues_ = query_busy_queues(domain_.get_monitor(), queue_counts_);
      return Status();
    });
  }
  sample_time_ = get_next_sample_time(now);
  return *sample_time_;
}

MonotonicTime IoStallDetector::get_next_sample_time(MonotonicTime now) const {
  return now + (stalled_queues_.empty() ? kQueueSampleInterval : kStalledQueueSampleInterval);
}

void IoStallDetector::compare_sample(const BusyQueues& queues) {
  is_stalled_ = !intersect_queues(stalled_queues_, queues).empty();
  stalled_queues_ = intersect_queues(busy_queues_, queues);
  busy_queues_ = queues;
}

}  // namespace qfence
