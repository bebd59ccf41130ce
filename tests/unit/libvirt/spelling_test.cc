#include "formats/domain_xml/spelling.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "formats/domain_xml/disk_elements.h"
#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

TEST(SpellingTest, RefusesMisspelledNamesOutsideOfMetadata) {
  for (const std::string element : {"<read-only/>", "<readOnly/>", "<sharable/>", "<trasnient/>",
                                    "<backend persistant_state='no'/>"}) {
    EXPECT_FALSE(check_name_spelling("<domain><devices>" + element + "</devices></domain>"));
    EXPECT_TRUE(check_name_spelling("<domain><metadata>" + element + "</metadata></domain>"));
  }
}

TEST(SpellingTest, AcceptsEveryNameOfTheInstalledSchemas) {
  const std::filesystem::path directory = "/usr/share/libvirt/schemas";
  if (!std::filesystem::exists(directory / "domain.rng")) {
    GTEST_SKIP() << directory << " has no domain.rng";
  }
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    pugi::xml_document schema;
    ASSERT_TRUE(schema.load_file(entry.path().c_str()));
    for (const pugi::xpath_node& match :
         schema.select_nodes("//element[@name] | //attribute[@name]")) {
      const std::string name = get_attribute(match.node(), "name");
      EXPECT_TRUE(check_name_spelling("<domain><" + name + "/></domain>")) << name;
    }
  }
}

TEST(SpellingKnownIssueTest, RefusesAnUnknownName) {
  CHECK_KNOWN_ISSUE(
      !check_name_spelling("<domain><devices><disk><writeprotect/></disk></devices></domain>"),
      "libvirt ignores an unknown name that resembles no disk setting");
}

}  // namespace
}  // namespace qfence
