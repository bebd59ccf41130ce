#include "formats/domain_xml/secrets.h"

#include <algorithm>
#include <vector>

#include "formats/domain_xml/definition.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

pugi::xpath_node_set select_secrets(const pugi::xml_document& document) {
  return document.select_nodes(
      "//@passwd | //cookies/cookie/text() | //source/@query | //source/@name[contains(., '?')] | "
      "/domain/*[local-name()='commandline']/*/@value | "
      "/domain/*[local-name()='override']//*[@type='string']/@value | "
      "/domain/sysinfo/oemStrings/entry/text() | /domain/sysinfo/entry/text() | "
      "//comment()[contains(translate(., 'PASW', 'pasw'), 'passw') or "
      "contains(translate(., 'SECRT', 'secrt'), 'secret')]");
}

}  // namespace

std::string redact_secrets(const std::string& xml) {
  pugi::xml_document document;
  if (!parse_domain(xml, document)) {
    return xml.empty() ? "" : kRedactedSecret;
  }
  const pugi::xpath_node_set secrets = select_secrets(document);
  for (const pugi::xpath_node& secret : secrets) {
    secret.attribute().set_value(kRedactedSecret);
    secret.node().set_value(kRedactedSecret);
  }
  return secrets.empty() ? xml : format_node(document.document_element());
}

std::string redact_quoted_secrets(const std::string& message, const std::string& xml) {
  // QEMU splits, escapes and truncates its arguments, so each fragment of this length counts.
  constexpr std::size_t kFragmentLength = 8;
  constexpr std::size_t kMinSecretLength = 4;
  pugi::xml_document document;
  if (message.empty() || !parse_domain(xml, document)) {
    return message;
  }
  std::vector<bool> is_secret(message.size());
  for (const pugi::xpath_node& node : select_secrets(document)) {
    const std::string_view secret = node.attribute().as_string(node.node().value());
    const std::size_t length = std::min(secret.size(), kFragmentLength);
    if (length < kMinSecretLength || node.node().type() == pugi::node_comment) {
      continue;
    }
    for (std::size_t index = message.find(':') + 1; index + length <= message.size(); ++index) {
      if (secret.find(message.substr(index, length)) != std::string_view::npos) {
        std::fill_n(is_secret.begin() + static_cast<std::ptrdiff_t>(index), length, true);
      }
    }
  }
  std::string result;
  for (std::size_t index = 0; index < message.size(); ++index) {
    if (!is_secret[index]) {
      result += message[index];
    } else if (index == 0 || !is_secret[index - 1]) {
      result += kRedactedSecret;
    }
  }
  return result;
}

std::string redact_url_queries(const std::string& message) {
  std::string result = message;
  // The URL in the refusal of a shared disk may have spaces. A path starts with a slash.
  if (const std::size_t index = result.find('?'), end = result.rfind(" is also writable by VM ");
      index < end && end != std::string::npos && result.find("disk /") > index) {
    result.replace(index + 1, end - index - 1, kRedactedSecret);
  }
  for (std::size_t index = result.find('?'); index != std::string::npos;
       index = result.find('?', index + 1)) {
    if (result.find(':', result.rfind(' ', index) + 1) < index) {
      result.replace(index + 1, result.find(' ', index) - index - 1, kRedactedSecret);
    }
  }
  return result;
}

}  // namespace qfence
