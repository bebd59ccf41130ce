#include <nlohmann/json.hpp>
#include <thread>

#include "base/os/clock.h"
#include "cli/command_table.h"
#include "cli/requests.h"
#include "cli/text_format.h"
#include "config/configured_keyring.h"
#include "config/daemon_config.h"
#include "core/state/datastores/datastore_spec.h"
#include "daemon/storage/storage_helpers.h"
#include "formats/json/proto_json.h"

namespace qfence::cli {
namespace {

using cluster_pb::DatastoreSpec;

std::string get_datastore_target(const Invocation& invocation) {
  return "/v1/datastores/" + encode_url_component(invocation.get_string("NAME"));
}

Status list_datastores(Invocation& invocation) {
  const auto format_spec_field = [](const char* key) {
    return [key](const Json& datastore) {
      return format_value(datastore.at("spec").value(key, Json()));
    };
  };
  const auto format_hosts = [](const Json& datastore) {
    std::size_t total = 0;
    for (const Json& count : datastore.at("host_counts")) {
      total += count.get<std::size_t>();
    }
    return fmt::format("{} of {}", format_value(datastore.at("host_counts").at("available")),
                       total);
  };
  return print_resource(invocation, "/v1/datastores", [&](const Json& response) {
    return format_table(response.at("datastores"), {{"NAME", "name"},
                                                    {"TYPE", format_spec_field("type")},
                                                    {"POOL", format_spec_field("pool")},
                                                    {"PATH", format_spec_field("path")},
                                                    {"FENCING", format_spec_field("fencing")},
                                                    {"HOSTS", format_hosts},
                                                    {"VMS", "vm_count"},
                                                    {"PROBLEMS", "problems"}});
  });
}

Status show_datastore(Invocation& invocation) {
  return print_resource(invocation, get_datastore_target(invocation), [](const Json& response) {
    Json fields = response.at("datastore").at("spec");
    for (const char* key : {"vm_count", "lock_timeout_ms", "problems"}) {
      fields[key] = response.at("datastore").at(key);
    }
    fields["unprotected_vms"] = response.at("unprotected_vms");
    return format_fields(fields) + "\n" +
           format_table(response.at("hosts"),
                        {{"HOST", "name"}, {"HEALTH", "health"}, {"ERROR", "error"}});
  });
}

Result<Progress> probe_datastore(Invocation& invocation) {
  const Result<Json> response = invocation.fetch_json({.target = get_datastore_target(invocation)});
  QFENCE_RETURN_IF_ERROR(response);
  const Json& datastore = response->at("datastore");
  if (!datastore.at("problems").empty()) {
    return Progress{false, format_value(datastore.at("problems"))};
  }
  const Json& counts = datastore.at("host_counts");
  return Progress{counts.at("unknown") == 0,
                  "available on " + format_count(counts.at("available"), "host")};
}

Status change_datastore(bool is_new, Invocation& invocation) {
  DatastoreSpec spec;
  spec.set_name(invocation.get_string("NAME"));
  QFENCE_RETURN_IF_ERROR(set_fields_from_options(invocation, spec));
  if (is_new && invocation.has_argument("--hosts") && spec.hosts().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--hosts is empty; omit it to select all hosts");
  }
  QFENCE_RETURN_IF_ERROR(is_new ? validate_datastore_spec(fill_datastore_defaults(spec))
                                : Status());
  const auto advise = [&](const Json& /*response*/) {
    return fmt::format(
        "  its VMs start only on hosts that `qfence datastore show {}` lists as available\n",
        spec.name());
  };
  return execute_change(
      invocation, {.method = is_new ? "POST" : "PATCH",
                   .target = is_new ? "/v1/datastores" : get_datastore_target(invocation),
                   .body = dump_json(convert_patch_to_json(invocation, spec)),
                   .description = (is_new ? "add datastore " : "set datastore ") + spec.name(),
                   .probe = probe_datastore,
                   .format_details = is_new ? advise : Formatter()});
}

// The removal itself reports any error, and a release that takes longer.
void wait_for_reservation_release(Invocation& invocation) {
  const MonotonicTime deadline = read_monotonic_time() + 10s;
  while (read_monotonic_time() < deadline) {
    const Result<Json> response =
        invocation.fetch_json({.target = get_datastore_target(invocation)});
    if (!response || std::ranges::count(response->at("datastore").at("problems"),
                                        Json(kPendingReleaseProblem)) == 0) {
      return;
    }
    std::this_thread::sleep_for(200ms);
  }
}

Status remove_datastore(Invocation& invocation) {
  wait_for_reservation_release(invocation);
  return execute_change(invocation,
                        {.method = "DELETE",
                         .target = get_datastore_target(invocation),
                         .description = "remove datastore " + invocation.get_string("NAME")});
}

// The test of a logical unit takes away the registrations of this host, whose guests would fail.
Status identify_drained_host(Invocation& invocation, const Json& datastore,
                             storage_pb::Request& request) {
  const std::string path = invocation.get_string("--daemon-config");
  const Result<KeyringPointer> keyring =
      load_daemon_config(path.empty() ? kDefaultDaemonConfigPath : path)
          .and_then(load_configured_keyring);
  QFENCE_RETURN_IF_ERROR(keyring);
  const std::string& name = (*keyring)->get_own_member().name();
  const Result<Json> response = invocation.fetch_json({.target = "/v1/hosts/" + name});
  QFENCE_RETURN_IF_ERROR(response);
  const Json& host = response->at("host");
  if (host.at("draining") == false || host.at("vm_count") != 0) {
    return make_error(ErrorCode::kConflict,
                      "the test fences this host; run `qfence host drain {} --wait` first", name);
  }
  request.set_cluster_id(datastore.at("cluster_id").get<std::string>());
  request.set_host((*keyring)->get_self().get_value());
  request.set_incarnation(host.at("incarnation"));
  return {};
}

Status disable_fast_fence(Invocation& invocation, const std::string& reason) {
  const Result<Json> response = invocation.fetch_json({.method = "PATCH",
                                                       .target = get_datastore_target(invocation),
                                                       .body = R"({"fast_fence": false})"});
  return make_error(ErrorCode::kConflict, "the fast fence of datastore {} failed its test: {}; {}",
                    invocation.get_string("NAME"), reason,
                    response ? "it now has fast_fence=false, so io_drain_ms follows each fence"
                             : "set `--fast-fence false`, which this command could not: " +
                                   response.error().message);
}

Status test_datastore(Invocation& invocation) {
  constexpr Duration kTestTimeout = 300s;
  const Result<Json> response = invocation.fetch_json({.target = get_datastore_target(invocation)});
  QFENCE_RETURN_IF_ERROR(response);
  storage_pb::Request request;
  request.mutable_test()->set_scratch_disk(invocation.get_string("--scratch-disk"));
  QFENCE_RETURN_IF_ERROR(
      convert_from_json(response->at("datastore").at("spec"), *request.mutable_spec()));
  if (!request.spec().fencing()) {
    return make_error(ErrorCode::kConflict,
                      "datastore {} has fencing=false, so only self-fencing protects its disks",
                      request.spec().name());
  }
  if (request.spec().type() == DatastoreSpec::SCSI) {
    QFENCE_RETURN_IF_ERROR(identify_drained_host(invocation, *response, request));
  } else if (!request.test().scratch_disk().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--scratch-disk is for type scsi; the test of {} creates its own",
                      request.spec().name());
  }
  const Result<storage_pb::Reply> reply = run_storage_request(request, kTestTimeout);
  if (!reply) {
    return make_error(ErrorCode::kConflict, "the test of datastore {} failed: {}",
                      request.spec().name(), reply.error().message);
  }
  if (!reply->reinstatement_error().empty()) {
    return disable_fast_fence(invocation, reply->reinstatement_error());
  }
  const std::vector<std::string> findings(reply->findings().begin(), reply->findings().end());
  invocation.print_result({{"findings", findings}},
                          fmt::format("datastore {} passed:\n  {}\n", request.spec().name(),
                                      fmt::join(findings, "\n  ")));
  return {};
}

}  // namespace

