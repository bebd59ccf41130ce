#include "libvirt/disks/alias_checker.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "base/os/clock.h"
#include "base/os/file_request.h"
#include "base/os/files.h"
#include "base/os/threads.h"
#include "formats/domain_xml/device_history.h"
#include "formats/domain_xml/disk_elements.h"
#include "images/image_owner.h"
#include "images/pool_volumes.h"
#include "libvirt/launch/storage_prediction.h"

namespace qfence {
namespace {

// Shared with threads that may outlive their AliasChecker.
struct ResolutionQueue {
  std::mutex mutex;
  std::condition_variable progress;
  std::vector<ActiveDisk> waiting_disks;  // The last one is next.
  std::multiset<std::string> active_paths;
  std::vector<std::pair<ActiveDisk, StorageObject>> resolved_disks;

  void resolve_disks(const AliasChecker::PathResolver& resolve_path) {
    std::unique_lock lock(mutex);
    while (!waiting_disks.empty()) {
      const ActiveDisk foreign = std::move(waiting_disks.back());
      waiting_disks.pop_back();
      const auto position = active_paths.insert(foreign.disk.identity);
      lock.unlock();
      const std::optional<StorageObject> object = resolve_path(foreign.disk.identity);
      lock.lock();
      active_paths.erase(position);
      if (object) {
        resolved_disks.emplace_back(foreign, *object);
      }
    }
    progress.notify_all();
  }

  // The longer the prefix that a path shares with a blocked one, the likelier it blocks too.
  void defer_similar_paths() {
    std::ranges::sort(waiting_disks, std::greater(), [&](const ActiveDisk& foreign) {
      std::ptrdiff_t prefix_length = 0;
      for (const std::string& path : active_paths) {
        prefix_length = std::max(
            prefix_length, std::ranges::mismatch(path, foreign.disk.identity).in1 - path.begin());
      }
      return prefix_length;
    });
  }
};

// Until a daemon has had a current state since the boot, only the list for a start exists.
std::filesystem::path find_disk_list(const LibvirtDriverOptions& options) {
  const std::filesystem::path path = options.lock_directory.parent_path() / kCurrentDisksFileName;
  std::error_code error;
  return std::filesystem::exists(path, error) || error ? path : options.active_disks_path;
}

}  // namespace

AliasChecker::AliasChecker(std::vector<ActiveDisk> foreign_disks, PathResolver resolve_path,
                           Duration timeout)
    : resolve_path_(std::move(resolve_path)) {
  std::vector<ActiveDisk> files;
  for (ActiveDisk& foreign : foreign_disks) {
    if (!foreign.disk.identity.starts_with("/dev/")) {
      files.push_back(std::move(foreign));
    } else if (const auto object = resolve_path_(foreign.disk.identity)) {
      resolved_disks_.emplace_back(std::move(foreign), *object);
    }
  }
  resolve_with_timeout(files, timeout);
}

void AliasChecker::resolve_with_timeout(const std::vector<ActiveDisk>& foreign_disks,
                                        Duration timeout) {
  constexpr Duration kThreadInterval = 100ms;
  constexpr int kMaxThreadCount = 16;
  const auto queue = std::make_shared<ResolutionQueue>();
  queue->waiting_disks = foreign_disks;
  const auto is_complete = [&] {
    return queue->waiting_disks.empty() && queue->active_paths.empty();
  };
  const MonotonicTime deadline = read_monotonic_time() + timeout;
  std::unique_lock lock(queue->mutex);
  for (int thread_count = 0; !is_complete() && read_monotonic_time() < deadline;) {
    if (!queue->waiting_disks.empty() && thread_count < kMaxThreadCount) {
      ++thread_count;
      queue->defer_similar_paths();
      start_thread("path-resolver", [queue, resolve_path = resolve_path_] {
        queue->resolve_disks(resolve_path);
      }).detach();
    }
    queue->progress.wait_for(lock, kThreadInterval, is_complete);
  }
  for (const ActiveDisk& foreign : std::exchange(queue->waiting_disks, {})) {
    unanswered_vms_.insert(foreign.vm_name);
  }
  for (const ActiveDisk& foreign : foreign_disks) {
    if (queue->active_paths.contains(foreign.disk.identity)) {
      unanswered_vms_.insert(foreign.vm_name);
    }
  }
  resolved_disks_.insert(resolved_disks_.end(), queue->resolved_disks.begin(),
                         queue->resolved_disks.end());
}

Status AliasChecker::check_domain(const std::string& xml) const {
  const pugi::xml_document document = parse_xml(xml);
  for (const pugi::xml_node disk : list_disks(document)) {
    if (!is_writable(disk)) {
      continue;
    }
    const std::filesystem::path path = get_source_path(disk.child("source"));
    // Other VMs are compared with the normalized path.
    if (const auto object = resolve_path_(path);
        object &&
        !object->overlaps(resolve_path_(path.lexically_normal()).value_or(StorageObject()))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "disk {} has '..' after a symbolic link; use a path without '..'",
                        path.string());
    }
  }
  const std::vector<WritableDisk> images = list_disk_images(xml, "", false);
  // These get the timeout too, because their storage may have been retired.
  std::vector<ActiveDisk> obsolete_images;
  for (std::string& identity : list_obsolete_images(document)) {
    obsolete_images.push_back({.disk = {std::move(identity)}});
  }
  const AliasChecker obsolete_checker(std::move(obsolete_images), resolve_path_);
  for (const WritableDisk& image : images) {
    const std::string aliased = find_aliased_image(document, image.identity);
    const bool is_comparable =
        aliased.empty() ||
        std::ranges::any_of(obsolete_checker.resolved_disks_, [&](const auto& entry) {
          return entry.first.disk.identity == aliased;
        });
    if (image.is_written() && !(is_comparable && obsolete_checker.check_images({image}))) {
      return make_obsolete_image_error(image.identity);
    }
  }
  return check_images(images);
}

