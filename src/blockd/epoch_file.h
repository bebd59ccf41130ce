#pragma once

// The durable owner of each disk. The file is an array of 512-byte slots, each a line of text
// padded with spaces. Slot 0 names the format; each other slot is "CRC32 EXPORT_NAME" or all zero
// bytes.
//
// A slot is overwritten in place, which relies on atomic sector writes. The file grows in
// zero-filled steps, so fdatasync rarely changes metadata and need not wait for the file system's
// journal, behind the data of other files.

#include <cstddef>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>

#include "base/os/file_descriptor.h"
#include "base/result.h"
#include "formats/nbd/export_name.h"

namespace qfence::blockd {

constexpr std::size_t kMaxDiskCount = 1'000'000;

// Owners by slot index, which starts at 1.
using OwnerSlots = std::map<std::size_t, nbd::ExportName>;

// Fails with kCorruptData if any slot is damaged: forgetting an epoch would admit a stale writer.
Result<OwnerSlots> decode_epoch_file(std::string_view content);

class EpochFile {
 public:
  // Creates the file if it is absent, and returns its content.
  Result<OwnerSlots> open_file(const std::filesystem::path& path);
  // Blocks until `owners` are durable.
  Status store_owners(const OwnerSlots& owners);
  // Fails if the path of open_file names another file by now, or none.
  Status check_path() const;

 private:
  Status write_at_slot(std::size_t slot_index, std::string_view bytes);

  std::filesystem::path path_;
  FileDescriptor file_;
  std::size_t slot_count_ = 0;
};

}  // namespace qfence::blockd
