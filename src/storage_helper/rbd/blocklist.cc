#include "storage_helper/rbd/blocklist.h"

#include <cstring>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/os/clock.h"
#include "base/os/threads.h"

namespace qfence {
namespace {

// librados has no asynchronous monitor command, so each needs a thread.
constexpr std::size_t kMaxConcurrentCommands = 2048;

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

Status Blocklist::add_clients(const CephClient& client, const std::vector<std::string>& addresses) {
  const MonotonicTime begin_time = read_monotonic_time();
  QFENCE_RETURN_IF_ERROR(send_commands(client, addresses));
  const MonotonicTime commit_time = read_monotonic_time();
  const std::lock_guard lock(mutex_);
  // A listing from before this call could show an entry that an operator has since removed.
  if (listing_time_ < begin_time || (listing_time_ < commit_time && !check_listing(addresses))) {
    listing_time_ = read_monotonic_time();
    expiry_times_ =
        client.run_monitor_command(R"({"prefix": "osd blocklist ls"})", "osd blocklist ls")
            .map(parse_expiry_times);
  }
  return check_listing(addresses);
}

Status Blocklist::send_commands(const CephClient& client,
                                const std::vector<std::string>& addresses) const {
  for (auto address = addresses.begin(); address != addresses.end();) {
    std::vector<std::future<Status>> results;
    for (; address != addresses.end() && results.size() < kMaxConcurrentCommands; ++address) {
      const nlohmann::json command{{"prefix", "osd blocklist"},
                                   {"blocklistop", "add"},
                                   {"addr", *address},
                                   {"expire", static_cast<double>(duration_.count())}};
      results.push_back(run_async("blocklist", [&client, text = command.dump()] {
        return client.run_monitor_command(text, "osd blocklist").map([](const std::string&) {});
      }));
    }
    for (std::future<Status>& result : results) {
      QFENCE_RETURN_IF_ERROR(result.get());
    }
  }
  return {};
}

// An entry keeps the expiry of its first addition, although the reply shows the new one. librbd
// adds an entry of one hour when it breaks a lock.
Status Blocklist::check_listing(const std::vector<std::string>& addresses) const {
  QFENCE_RETURN_IF_ERROR(expiry_times_);
  for (const std::string& address : addresses) {
    const auto entry = expiry_times_->find(address);
    const bool is_missing = entry == expiry_times_->end();
    if (is_missing || entry->second < std::time(nullptr) + duration_.count() / 2) {
      return make_error(ErrorCode::kConflict, "the blocklist entry of client {} {}", address,
                        is_missing ? "is missing" : "expires early, and Ceph cannot extend it");
    }
  }
  return {};
}

}  // namespace qfence
