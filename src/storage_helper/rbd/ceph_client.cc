#include "storage_helper/rbd/ceph_client.h"

#include <fmt/ranges.h>

#include <array>

#include "base/integer_parser.h"

namespace qfence {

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
                  // By default a client keeps a dead monitor for 30 to 40 s, and so would a fence.
                  {"mon_client_ping_interval", "2"},
                  {"mon_client_ping_timeout", "4"},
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

std::uint32_t CephClient::get_integer_option(const char* name) const {
  std::array<char, 32> text{};
  ::rados_conf_get(cluster_, name, text.data(), text.size());
  return parse_unsigned<std::uint32_t>(text.data()).value_or(0);
}

Result<std::string> CephClient::run_monitor_command(const std::string& command,
                                                    std::string_view name) const {
  const char* argument = command.c_str();
  char* output = nullptr;
  std::size_t output_size = 0;
  const int result =
      ::rados_mon_command(cluster_, &argument, 1, "", 0, &output, &output_size, nullptr, nullptr);
  const std::unique_ptr<char, decltype(&::rados_buffer_free)> owner(output, ::rados_buffer_free);
  return check_ceph_result(result, fmt::format("run `{}`", name)).map([&] {
    return std::string(std::string_view(output, output_size));
  });
}

Status CephClient::fetch_latest_map() const {
  return check_ceph_result(::rados_wait_for_latest_osdmap(cluster_), "fetch the OSD map");
}

}  // namespace qfence
