#include "core/state/guests/definition_summary.h"

#include <gmock/gmock.h>

#include <boost/pfr/core.hpp>

#include "cluster_model/cluster_model.h"
#include "core/state/guests/summary_codec.h"
#include "core/state/state_delta.h"
#include "core/state/transaction.h"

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

// As if an earlier release, whose parser saw no disk, had accepted the definition.
ClusterState make_state_with_outdated_summary() {
  ClusterModel model(make_uniform_hosts(1, 1, {1024, 1}));
  model.execute(make_apply_command({make_summarized_spec("<domain/>")}));
  StateData data = model.get_state().get_data();
  Vm vm = model.get_vm("db");
  auto summary = std::make_shared<DefinitionSummary>(*vm.spec->get_summary());
  summary->parser_version = kSummaryParserVersion - 1;
  vm.spec = StoredSpec::create(vm.spec->replace_xml(kSummarizedXml)->make_message(), {}, summary);
  store_vm_record(data, vm);
  return ClusterState::decode_snapshot(ClusterState(data).encode_snapshot()).value();
}

TEST(DefinitionSummaryTest, ReplicaKeepsTheStoredSummaryUntilTheLeaderRefreshesIt) {
  ClusterState replica = make_state_with_outdated_summary();
  const StateData& data = replica.get_data();
  const auto replicate = [&](const std::string& command) {
    cluster_pb::Entry entry;
    *entry.add_commands() = parse_command(command);
    const LogIndex index = replica.get_revision().get_next();
    EXPECT_TRUE(replica.apply(index, evaluate_entry(replica, index, entry).value().entry).status);
  };
  replicate("change_vms { action: SET vms: 'db' add_tags: 'a' }");
  EXPECT_EQ(replica.find_vm("db")->spec->libvirt_xml(), kSummarizedXml);
  EXPECT_THAT(data.disk_claims.list_claims("/srv/db.img"), testing::IsEmpty());
  EXPECT_FALSE(data.definition_index.get_outdated_vms().empty());

  replicate("refresh_summaries {}");
  EXPECT_THAT(data.disk_claims.list_claims("/srv/db.img"), testing::SizeIs(1));
  EXPECT_TRUE(has_top_image(data.disk_table.get_disks(replica.find_vm("db")->id), "/srv/db.img"));
  EXPECT_TRUE(data.definition_index.get_outdated_vms().empty());
}

TEST(DefinitionSummaryTest, StoredFormKeepsEveryField) {
  const DefinitionSummary expected{
      .parser_version = 7,
      .uuid = "uuid",
      .refusal = "refusal",
      .required_offers = {"bridge br0"},
      .backing_offers = {{"/base", "directory /"}},
      .pool_needs = {{"huge pages", 512}},
      .claims = {{"/base", false, ImageRole::kBacking}, {"/top", true, ImageRole::kSource, true}},
      .disks = {{"vda", {"/top", "/base"}, true, true, true, "qcow2", "layout"}},
      .images = {{"/vars", false, ImageRole::kAuxiliary}},
      .shard_exports = {"shard"},
      .server_exports = {"server"},
      .storage_profile = {false, true, FenceGap::kNoDisk, {"10.0.0.1"}, "/vars", {"/base"}},
      .has_state_outside_disks = false,
      .has_default_tpm = true,
      .has_secondary_storage = true};
  cluster_pb::StoredSummary stored;
  encode_summary(expected, stored);
  const DefinitionSummary decoded = *decode_summary(stored).value();
  const auto get_fields = [](const DefinitionSummary& summary) {
    return std::tuple(
        summary.parser_version, summary.uuid, summary.refusal, summary.required_offers,
        boost::pfr::structure_to_tuple(summary.backing_offers.at(0)), summary.pool_needs,
        summary.claims, boost::pfr::structure_to_tuple(summary.disks.at(0)), summary.images,
        summary.shard_exports, summary.server_exports,
        boost::pfr::structure_to_tuple(summary.storage_profile), summary.has_state_outside_disks,
        summary.has_default_tpm, summary.has_secondary_storage);
  };
  EXPECT_TRUE(get_fields(decoded) == get_fields(expected));
  stored.mutable_disks(0)->clear_chain();
  EXPECT_FALSE(decode_summary(stored));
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
