#include "core/agent/host_agent.h"
#include "core/leader/revocation_policy.h"
#include "core/state/commands.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "unit/known_issues/known_issue.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

using cluster_pb::Attachment;
using storage_pb::Reply;
using storage_pb::Request;

// Runs the real agent of each host against a scripted storage helper.
class DatastoreAgentTest : public ClusterFixture {
 protected:
  DatastoreAgentTest() : ClusterFixture(3, 1) {}

  void add_datastore(const std::string& name, const std::string& fields = "type: SCSI") {
    execute(fmt::format(
        "set_datastore {{ create_only: true datastore {{ name: '{0}' path: '/{0}' {1} }} }}", name,
        fields));
  }

  static std::string make_definition(const std::vector<std::string>& paths) {
    std::string disks;
    for (const std::string& path : paths) {
      disks += "<disk><source dev='" + path + "'/></disk>";
    }
    return "libvirt_xml: \"<domain><devices>" + disks + "</devices></domain>\"";
  }

  const Datastore& get_datastore(const std::string& name) const {
    return *get_datastores(get_state()).find_datastore(name);
  }

  const Attachment& get_attachment(const std::string& datastore, const std::string& host) const {
    return get_datastore(datastore).get_attachment(get_host(host).id);
  }

  void run_agent(const std::string& host) {
    DatastoreAgent& agent = agents[host];
    const DatastoreAgentOutput output =
        agent.take_output(get_state(), get_host(host), get_host("r3-h1").id, *get_host(host).vm_ids,
                          MonotonicTime(from_milliseconds(get_time_ms())));
    for (const Request& request : output.requests) {
      Reply reply;
      reply.set_id(request.id());
      reply.set_claim_token(request.spec().name());
      if (request.has_probe()) {
        probes[host + " " + request.spec().name()] = request.probe();
      }
      if (request.has_spec() && edit_reply(request, reply)) {
        agent.handle_reply(reply);
      }
    }
    for (const cluster_pb::Command& report : output.reports) {
      submit(report);
    }
  }

  void run_for_seconds(int second_count) {
    for (int step = 0; step < 2 * second_count; ++step) {
      advance_time(500);
      for (const std::string& host : running_hosts) {
        run_agent(host);
      }
      run_planner();
    }
  }

  void fail_probes(const std::set<std::uint64_t>& host_ids) {
    edit_reply = [=](const Request& request, Reply& reply) {
      reply.set_error(request.datastore() == 1 && host_ids.contains(request.host()) ? "EIO" : "");
      return true;
    };
  }

  void report_hung_stop() {
    ASSERT_TRUE(submit_for_host("report_instance", "r1-h1",
                                fmt::format("vm: 1 epoch: 1 phase: {} detail: 'no exit'",
                                            static_cast<int>(InstancePhase::kOverdue)))
                    .status);
  }

  void start_guest(const std::vector<std::string>& paths = {"/san/db"}) {
    add_datastore("san");
    add_datastore("data");
    run_for_seconds(30);
    start_vm("db", "r1-h1", 1024, make_definition(paths));
    run_for_seconds(2);
  }

  std::map<std::string, DatastoreAgent> agents;
  std::set<std::string> running_hosts{"r1-h1", "r2-h1", "r3-h1"};
  std::map<std::string, Request::Probe> probes;  // The latest ones, by "HOST DATASTORE".
  // Returns false if the request hangs.
  std::function<bool(const Request&, Reply&)> edit_reply = [](auto&, auto&) { return true; };
};

