#include "blockd/disk_handle.h"

#include "blockd/ownership.h"
#include "formats/nbd/protocol.h"

namespace qfence::blockd {

DiskHandle::~DiskHandle() {
  if (image_) {
    log_.append_row("close", name_, true);
  }
}

Result<std::uint64_t> DiskHandle::query_export(const nbd::ExportName& name) {
  QFENCE_RETURN_IF_ERROR(admit_client(name));
  return store_.get_image_size(name.disk);
}

void DiskHandle::open_export(const nbd::ExportName& name, OpenCompletion completion) {
  name_ = name;
  const Status status = attach_disk();
  // A client that searches the shards for its image is no rejected writer.
  if (status || status.error().code != ErrorCode::kNotFound) {
    log_.append_row("open", name_, status.has_value());
  }
  if (!status) {
    completion(tl::unexpected(status.error()));
    return;
  }
  if (!name_.is_standby) {
    raise_epoch_if_newer();
  }
  store_.await_durable_owner(*disk_, bind_to_lifetime([this, completion = std::move(completion)] {
    completion(image_->get_size());
  }));
}

// The claim is stored as the owner of a disk that has no image.
void DiskHandle::claim_service(std::uint64_t epoch, Callback completion) {
  const nbd::ExportName owner{"qfence:claim", epoch, "cluster"};
  Disk& disk = store_.get_or_add_disk(owner.disk);
  if (nbd::get_generation(epoch) > nbd::get_generation(disk.owner.epoch) &&
      epoch > disk.owner.epoch) {
    store_.set_owner(disk, owner);
  }
  store_.await_durable_owner(disk, bind_to_lifetime(std::move(completion)));
}

void DiskHandle::exchange_label(const std::string& disk, const std::string& label,
                                LabelCompletion completion) {
  store_.exchange_label(disk, label, bind_to_lifetime(std::move(completion)));
}

void DiskHandle::execute_slot_request(const nbd::SlotRequest& request, SlotCompletion completion) {
  store_.get_slots().execute_request(request, bind_to_lifetime(std::move(completion)));
}

void DiskHandle::read_range(std::uint64_t offset, std::uint32_t length, ReadCompletion completion) {
  const auto data = std::make_shared<std::string>(length, '\0');
  if (image_->read_cached_range(offset, *data)) {
    completion(nbd::kSuccess, *data);
    return;
  }
  store_.submit_read(
      [image = image_, offset, data] { return image->read_range(offset, *data); },
      bind_to_lifetime([data, completion = std::move(completion)](const Status& status) {
        completion(status ? nbd::kSuccess : nbd::kErrorIo, *data);
      }));
}

// Invariant: data of an epoch is stored only after that epoch is durable. Otherwise a crash of this
// service could readmit the previous owner to a disk that its successor has changed.
void DiskHandle::write_range(std::uint64_t offset, std::string_view data, IoCompletion completion) {
  raise_epoch_if_newer();
  if (name_.epoch <= disk_->durable_epoch) {
    completion(apply_write(offset, data));
    return;
  }
  auto finish_write = [this, offset, data = std::string(data), completion = std::move(completion)] {
    completion(apply_write(offset, data));
  };
  store_.await_durable_owner(*disk_, bind_to_lifetime(std::move(finish_write)));
}

void DiskHandle::flush_data(IoCompletion completion) {
  if (image_->is_replaced()) {
    completion(nbd::kErrorIo);
    return;
  }
  store_.flush_disk(*disk_, bind_to_lifetime([this, completion = std::move(completion)] {
    completion(disk_->has_flush_failed || image_->is_replaced() ? nbd::kErrorIo : nbd::kSuccess);
  }));
}

Result<Disk*> DiskHandle::admit_client(const nbd::ExportName& name) {
  if (!name.is_read_only && store_.is_superseded(name.epoch)) {
    return make_error(ErrorCode::kConflict,
                      "epoch={} is stale: a restored cluster has claimed this block service",
                      name.epoch);
  }
  if (name.must_exist && !store_.has_image(name.disk)) {
    return make_error(ErrorCode::kNotFound, "{}", nbd::describe_missing_image(name.disk));
  }
  Result<Disk*> disk = store_.get_disk(name.disk);
  if (!disk || mode_ == Mode::kAudit || name.is_read_only) {
    return disk;
  }
  const nbd::ExportName& owner = (*disk)->owner;
  const Claim claim = classify_claim(owner, name);
  if (claim == Claim::kOwner || claim == Claim::kNewerEpoch) {
    return disk;
  }
  return make_error(ErrorCode::kConflict,
                    "epoch={} is {}: disk {} is owned by epoch={} host={} instance={}", name.epoch,
                    claim == Claim::kStaleEpoch ? "stale" : "already used", name.disk, owner.epoch,
                    owner.host, get_instance(owner));
}

Status DiskHandle::attach_disk() {
  const Result<Disk*> disk = admit_client(name_);
  QFENCE_RETURN_IF_ERROR(disk);
  const auto image = store_.open_image(**disk);
  QFENCE_RETURN_IF_ERROR(image);
  disk_ = *disk;
  image_ = *image;
  return {};
}

void DiskHandle::raise_epoch_if_newer() {
  if (!name_.is_read_only && name_.epoch > disk_->owner.epoch) {
    store_.set_owner(*disk_, name_);
  }
}

// The check and the write run on the thread that changes owners, so no open can come between them.
std::uint32_t DiskHandle::apply_write(std::uint64_t offset, std::string_view data) {
  const bool is_permitted =
      !name_.is_read_only && !store_.is_superseded(name_.epoch) &&
      (mode_ == Mode::kAudit || classify_claim(disk_->owner, name_) == Claim::kOwner);
  const std::uint32_t error =
      is_permitted ? image_->write_range(offset, data) : nbd::kErrorPermission;
  log_.append_row("write", name_, error == nbd::kSuccess, offset, data);
  return error;
}

}  // namespace qfence::blockd
