#pragma once

// Compares the devices of two domains. Performs no I/O.

#include <cstdint>
#include <map>
#include <pugixml.hpp>
#include <string>
#include <vector>

namespace qfence {

// Every replica must compute the same definition, so an entry that applies below feature version 2
// gets the results of qfence 0.5.0. Only feature version 2 records obsolete images in the XML.
enum class DeviceRules { kFeatureVersion1, kFeatureVersion2, kCurrent };

using DeviceMap = std::map<std::string, pugi::xml_node>;

// Returns an empty string for a device that is not followed, or an interface without an address.
std::string get_device_key(pugi::xml_node device);
// Returns the disks, SCSI controllers and interfaces that have a MAC address. The keys are
// "disk TARGET", "controller INDEX" and "interface ADDRESS".
DeviceMap index_devices(const pugi::xml_document& document);
pugi::xml_node find_device(const DeviceMap& devices, const std::string& key);

// Ignores the owner and the server that a start adds to an export of the block service.
bool has_same_source(pugi::xml_node stored, pugi::xml_node live, const std::string& vm_name,
                     DeviceRules rules = DeviceRules::kCurrent);
// Whether two disks interpret their source alike: its format, encryption and offset.
bool has_same_format(pugi::xml_node stored, pugi::xml_node live);
// Whether `live` has the access mode, bus and identification that `stored` would get at a start.
bool has_same_attachment(pugi::xml_node stored, pugi::xml_node live);
// Returns the disk of `devices` that has the source of `disk`, whatever its target, or a null node.
pugi::xml_node find_disk_by_source(const DeviceMap& devices, pugi::xml_node disk,
                                   const std::string& vm_name);

// The `job` of a <mirror> that `qfence vm expect-disk` has added.
inline constexpr const char* kExpectedJob = "expected";
bool is_expected_mirror(pugi::xml_node disk);
std::string identify_mirror(pugi::xml_node disk);
// Returns the kUnreadyEpochAttribute of the disk's <mirror>, or 0.
std::uint64_t get_unready_epoch(pugi::xml_node disk);

// A child of the <domain> of extract_devices(). Its attribute `key` names a disk with a
// startupPolicy whose source the running domain has had and has lost.
inline constexpr const char* kRemovedSourceElement = "removed-source";

struct DeviceChange {
  std::string key;
  pugi::xml_node stored;  // Null for an added device.
  pugi::xml_node live;    // Null for a removed device.
};

// `live` is a result of extract_devices().
std::vector<DeviceChange> compare_devices(const pugi::xml_document& stored,
                                          const pugi::xml_document& live, DeviceRules rules);

}  // namespace qfence
