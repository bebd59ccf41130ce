#pragma once

// The durable owner of each disk: a RecordFile whose records are export names.

#include "blockd/record_file.h"
#include "formats/nbd/export_name.h"

namespace qfence::blockd {

constexpr std::size_t kMaxDiskCount = kMaxRecordCount;

// Owners by record index.
using OwnerRecords = std::map<std::size_t, nbd::ExportName>;

// Fails with kCorruptData if any record is damaged: forgetting an epoch would admit a stale writer.
Result<OwnerRecords> decode_epoch_file(std::string_view content);

class EpochFile {
 public:
  EpochFile();

  // Creates the file if it is absent, and returns its content.
  Result<OwnerRecords> open_file(const std::filesystem::path& path);
  // Blocks until `owners` are durable.
  Status store_owners(const OwnerRecords& owners);
  // Fails if the path of open_file names another file by now, or none.
  Status check_path() const { return file_.check_path(); }

 private:
  RecordFile file_;
};

}  // namespace qfence::blockd
