#pragma once

// Keeps a VM's libvirt_xml in line with its running domain, which snapshots, block jobs and
// hot-plugs change. `devices` is a result of extract_devices(). Performs no I/O.
//
// A stored disk has a <mirror> during a block copy or an active commit. Without
// kUnreadyEpochAttribute, the guest may have written that image in place of the disk's source.

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "formats/domain_xml/device_history.h"

namespace qfence {

// A running domain's CD-ROM image may be a local or temporary file, and must not prevent a start.
void make_media_optional(const pugi::xml_document& document);

// Sets kUnreadyEpochAttribute for each <mirror> of a domain whose guest pauses during a pivot.
std::string mark_unready_mirrors(const std::string& live_xml, Epoch epoch);
// Removes each <mirror> that proves to a start at `epoch` that its disk's source has every write.
std::string remove_unready_mirrors(const std::string& xml, Epoch epoch);

// Returns the name, disks, interfaces and SCSI controllers of a running domain, without the
// values that belong to one QEMU process. previous_devices is the previous result for the same
// process, which tells an unplugged disk from one that its start dropped.
std::string extract_devices(const std::string& live_xml, const std::string& previous_devices = "");

// Applies to `xml` what `devices` changes in stored_xml. Returns `xml` itself if that is nothing.
// `xml` is stored_xml, or the definition that will replace it.
std::string follow_devices(const std::string& xml, const std::string& stored_xml,
                           const std::string& devices, DeviceRules rules = DeviceRules::kCurrent);

// Returns "disk TARGET" for each writable disk that `devices` adds, removes or changes.
std::vector<std::string> list_changed_disks(const std::string& stored_xml,
                                            const std::string& devices);

// Returns "interface ADDRESS" for each interface whose settings `devices` changes.
std::vector<std::string> list_updated_interfaces(const std::string& stored_xml,
                                                 const std::string& devices);

// Replaces the <mirror> of the disk `target` by one for `path`, or by none if `path` is empty.
Result<std::string> set_expected_image(const std::string& xml, const std::string& target,
                                       const std::string& path,
                                       DeviceRules rules = DeviceRules::kCurrent);

// Returns the target that pending_xml gives to the source of stored_xml's disk `target`, or else
// `target` itself.
std::string find_pending_target(const std::string& pending_xml, const std::string& stored_xml,
                                const std::string& target, const std::string& vm_name);

}  // namespace qfence
