#include "formats/domain_xml/external_state.h"

namespace qfence {

bool has_state_outside_disks(const pugi::xml_document& document) {
  static const pugi::xpath_query writers(
      "/domain/os[@firmware='efi' and not(loader/@stateless='yes')] | /domain/os/nvram | "
      "/domain/os/loader[@type='pflash' and not(@stateless='yes')] | "
      "/domain/devices/tpm/backend[@persistent_state='yes'] | "
      "/domain/devices/filesystem[not(readonly)] | /domain/devices/memory/source/path | "
      "/domain/devices/hostdev");
  return writers.evaluate_boolean(document);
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

}  // namespace qfence
