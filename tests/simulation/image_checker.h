#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "core/state/cluster_state.h"
#include "simulation/violation.h"
#include "simulation/write_checker.h"

namespace qfence {

// Checks that a VM restarts from the overlay of its last snapshot, so that no write is lost.
class ImageChecker {
 public:
  explicit ImageChecker(const WriteChecker& writes) : writes_(writes) {}

  std::string make_overlay_path() { return fmt::format("/images/{}.qcow2", ++snapshot_count_); }

  void record_switch(VmId vm, const std::string& path, HostId host, Incarnation incarnation) {
    Overlay& overlay = overlays_[vm];
    overlay.paths.push_back(path);
    overlay.host = host;
    overlay.incarnation = incarnation;
  }

  // The daemon has told the supervisor that the committed definition has the latest switch.
  void record_acknowledgement(VmId vm, const std::string& path) {
    if (const auto entry = overlays_.find(vm);
        entry != overlays_.end() && entry->second.paths.back() == path) {
      entry->second.paths = {path};
    }
  }

  // The guest's host can fail at any time, so no committed definition may name an older image than
  // the acknowledged one.
  void record_state(const ClusterState& state) {
    if (state.get_revision() <= revision_) {
      return;
    }
    revision_ = state.get_revision();
    for (const auto& [id, overlay] : overlays_) {
      const Vm* vm = state.find_vm(id);
      QFENCE_REQUIRE(vm == nullptr || overlay.permits_definition(vm->spec->libvirt_xml()),
                     "data loss: at revision {}, VM id {} is without its overlay {}", revision_, id,
                     overlay.paths.front());
    }
  }

  // A host that was fenced may have been unable to report the unacknowledged switches.
  void record_launch(VmId vm, const std::string& libvirt_xml) {
    if (const auto entry = overlays_.extract(vm)) {
      const Overlay& overlay = entry.mapped();
      QFENCE_REQUIRE(writes_.get_fences().contains({overlay.host, overlay.incarnation})
                         ? overlay.permits_definition(libvirt_xml)
                         : libvirt_xml.find(overlay.paths.back()) != std::string::npos,
                     "data loss: VM id {} starts without its overlay {}", vm, overlay.paths.back());
    }
  }

 private:
  struct Overlay {
    bool permits_definition(const std::string& libvirt_xml) const {
      return std::ranges::any_of(paths, [&](const std::string& path) {
        return libvirt_xml.find(path) != std::string::npos;
      });
    }

    // The last acknowledged image, which is empty if there is none, and each later one.
    std::vector<std::string> paths{""};
    HostId host;
    Incarnation incarnation;
  };

  const WriteChecker& writes_;
  std::map<VmId, Overlay> overlays_;
  LogIndex revision_;
  std::size_t snapshot_count_ = 0;
};

}  // namespace qfence
