// QEMU opens an image for writing only if the committed state assigns it to that VM.

#include "unit/images/image_agent_fixture.h"
#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

using testing::HasSubstr;

class ImageClaimsTest : public ImageAgentFixture {
 protected:
  // Returns the refusal, an empty string, or "pending".
  std::string request_image(const std::string& vm, const std::string& name) {
    status_.clear_requests();
    supervisor_pb::Request& request = *status_.add_requests();
    request.set_id(++last_request_id_);
    if (!name.empty()) {
      request.add_images()->set_source(directory_ / name);
      request.mutable_images(0)->set_role(cluster_pb::ResolvedImage::AUXILIARY);
    }
    const SupervisorDirectives directives = run_agent(vm);
    return directives.responses().empty() ? "pending" : directives.responses(0).failure().message();
  }

  std::uint64_t last_request_id_ = 0;
};

TEST_F(ImageClaimsTest, FirstLaunchWaitsForItsClaim) {
  has_quorum_ = false;
  EXPECT_EQ(add_vm("db", format_disk("a")), "no verdict");
  EXPECT_EQ(label_count_, 0U);
  has_quorum_ = true;
  EXPECT_EQ(launch_vm("db"), "");
  EXPECT_EQ(claim_count_, 1U);
  EXPECT_EQ(label_count_, 1U);
}

TEST_F(ImageClaimsTest, RecoveryCommitsNothingAndReadsOnlyItsOwnImages) {
  create_image("overlay", create_image("template"));
  ASSERT_EQ(add_vm("db", format_disk("overlay")), "");
  ASSERT_EQ(add_vm("web", format_disk("other")), "");
  model_->fence_host(get_host("db").get_name());
  queried_sources_.clear();
  has_quorum_ = false;
  EXPECT_EQ(launch_vm("db"), "");
  EXPECT_THAT(queried_sources_,
              testing::ElementsAre(directory_ / "overlay", directory_ / "template"));
}

TEST_F(ImageClaimsTest, RefusesEachAliasWhileTheOtherVmsPathHangs) {
  ASSERT_EQ(add_vm("db", format_disk("a/db")), "");
  hung_sources_.insert(directory_ / "a/db");
  std::filesystem::remove_all(directory_ / "a/.qfence");
  std::filesystem::create_symlink("a", directory_ / "b");
  std::filesystem::create_hard_link(directory_ / "a/db", directory_ / "hard");
  EXPECT_THAT(add_vm("symbolic", format_disk("b/db")), HasSubstr("VM db"));
  EXPECT_THAT(add_vm("hard", format_disk("hard")), HasSubstr("VM db"));
  EXPECT_EQ(add_vm("unrelated", format_disk("a/web")), "");
}

TEST_F(ImageClaimsTest, AcceptsAnAliasThatIsReadOnlyOrShareableInBothVms) {
  ASSERT_EQ(add_vm("db", format_disk("a", "vda", "<shareable/>")), "");
  ASSERT_EQ(add_vm("web", format_disk("b")), "");
  const auto add_vm_with_link = [&](const std::string& name, const char* target, const char* flag) {
    std::filesystem::create_symlink(target, directory_ / name);
    return add_vm(name, format_disk(name, "vda", flag));
  };
  EXPECT_EQ(add_vm_with_link("peer", "a", "<shareable/>"), "");
  EXPECT_THAT(add_vm_with_link("exclusive", "a", ""), HasSubstr("also writable by VM"));
  EXPECT_THAT(add_vm_with_link("shareable", "b", "<shareable/>"), HasSubstr("VM web"));
  EXPECT_EQ(add_vm_with_link("reader", "b", "<readonly/>"), "");
}

TEST_F(ImageClaimsTest, PendingDefinitionDoesNotStartOnAnAliasOfASupersededImage) {
  ASSERT_EQ(add_vm("db", format_disk("a")), "");
  std::filesystem::create_symlink("a", directory_ / "link");
  model_->execute(
      fmt::format("apply_vms {{ replace_disks: true "
                  R"(vms {{ name: 'db' memory_mib: 1 vcpus: 1 libvirt_xml: "{}" }} }})",
                  format_domain(format_disk("link"))));
  ASSERT_TRUE(switch_disks("db", format_disk("copy")));
  model_->fence_host(get_host("db").get_name());
  EXPECT_THAT(launch_vm("db"), HasSubstr(directory_ / "copy"));
}

TEST_F(ImageClaimsTest, AcceptsTheCopyOfADirectoryWithItsLabels) {
  ASSERT_EQ(add_vm("db", format_disk("a/disk")), "");
  std::filesystem::copy(directory_ / "a", directory_ / "b",
                        std::filesystem::copy_options::recursive);
  EXPECT_EQ(add_vm("clone", format_disk("b/disk")), "");
}

TEST_F(ImageClaimsTest, ProtectsATemplateThatOnlyHeadersName) {
  const std::string base = create_image("templates/base");
  for (const std::string name : {"first", "second"}) {
    create_image(name, base);
    ASSERT_EQ(add_vm(name, format_disk(name)), "");
  }
  std::filesystem::remove_all(directory_ / "templates/.qfence");
  EXPECT_THAT(add_vm("editor", format_disk("templates/base")),
              HasSubstr("backing image of VM first"));
  EXPECT_THAT(request_image("first", "templates/base"), HasSubstr("backing image of VM second"));
}

