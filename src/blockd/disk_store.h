#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "blockd/disk_image.h"
#include "blockd/epoch_file.h"
#include "blockd/slot_table.h"
#include "blockd/worker_pool.h"
#include "formats/nbd/epoch_generation.h"

namespace qfence::blockd {

using Callback = std::function<void()>;

struct Disk {
  nbd::ExportName owner;            // Invariant: owner.epoch never decreases.
  std::uint64_t durable_epoch = 0;  // At most owner.epoch.
  std::size_t record_index = 0;     // In the epoch file; 0 until the disk has an owner.
  std::weak_ptr<DiskImage> image;
  bool has_durable_name = false;
  bool is_flushing = false;
  // Sticky: the kernel reports a failed write-back once, but the data stays lost.
  bool has_flush_failed = false;
  std::vector<Callback> next_flush_callbacks;
};

// The service's directory: images, their owners, and slots. Only the event loop's thread may call
// it. Owners, slots, labels, flushes and uncached reads have separate threads, so none queues
// behind another kind.
class DiskStore {
 public:
  DiskStore(std::filesystem::path directory, std::uint64_t default_disk_size);

  // Creates and locks the directory, and loads the owners.
  Status open_directory();
  // Fails if the loaded owners are no longer those of the directory; the service must then exit.
  Status check_directory() const { return epoch_file_.check_path(); }
  // open_directory does not open them.
  SlotTable& get_slots() { return slots_; }

  // The result stays valid for the store's lifetime.
  Result<Disk*> get_disk(const std::string& name);
  Disk& get_or_add_disk(const std::string& name);  // Ignores the limit on the number of disks.
  bool has_image(const std::string& name) const;   // True if that cannot be determined.
  // The label is the file labels/NAME. See ExportBackend::exchange_label().
  void exchange_label(const std::string& name, const std::string& label,
                      std::function<void(const Result<std::string>&)> completion);
  // Returns the size that open_image would report, and creates nothing.
  std::uint64_t get_image_size(const std::string& name) const;
  Result<std::shared_ptr<DiskImage>> open_image(Disk& disk);

  // Whether a disk has an owner from a later restore of the cluster than `epoch` belongs to.
  bool is_superseded(std::uint64_t epoch) const { return nbd::get_generation(epoch) < generation_; }
  // Takes effect at once, and is durable later. Precondition: owner.epoch > disk.owner.epoch.
  void set_owner(Disk& disk, const nbd::ExportName& owner);
  // Runs `callback`, possibly at once, when the disk's current owner is durable.
  void await_durable_owner(const Disk& disk, Callback callback);
  // Runs `callback` when all earlier writes are durable, disk.has_flush_failed is set, or the image
  // is replaced. Precondition: the image is open.
  void flush_disk(Disk& disk, Callback callback);
  // Runs `read` on another thread.
  void submit_read(std::function<Status()> read, std::function<void(const Status&)> completion) {
    read_workers_.submit_job(std::move(read), std::move(completion));
  }

  // Call run_completions when one of these is readable.
  std::vector<int> get_descriptors() const;
  // Runs due callbacks. Fails if an owner could not be stored; the service must then exit.
  Status run_completions();

 private:
  std::filesystem::path get_image_path(const std::string& name) const;
  void start_commit();
  void start_flush(Disk& disk, const std::shared_ptr<DiskImage>& image);

  std::filesystem::path directory_;
  std::uint64_t default_disk_size_;
  FileDescriptor image_directory_;
  EpochFile epoch_file_;
  SlotTable slots_;
  std::unordered_map<std::string, Disk> disks_;
  std::size_t last_record_index_ = 0;
  std::uint64_t generation_ = 0;  // The highest of any owner.

  // Group commit: owners set while one commit runs share the next one.
  OwnerRecords uncommitted_owners_;
  std::vector<Callback> commit_callbacks_;
  bool is_committing_ = false;
  Status commit_status_;

  WorkerPool commit_worker_{1};
  WorkerPool flush_workers_{4};
  WorkerPool read_workers_{4};
  WorkerPool label_workers_{4};
};

}  // namespace qfence::blockd