TEST_F(DatastoreAgentTest, RestartedDaemonThatCannotConnectToCephStopsOnlyBlockedGuests) {
  execute("set_datastore { create_only: true datastore { name: 'ceph' type: RBD pool: 'vms' } }");
  run_for_seconds(30);
  start_vm("db", "r1-h1", 1024,
           R"(libvirt_xml: "<domain><devices><disk type='network'>"
              "<source protocol='rbd' name='vms/db'/></disk></devices></domain>")");
  run_for_seconds(2);
  agents.erase("r1-h1");
  fail_probes({1});
  run_for_seconds(60);
  EXPECT_EQ(get_attachment("ceph", "r1-h1").health(), Attachment::UNUSABLE);
  EXPECT_EQ(get_vm("db").state, VmState::kRunning);

  execute("report_guest { host: 1 vm: 1 epoch: 1 condition { state: 'io_blocked' } }");
  run_for_seconds(40);
  EXPECT_EQ(get_attachment("ceph", "r1-h1").health(), Attachment::LOST);
  EXPECT_EQ(get_vm("db").state, VmState::kStopping);
}

TEST_F(DatastoreAgentTest, HostThatRebootedInAnOutageIsNoDestinationUntilItsStorageHasLasted) {
  start_guest();
  fail_probes({1, 2, 3});
  fence_host("r2-h1");
  join_host("r2-h1");
  run_for_seconds(60);
  fail_probes({1, 3});
  run_for_seconds(20);
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  run_for_seconds(10);
  EXPECT_EQ(get_vm("db").target_host, get_host("r2-h1").id);
}

TEST_F(DatastoreAgentTest, HostThatHasNotProbedSinceTheLossIsNoDestination) {
  start_guest();
  running_hosts.erase("r2-h1");
  agents.erase("r2-h1");
  fail_probes({1, 2, 3});
  run_for_seconds(28);
  running_hosts.insert("r2-h1");
  run_for_seconds(30);
  EXPECT_EQ(locate_vm("db"), "r1-h1");
}

TEST_F(DatastoreAgentTest, VmOfOneFailedHostMovesAtTheTimeout) {
  start_guest();
  fail_probes({1});
  run_for_seconds(31);
  EXPECT_EQ(get_vm("db").cause, VmCause::kStorageLost);
}

class HelperExitTest : public DatastoreAgentTest, public testing::WithParamInterface<int> {};

TEST_P(HelperExitTest, DoesNotPreventTheMove) {
  start_guest();
  Reply substitute;
  substitute.set_error("the storage helper ended");
  substitute.set_is_misconfigured(true);
  substitute.set_has_helper_ended(true);
  edit_reply = [&](const Request& request, Reply& /*reply*/) {
    const bool is_hung = request.host() == 1 && request.datastore() == 1;
    substitute.set_id(is_hung ? request.id() : substitute.id());
    return !is_hung;
  };
  run_for_seconds(GetParam());
  agents["r1-h1"].handle_reply(substitute);
  run_for_seconds(35 - GetParam());
  EXPECT_EQ(get_vm("db").cause, VmCause::kStorageLost);
}

INSTANTIATE_TEST_SUITE_P(SecondsAfterTheFault, HelperExitTest, testing::Values(3, 20));

TEST_F(DatastoreAgentTest, FirstReservationAwaitsHostsWithoutAManagedVm) {
  running_hosts.erase("r2-h1");
  add_datastore("san");
  run_for_seconds(4);
  EXPECT_FALSE(probes["r1-h1 san"].may_reserve());
  running_hosts.insert("r2-h1");
  fail_probes({2});
  run_for_seconds(3);
  EXPECT_TRUE(probes["r1-h1 san"].may_reserve());
}

TEST_F(DatastoreAgentTest, RemovalAwaitsTheLatestReleaseOnEachHost) {
  add_datastore("san", "type: SCSI fencing: false");
  run_for_seconds(2);
  execute("set_datastore { datastore { name: 'san' fencing: true } }");
  execute("set_datastore { datastore { name: 'san' fencing: false } }");
  running_hosts.erase("r2-h1");
  run_for_seconds(2);
  ASSERT_THAT(get_refusal("remove_datastore { name: 'san' }"), HasSubstr("yet to release"));
  running_hosts.insert("r2-h1");
  run_for_seconds(2);
  execute("remove_datastore { name: 'san' }");
}