std::vector<Command> get_datastore_commands() {
  const Parameter name{"NAME", Arity::kRequired, "The datastore"};
  const Arity optional = Arity::kOptional;
  const std::vector<Parameter> settings = make_change_parameters(
      {name,
       {"--monitors", Arity::kZeroOrMore, "rbd: HOST or HOST:PORT; default: those of ceph.conf"},
       {"--user", optional, "rbd: the cephx user; default qfence"},
       {"--keyring", optional, "rbd: the path of that user's keyring on each host"},
       {"--hosts", Arity::kZeroOrMore, "The hosts and racks that reach it; default all"},
       {"--fencing", optional, "false to rely on self-fencing and the drain time alone"},
       {"--trust-abort", optional,
        "scsi: true skips the drain time; only if the array implements PREEMPT AND ABORT fully"},
       {"--slot-volume", optional, "scsi: a zeroed device of about 1 GiB, for the short lease"},
       {"--fast-fence", optional, "scsi: false keeps the drain time on a LIO target too"},
       {"--failure-timeout-ms", optional,
        "How long a host lacks it before its VMs move; default 30000"},
       {"--take-over-from", optional,
        "The id of a cluster, whose hosts are off, that has claimed it"}});
  std::vector<Parameter> definition{
      {"--type", Arity::kRequired, "rbd, scsi, nfs or shared"},
      {"--volume-group", optional, "scsi, shared: the LVM volume group on the device"},
      {"--pool", optional, "rbd: the pool"},
      {"--path", optional, "scsi: the device; nfs, shared: the directory"}};
  definition.insert(definition.begin(), settings.begin(), settings.end());
  return {
      {"datastore", "list", "List datastores and their health", make_read_parameters(),
       list_datastores},
      {"datastore", "show", "Show a datastore and its health on each host",
       make_read_parameters({name}), show_datastore},
      {"datastore", "add", "Declare shared storage, so that it is monitored and fenced", definition,
       std::bind_front(change_datastore, true)},
      {"datastore", "set", "Change the given fields of a datastore", settings,
       std::bind_front(change_datastore, false)},
      {"datastore", "remove", "Forget a datastore; its disks stay", make_change_parameters({name}),
       remove_datastore},
      {"datastore",
       "test",
       "Check from this host, on scratch data, that a fenced writer is rejected",
       {name,
        {"--scratch-disk", optional, "scsi: an unused, zeroed device on the unit, for real writes"},
        {"--daemon-config", optional, "scsi: this host's qfenced.toml"}},
       test_datastore}};
}

}  // namespace qfence::cli
