#include "formats/domain_xml/spelling.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cctype>
#include <cstdint>
#include <unordered_set>

#include "base/text.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

constexpr auto kCheckedNames = std::to_array<std::string_view>(
    {"backingStore", "cache", "detect_zeroes", "discard", "driver", "encryption", "error_policy",
     "interface", "persistent_state", "readonly", "rerror_policy", "reservations", "serial",
     "shareable", "shareBacking", "source", "startupPolicy", "target", "transient"});

// One bit for each letter in either case. Other characters share those bits.
std::uint32_t compute_letter_mask(std::string_view name) {
  std::uint32_t mask = 0;
  for (const char character : name) {
    mask |= 1U << (static_cast<unsigned char>(character) % 32U);
  }
  return mask;
}

// Permits any case, and one wrong character or a transposition. Many of libvirt's names have a
// plural.
bool is_similar_name(std::string_view name_text, std::string_view expected_text) {
  // A wrong character removes one from the set and adds one.
  if (name_text.size() > expected_text.size() + 1 || expected_text.size() > name_text.size() + 1 ||
      std::popcount(compute_letter_mask(name_text) ^ compute_letter_mask(expected_text)) > 2) {
    return false;
  }
  std::string name(name_text);
  std::string expected(expected_text);
  for (std::string* text : {&name, &expected}) {
    std::ranges::transform(*text, text->begin(),
                           [](unsigned char character) { return std::tolower(character); });
  }
  return name != expected + "s" && compute_edit_distance(name, expected) <=
                                       (std::ranges::is_permutation(name, expected) ? 2U : 1U);
}

// Skips, and adds to, passed_names.
Status check_name(std::string_view name, pugi::xml_node parent,
                  std::unordered_set<std::string_view>& passed_names) {
  if (!passed_names.insert(name).second) {
    return {};
  }
  for (const std::string_view expected : kCheckedNames) {
    if (is_similar_name(name, expected)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "libvirt_xml: libvirt would ignore '{}' in <{}>; write '{}'",
                        sanitize_text(name), sanitize_text(parent.name()), expected);
    }
  }
  return {};
}

}  // namespace

Status check_name_spelling(const std::string& xml) {
  // <metadata> and other namespaces have names of their own.
  static const pugi::xpath_query elements(
      "/domain/*[not(self::metadata or @xmlns or contains(name(), ':'))]/descendant-or-self::*");
  const pugi::xml_document document = parse_xml(xml);
  std::unordered_set<std::string_view> passed_names(kCheckedNames.begin(), kCheckedNames.end());
  for (const pugi::xpath_node& match : document.select_nodes(elements)) {
    QFENCE_RETURN_IF_ERROR(check_name(match.node().name(), match.parent(), passed_names));
    for (const pugi::xml_attribute attribute : match.node().attributes()) {
      QFENCE_RETURN_IF_ERROR(check_name(attribute.name(), match.node(), passed_names));
    }
  }
  return {};
}

}  // namespace qfence
