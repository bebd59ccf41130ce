#include "core/guest/device_reporter.h"

#include <utility>

#include "formats/domain_xml/live_devices.h"
#include "formats/domain_xml/writable_disks.h"

namespace qfence {

std::optional<std::string> DeviceReporter::observe_domain(const std::string& live_xml,
                                                          const DiskOperationStatus& proxy) {
  const std::size_t hash = std::hash<std::string>()(live_xml);
  if (std::exchange(live_xml_hash_, hash) == hash && proxy_ == proxy) {
    return std::nullopt;
  }
  proxy_ = proxy;
  const bool is_committing = proxy.phase == DiskOperationStatus::Phase::kCommitting;
  std::optional<std::string> xml =
      live_xml.empty()
          ? std::nullopt
          : proxy.graph.apply_chains(live_xml, is_committing ? proxy.operation.plugged_index : 0);
  // libvirtd deletes the overlay of a snapshot whose success it has not seen, as when QEMU is
  // killed.
  if (proxy.operation.is_snapshot && !proxy.has_new_client && xml != live_xml) {
    xml.reset();
  }
  is_described_ = xml.has_value();
  is_libvirt_outdated_ = xml != live_xml;
  if (xml) {
    // Without the proxy, a block job can pivot under a running guest.
    set_devices(
        extract_devices(proxy.has_connected ? mark_unready_mirrors(*xml, epoch_) : *xml, devices_));
  }
  return xml;
}

void DeviceReporter::set_devices(std::string devices) {
  if (devices == devices_) {
    return;
  }
  // A definition without <backingStore> does not show a new chain, but the VM's claims must follow.
  const bool has_other_images = !devices_.empty() && list_disk_images(devices, "", false) !=
                                                         list_disk_images(devices_, "", false);
  devices_ = std::move(devices);
  // An earlier report may be committed, also if this one undoes it.
  if (sequence_ != 0 || has_other_images ||
      follow_devices(committed_xml_, committed_xml_, devices_) != committed_xml_) {
    ++sequence_;
    is_committed_ = false;
  }
}

bool DeviceReporter::handle_acknowledgement(std::uint64_t stored_sequence) {
  if (is_committed_ || stored_sequence != sequence_) {
    return false;
  }
  committed_xml_ = follow_devices(committed_xml_, committed_xml_, devices_);
  is_committed_ = true;
  return true;
}

CommitVerdict DeviceReporter::get_verdict() const {
  if (proxy_.phase != DiskOperationStatus::Phase::kCommitting) {
    return CommitVerdict::kWait;
  }
  if (is_described_) {
    return is_committed_ ? CommitVerdict::kCommitted : CommitVerdict::kWait;
  }
  if (!proxy_.is_switching()) {
    return CommitVerdict::kCommitted;  // libvirt saves the chain only after it has closed the
                                       // image.
  }
  return proxy_.has_new_client ? CommitVerdict::kForgotten : CommitVerdict::kReveal;
}

}  // namespace qfence
