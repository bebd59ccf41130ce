#include "daemon/link_resolver.h"

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>

#include "base/os/threads.h"

namespace qfence {
namespace {

// Shared with threads that may outlive the call.
struct LinkResolution {
  std::mutex mutex;
  std::condition_variable progress;
  std::size_t finished_group_count = 0;
  std::map<std::string, std::string> canonical_paths;

  void resolve_group(const std::vector<std::string>& paths) {
    for (const std::string& path : paths) {
      std::error_code error;
      if (const std::string resolved = std::filesystem::canonical(path, error);
          !error && resolved != path) {
        const std::lock_guard lock(mutex);
        canonical_paths.emplace(path, resolved);
      }
    }
    const std::lock_guard lock(mutex);
    ++finished_group_count;
    progress.notify_all();
  }
};

}  // namespace

std::map<std::string, std::string> resolve_links(std::vector<std::vector<std::string>> groups,
                                                 Duration timeout) {
  // Bounds the threads that a hung file system accumulates over many calls.
  constexpr int kMaxThreadCount = 64;
  static std::atomic<int> thread_count = 0;
  if (thread_count >= kMaxThreadCount) {
    return {};
  }
  const auto resolution = std::make_shared<LinkResolution>();
  for (std::vector<std::string>& group : groups) {
    ++thread_count;
    start_thread("link-resolver", [resolution, paths = std::move(group)] {
      resolution->resolve_group(paths);
      --thread_count;
    }).detach();
  }
  std::unique_lock lock(resolution->mutex);
  resolution->progress.wait_for(lock, timeout,
                                [&] { return resolution->finished_group_count == groups.size(); });
  return resolution->canonical_paths;
}

}  // namespace qfence
