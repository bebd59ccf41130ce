#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

#include "base/result.h"
#include "nbd/export_name.h"

namespace qfence::blockd {

// The storage behind one NBD session. At most one operation is in progress. A completion may run
// before its operation returns, and never runs after the backend is destroyed.
class ExportBackend {
 public:
  using OpenCompletion = std::function<void(const Result<std::uint64_t>& export_size)>;
  using IoCompletion = std::function<void(std::uint32_t nbd_error)>;

  virtual ~ExportBackend() = default;

  // Returns what open_export would, and changes nothing.
  virtual Result<std::uint64_t> query_export(const nbd::ExportName& name) = 0;
  virtual void open_export(const nbd::ExportName& name, OpenCompletion completion) = 0;

  // Preconditions: an open has succeeded, and the range lies within the export.
  virtual std::uint32_t read_range(std::uint64_t offset, std::span<char> buffer) = 0;
  // `data` is valid only during the call.
  virtual void write_range(std::uint64_t offset, std::string_view data,
                           IoCompletion completion) = 0;
  virtual void flush_data(IoCompletion completion) = 0;
};

}  // namespace qfence::blockd
