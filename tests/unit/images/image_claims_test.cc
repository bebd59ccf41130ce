// QEMU opens an image for writing only if the committed state assigns it to that VM.

#include "unit/images/image_agent_fixture.h"

namespace qfence {
namespace {

using testing::HasSubstr;

class ImageClaimsTest : public ImageAgentFixture {
 protected:
  void add_disabled_vm(const std::string& name, const std::string& disks) {
    model_->execute(fmt::format(
        R"(apply_vms {{ vms {{ name: '{}' enabled: false memory_mib: 1 vcpus: 1 libvirt_xml: "{}" }} }})",
        name, format_domain(disks)));
  }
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

TEST_F(ImageClaimsTest, AcceptsAnAliasOfATransientDiskOnlyAsAnotherTransientDisk) {
  constexpr const char* kShared = "<transient shareBacking='yes'/>";
  ASSERT_EQ(add_vm("db", format_disk("a", "vda", kShared)), "");
  ASSERT_EQ(add_vm("web", format_disk("b")), "");
  const auto add_vm_with_link = [&](const std::string& name, const char* target, const char* flag) {
    std::filesystem::create_symlink(target, directory_ / name);
    return add_vm(name, format_disk(name, "vda", flag));
  };
  EXPECT_EQ(add_vm_with_link("peer", "a", kShared), "");
  EXPECT_THAT(add_vm_with_link("writer", "a", ""), HasSubstr("backing image of VM"));
  remove_vm("writer");
  EXPECT_THAT(add_vm_with_link("sharer", "a", "<shareable/>"), HasSubstr("backing image of VM"));
  EXPECT_THAT(add_vm_with_link("reader", "b", kShared), HasSubstr("VM web"));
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
  add_disabled_vm("new", format_disk("link"));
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

TEST_F(ImageClaimsTest, ProtectsTheTemplateOfACloneThatHasNotRun) {
  create_image("overlay", create_image("base"));
  add_disabled_vm("new", format_disk("overlay"));
  EXPECT_THAT(add_vm("editor", format_disk("base")), HasSubstr("backing image of VM new"));
  ASSERT_EQ(add_vm("db", format_disk("db")), "");
  EXPECT_THAT(request_image("db", "base"), HasSubstr("VM"));
  remove_vm("editor");
  EXPECT_THAT(request_image("db", "base"), HasSubstr("backing image of VM new"));
  model_->execute("enable_vm { vm: 'new' }");
  EXPECT_EQ(launch_vm("new"), "");
}

TEST_F(ImageClaimsTest, TemplateThatHasRunDoesNotStartBelowANewClone) {
  ASSERT_EQ(add_vm("golden", format_disk("base")), "");
  model_->execute("disable_vm { vm: 'golden' }");
  model_->settle();
  create_image("overlay", "json:{\"file.driver\":\"file\",\"file.filename\":\"" +
                              (directory_ / "base").string() + "\"}");
  add_disabled_vm("new", format_disk("overlay"));
  model_->execute("enable_vm { vm: 'golden' }");
  EXPECT_THAT(launch_vm("golden"), HasSubstr("backing image of VM new"));
}

TEST_F(ImageClaimsTest, ProtectsTheLinkedDiskOfAVmThatHasNotRun) {
  std::filesystem::create_symlink(create_image("data"), directory_ / "link");
  add_disabled_vm("new", format_disk("link"));
  EXPECT_THAT(add_vm("web", format_disk("data")), HasSubstr("also writable by VM new"));
}

TEST_F(ImageClaimsTest, VmThatHasNotRunTakesNoImageFromItsWriter) {
  ASSERT_EQ(add_vm("db", format_disk("data")), "");
  std::filesystem::create_symlink("data", directory_ / "link");
  create_image("overlay", directory_ / "data");
  add_disabled_vm("alias", format_disk("link"));
  add_disabled_vm("clone", format_disk("overlay"));
  ASSERT_EQ(add_vm("web", format_disk("web")), "");
  model_->fence_host(get_host("db").get_name());
  has_quorum_ = false;
  EXPECT_EQ(launch_vm("db"), "");
}

TEST_F(ImageClaimsTest, HungPathOfAVmThatHasNotRunDelaysOnlyOneStartOfEachHost) {
  add_disabled_vm("new", format_disk("hung"));
  hung_sources_.insert(directory_ / "hung");
  EXPECT_EQ(add_vm("db", format_disk("db")), "no verdict");
  now_ += 2s;
  EXPECT_EQ(launch_vm("db"), "");
  EXPECT_EQ(request_image("db", "copy"), "");
  EXPECT_EQ(std::ranges::count(queried_sources_, (directory_ / "hung").string()), 1);
}

TEST_F(ImageClaimsTest, IdleHostInspectsANewVm) {
  ASSERT_EQ(add_vm("db", format_disk("db")), "");
  create_image("overlay", create_image("base"));
  add_disabled_vm("new", format_disk("overlay"));
  ASSERT_TRUE(agents_[get_vm("db").host].handle_applied_entry(model_->get_state(),
                                                              {.changed_vms = {get_vm("new").id}}));
  run_agent("db");
  now_ += 5s;
  run_agent("db");
  hung_sources_.insert(directory_ / "overlay");
  EXPECT_THAT(add_vm("editor", format_disk("base")), HasSubstr("backing image of VM new"));
}

TEST_F(ImageClaimsTest, SweepProtectsAPendingDiskBehindALink) {
  ASSERT_EQ(add_vm("db", format_disk("db")), "");
  std::filesystem::create_symlink(create_image("data"), directory_ / "link");
  model_->execute(fmt::format(
      R"(apply_vms {{ vms {{ name: 'db' memory_mib: 1 vcpus: 1 libvirt_xml: "{}" }} }})",
      format_domain(format_disk("db") + format_disk("link", "vdb"))));
  ASSERT_TRUE(get_vm("db").pending_spec);
  EXPECT_THAT(add_vm("other", format_disk("data")), HasSubstr("also writable by VM db"));
}

TEST_F(ImageClaimsTest, StartOfAllVmsAwaitsASweep) {
  ASSERT_EQ(add_vm("template", format_disk("base")), "");
  model_->execute("stop_vms {}");
  model_->settle();
  create_image("overlay", directory_ / "base");
  add_disabled_vm("clone", format_disk("overlay"));
  model_->execute("start_vms {}");
  EXPECT_THAT(launch_vm("template"), HasSubstr("backing image of VM clone"));
}

TEST_F(ImageClaimsTest, RefusesALocalBaseThatDiffersInOneByte) {
  const std::string base = create_image("local/base");
  std::filesystem::resize_file(base, 64 << 20);
  create_image("overlay", base);
  ASSERT_EQ(add_vm("db", format_disk("overlay")), "");
  const auto recover_with_byte = [&](char byte) {
    std::fstream(base).seekp((3 << 20) + 50'000).put(byte);
    std::filesystem::last_write_time(base,
                                     std::filesystem::last_write_time(base) + 1s * (byte + 1));
    model_->fence_host(get_host("db").get_name());
    return launch_vm("db");
  };
  EXPECT_EQ(recover_with_byte('\0'), "");
  EXPECT_THAT(recover_with_byte('x'), HasSubstr("but the VM's data is on content:"));
}

TEST_F(ImageClaimsTest, FirstLaunchDoesNotWaitForTheDigestOfATemplate) {
  create_image("overlay", create_image("local/base"));
  are_digests_pending_ = true;
  EXPECT_EQ(add_vm("db", format_disk("overlay")), "");
}

TEST_F(ImageClaimsTest, HostReadsItsCopyOfATemplateBeforeARecovery) {
  create_image("overlay", create_image("local/base"));
  ASSERT_EQ(add_vm("db", format_disk("overlay")), "");
  const Host& host = *std::ranges::find_if(model_->get_state().get_hosts(), [&](const Host& other) {
    return other.id != get_vm("db").host;
  });
  ImageAgent agent;
  std::vector<storage_pb::Request> requests;
  for (const MonotonicTime time : {now_, now_ + 5s}) {
    requests = agent.take_output(model_->get_state(), host, {}, {}, time).requests;
  }
  ASSERT_EQ(requests.size(), 1U);
  EXPECT_EQ(requests[0].image().image().source(), directory_ / "local/base");
  EXPECT_TRUE(requests[0].image().may_be_template());
}

}  // namespace
}  // namespace qfence
