// The sources and block nodes that libvirt has added since version 9.0.

#include <gmock/gmock.h>

#include "formats/domain_xml/definition.h"

namespace qfence {
namespace {

using testing::HasSubstr;

// Returns the corrected definition, or the error.
std::string check_device_xml(const std::string& devices, bool storage_enforces_epochs = false) {
  const Result<CheckedDefinition> checked = check_definition(
      "<domain><devices>" + devices + "</devices></domain>", {"db", 1, 1, storage_enforces_epochs});
  return checked ? checked->xml : checked.error().message;
}

TEST(SourceKindsTest, RefusesAWritableSourceThatItCannotIdentify) {
  for (const char* disk : {
           "<disk type='vhostvdpa'><source dev='/dev/vhost-vdpa-0'/></disk>",
           "<disk type='nvme'><source type='pci' namespace='1'/></disk>",
           "<disk type='future'><source url='a'/></disk>",
           "<disk><source file='/a'><journal><source file='/b'/></journal></source></disk>",
           "<disk><source file='/a'><dataStore type='nvme'><source/></dataStore></source></disk>",
           "<disk><source file='/a'/><backingStore type='nvme'><source/></backingStore></disk>",
       }) {
    EXPECT_THAT(check_device_xml(disk), HasSubstr("cannot be fenced")) << disk;
  }
}

TEST(SourceKindsTest, AcceptsAReadOnlySourceAndAReservationHelper) {
  for (const char* disk : {"<disk type='dir'><source dir='/a'/><readonly/></disk>",
                           "<disk type='block'><source dev='/dev/a'><reservations managed='no'>"
                           "<source type='unix' path='/run/a'/></reservations></source></disk>"}) {
    EXPECT_THAT(check_device_xml(disk), HasSubstr(disk));
  }
}

TEST(SourceKindsTest, RefusesADataFileWhereEveryWriteNeedsAnEpoch) {
  EXPECT_THAT(check_device_xml("<disk type='network'><source protocol='nbd'><dataStore>"
                               "<source file='/a'/></dataStore></source></disk>",
                               true),
              HasSubstr("has no epoch"));
  EXPECT_THAT(check_device_xml("<disk><source file='/a'><dataStore type='network'>"
                               "<source protocol='nbd' name='a'/></dataStore></source></disk>"),
              HasSubstr("has no epoch"));
}

TEST(SourceKindsTest, DataFileOfANetworkImageGetsNativeIo) {
  EXPECT_THAT(
      check_device_xml("<disk type='network'><driver io='threads'/><source protocol='rbd' "
                       "name='a'><dataStore><source file='/a'/></dataStore></source></disk>"),
      HasSubstr(R"(io="native")"));
}

}  // namespace
}  // namespace qfence