TEST_F(DatastoreAgentTest, SecondDatastoreOnOneUnitIsUnusableAndMayNotActOnIt) {
  edit_reply = [](const Request& /*request*/, Reply& reply) {
    reply.set_claim_token("naa.1");
    return true;
  };
  add_datastore("san");
  add_datastore("alias", "type: SCSI fencing: false");
  run_for_seconds(2);
  EXPECT_EQ(get_attachment("alias", "r1-h1").health(), Attachment::UNUSABLE);
  EXPECT_TRUE(probes["r1-h1 alias"].excluded_units().contains("naa.1"));
  EXPECT_TRUE(probes["r1-h1 san"].excluded_units().empty());
  execute("remove_datastore { name: 'alias' }");
}

TEST_F(DatastoreAgentTest, AliasOfAnEarlierReleaseNeitherReleasesNorReadmits) {
  start_guest();
  StateData data = get_state().get_data();
  Datastore& alias = data.datastore_table.datastores.get_mutable(2);
  alias.claim_token = "san";
  alias.spec.set_fencing(false);
  data.datastore_table.datastores.get_mutable(1).attachments.get_mutable(2).set_is_closed(true);
  const ClusterState state(std::move(data));
  EXPECT_FALSE(has_storage_barrier(state, *state.find_vm("db")));
  const DatastoreAgentOutput output = DatastoreAgent().take_output(state, *state.find_host("r2-h1"),
                                                                   HostId(1), {}, MonotonicTime());
  ASSERT_EQ(output.requests.size(), 1U);
  EXPECT_TRUE(output.requests[0].probe().keeps_reservation());
  EXPECT_TRUE(output.requests[0].probe().excluded_units().contains("san"));
}

TEST_F(DatastoreAgentTest, FailedFenceIsRepeatedEarlyAndThenBacksOff) {
  start_guest();
  revoke_host("r1-h1");
  const std::int64_t begin_ms = get_time_ms();
  std::vector<std::int64_t> attempt_times_ms;
  edit_reply = [&](const Request& request, Reply& reply) {
    if (request.has_fence() && request.spec().name() == "san") {
      attempt_times_ms.push_back(get_time_ms() - begin_ms);
      reply.set_error("EIO");
    }
    return true;
  };
  for (; get_time_ms() < begin_ms + 8000; advance_time(50)) {
    run_agent("r3-h1");
  }
  EXPECT_THAT(attempt_times_ms,
              testing::ElementsAre(0, 100, 200, 400, 800, 1600, 3200, 5200, 7200));
}

TEST_F(DatastoreAgentTest, FenceIncludesTheClientOfAReopenedImage) {
  std::vector<std::string> clients{"first"};
  edit_reply = [&](const Request& /*request*/, Reply& reply) {
    reply.add_images()->mutable_clients()->Assign(clients.begin(), clients.end());
    return true;
  };
  execute("set_datastore { create_only: true datastore { name: 'ceph' type: RBD pool: 'vms' } }");
  run_for_seconds(2);
  start_vm("db", "r1-h1", 1024,
           "libvirt_xml: \"<domain><devices><disk><source protocol='rbd' "
           "name='vms/db'/></disk></devices></domain>\"");
  run_for_seconds(2);
  clients = {"second"};
  agents.erase("r1-h1");
  run_for_seconds(2);
  clients = {"third"};
  run_for_seconds(61);
  clients = {"third", "backup"};
  run_for_seconds(61);
  revoke_host("r1-h1");
  std::vector<std::string> fenced_clients;
  for (const cluster_pb::RbdImage& image : get_datastore("ceph").fences.at(0).images()) {
    fenced_clients.insert(fenced_clients.end(), image.clients().begin(), image.clients().end());
  }
  EXPECT_THAT(fenced_clients, testing::ElementsAre("first", "second", "third"));
}

