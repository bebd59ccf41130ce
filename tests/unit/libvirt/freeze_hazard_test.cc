#include <gtest/gtest.h>

#include "libvirt/freeze/guest_freezer.h"

namespace qfence {
namespace {

// A frozen guest keeps its file locks until a successor asks for them through an image file.
TEST(FreezeHazardTest, NamesGuestsWhoseLocksNoSuccessorCanRequest) {
  const std::string image = "<disk type='file'><source file='/nfs/a'/></disk>";
  const std::string shareable = "<disk type='file'><source file='/nfs/a'/><shareable/></disk>";
  const std::string rbd = "<disk type='network'><source protocol='rbd' name='p/a'/></disk>";
  const std::string volume = "<disk type='volume'><source pool='p' volume='a'/></disk>";
  const std::string tpm = "<tpm><backend type='emulator' persistent_state='yes'/></tpm>";
  const std::string nvram = "<nvram>/nfs/a.fd</nvram>";
  struct Case {
    std::string firmware;
    std::string devices;
    bool has_shared_locks;
    bool has_hazard;
  };
  const Case cases[] = {{nvram, image + tpm, true, false}, {"", rbd, false, false},
                        {"", rbd + tpm, false, true},      {nvram, rbd + tpm, true, false},
                        {"", volume, true, true},          {"", volume, false, false},
                        {"", shareable, true, false}};
  for (const Case& test_case : cases) {
    const std::string xml = "<domain><os>" + test_case.firmware + "</os><devices>" +
                            test_case.devices + "</devices></domain>";
    EXPECT_EQ(
        !find_definition_freeze_hazard(xml, [&] { return test_case.has_shared_locks; }).empty(),
        test_case.has_hazard)
        << xml;
  }
}

}  // namespace
}  // namespace qfence
