#include <gtest/gtest.h>

#include "cluster_model/cluster_model.h"
#include "daemon/managed_domains.h"
#include "daemon/version_2_disk_list.h"
#include "formats/domain_xml/definition.h"

namespace qfence {
namespace {

TEST(RunningOriginalTest, EarlierDomainIsACopyOnlyWithTheUuidOrACurrentDisk) {
  const auto make_xml = [](char uuid_digit, const std::string& path) {
    return fmt::format(
        "<domain><uuid>{}</uuid><devices><disk><source file='{}'/></disk></devices></domain>",
        std::string(32, uuid_digit), path);
  };
  ClusterModel model(make_uniform_hosts(3, 1, {1024, 1}));
  for (const char* path : {"/current", "/pending"}) {
    model.execute(fmt::format(
        R"(apply_vms {{ replace_disks: true vms {{ name: 'db' memory_mib: 1 vcpus: 1 libvirt_xml: "{}" }} }})",
        make_xml('1', path)));
    model.settle();
  }
  const ClusterState& state = model.get_state();
  EXPECT_NE(find_running_original(state, "other", make_xml('2', "/current"), {}), nullptr);
  EXPECT_NE(find_running_original(state, "db", make_xml('1', "/other"), {}), nullptr);
  EXPECT_EQ(find_running_original(state, "other", make_xml('2', "/pending"), {}), nullptr);
  EXPECT_EQ(find_running_original(state, "db", make_xml('2', "/other"), {}), nullptr);
}

TEST(RunningOriginalTest, VmWithoutUuidIsComparedByItsDerivedUuid) {
  ClusterModel model(make_uniform_hosts(3, 1, {1024, 1}));
  model.execute("apply_vms { vms { name: 'db' memory_mib: 1 vcpus: 1 libvirt_xml: '<domain/>' } }");
  model.settle();
  const auto find_original = [&](const std::string& uuid) {
    return find_running_original(model.get_state(), "db",
                                 "<domain><uuid>" + uuid + "</uuid></domain>", {});
  };
  EXPECT_NE(find_original(derive_uuid("db")), nullptr);
  EXPECT_EQ(find_original(std::string(32, '2')), nullptr);
}

TEST(ManagedDomainsTest, ListsEnabledVmInError) {
  ClusterModel model(make_uniform_hosts(3, 1, {1024, 1}));
  model.execute(
      "apply_vms { vms { name: 'db' memory_mib: 1 vcpus: 1 max_restart: 0 max_relocate: 0 } }");
  model.settle();
  model.report_instance(model.locate_vm("db"), "db", InstancePhase::kStopped, StopCause::kCrashed);
  ASSERT_EQ(model.get_vm("db").state, VmState::kError);
  EXPECT_EQ(find_original_vm(encode_managed_domains(model.get_state()), "db", {}), "db");
}

TEST(ManagedDomainsTest, ListsCompareEqualOnlyIfTheirEncodingsAre) {
  ClusterModel model(make_uniform_hosts(3, 1, {1024, 1}));
  const auto encode_lists = [](const ClusterState& state) {
    return encode_managed_domains(state) + encode_version_2_disk_list(state);
  };
  ClusterState previous = model.get_state();
  const auto compare_with_previous = [&] {
    const bool are_equal = have_equal_domain_lists(previous, model.get_state());
    EXPECT_TRUE(!are_equal || encode_lists(previous) == encode_lists(model.get_state()));
    previous = model.get_state();
    return are_equal;
  };
  const auto apply_vm = [&](const char* path, const char* fields) {
    model.execute(
        fmt::format("apply_vms {{ replace_disks: true vms {{ name: 'db' memory_mib: 1 vcpus: 1 {} "
                    "libvirt_xml: \"<domain><devices>"
                    "<disk><source file='{}'/></disk></devices></domain>\" }} }}",
                    fields, path));
    const bool is_equal_after_command = compare_with_previous();
    model.settle();
    return compare_with_previous() && is_equal_after_command;
  };
  EXPECT_FALSE(apply_vm("/first", ""));
  EXPECT_TRUE(apply_vm("/first", "priority: 900"));
  EXPECT_FALSE(apply_vm("/second", ""));
  EXPECT_FALSE(apply_vm("/second", "enabled: false"));
  EXPECT_FALSE(apply_vm("/third", "enabled: false"));
  EXPECT_FALSE(apply_vm("/third", "enabled: true"));
}

}  // namespace
}  // namespace qfence
