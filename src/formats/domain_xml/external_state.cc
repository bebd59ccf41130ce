#include "formats/domain_xml/external_state.h"

#include <filesystem>

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

bool has_device_state(const pugi::xml_document& document) {
  static const pugi::xpath_query writers(
      "/domain/devices/tpm/backend[@persistent_state='yes'] | "
      "/domain/devices/filesystem[not(readonly)] | /domain/devices/memory/source/path | "
      "/domain/devices/hostdev");
  return writers.evaluate_boolean(document);
}

}  // namespace

bool has_state_outside_disks(const pugi::xml_document& document) {
  static const pugi::xpath_query writers(
      "/domain/os[@firmware='efi' and not(loader/@stateless='yes')] | /domain/os/nvram | "
      "/domain/os/loader[@type='pflash' and not(@stateless='yes')]");
  return writers.evaluate_boolean(document) || has_device_state(document);
}

bool has_default_tpm(const pugi::xml_document& document) {
  static const pugi::xpath_query backends(
      "/domain/devices/tpm/backend[@type='emulator' and not(@persistent_state)]");
  return backends.evaluate_boolean(document);
}

bool has_secondary_storage(const pugi::xml_document& document) {
  static const pugi::xpath_query writers(
      "/domain/devices/disk[not(readonly or @device='cdrom')]//dataStore | "
      "/domain/devices/tpm/backend/source | /domain/devices/pstore | "
      "/domain/os/loader[@type='pflash' and @readonly='no']");
  return writers.evaluate_boolean(document);
}

std::string find_sole_nvram_image(const pugi::xml_document& document) {
  static const pugi::xpath_query other_writers(
      "/domain/os/loader[@type='pflash' and not(@readonly='yes')] | /domain/os/nvram[2] | "
      "/domain/os[2] | /domain/os/nvram//dataStore | "
      "/domain/devices/tpm/backend[not(@persistent_state='no')]");
  const pugi::xml_node nvram = document.child("domain").child("os").child("nvram");
  if (!nvram || other_writers.evaluate_boolean(document) || has_device_state(document) ||
      has_secondary_storage(document)) {
    return {};
  }
  const pugi::xml_node source = nvram.child("source");
  return source ? identify_source(source)
                : std::filesystem::path(nvram.child_value()).lexically_normal().string();
}

}  // namespace qfence
