#pragma once

#include <rados/librados.h>

#include <map>
#include <memory>
#include <string>

#include "base/result.h"
#include "core/state/datastore.pb.h"

namespace qfence {

// Converts the negative errno of a librados or librbd call.
Status check_ceph_result(std::int64_t result, std::string_view operation);

// One client instance of a Ceph cluster. Each operation has a timeout. Thread-safe.
class CephClient {
 public:
  using Pool = std::unique_ptr<void, decltype(&::rados_ioctx_destroy)>;
  using Options = std::map<std::string, std::string>;

  // `options` override Ceph's configuration and this class's timeouts.
  static Result<std::shared_ptr<CephClient>> connect(const cluster_pb::DatastoreSpec& spec,
                                                     Options options = {});
  CephClient() = default;
  CephClient(const CephClient&) = delete;
  ~CephClient();

  Result<Pool> open_pool(const std::string& namespace_name = {}) const;
  // This instance, as "IP:0/NONCE".
  Result<std::string> get_address() const;
  // Returns 0 if Ceph has no such option.
  std::uint32_t get_integer_option(const char* name) const;
  // `command` is JSON, and `name` is for error messages. Returns the output.
  Result<std::string> run_monitor_command(const std::string& command, std::string_view name) const;
  // Makes later operations carry a map that has the blocklist's entries, which the OSD then fetches
  // first.
  Status fetch_latest_map() const;

 private:
  rados_t cluster_ = nullptr;
  std::string pool_name_;
};

}  // namespace qfence
