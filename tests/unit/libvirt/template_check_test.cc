#include "libvirt/disks/template_check.h"

#include "images/image_owner.h"
#include "unit/known_issues/known_issue.h"
#include "unit/libvirt/image_fixture.h"

namespace qfence {
namespace {

using TemplateCheckKnownIssueTest = ImageFixture;

// A block device, or a file whose directory root cannot write, has no owner record.
TEST_F(TemplateCheckKnownIssueTest, RefusesToWriteATemplateWithoutAnOwnerRecord) {
  const std::string base = create_image("template");
  const std::vector<ActiveDisk> clones{{"clone", {create_image("overlay", base)}}};
  ASSERT_TRUE(write_image_owner(base, {"clone", Epoch(1), true}));
  ASSERT_FALSE(check_template_writes({{base}}, clones, directory_));
  std::filesystem::remove(get_owner_record_path(base));
  CHECK_KNOWN_ISSUE(!check_template_writes({{base}}, clones, directory_),
                    "a clone without <backingStore> has no claim on such a template");
}

}  // namespace
}  // namespace qfence
