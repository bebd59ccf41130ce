#include "libvirt/io_stall_detector.h"

#include <algorithm>
#include <nlohmann/json.hpp>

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

BusyQueues intersect_queues(const BusyQueues& first, const BusyQueues& second) {
  BusyQueues queues;
  std::ranges::set_intersection(first, second, std::inserter(queues, queues.end()));
  return queues;
}

}  // namespace

MonotonicTime IoStallDetector::update(MonotonicTime now) {
  if (const std::optional<Status> result = sample_.take_result(); result && *result) {
    compare_sample();
    sample_time_ =
        now + (stalled_queues_.empty() ? kQueueSampleInterval : kStalledQueueSampleInterval);
  }
  sample_time_ = sample_time_.value_or(now + kQueueSampleInterval);
  if (now < *sample_time_) {
    return *sample_time_;
  }
  sample_time_ = now + kQueueSampleInterval;
  const DomainStatus& status = domain_.get_status();
  if (sample_.is_pending()) {
    // QEMU's main loop can wait for the storage too, and then answers no query.
    is_stalled_ |= domain_.get_qemu().read_state() == 'D';
  } else if (const auto aliases = list_virtio_storage_aliases(status.live_xml);
             aliases.empty() || status.state != "running" || !status.async_job.empty()) {
    sampled_queues_.clear();
    compare_sample();
  } else if (!domain_.is_held()) {
    sample_.start(domain_.get_options(), [this, aliases](const LibvirtDomain& domain) {
      sampled_queues_ = query_busy_queues(domain, aliases);
      return Status();
    });
  }
  return *sample_time_;
}

void IoStallDetector::compare_sample() {
  is_stalled_ = !intersect_queues(stalled_queues_, sampled_queues_).empty();
  stalled_queues_ = intersect_queues(busy_queues_, sampled_queues_);
  busy_queues_ = sampled_queues_;
}

}  // namespace qfence