TEST_F(ImageClaimsTest, LocalBaseOfAnotherHostMustHaveTheSameContent) {
  const std::string base = create_image("local/base");
  create_image("overlay", base);
  ASSERT_EQ(add_vm("db", format_disk("overlay")), "");
  const auto recover_with_copy = [&](const std::string& backing_name) {
    std::filesystem::remove(base);
    create_image("local/base", backing_name);
    model_->fence_host(get_host("db").get_name());
    return launch_vm("db");
  };
  EXPECT_EQ(recover_with_copy(""), "");
  EXPECT_THAT(recover_with_copy("other content"), HasSubstr("but the VM's data is on content:"));
}

TEST_F(ImageClaimsTest, RequestIsAnsweredOnlyAfterACommit) {
  ASSERT_EQ(add_vm("web", format_disk("web")), "");
  ASSERT_EQ(add_vm("db", format_disk("db")), "");
  has_quorum_ = false;
  EXPECT_EQ(request_image("db", ""), "pending");
  EXPECT_EQ(request_image("db", "absent"), "pending");
  has_quorum_ = true;
  EXPECT_EQ(request_image("db", "absent"), "");
  EXPECT_THAT(request_image("web", "absent"), HasSubstr("VM db"));
  status_.mutable_requests(0)->clear_images();
  status_.mutable_requests(0)->set_id(++last_request_id_);
  status_.mutable_requests(0)->add_released_sources(directory_ / "absent");
  EXPECT_EQ(run_agent("db").responses_size(), 1);
  EXPECT_EQ(request_image("web", "absent"), "");
}

TEST_F(ImageClaimsTest, RequestIsComparedWithTheDisksOfVmsThatHaveNotRun) {
  ASSERT_EQ(add_vm("db", format_disk("db")), "");
  std::filesystem::create_symlink(create_image("data"), directory_ / "link");
  model_->execute(fmt::format(
      R"(apply_vms {{ vms {{ name: 'new' enabled: false memory_mib: 1 vcpus: 1 libvirt_xml: "{}" }} }})",
      format_domain(format_disk("link"))));
  EXPECT_THAT(request_image("db", "data"), HasSubstr("VM new"));
  EXPECT_EQ(request_image("db", "other"), "");
}

TEST_F(ImageClaimsTest, CollisionOfRunningGuestsIsAProblemAndChangesNoLabel) {
  ASSERT_EQ(add_vm("db", format_disk("a")), "");
  std::filesystem::create_symlink("a", directory_ / "link");
  model_->execute(fmt::format(
      R"(apply_vms {{ vms {{ name: 'web' memory_mib: 1 vcpus: 1 libvirt_xml: "{}" }} }})",
      format_domain(format_disk("link"))));
  model_->settle();
  run_agent("web");
  EXPECT_EQ(get_vm("web").state, VmState::kRunning);
  EXPECT_THAT(model_->get_state().get_data().disk_table.get_disks(get_vm("web").id).problem(),
              HasSubstr("VM db"));
  EXPECT_EQ(label_count_, 1U);
}

TEST_F(ImageClaimsTest, FileThatTheLaunchCreatesIsResolvedOnceTheGuestRuns) {
  const std::string disk = format_disk("late");
  std::filesystem::remove(directory_ / "late");
  has_quorum_ = false;
  add_vm("db", disk);
  has_quorum_ = true;
  run_agent("db");
  create_image("late");
  ASSERT_EQ(launch_vm("db"), "");
  std::filesystem::create_hard_link(directory_ / "late", directory_ / "hard");
  EXPECT_THAT(add_vm("web", format_disk("hard")), HasSubstr("VM db"));
}

using ImageClaimsKnownIssueTest = ImageClaimsTest;

TEST_F(ImageClaimsKnownIssueTest, ProtectsTheTemplateOfACloneThatHasNotRun) {
  create_image("overlay", create_image("base"));
  model_->execute(fmt::format(
      R"(apply_vms {{ vms {{ name: 'new' enabled: false memory_mib: 1 vcpus: 1 libvirt_xml: "{}" }} }})",
      format_domain(format_disk("overlay"))));
  CHECK_KNOWN_ISSUE(!add_vm("editor", format_disk("base")).empty(), "no host has read its header");
}

TEST_F(ImageClaimsKnownIssueTest, RefusesALocalBaseThatDiffersBetweenTheSamples) {
  const std::string base = create_image("local/base");
  std::filesystem::resize_file(base, 64 << 20);
  create_image("overlay", base);
  ASSERT_EQ(add_vm("db", format_disk("overlay")), "");
  std::fstream(base).seekp((3 << 20) + 50'000).put('x');
  model_->fence_host(get_host("db").get_name());
  CHECK_KNOWN_ISSUE(!launch_vm("db").empty(), "the key covers only samples");
}

}  // namespace
}  // namespace qfence