TEST_F(DatastoreAgentTest, UnreportedChangeOfDevicesEndsTheBarrierUntilTheNextInspection) {
  std::string client = "first";
  edit_reply = [&](const Request& /*request*/, Reply& reply) {
    reply.add_images()->add_clients(client);
    return true;
  };
  const std::string xml =
      "<domain><devices><disk><source protocol='rbd' name='vms/db'/></disk></devices></domain>";
  execute("set_datastore { create_only: true datastore { name: 'ceph' type: RBD pool: 'vms' } }");
  run_for_seconds(2);
  start_vm("db", "r1-h1", 1024, "libvirt_xml: \"" + xml + "\"");
  run_for_seconds(2);
  const auto report_devices = [&](int sequence) {
    execute(fmt::format(
        R"(report_guest {{ host: 1 vm: 1 epoch: 1 devices: "{}" condition {{ device_sequence: {} }} }})",
        xml, sequence));
  };
  report_devices(1);
  EXPECT_TRUE(has_storage_barrier(get_state(), get_vm("db")));
  client = "second";
  report_devices(3);
  EXPECT_FALSE(has_storage_barrier(get_state(), get_vm("db")));
  EXPECT_FALSE(submit_for_host("report_datastore", "r1-h1",
                               "datastore: 1 instance { vm: 1 epoch: 1 device_sequence: 1 "
                               "disks: 'rbd:vms/db' images { clients: 'first' } }")
                   .status);
  run_for_seconds(1);
  revoke_host("r1-h1");
  ASSERT_EQ(get_datastore("ceph").fences.at(0).images_size(), 1);
  EXPECT_THAT(get_datastore("ceph").fences.at(0).images(0).clients(),
              testing::ElementsAre("second"));
}

TEST_F(DatastoreAgentTest, HungGuestOnTwoUnitsIsFencedOnBoth) {
  start_guest({"/san/db", "/data/db"});
  fail_probes({1});
  run_for_seconds(35);
  report_hung_stop();
  run_for_seconds(9);
  EXPECT_EQ(get_vm("db").epoch, Epoch(1));
  run_for_seconds(4);
  EXPECT_EQ(get_vm("db").epoch, Epoch(2));
  EXPECT_NE(get_attachment("data", "r1-h1").excluded_ms(), 0);
}

TEST_F(DatastoreAgentTest, UnitWithAHealthyGuestIsNotFenced) {
  start_guest({"/san/db", "/data/db"});
  start_vm("web", "r1-h1", 1024, make_definition({"/data/web"}));
  fail_probes({1});
  run_for_seconds(35);
  report_hung_stop();
  run_for_seconds(30);
  EXPECT_FALSE(get_attachment("data", "r1-h1").is_closed());
  EXPECT_EQ(get_vm("db").epoch, Epoch(1));
}

TEST_F(DatastoreAgentTest, HostThatLeavesTheRackOfADatastoreGetsNoneOfItsVms) {
  add_datastore("san", "type: SCSI hosts: ['r1', 'r2', 'r2-h1']");
  execute("set_host { host: 'r3-h1' rack: 'r1' }");
  run_for_seconds(2);
  start_vm("db", "r1-h1", 1024, make_definition({"/san/db"}));
  ASSERT_TRUE(has_datastores(get_state(), get_vm("db"), get_host("r3-h1").id));
  execute("set_host { host: 'r3-h1' rack: 'r3' }");
  EXPECT_FALSE(has_datastores(get_state(), get_vm("db"), get_host("r3-h1").id));
}

TEST_F(DatastoreAgentTest, HostThatRunsAGuestCannotBeExcluded) {
  start_guest();
  EXPECT_THAT(get_refusal("set_datastore { datastore { name: 'san' hosts: 'r2' } }"),
              HasSubstr("runs VM db"));
  execute("set_datastore { datastore { name: 'data' hosts: 'r2' } }");
}

