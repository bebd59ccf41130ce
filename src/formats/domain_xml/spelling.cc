#include "formats/domain_xml/spelling.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <set>

#include "base/text.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

constexpr auto kCheckedNames = std::to_array<std::string_view>(
    {"backingStore", "cache", "detect_zeroes", "discard", "driver", "encryption", "error_policy",
     "interface", "persistent_state", "readonly", "rerror_policy", "reservations", "serial",
     "shareable", "shareBacking", "source", "startupPolicy", "target", "transient"});

// Permits any case, and one wrong character or a transposition. Many of libvirt's names have a
// plural.
bool is_similar_name(std::string name, std::string expected) {
  for (std::string* text : {&name, &expected}) {
    std::ranges::transform(*text, text->begin(),
                           [](unsigned char character) { return std::tolower(character); });
  }
  return name.size() <= expected.size() + 1 && expected.size() <= name.size() + 1 &&
         name != expected + "s" &&
         compute_edit_distance(name, expected) <=
             (std::ranges::is_permutation(name, expected) ? 2U : 1U);
}

}  // namespace

Status check_name_spelling(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  std::set<std::string> passed_names(kCheckedNames.begin(), kCheckedNames.end());
  // <metadata> and other namespaces have names of their own.
  const std::string elements =
      "/domain/*[not(self::metadata or @xmlns or contains(name(), ':'))]/descendant-or-self::*";
  for (const pugi::xpath_node& match :
       document.select_nodes(fmt::format("{0} | {0}/@*", elements).c_str())) {
    const std::string name = match.attribute() ? match.attribute().name() : match.node().name();
    if (!passed_names.insert(name).second) {
      continue;
    }
    for (const std::string_view expected : kCheckedNames) {
      if (is_similar_name(name, std::string(expected))) {
        return make_error(ErrorCode::kInvalidArgument,
                          "libvirt_xml: libvirt would ignore '{}' in <{}>; write '{}'",
                          sanitize_text(name), sanitize_text(match.parent().name()), expected);
      }
    }
  }
  return {};
}

}  // namespace qfence
