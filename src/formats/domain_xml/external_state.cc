#include "formats/domain_xml/external_state.h"

#include "formats/domain_xml/disk_elements.h"

namespace qfence {

bool has_state_outside_disks(const std::string& xml) {
  static const pugi::xpath_query writers(
      "/domain/os[@firmware='efi' and not(loader/@stateless='yes')] | /domain/os/nvram | "
      "/domain/os/loader[@type='pflash' and not(@stateless='yes')] | "
      "/domain/devices/tpm/backend[@persistent_state='yes'] | "
      "/domain/devices/filesystem[not(readonly)] | /domain/devices/memory/source/path | "
      "/domain/devices/hostdev");
  pugi::xml_document document;
  return !document.load_string(xml.c_str()) || writers.evaluate_boolean(document);
}

bool has_default_tpm(const std::string& xml) {
  return !parse_xml(xml)
              .select_nodes(
                  "/domain/devices/tpm/backend[@type='emulator' and not(@persistent_state)]")
              .empty();
}

bool has_secondary_storage(const std::string& xml) {
  static const pugi::xpath_query writers(
      "/domain/devices/disk[not(readonly or @device='cdrom')]//dataStore | "
      "/domain/devices/tpm/backend/source | /domain/devices/pstore");
  return writers.evaluate_boolean(parse_xml(xml));
}

}  // namespace qfence