TEST_F(DatastoreAgentTest, TakeoverDelaysStartsByALeaseAndTheDrainTime) {
  add_datastore("vms", "type: SHARED take_over_from: 'old'");
  execute(
      "apply_vms { datastores { name: 'vms' type: SHARED path: '/vms' } vms { name: 'db' "
      "memory_mib: 64 vcpus: 1 " +
      make_definition({"/vms/db"}) + " } }");
  advance_time(600'000);
  run_for_seconds(8 + 10);
  EXPECT_FALSE(get_vm("db").host.is_set());
  EXPECT_THAT(explain_vm("db"), HasSubstr("had claimed its datastore"));
  const auto decoded = ClusterState::decode_snapshot(get_state().encode_snapshot());
  EXPECT_GT(get_datastores(*decoded).find_datastore("vms")->takeover_end_ms, get_time_ms());
  run_for_seconds(7);
  EXPECT_TRUE(get_vm("db").host.is_set());
}

TEST_F(DatastoreAgentTest, LostClaimKillsOnlyItsGuestsWithoutACommit) {
  start_guest();
  start_vm("web", "r1-h1", 1024, make_definition({"/data/web"}));
  const Host& host = get_host("r1-h1");
  HostAgent agent(host.id);
  agent.handle_watchdog_status({.phase = WatchdogPhase::kLeased,
                                .join_token = host.join_token,
                                .incarnation = host.incarnation});
  for (const char* name : {"db", "web"}) {
    agent.handle_instance_report({get_vm(name).id, get_vm(name).epoch, InstancePhase::kRunning});
  }
  const auto take_output = [&] {
    return agent.take_output(get_state(), {}, 1ms, MonotonicTime(1h));
  };
  for (const Request& request : take_output().storage_requests) {
    Reply reply;
    reply.set_id(request.id());
    reply.set_error("refused");
    reply.set_is_misconfigured(true);
    reply.set_is_claim_lost(request.has_probe() && request.spec().name() == "san");
    agent.handle_storage_reply(reply);
  }
  const std::vector<InstanceCommand> commands = take_output().instance_commands;
  ASSERT_EQ(commands.size(), 1U);
  EXPECT_EQ(commands[0].vm, get_vm("db").id);
  EXPECT_TRUE(commands[0].goal == InstanceGoal::kStop && commands[0].is_forced);
}

class StorageLossKnownIssueTest : public DatastoreAgentTest {
 protected:
  // r1-h1 loses the first datastore, and the guest "db" survives its kill.
  bool recovers_hung_guest() {
    fail_probes({1});
    run_for_seconds(35);
    report_hung_stop();
    run_for_seconds(85);
    return get_vm("db").epoch != Epoch(1) ||
           !select_revocations(get_state(), {}, get_time_ms()).empty();
  }
};

TEST_F(StorageLossKnownIssueTest, HungGuestThatSharesAWorkingUnitIsRecovered) {
  start_guest({"/san/db", "/data/db"});
  start_vm("web", "r1-h1", 1024, make_definition({"/data/web"}));
  CHECK_KNOWN_ISSUE(recovers_hung_guest(), "a hung guest beside a healthy one stays `stopping`");
}

TEST_F(StorageLossKnownIssueTest, HungGuestOnNfsIsRecoveredBesideAHealthyOne) {
  add_datastore("filer", "type: NFS");
  start_guest({"/filer/db"});
  start_vm("web", "r1-h1", 1024, make_definition({"/data/web"}));
  CHECK_KNOWN_ISSUE(recovers_hung_guest(), "a guest that hangs on NFS waits for the server");
}

TEST_F(StorageLossKnownIssueTest, HungGuestsOnNfsStopNoHealthyOne) {
  add_datastore("filer", "type: NFS");
  start_guest({"/filer/db"});
  start_vm("mail", "r1-h1", 1024, make_definition({"/filer/mail"}));
  start_vm("web", "r1-h1", 1024, make_definition({"/data/web"}));
  recovers_hung_guest();
  const Vm& vm = get_vm("mail");
  execute(
      make_report_command(vm.host, get_host("r1-h1").incarnation,
                          {vm.id, vm.epoch, InstancePhase::kOverdue, StopCause::kNone, "no exit"}));
  CHECK_KNOWN_ISSUE(select_revocations(get_state(), {}, get_time_ms()).empty(),
                    "a host whose hung guests outnumber its healthy ones is revoked");
}

}  // namespace
}  // namespace qfence
