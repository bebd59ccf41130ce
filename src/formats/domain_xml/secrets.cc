#include "formats/domain_xml/secrets.h"

#include "formats/domain_xml/definition.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {

std::string redact_secrets(const std::string& xml) {
  pugi::xml_document document;
  if (!parse_domain(xml, document)) {
    return xml.empty() ? "" : kRedactedSecret;
  }
  const pugi::xpath_node_set secrets = document.select_nodes(
      "//@passwd | //cookies/cookie/text() | //source/@query | //source/@name[contains(., '?')] | "
      "/domain/*[contains(name(), ':commandline')]/*/@value | "
      "/domain/sysinfo/oemStrings/entry/text() | /domain/sysinfo/entry/text() | "
      "//comment()[contains(translate(., 'PASW', 'pasw'), 'passw') or "
      "contains(translate(., 'SECRT', 'secrt'), 'secret')]");
  for (const pugi::xpath_node& secret : secrets) {
    secret.attribute().set_value(kRedactedSecret);
    secret.node().set_value(kRedactedSecret);
  }
  return secrets.empty() ? xml : format_node(document.document_element());
}

}  // namespace qfence
