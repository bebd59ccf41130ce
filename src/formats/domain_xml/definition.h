#pragma once

// The check of a VM's libvirt_xml that needs no host. Every way to store a definition, and every
// start, runs it. Performs no I/O.

#include <pugixml.hpp>
#include <string>
#include <vector>

#include "base/result.h"

namespace qfence {

// The fields of a VmSpec that its libvirt_xml must agree with.
struct DefinitionContext {
  std::string name;
  std::uint64_t memory_mib = 0;
  std::uint32_t vcpus = 0;
  bool storage_enforces_epochs = false;
};

struct CheckedDefinition {
  std::string xml;  // The input itself if `corrections` is empty.
  std::vector<std::string> corrections;
};

// Corrects what the guest cannot notice: a missing MAC address, and a disk's cache and io mode.
// Fails, naming the remedy, if the VM could not start or could write after its fence.
Result<CheckedDefinition> check_definition(const std::string& xml,
                                           const DefinitionContext& context);

// The checks of check_definition(). `document` is the result of parsing `xml`, and has a <domain>.
Status check_document(const std::string& xml, const pugi::xml_document& document,
                      const DefinitionContext& context);
// Fails if the domain exceeds `context`, or has a writer that no change of a mode can fence.
Status check_devices(const pugi::xml_document& document, const DefinitionContext& context);

// Keeps white space and comments, so that format_node() changes the operator's text little.
Status parse_domain(const std::string& xml, pugi::xml_document& document);

// Returns the UUID in libvirt's notation, or an empty string if the domain has no valid one.
std::string get_domain_uuid(const std::string& xml);
// Returns the UUID that a start gives a domain without one.
std::string derive_uuid(const std::string& vm_name);
// Returns the one of these two that the VM starts with, or an empty string if `xml` is empty.
std::string get_start_uuid(const std::string& xml, const std::string& vm_name);
std::string get_start_uuid(const pugi::xml_document& document, const std::string& vm_name);

tl::unexpected<Error> make_uuid_conflict(const std::string& uuid, const std::string& other_vm);

struct DomainSize {
  std::uint64_t memory_kib = 0;  // 0 if the domain states none.
  std::uint32_t vcpus = 0;
};
DomainSize get_domain_size(const std::string& xml);
// Converts `amount` from the unit attribute of `element`, rounding up. 0 for an unknown unit.
std::uint64_t read_kib(std::uint64_t amount, pugi::xml_node element);

}  // namespace qfence
