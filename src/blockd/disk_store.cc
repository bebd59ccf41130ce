#include "blockd/disk_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/check.h"
#include "base/os/files.h"
#include "formats/nbd/protocol.h"

namespace qfence::blockd {

DiskStore::DiskStore(std::filesystem::path directory, std::uint64_t default_disk_size)
    : directory_(std::move(directory)), default_disk_size_(default_disk_size) {}

Status DiskStore::open_directory() {
  const std::filesystem::path image_path = std::filesystem::absolute(directory_ / "disks");
  QFENCE_RETURN_IF_ERROR(create_durable_directory(image_path));
  image_directory_.reset(::open(image_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!image_directory_.is_open()) {
    return make_errno_error("open " + image_path.string());
  }
  if (::flock(image_directory_.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kConflict, "{} is in use by another qfence-blockd",
                      directory_.string());
  }
  const Result<OwnerRecords> owners = epoch_file_.open_file(directory_ / "epochs");
  QFENCE_RETURN_IF_ERROR(owners);
  for (const auto& [record_index, owner] : *owners) {
    disks_[owner.disk] = {
        .owner = owner, .durable_epoch = owner.epoch, .record_index = record_index};
    last_record_index_ = record_index;
    generation_ = std::max(generation_, nbd::get_generation(owner.epoch));
  }
  return {};
}

Result<Disk*> DiskStore::get_disk(const std::string& name) {
  if (disks_.size() >= kMaxDiskCount && !disks_.contains(name)) {
    return make_error(ErrorCode::kTooLarge, "the limit of {} disks is reached", kMaxDiskCount);
  }
  return &get_or_add_disk(name);
}

Disk& DiskStore::get_or_add_disk(const std::string& name) {
  return disks_.try_emplace(name, Disk{.owner = {.disk = name}}).first->second;
}

bool DiskStore::has_image(const std::string& name) const {
  return ::access(get_image_path(name).c_str(), F_OK) == 0 || errno != ENOENT;
}

void DiskStore::exchange_label(const std::string& name, const std::string& label,
                               std::function<void(const Result<std::string>&)> completion) {
  const auto previous = std::make_shared<std::string>();
  const auto exchange_file = [path = directory_ / "labels" / name, label, previous]() -> Status {
    if (::access(path.c_str(), F_OK) == 0 || errno != ENOENT) {
      Result<std::string> content = read_file(path, nbd::kMaxLabelOptionBytes);
      QFENCE_RETURN_IF_ERROR(content);
      *previous = std::move(*content);
    }
    return label.empty() ? Status() : create_durable_directory(path.parent_path()).and_then([&] {
      return write_file_atomically(path, label);
    });
  };
  label_workers_.submit_job(exchange_file,
                            [previous, completion = std::move(completion)](const Status& status) {
                              completion(status.map([&] { return *previous; }));
                            });
}

std::uint64_t DiskStore::get_image_size(const std::string& name) const {
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(get_image_path(name), error);
  return error || size == 0 ? default_disk_size_ : size;
}

Result<std::shared_ptr<DiskImage>> DiskStore::open_image(Disk& disk) {
  QFENCE_RETURN_IF_ERROR(check_directory());
  if (std::shared_ptr<DiskImage> image = disk.image.lock(); image && !image->detect_replacement()) {
    return image;
  }
  auto image = DiskImage::open_image(get_image_path(disk.owner.disk), default_disk_size_);
  QFENCE_RETURN_IF_ERROR(check_directory());  // A mount can come between the two.
  disk.image = image.value_or(nullptr);
  disk.has_durable_name = false;
  return image;
}

void DiskStore::set_owner(Disk& disk, const nbd::ExportName& owner) {
  QFENCE_CHECK(owner.epoch > disk.owner.epoch, "disk {}: new epoch={} must exceed epoch={}",
               owner.disk, owner.epoch, disk.owner.epoch);
  if (disk.record_index == 0) {
    disk.record_index = ++last_record_index_;
  }
  disk.owner = owner;
  generation_ = std::max(generation_, nbd::get_generation(owner.epoch));
  uncommitted_owners_[disk.record_index] = owner;
  start_commit();
}

void DiskStore::await_durable_owner(const Disk& disk, Callback callback) {
  if (disk.durable_epoch == disk.owner.epoch) {
    callback();
    return;
  }
  commit_callbacks_.emplace_back([this, &disk, callback = std::move(callback)]() mutable {
    await_durable_owner(disk, std::move(callback));
  });
}

void DiskStore::flush_disk(Disk& disk, Callback callback) {
  disk.next_flush_callbacks.push_back(std::move(callback));
  start_flush(disk, disk.image.lock());
}

std::vector<int> DiskStore::get_descriptors() const {
  return {commit_worker_.get_descriptor(), flush_workers_.get_descriptor(),
          read_workers_.get_descriptor(), label_workers_.get_descriptor(), slots_.get_descriptor()};
}

Status DiskStore::run_completions() {
  commit_worker_.run_completions();
  flush_workers_.run_completions();
  read_workers_.run_completions();
  label_workers_.run_completions();
  slots_.run_completions();
  return commit_status_;
}

std::filesystem::path DiskStore::get_image_path(const std::string& name) const {
  return directory_ / "disks" / (name + ".img");
}

void DiskStore::start_commit() {
  if (is_committing_ || uncommitted_owners_.empty()) {
    return;
  }
  is_committing_ = true;
  const auto owners = std::make_shared<const OwnerRecords>(std::exchange(uncommitted_owners_, {}));
  const auto finish_commit = [this, owners](const Status& status) {
    if (!status) {
      commit_status_ = make_error(ErrorCode::kSystem, "{}: {}", (directory_ / "epochs").string(),
                                  status.error().message);
      return;
    }
    for (const auto& [record_index, owner] : *owners) {
      disks_.at(owner.disk).durable_epoch = owner.epoch;
    }
    is_committing_ = false;
    start_commit();
    for (const Callback& callback : std::exchange(commit_callbacks_, {})) {
      callback();
    }
  };
  commit_worker_.submit_job([this, owners] { return epoch_file_.store_owners(*owners); },
                            finish_commit);
}

// One flush runs per disk: of two concurrent fdatasync calls, only one would see an error.
void DiskStore::start_flush(Disk& disk, const std::shared_ptr<DiskImage>& image) {
  if (disk.is_flushing || disk.next_flush_callbacks.empty()) {
    return;
  }
  disk.is_flushing = true;
  const bool has_durable_name = std::exchange(disk.has_durable_name, true);
  const auto flush_image = [this, image, has_durable_name]() -> Status {
    if (!has_durable_name && ::fsync(image_directory_.get()) != 0) {
      return make_errno_error("synchronize the image directory");
    }
    const Status status = image->flush_data();
    image->detect_replacement();
    return status;
  };
  std::vector<Callback> callbacks = std::exchange(disk.next_flush_callbacks, {});
  flush_workers_.submit_job(flush_image, [this, &disk, image, callbacks](const Status& status) {
    if (!status) {
      fmt::print(stderr, "disk {}: {}\n", disk.owner.disk, status.error().message);
      disk.has_flush_failed = true;
    }
    disk.is_flushing = false;
    const std::shared_ptr<DiskImage> current_image = disk.image.lock();
    start_flush(disk, current_image ? current_image : image);
    for (const Callback& callback : callbacks) {
      callback();
    }
  });
}

}  // namespace qfence::blockd