std::optional<StorageObject> AliasChecker::resolve_image(const WritableDisk& image) const {
  return image.is_resolvable() ? resolve_path_(image.identity) : std::nullopt;
}

Status AliasChecker::check_images(const std::vector<WritableDisk>& images) const {
  for (const WritableDisk& image : images) {
    if (!unanswered_vms_.empty() && image.is_path() && image.is_written() && !image.is_shareable) {
      if (const auto owner = read_image_owner(image.identity);
          owner && unanswered_vms_.contains(owner->vm_name)) {
        return make_error(ErrorCode::kSystem,
                          "VM {} last wrote {}, and one of its paths does not answer on this host; "
                          "if it no longer has that disk, delete {}",
                          owner->vm_name, image.identity,
                          get_owner_record_path(image.identity).string());
      }
    }
    const std::optional<StorageObject> object = resolve_image(image);
    for (const auto& [foreign, foreign_object] : resolved_disks_) {
      if (object && object->overlaps(foreign_object) && image.excludes(foreign.disk)) {
        return make_overlap_error(image, foreign);
      }
    }
  }
  return {};
}

AliasChecker::PathResolver make_image_resolver(const LibvirtDriverOptions& options) {
  struct LazyConnection {
    std::once_flag once;
    LibvirtConnection connection;
  };
  return [uri = options.uri, pid_directory = options.pid_directory,
          shared = std::make_shared<LazyConnection>()](const std::filesystem::path& path) {
    const std::string& identity = path.native();
    if (!WritableDisk{identity}.is_volume()) {
      return find_storage_object(path);
    }
    if (const std::string derived = derive_volume_path(pid_directory, identity); !derived.empty()) {
      return find_storage_object(derived);
    }
    std::call_once(shared->once,
                   [&] { shared->connection = open_connection(uri).value_or(nullptr); });
    return find_storage_object(find_volume_path(shared->connection, identity));
  };
}

Result<std::vector<ActiveDisk>> read_foreign_disks(const std::filesystem::path& path,
                                                   const std::string& vm_name) {
  constexpr std::size_t kMaxFileBytes = std::size_t{1} << 30;
  return (path.empty() ? Result<std::string>() : read_file(path, kMaxFileBytes))
      .and_then(decode_active_disks)
      .map([&](std::vector<ActiveDisk> disks) {
        std::erase_if(disks, [&](const ActiveDisk& disk) { return disk.vm_name == vm_name; });
        return disks;
      });
}

Status refresh_disk_list(const LibvirtDriverOptions& options) {
  constexpr Duration kDiskListTimeout = 15s;
  if (const std::filesystem::path path = find_disk_list(options);
      path != options.active_disks_path &&
      !submit_file_request(path.parent_path() / kListRequestDirectoryName, kDiskListTimeout)) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "a new disk cannot be compared with other VMs' disks until qfenced on its "
                      "host reaches the cluster");
  }
  return {};
}

Result<std::vector<ActiveDisk>> read_listed_disks(const LibvirtDriverOptions& options) {
  return read_foreign_disks(find_disk_list(options), options.name);
}

tl::unexpected<Error> make_overlap_error(const WritableDisk& image, const ActiveDisk& foreign) {
  return make_error(ErrorCode::kConflict,
                    "VM {} {} the same storage; use another disk: {} overlaps {}", foreign.vm_name,
                    foreign.disk.is_written() ? "writes" : "has a backing image on", image.identity,
                    foreign.disk.identity);
}

}  // namespace qfence
