#pragma once

// libvirt's view of the disks can be wrong. It forgets a switch or a hot-plug that QEMU completes
// while libvirtd dies, and it does not repeat a status write that has failed.

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "libvirt/connection.h"

namespace qfence {

// Returns the value of QEMU's reply.
Result<nlohmann::json> execute_qmp(const LibvirtDomain& domain, const std::string& command,
                                   const nlohmann::json& arguments = nlohmann::json::object());

// Executes one QMP command, and returns the value of its reply.
using QmpFunction = std::function<Result<nlohmann::json>(const std::string& command,
                                                         const nlohmann::json& arguments)>;

// Returns the reply to query-named-block-nodes. Fails while a pull job exists, because that command
// crashes QEMU between the job's end and its dismissal (QEMU issue 3149).
Result<nlohmann::json> query_block_nodes(const QmpFunction& execute);

// The top image of a device, as QEMU reports it.
struct QemuDisk {
  unsigned int index = 0;  // The `index` that libvirt gave to the image's <source>.
  std::string format;
  std::string driver;  // Such as "file", "host_device" or "nbd".
  std::string file;
  bool is_encrypted = false;
};
// The key is the device's QOM name.
using QemuDisks = std::map<std::string, QemuDisk>;

// Returns QemuDisk::index for an entry of query-blockstats, or 0. Skips every node that is no
// image, such as a slice, copy-on-read, or the throttle filter "libvirt-N-filter".
unsigned int find_top_index(const nlohmann::json& statistics);

// Sets only each `index`, unless find_forgotten_disks finds a disk for live_xml.
Result<QemuDisks> query_qemu_disks(const LibvirtDomain& domain, const std::string& live_xml);

// Returns those of `disks` that live_xml, from the status file, lacks or gives another top image.
// A disk with a <mirror> may have either image.
QemuDisks find_forgotten_disks(const std::string& live_xml, QemuDisks disks);

// Returns live_xml with the top images of forgotten_disks. An image that only libvirt could
// describe becomes a <mirror>.
std::string correct_live_xml(const std::string& live_xml, const QemuDisks& forgotten_disks);

// Returns a text that changes whenever a disk of live_xml gets another image, chain or job.
std::string get_disk_signature(const std::string& live_xml);

}  // namespace qfence
