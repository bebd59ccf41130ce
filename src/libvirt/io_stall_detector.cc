#include "libvirt/io_stall_detector.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/os/files.h"
#include "formats/domain_xml/disk_elements.h"
#include "libvirt/qemu_disks.h"

namespace qfence {
namespace {

constexpr Duration kQueueSampleInterval = 10s;
// The index has 16 bits, so a third sample rules out that it has wrapped around.
constexpr Duration kStalledQueueSampleInterval = 2s;

std::vector<std::string> list_virtio_storage_aliases(const std::string& live_xml) {
  const pugi::xml_document document = parse_xml(live_xml);
  std::vector<std::string> aliases;
  for (const pugi::xpath_node& alias : document.select_nodes(
           "/domain/devices/disk[target/@bus='virtio' and @type!='vhostuser']/alias | "
           "/domain/devices/controller[@type='scsi' and starts-with(@model, 'virtio')]/alias")) {
    aliases.push_back(get_attribute(alias.node(), "name"));
  }
  return aliases;
}

BusyQueues query_busy_queues(const LibvirtDomain& domain, const std::vector<std::string>& aliases) {
  BusyQueues queues;
  for (const std::string& alias : aliases) {
    const std::string path = fmt::format("/machine/peripheral/{}/virtio-backend", alias);
    // QEMU refuses the index that follows the last queue.
    for (int index = 0; const auto status = execute_qmp(domain, "x-query-virtio-queue-status",
                                                        {{"path", path}, {"queue", index}});
         ++index) {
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
    sample_time_ = now + get_sample_interval();
  }
  sample_time_ = sample_time_.value_or(now + kQueueSampleInterval);
  if (now < *sample_time_) {
    return *sample_time_;
  }
  const DomainStatus& status = domain_.get_status();
  const std::vector<std::string> aliases = list_virtio_storage_aliases(status.live_xml);
  // A query that QEMU cannot answer would occupy one of libvirtd's few workers.
  const char process_state = domain_.get_qemu().read_state();
  if (process_state == 'D') {
    compare_sample({{"main loop", hash_scheduler_counters(domain_.get_qemu())}});
  } else if (aliases.empty() || status.state != "running" || !status.async_job.empty() ||
             process_state == 'T' || domain_.is_held()) {
    compare_sample({});
  } else if (!sample_.is_pending()) {
    sample_.start(domain_.get_options(), [this, aliases](const LibvirtDomain& domain) {
      sampled_queues_ = query_busy_queues(domain, aliases);
      return Status();
    });
  }
  sample_time_ = now + get_sample_interval();
  return *sample_time_;
}

Duration IoStallDetector::get_sample_interval() const {
  return stalled_queues_.empty() ? kQueueSampleInterval : kStalledQueueSampleInterval;
}

void IoStallDetector::compare_sample(const BusyQueues& queues) {
  is_stalled_ = !intersect_queues(stalled_queues_, queues).empty();
  stalled_queues_ = intersect_queues(busy_queues_, queues);
  busy_queues_ = queues;
}

}  // namespace qfence
