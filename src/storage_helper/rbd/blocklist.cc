#include "storage_helper/rbd/blocklist.h"

#include <cstring>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/os/threads.h"

namespace qfence {
namespace {

// A batch closes once no call has joined it for an interval, or after the last interval.
constexpr Duration kBatchInterval = 10ms;
constexpr int kMaxBatchIntervalCount = 10;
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
  const std::shared_ptr<Batch> batch = join_batch(client, addresses);
  const Result<Outcome>& outcome = std::shared_future(batch->outcome).get();
  QFENCE_RETURN_IF_ERROR(outcome);
  for (const std::string& address : addresses) {
    if (const auto error = outcome->errors.find(address); error != outcome->errors.end()) {
      return tl::unexpected(error->second);
    }
    // An entry keeps the expiry of its first addition, although the reply shows the new one. librbd
    // adds an entry of one hour when it breaks a lock.
    const auto entry = outcome->expiry_times.find(address);
    const bool is_missing = entry == outcome->expiry_times.end();
    if (is_missing || entry->second < std::time(nullptr) + duration_.count() / 2) {
      return make_error(ErrorCode::kConflict, "the blocklist entry of client {} {}", address,
                        is_missing ? "is missing" : "expires early, and Ceph cannot extend it");
    }
  }
  return {};
}

// The call that opens a batch also executes it.
std::shared_ptr<Blocklist::Batch> Blocklist::join_batch(const CephClient& client,
                                                        const std::vector<std::string>& addresses) {
  std::unique_lock lock(mutex_);
  const bool is_first = !open_batch_;
  std::shared_ptr<Batch> batch = is_first ? open_batch_ = std::make_shared<Batch>() : open_batch_;
  batch->addresses.insert(addresses.begin(), addresses.end());
  if (!is_first) {
    return batch;
  }
  std::size_t previous_count = 0;
  for (int index = 0; index < kMaxBatchIntervalCount && batch->addresses.size() > previous_count;
       ++index) {
    previous_count = batch->addresses.size();
    lock.unlock();
    std::this_thread::sleep_for(kBatchInterval);
    lock.lock();
  }
  open_batch_.reset();
  lock.unlock();
  batch->promise.set_value(send_commands(client, batch->addresses));
  return batch;
}

Result<Blocklist::Outcome> Blocklist::send_commands(const CephClient& client,
                                                    const std::set<std::string>& addresses) const {
  Outcome outcome;
  for (auto address = addresses.begin(); address != addresses.end();) {
    // The first command starts the monitor's timer, so all threads exist before it is sent.
    std::promise<void> start;
    const std::shared_future<void> has_started = start.get_future();
    std::map<std::string, std::future<Status>> results;
    for (; address != addresses.end() && results.size() < kMaxConcurrentCommands; ++address) {
      const nlohmann::json command{{"prefix", "osd blocklist"},
                                   {"blocklistop", "add"},
                                   {"addr", *address},
                                   {"expire", static_cast<double>(duration_.count())}};
      results[*address] = run_async("blocklist", [&client, has_started, text = command.dump()] {
        has_started.wait();
        return client.run_monitor_command(text, "osd blocklist").map([](const std::string&) {});
      });
    }
    start.set_value();
    for (auto& [name, result] : results) {
      if (const Status status = result.get(); !status) {
        outcome.errors.emplace(name, status.error());
      }
    }
  }
  if (!addresses.empty() && outcome.errors.size() == addresses.size()) {
    return outcome;
  }
  return client.run_monitor_command(R"({"prefix": "osd blocklist ls"})", "osd blocklist ls")
      .map([&](const std::string& listing) {
        outcome.expiry_times = parse_expiry_times(listing);
        return std::move(outcome);
      });
}

}  // namespace qfence
