#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <tuple>
#include <vector>

#include "base/time.h"
#include "blockd/record_file.h"
#include "blockd/worker_pool.h"
#include "formats/nbd/slot_option.h"

namespace qfence::blockd {

// The slots of one shard, in a RecordFile. Only the event loop's thread may call it. A failure of
// the file refuses all slot operations until a restart, and does not affect the disks.
class SlotTable {
 public:
  using Completion = std::function<void(const Result<SlotValues>&)>;

  SlotTable();

  // Precondition: the directory of `path` is locked.
  Status open_file(const std::filesystem::path& path);
  void refuse_operations(Error error) { status_ = tl::unexpected(std::move(error)); }

  // Takes effect at once. `completion` runs after a commit that began later, or at once with an
  // error.
  void execute_request(const nbd::SlotRequest& request, Completion completion);
  // Call it before each wait of the event loop. Returns when the next call is due.
  MonotonicTime start_due_commit(MonotonicTime now);

  // Call run_completions when it is readable.
  int get_descriptor() const { return commit_worker_.get_descriptor(); }
  void run_completions() { commit_worker_.run_completions(); }

 private:
  using Name = std::tuple<std::string, std::uint32_t, std::uint64_t>;  // Cluster, shard and host.
  struct Slot {
    std::uint64_t incarnation = 0;
    SlotValue value;
    std::size_t record_index = 0;
  };
  using Waiter = std::pair<Completion, SlotValues>;

  Status load_slots(std::string_view content);
  std::optional<SlotValue> apply_operation(const Name& name, const SlotOperation& operation);
  static std::string format_record(const Name& name, const Slot& slot);

  RecordFile file_;
  std::filesystem::path path_;
  Status status_;
  std::map<Name, Slot> slots_;
  std::size_t last_record_index_ = 0;

  // Group commit: all requests that arrive before a commit begins share it.
  Records uncommitted_records_;
  std::vector<Waiter> waiters_;
  bool has_urgent_waiter_ = false;
  bool is_committing_ = false;
  MonotonicTime next_probe_commit_time_;
  WorkerPool commit_worker_{1};
};

}  // namespace qfence::blockd
