#pragma once

// A durable array of 512-byte records, each a line of text padded with spaces. Record 0 names the
// format; each other record is "CRC32 TEXT" or all zero bytes.
//
// A record is overwritten in place, which relies on atomic sector writes. The file grows in
// zero-filled steps, so fdatasync rarely changes metadata and need not wait for the file system's
// journal, behind the data of other files.

#include <cstddef>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>

#include "base/os/file_descriptor.h"
#include "base/result.h"

namespace qfence::blockd {

constexpr std::size_t kMaxRecordCount = 1'000'000;

// Texts without spaces, by record index, which starts at 1.
using Records = std::map<std::size_t, std::string>;

// Fails with kCorruptData if any record is damaged.
Result<Records> decode_records(std::string_view format_name, std::string_view content);
tl::unexpected<Error> make_corrupt_record_error(std::size_t record_index);

class RecordFile {
 public:
  explicit RecordFile(std::string_view format_name) : format_name_(format_name) {}

  // Creates the file if it is absent, and returns its content for decode_records.
  Result<std::string> open_file(const std::filesystem::path& path);
  // Blocks until `records` are durable. Without any, it writes record 0 again.
  Status store_records(const Records& records);
  // Fails if the path of open_file names another file by now, or none.
  Status check_path() const;

 private:
  Status write_at_record(std::size_t record_index, std::string_view bytes);

  std::string format_name_;
  std::filesystem::path path_;
  FileDescriptor file_;
  std::size_t record_count_ = 0;
};

}  // namespace qfence::blockd
