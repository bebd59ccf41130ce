#pragma once

#include <memory>

#include "blockd/disk_store.h"
#include "blockd/export_backend.h"
#include "blockd/writer_log.h"

namespace qfence::blockd {

enum class Mode { kEnforce, kAudit };

// One client's access to a disk: applies the epoch rules and logs each decision.
class DiskHandle final : public ExportBackend {
 public:
  DiskHandle(DiskStore& store, WriterLog& log, Mode mode) : store_(store), log_(log), mode_(mode) {}
  DiskHandle(const DiskHandle&) = delete;
  DiskHandle& operator=(const DiskHandle&) = delete;
  // Logs the close.
  ~DiskHandle() override;

  Result<std::uint64_t> query_export(const nbd::ExportName& name) override;
  void open_export(const nbd::ExportName& name, OpenCompletion completion) override;
  bool has_image(const std::string& disk) const override { return store_.has_image(disk); }
  void exchange_label(const std::string& disk, const std::string& label,
                      LabelCompletion completion) override;
  void claim_service(std::uint64_t epoch, Callback completion) override;
  void execute_slot_request(const nbd::SlotRequest& request, SlotCompletion completion) override;
  void read_range(std::uint64_t offset, std::uint32_t length, ReadCompletion completion) override;
  void write_range(std::uint64_t offset, std::string_view data, IoCompletion completion) override;
  void flush_data(IoCompletion completion) override;

 private:
  Result<Disk*> admit_client(const nbd::ExportName& name);
  Status attach_disk();
  void raise_epoch_if_newer();
  std::uint32_t apply_write(std::uint64_t offset, std::string_view data);
  // The result does nothing once this handle is destroyed.
  auto bind_to_lifetime(auto callback) const {
    return [lifetime = std::weak_ptr(lifetime_),
            callback = std::move(callback)](const auto&... arguments) {
      if (!lifetime.expired()) {
        callback(arguments...);
      }
    };
  }

  DiskStore& store_;
  WriterLog& log_;
  Mode mode_;
  nbd::ExportName name_;
  Disk* disk_ = nullptr;
  std::shared_ptr<DiskImage> image_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace qfence::blockd
