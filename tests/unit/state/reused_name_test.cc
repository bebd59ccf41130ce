// What remains of a removed token or host must not affect later requests.

#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class ReusedNameTest : public ClusterFixture {
 protected:
  ReusedNameTest() : ClusterFixture(3, 1) {}

  ApplyResult submit_as(const std::string& actor, const std::string& command) {
    cluster_pb::Entry entry;
    entry.set_actor(actor);
    entry.set_idempotency_key("key");
    *entry.add_commands() = parse_command(command);
    return apply_entry(entry);
  }
};

TEST_F(ReusedNameTest, NewTokenDoesNotInheritIdempotencyKeys) {
  start_vm("db", "r1-h1");
  execute("create_api_token { token { name: 'ci' secret_hash: 'old' } }");
  submit_as("ci", "disable_vm { vm: 'db' }");
  const LogIndex revision = submit_as("ci2", "enable_vm { vm: 'db' }").revision;
  execute("remove_api_token { name: 'ci' }");
  execute("create_api_token { token { name: 'ci' secret_hash: 'new' } }");
  EXPECT_TRUE(submit_as("ci", "disable_vm { vm: 'db' }").status);
  EXPECT_EQ(submit_as("ci2", "enable_vm { vm: 'db' }").revision, revision);
  EXPECT_FALSE(get_vm("db").is_enabled);
}

TEST_F(ReusedNameTest, DefinitionsThatNameARemovedHostStayEditable) {
  start_vm("db", "r1-h1");
  set_rule("name: 'near' kind: PREFERRED_LOCATION vms: 'db' racks: ['r1', 'r3']");
  execute("apply_vms { datastores { name: 'd' type: SHARED path: '/d' hosts: ['r1', 'r3-h1'] } }");
  fence_host("r3-h1");
  execute("remove_host { host: 'r3-h1' }");
  execute("set_host { host: 'r1-h1' labels: 'gpu' }");
  execute("set_datastore { datastore { name: 'd' failure_timeout_ms: 40000 } }");
  set_rule("name: 'near' kind: PREFERRED_LOCATION vms: 'db' racks: ['r2', 'r3']");
  EXPECT_THAT(get_refusal("set_datastore { datastore { name: 'd' hosts: 'r4' } }"),
              HasSubstr("no host or rack is named r4"));
}

TEST_F(ReusedNameTest, ReplacementHostLeavesItsPredecessorsIncident) {
  fence_host("r3-h1");
  execute("remove_host { host: 'r3-h1' }");
  const HostFailurePointer failure = get_state().get_data().incidents.get_failures().front();
  advance_time(10'000);
  execute("add_host { host { name: 'r3-h1' rack: 'r3' } }");
  join_host("r3-h1");
  submit_for_host("leave", "r3-h1");
  fence_host("r3-h1");
  EXPECT_EQ(get_state().get_data().incidents.get_failures().front()->DebugString(),
            failure->DebugString());
}

TEST_F(ReusedNameTest, LastHostOfARequiredLocationCannotLeaveIt) {
  start_vm("db", "r3-h1");
  set_rule("name: 'pin' kind: REQUIRED_LOCATION vms: 'db' racks: 'r3'");
  fence_host("r3-h1");
  EXPECT_THAT(get_refusal("remove_host { host: 'r3-h1' }"), HasSubstr("permits no other host"));
  EXPECT_THAT(get_refusal("set_host { host: 'r3-h1' rack: 'r1' }"), HasSubstr("break a rule"));
}

}  // namespace
}  // namespace qfence
