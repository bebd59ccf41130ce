#include "storage_helper/rbd/ceph_client.h"

#include <fmt/ranges.h>

#include <cstring>
#include <ctime>
#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/os/threads.h"

namespace qfence {
namespace {

// A command returns after the monitors' next commit, up to a second later, so they are concurrent.
constexpr std::size_t kMaxConcurrentCommands = 128;

// Each line of `osd blocklist ls` is "ADDRESS 2031-01-08T19:44:19.000000+0000".
std::map<std::string, std::time_t> parse_expiry_times(const std::string& listing) {
  std::map<std::string, std::time_t> expiry_times;
  std::istringstream fields(listing);
  for (std::string address, expiry; fields >> address >> expiry;) {
    std::tm time{};
    if (const char* fraction = ::strptime(expiry.c_str(), "%Y-%m-%dT%H:%M:%S", &time)) {
      ::strptime(fraction + std::strspn(fraction, ".0123456789"), "%z", &time);
      const long offset_s = time.tm_gmtoff;  // timegm() resets it.
      expiry_times[address] = ::timegm(&time) - offset_s;
    }
  }
  return expiry_times;
}

}  // namespace

Status check_ceph_result(std::int64_t result, std::string_view operation) {
  if (result >= 0) {
    return {};
  }
  const bool is_refused = result == -EPERM || result == -EACCES || result == -ENOENT ||
                          result == -EINVAL || result == -EOPNOTSUPP;
  return make_error(is_refused ? ErrorCode::kPermissionDenied : ErrorCode::kSystem, "cannot {}: {}",
                    operation, std::generic_category().message(static_cast<int>(-result)));
}

Result<std::shared_ptr<CephClient>> CephClient::connect(const cluster_pb::DatastoreSpec& spec,
                                                        Options options) {
  auto client = std::make_shared<CephClient>();
  client->pool_name_ = spec.pool();
  QFENCE_RETURN_IF_ERROR(
      check_ceph_result(::rados_create(&client->cluster_, spec.user().c_str()), "load librados"));
  options.insert({{"client_mount_timeout", "5"},
                  {"rados_mon_op_timeout", "10"},
                  {"rados_osd_op_timeout", "10"},
                  {"ms_async_op_threads", "1"},
                  {"log_file", ""},
                  {"admin_socket", ""},
                  {"log_to_stderr", "false"},
                  {"err_to_stderr", "false"}});
  if (!spec.monitors().empty()) {
    options["mon_host"] = fmt::to_string(fmt::join(spec.monitors(), ","));
  }
  if (!spec.keyring().empty()) {
    options["keyring"] = spec.keyring();
  }
  // With the default, "cephx, none", a missing or wrong key looks like an outage: a timeout.
  ::rados_conf_set(client->cluster_, "auth_client_required", "cephx");
  ::rados_conf_read_file(client->cluster_, nullptr);  // A host may have no ceph.conf.
  for (const auto& [name, value] : options) {
    QFENCE_RETURN_IF_ERROR(check_ceph_result(
        ::rados_conf_set(client->cluster_, name.c_str(), value.c_str()), "set " + name));
  }
  QFENCE_RETURN_IF_ERROR(check_ceph_result(
      ::rados_connect(client->cluster_),
      fmt::format("connect to Ceph as client.{0} with the keyring {1}", spec.user(),
                  spec.keyring().empty() ? "/etc/ceph/ceph.client." + spec.user() + ".keyring"
                                         : spec.keyring())));
  return client;
}

CephClient::~CephClient() {
  if (cluster_ != nullptr) {
    ::rados_shutdown(cluster_);
  }
}

Result<CephClient::Pool> CephClient::open_pool(const std::string& namespace_name) const {
  rados_ioctx_t pool = nullptr;
  QFENCE_RETURN_IF_ERROR(check_ceph_result(
      ::rados_ioctx_create(cluster_, pool_name_.c_str(), &pool), "open pool " + pool_name_));
  ::rados_ioctx_set_namespace(pool, namespace_name.c_str());
  return Pool(pool, ::rados_ioctx_destroy);
}

Result<std::string> CephClient::get_address() const {
  char* text = nullptr;
  QFENCE_RETURN_IF_ERROR(check_ceph_result(::rados_getaddrs(cluster_, &text), "get own address"));
  const std::unique_ptr<char, decltype(&std::free)> owner(text, std::free);
  return text;
}

Result<std::string> CephClient::run_monitor_command(const std::string& command) const {
  const char* argument = command.c_str();
  char* output = nullptr;
  std::size_t output_size = 0;
  const int result =
      ::rados_mon_command(cluster_, &argument, 1, "", 0, &output, &output_size, nullptr, nullptr);
  const std::unique_ptr<char, decltype(&::rados_buffer_free)> owner(output, ::rados_buffer_free);
  return check_ceph_result(result, "run `osd blocklist`").map([&] {
    return std::string(std::string_view(output, output_size));
  });
}

Status CephClient::blocklist_clients(const std::vector<std::string>& clients,
                                     std::chrono::seconds duration) const {
  for (std::size_t first = 0; first < clients.size(); first += kMaxConcurrentCommands) {
    std::vector<std::future<Status>> results;
    for (std::size_t index = first;
         index < std::min(clients.size(), first + kMaxConcurrentCommands); ++index) {
      const nlohmann::json command{{"prefix", "osd blocklist"},
                                   {"blocklistop", "add"},
                                   {"addr", clients[index]},
                                   {"expire", static_cast<double>(duration.count())}};
      results.push_back(run_async("blocklist", [this, text = command.dump()] {
        return run_monitor_command(text).map([](const std::string& /*output*/) {});
      }));
    }
    for (std::future<Status>& result : results) {
      QFENCE_RETURN_IF_ERROR(result.get());
    }
  }
  // An entry keeps the expiry of its first addition, although the reply shows the new one. librbd
  // adds an entry of one hour when it breaks a lock.
  const Result<std::string> listing = run_monitor_command(R"({"prefix": "osd blocklist ls"})");
  QFENCE_RETURN_IF_ERROR(listing);
  std::map<std::string, std::time_t> expiry_times = parse_expiry_times(*listing);
  for (const std::string& client : clients) {
    if (expiry_times[client] < std::time(nullptr) + duration.count() / 2) {
      return make_error(
          ErrorCode::kConflict, "the blocklist entry of client {} {}", client,
          expiry_times[client] == 0 ? "is missing" : "expires early, and Ceph cannot extend it");
    }
  }
  return {};
}

Status CephClient::fetch_latest_map() const {
  return check_ceph_result(::rados_wait_for_latest_osdmap(cluster_), "fetch the OSD map");
}

}  // namespace qfence
