#include "core/state/guests/definition_summary.h"

#include <gmock/gmock.h>

#include "cluster_model/cluster_model.h"

namespace qfence {
namespace {

constexpr const char* kSummarizedXml =
    "<domain><memory unit='MiB'>512</memory><devices><disk type='file'>"
    "<source file='/srv/db.img'/></disk></devices></domain>";

cluster_pb::VmSpec make_summarized_spec(const std::string& xml) {
  cluster_pb::VmSpec spec;
  spec.set_name("db");
  spec.set_memory_mib(512);
  spec.set_vcpus(1);
  spec.set_enabled(false);
  spec.set_libvirt_xml(xml);
  return spec;
}

TEST(DefinitionSummaryTest, IsSharedUntilTheDomainChanges) {
  ClusterModel model(make_uniform_hosts(1, 1, {1024, 1}));
  cluster_pb::Command command;
  cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
      make_summarized_spec(kSummarizedXml);
  ASSERT_TRUE(model.submit(command).status);
  const auto get_summary = [&] {
    const DefinitionIndex& index = model.get_state().get_data().definition_index;
    return index.get_definitions(model.get_vm("db").id).latest.summary;
  };
  const SummaryPointer summary = get_summary();
  ASSERT_TRUE(
      model.submit("change_vms { action: SET vms: 'db' add_tags: 'a' fields { priority: 9 } }")
          .status);
  EXPECT_EQ(get_summary(), summary);
  ASSERT_TRUE(model.submit(command).status);
  EXPECT_EQ(get_summary(), summary);
  EXPECT_EQ(summary->refusal, "");

  spec.set_memory_mib(256);
  ASSERT_TRUE(model.submit(command).status);
  EXPECT_THAT(get_summary()->refusal, testing::HasSubstr("memory_mib=256"));
}

// A replica of 0.6.0 derives the same from such a definition.
TEST(DefinitionSummaryTest, ReadsOffersInTheDeclaredEncodingAndDisksAsUtf8) {
  const SummaryPointer summary = summarize_definition(make_summarized_spec(
      "<?xml version='1.0' encoding='ISO-8859-1'?><domain><devices><disk type='file'>"
      "<source file='/\u00e9/db.img'/></disk></devices></domain>"));
  EXPECT_THAT(summary->required_offers, testing::Contains(R"(directory /\xc3\x83\xc2\xa9)"));
  EXPECT_THAT(summary->claims, testing::ElementsAre(WritableDisk{"/\u00e9/db.img"}));
}

TEST(DefinitionSummaryTest, MalformedXmlClaimsNothingAndIsNotFenceable) {
  const std::string xml = kSummarizedXml;
  const SummaryPointer summary =
      summarize_definition(make_summarized_spec(xml.substr(0, xml.size() - 3)));
  EXPECT_THAT(summary->claims, testing::IsEmpty());
  EXPECT_THAT(summary->refusal, testing::HasSubstr("libvirt_xml line 1"));
  EXPECT_EQ(summary->storage_profile.gap, FenceGap::kStateOutsideDisks);
}

}  // namespace
}  // namespace qfence
