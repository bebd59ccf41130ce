#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "base/result.h"
#include "formats/nbd/export_name.h"
#include "formats/nbd/slot_option.h"

namespace qfence::blockd {

// The storage behind one NBD session. At most one operation is in progress. A completion may run
// before its operation returns, and never runs after the backend is destroyed.
class ExportBackend {
 public:
  using OpenCompletion = std::function<void(const Result<std::uint64_t>& export_size)>;
  using IoCompletion = std::function<void(std::uint32_t nbd_error)>;
  // `data` is valid only during the call, and only without an error.
  using ReadCompletion = std::function<void(std::uint32_t nbd_error, std::string_view data)>;
  using SlotCompletion = std::function<void(const Result<SlotValues>&)>;

  using LabelCompletion = std::function<void(const Result<std::string>& previous_label)>;

  virtual ~ExportBackend() = default;

  // Returns what open_export would, and changes nothing.
  virtual Result<std::uint64_t> query_export(const nbd::ExportName& name) = 0;
  virtual void open_export(const nbd::ExportName& name, OpenCompletion completion) = 0;
  virtual bool has_image(const std::string& disk) const = 0;
  // Stores `label` durably, unless it is empty.
  virtual void exchange_label(const std::string& disk, const std::string& label,
                              LabelCompletion completion) = 0;
  // Refuses the generations before that of `epoch` from now on. Completes once that is durable.
  virtual void claim_service(std::uint64_t epoch, std::function<void()> completion) = 0;
  virtual void execute_slot_request(const nbd::SlotRequest& request, SlotCompletion completion) = 0;

  // Preconditions: an open has succeeded, and the range lies within the export.
  virtual void read_range(std::uint64_t offset, std::uint32_t length,
                          ReadCompletion completion) = 0;
  // `data` is valid only during the call.
  virtual void write_range(std::uint64_t offset, std::string_view data,
                           IoCompletion completion) = 0;
  virtual void flush_data(IoCompletion completion) = 0;
};

}  // namespace qfence::blockd
