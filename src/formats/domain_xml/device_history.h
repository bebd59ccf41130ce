#pragma once

// The record, in a definition's <metadata>, of the changes that qfence has made to its devices. It
// lets a later definition be told from an earlier one. Performs no I/O.

#include <string>
#include <vector>

#include "base/result.h"
#include "formats/domain_xml/device_comparison.h"

namespace qfence {

inline constexpr const char* kHistoryPrefix = "qfence-devices";
inline constexpr const char* kHistoryNamespace = "urn:qfence:devices:1";

// Gives `document` a revision above its own and that of `stored`. With has_hot_plug, an XML of an
// earlier revision must have the same disks and interfaces, and not only the current images.
void raise_revision(pugi::xml_document& document, const pugi::xml_document& stored,
                    bool has_hot_plug, DeviceRules rules);

// After raise_revision(): an XML of an earlier revision must have the same interface settings.
void record_interface_change(pugi::xml_document& document);

// Records a digest of the top images. Two imports of one domain can have the same revision,
// although a snapshot or block job lies between them.
void record_imported_images(pugi::xml_document& document);

// Returns new_xml with the revision of stored_xml, which it replaces, unless its own is as high.
std::string inherit_revision(const std::string& stored_xml, const std::string& new_xml);

// Returns new_xml with a higher revision if its top images differ from those of stored_xml, which
// the VM had left in a switch that the cluster did not record.
std::string record_corrected_images(const std::string& stored_xml, const std::string& new_xml,
                                    const std::string& vm_name);

// Returns the revisions of `xml` as an element without a namespace, or an empty string.
std::string format_revisions(const std::string& xml);

// An image is obsolete if the running domain left it while the pending definition did not name it.
// Only a host can tell whether that definition names another image, or this one by another path.
// Each of possible_aliases starts only if a host shows that it is another image. It is recorded for
// one obsolete image, the first, because the definition predates the later ones.
void add_obsolete_image(pugi::xml_document& document, const std::string& identity,
                        const std::vector<std::string>& possible_aliases = {});
// Returns the obsolete image of which `identity` is a possible alias, or an empty string.
std::string find_aliased_image(const pugi::xml_document& document, const std::string& identity);
// Returns whether `identity` was a possible alias.
bool remove_possible_alias(pugi::xml_document& document, const std::string& identity);
void remove_obsolete_image(pugi::xml_document& document, const std::string& identity);
std::vector<std::string> list_obsolete_images(const pugi::xml_document& document);
tl::unexpected<Error> make_obsolete_image_error(const std::string& identity);

// Returns a text that is equal for two definitions with the same top images and obsolete images.
std::string compute_image_digest(const std::string& xml, const std::string& vm_name);

// Fails if new_xml was written before a change of stored_xml's devices, and would undo it.
Status check_replacement(const std::string& stored_xml, const std::string& new_xml,
                         const std::string& vm_name = "",
                         DeviceRules rules = DeviceRules::kCurrent);
// The part of that check which concerns the set of devices, media and interface settings.
// Without compares_images, it ignores the images of writable disks.
Status check_hot_plugs(const std::string& stored_xml, const std::string& new_xml,
                       const std::string& vm_name, bool compares_images);

// Returns `xml` without each <mirror> and obsolete image.
std::string remove_switch_records(const std::string& xml);

}  // namespace qfence
