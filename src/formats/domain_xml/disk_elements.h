#pragma once

// Reads the <disk> elements of libvirt domain XML. Performs no I/O.

#include <optional>
#include <pugixml.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "formats/nbd/export_name.h"

namespace qfence {

// The source of a <mirror> during a snapshot.
inline constexpr const char* kUnknownOverlay = "an unknown snapshot overlay";
// Of a <mirror>: the instance with this epoch cannot write that image in place of the disk's source
// until a commit or a marker has removed the attribute.
inline constexpr const char* kUnreadyEpochAttribute = "unready-epoch";

// After a syntax error, the result holds the nodes that precede it.
pugi::xml_document parse_xml(const std::string& xml);
// Returns an empty string if `node` or the attribute is absent.
std::string get_attribute(pugi::xml_node node, const char* name);
// Returns `node` as XML, without added white space.
std::string format_node(pugi::xml_node node);
pugi::xml_node ensure_child(pugi::xml_node parent, const char* name);
void set_attribute(pugi::xml_node node, const char* name, const std::string& value);
void set_default_attribute(pugi::xml_node node, const char* name, const std::string& value);

tl::unexpected<Error> make_disk_error(pugi::xml_node disk, const std::string& problem);
// Fails if the block service cannot serve `disk`.
Status check_export(pugi::xml_node disk, const std::string& vm_name);
// Whether the disk's cache mode bypasses the host's page cache.
bool has_direct_io(pugi::xml_node disk);
// The mode that replaces one without direct I/O. A guest sends no flushes to a write-through disk.
const char* get_direct_cache_mode(pugi::xml_node disk);

std::vector<pugi::xml_node> list_disks(const pugi::xml_document& document);
// Returns the <backingStore> elements of `disk` that have a source, from the top down.
std::vector<pugi::xml_node> list_backing_images(pugi::xml_node disk);
// Returns `disk` and its backing images. A function that reads a disk's <source> accepts each.
std::vector<pugi::xml_node> list_chain_images(pugi::xml_node disk);
// Returns the element for the external data file of a qcow2 image, which has a <source> too.
pugi::xml_node get_data_store(pugi::xml_node image);
// Whether the disk's top image, or its data file, is opened through the host's kernel.
bool has_host_file(pugi::xml_node disk);
std::string get_disk_format(pugi::xml_node disk);
bool is_writable(pugi::xml_node disk);
// Whether other domains may use the source of a writable disk.
bool is_shareable(pugi::xml_node disk);
// Returns an empty string unless `source` is a file or a block device.
std::string get_source_path(pugi::xml_node source);
// Returns a WritableDisk::identity, or an empty string for a drive without a medium.
std::string identify_source(pugi::xml_node source);
bool is_nbd_disk(pugi::xml_node disk);
// Returns nullopt unless `disk` is an NBD export with an epoch.
std::optional<nbd::ExportName> get_export_name(pugi::xml_node disk);
// Returns the name of an NBD export without its owner.
std::string get_nbd_disk_name(pugi::xml_node disk, const std::string& vm_name);
// Whether `disk` belongs to the block service, whatever storage addresses a host has.
bool is_block_service_disk(pugi::xml_node disk, bool storage_enforces_epochs);
// Returns the WritableDisk::identity of a <disk>, <backingStore> or <mirror>, or an empty string.
std::string identify_image(pugi::xml_node image, const std::string& vm_name,
                           bool storage_enforces_epochs);
// Returns a text that differs if two disks would interpret one source differently, or if only one
// has a <mirror> to which the guest may have switched.
std::string describe_disk_layout(pugi::xml_node disk);
// Returns "HOST:PORT" for the <source> of an NBD disk.
std::string get_server_address(pugi::xml_node source);

}  // namespace qfence
