#pragma once

#include <filesystem>
#include <span>

#include "base/os/file_descriptor.h"
#include "base/result.h"
#include "core/lease/grant_record.h"

namespace qfence {

// A GrantRecord in a file that is mapped into memory, normally on tmpfs. A write therefore makes no
// system call, and survives the death of the process. Not thread-safe.
class GrantRecordFile {
 public:
  // `owner` identifies the cluster and the host; a record of another owner or boot is ignored.
  // Precondition: this host's previous daemon has exited. Fails if `path` exists and is not
  // writable, because the next daemon could then trust an outdated record.
  static Result<std::unique_ptr<GrantRecordFile>> open_file(const std::filesystem::path& path,
                                                            const std::string& owner);
  ~GrantRecordFile();

  // Empty if the file is missing, damaged, or of another kGrantRecordVersion.
  GrantRecord read_record() const;
  // If the file cannot grow, it is left without a valid record, which is always safe.
  void write_record(const GrantRecord& record);

 private:
  GrantRecordFile(FileDescriptor file, std::string identity);
  bool map_file(std::size_t size);
  // Empty unless the section at `offset` belongs to the record with `record_checksum`.
  GrantTimes read_grant_times(std::size_t offset, std::uint64_t record_checksum) const;
  std::uint64_t compute_checksum(std::string_view content) const;

  FileDescriptor file_;
  std::string identity_;  // The format version, the kernel's boot id and the owner.
  std::span<char> mapping_;
};

}  // namespace qfence
