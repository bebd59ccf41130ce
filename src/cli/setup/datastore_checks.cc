#include "cli/setup/datastore_checks.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "daemon/storage/storage_helpers.h"
#include "formats/json/proto_json.h"

namespace qfence {
namespace {

// Promise P3, less an allowance for the launch and the guest's boot.
constexpr std::int64_t kMaxLockTimeoutMs = 90'000;

std::string describe_scsi_fence(const Json& datastore, const Json& unfenced_hosts) {
  if (datastore.at("spec").value("trust_abort", false)) {
    return "trust_abort=true: the array must abort the pending writes of a fenced host";
  }
  if (unfenced_hosts.is_array() &&
      unfenced_hosts.size() < datastore.at("/host_counts/available"_json_pointer)) {
    return "a fence logs in as the revoked host, and so skips io_drain_ms; with CHAP, `qfence "
           "datastore test` shows whether a host has the secrets for that";
  }
  return "io_drain_ms follows each fence; if the array's vendor confirms that PREEMPT AND ABORT "
         "ends pending writes, `datastore set --trust-abort true` skips it";
}

void check_datastore(const Json& datastore, std::int64_t lease_ms, std::vector<HostCheck>& checks) {
  const std::string name = datastore.at("name");
  const std::string resolution = fmt::format("`qfence datastore show {}` has the details", name);
  const auto add_check = [&](bool has_passed, const std::string& finding,
                             const std::string& advice) {
    checks.push_back({"datastores", has_passed, name + ": " + finding, has_passed ? "" : advice});
  };
  for (const Json& problem : datastore.at("problems")) {
    add_check(false, problem, resolution);
  }
  if (datastore.at("problems").empty()) {
    add_check(true,
              fmt::format("available on {} hosts",
                          datastore.at("/host_counts/available"_json_pointer).dump()),
              "");
  }
  if (const std::size_t count = datastore.at("unprotected_vm_count"); count > 0) {
    add_check(
        true,
        fmt::format("{} running VMs have no second barrier, and would wait for io_drain_ms; {}",
                    count, resolution),
        "");
  }
  // A daemon of version 0.6.0 has no fast fence, and does not list the hosts that lack it.
  const Json unfenced_hosts = datastore.value("unfenced_hosts", Json());
  if (const Json& spec = datastore.at("spec");
      spec.at("type") == "scsi" && spec.value("fencing", false)) {
    add_check(true, describe_scsi_fence(datastore, unfenced_hosts), "");
    if (spec.value("slot_volume", "").empty()) {
      add_check(
          true,
          fmt::format("its VMs keep their hosts on the long lease; on iSCSI, create a zeroed "
                      "volume of 1 GiB, and run `qfence datastore set {} --slot-volume DEVICE`",
                      name),
          "");
    }
  }
  if (unfenced_hosts.is_array() && !unfenced_hosts.empty()) {
    add_check(true,
              fmt::format("{} hosts have no fast fence, among them {}: {}", unfenced_hosts.size(),
                          unfenced_hosts[0].at("host").get<std::string>(),
                          unfenced_hosts[0].at("reason").get<std::string>()),
              "");
  }
  if (const Json& timeout = datastore.at("lock_timeout_ms"); timeout.is_number()) {
    const std::int64_t timeout_ms = timeout;
    add_check(
        timeout_ms <= kMaxLockTimeoutMs,
        fmt::format(
            "the server keeps a dead host's locks for {} s, which adds up to {} s to a recovery{}",
            timeout_ms / 1000, std::max<std::int64_t>(0, timeout_ms - lease_ms) / 1000,
            unfenced_hosts == Json::array() ? " whose fence fails" : ""),
        fmt::format("lower the NFS server's lease time to {} s", lease_ms / 1000));
  }
}

std::string describe_osd_detection(const storage_pb::Reply& reply) {
  // The shortest that were measured (journal/where-the-time-goes.md).
  constexpr std::uint32_t kShortIntervalS = 1;
  constexpr std::uint32_t kShortGraceS = 6;
  const std::uint32_t interval_s = reply.osd_heartbeat_interval_s();
  const std::uint32_t grace_s = reply.osd_heartbeat_grace_s();
  const std::string finding = fmt::format(
      "Ceph needs about {} s to notice a silent OSD (osd_heartbeat_interval={}, "
      "osd_heartbeat_grace={}), and its writes, slots and recoveries stall at least that long",
      interval_s + grace_s, interval_s, grace_s);
  return interval_s + grace_s <= kShortIntervalS + kShortGraceS
             ? finding
             : fmt::format(
                   "{}; if OSDs share a rack with hosts, `ceph config set global "
                   "osd_heartbeat_interval {}` and `ceph config set global osd_heartbeat_grace {}` "
                   "shorten that",
                   finding, kShortIntervalS, kShortGraceS);
}

}  // namespace

std::vector<HostCheck> check_ceph_timeouts(const Json& response) {
  constexpr Duration kTimeout = 5s;
  std::vector<HostCheck> checks;
  for (const Json& datastore : response.at("datastores")) {
    storage_pb::Request request;
    request.mutable_describe();
    if (datastore.at("spec").at("type") != "rbd" ||
        !convert_from_json(datastore.at("spec"), *request.mutable_spec())) {
      continue;
    }
    // The datastore's health is another check, and this host or user may have no key.
    const Result<storage_pb::Reply> reply = run_storage_request(request, kTimeout);
    checks.push_back(
        {"datastores", true,
         request.spec().name() + ": " +
             (reply ? describe_osd_detection(*reply)
                    : "Ceph's failure detection time is unknown: " + reply.error().message)});
  }
  return checks;
}

std::vector<HostCheck> check_datastores(const Json& response, Duration lease) {
  std::vector<HostCheck> checks;
  for (const Json& datastore : response.at("datastores")) {
    check_datastore(datastore, to_milliseconds(lease), checks);
  }
  if (const std::size_t count = response.at("undeclared_vm_count"); count > 0) {
    checks.push_back(
        {"datastores", true,
         fmt::format(
             "{} VMs have no disk on a declared datastore. `qfence datastore add` would move "
             "them when a host loses their storage, and keep a replaced cluster off it; on "
             "Ceph, SCSI or NFSv4 it also adds a second barrier and saves up to {} s of each "
             "recovery",
             count, response.at("io_drain_ms").get<std::int64_t>() / 1000)});
  }
  return checks;
}

}  // namespace qfence
