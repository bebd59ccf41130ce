#pragma once

// A disk that qfence did not launch, because its domain was adopted or it was hot-plugged, can have
// modes with which a write outlives QEMU.

#include "libvirt/options.h"
#include "libvirt/qmp_commands.h"

namespace qfence {

// Whether secure_running_disks() has anything to change or to check.
bool has_foreign_disk_modes(const std::string& live_xml);

// Makes QEMU reopen each cached file and block device with O_DIRECT, after a flush, and each
// file of a network file system with native AIO. The guest keeps running. Fails, naming the remedy,
// for a mode that only a new QEMU process can change.
Status secure_running_disks(const QmpFunction& execute, const std::string& live_xml);

}  // namespace qfence
