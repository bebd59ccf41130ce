#include "blockd/record_file.h"

#include <fcntl.h>
#include <zlib.h>

#include "base/os/files.h"
#include "blockd/file_identity.h"

namespace qfence::blockd {
namespace {

constexpr std::size_t kRecordBytes = 512;
constexpr std::size_t kGrowthRecordCount = 1024;
constexpr std::size_t kChecksumBytes = 9;

std::string pad_record(std::string_view text) {
  return fmt::format("{:{}}\n", text, kRecordBytes - 1);
}

std::string encode_record(std::string_view text) {
  const uLong checksum = ::crc32_z(0, reinterpret_cast<const Bytef*>(text.data()), text.size());
  return pad_record(fmt::format("{:08x} {}", checksum, text));
}

}  // namespace

Result<Records> decode_records(std::string_view format_name, std::string_view content) {
  if (!content.starts_with(pad_record(format_name)) || content.size() % kRecordBytes != 0) {
    return make_error(ErrorCode::kCorruptData, "the file is truncated or does not start with '{}'",
                      format_name);
  }
  Records records;
  for (std::size_t index = 1; index < content.size() / kRecordBytes; ++index) {
    const std::string_view record = content.substr(index * kRecordBytes, kRecordBytes);
    if (record.find_first_not_of('\0') == std::string_view::npos) {
      continue;
    }
    const std::string_view padded_text = record.substr(kChecksumBytes);
    const std::string_view text = padded_text.substr(0, padded_text.find(' '));
    if (encode_record(text) != record) {
      return make_corrupt_record_error(index);
    }
    records.emplace(index, text);
  }
  return records;
}

tl::unexpected<Error> make_corrupt_record_error(std::size_t record_index) {
  return make_error(ErrorCode::kCorruptData, "the record at offset {} is corrupt",
                    record_index * kRecordBytes);
}

Result<std::string> RecordFile::open_file(const std::filesystem::path& path) {
  if (::access(path.c_str(), F_OK) != 0 && errno == ENOENT) {
    QFENCE_RETURN_IF_ERROR(write_file_atomically(path, pad_record(format_name_)));
  }
  path_ = path;
  file_.reset(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  // A killed predecessor may have left records in the page cache, which now count as durable.
  if (!file_.is_open() || ::fdatasync(file_.get()) != 0) {
    return make_errno_error("open " + path.string());
  }
  const auto content = read_file(path, (kMaxRecordCount + kGrowthRecordCount) * kRecordBytes);
  record_count_ = content ? content->size() / kRecordBytes : 0;
  return content;
}

Status RecordFile::store_records(const Records& records) {
  if (records.empty()) {
    QFENCE_RETURN_IF_ERROR(write_at_record(0, pad_record(format_name_)));
  }
  for (const auto& [index, text] : records) {
    for (; record_count_ <= index; record_count_ += kGrowthRecordCount) {
      QFENCE_RETURN_IF_ERROR(
          write_at_record(record_count_, std::string(kGrowthRecordCount * kRecordBytes, '\0')));
    }
    QFENCE_RETURN_IF_ERROR(write_at_record(index, encode_record(text)));
  }
  if (::fdatasync(file_.get()) != 0) {
    return make_errno_error("synchronize");
  }
  return check_path();
}

Status RecordFile::check_path() const {
  if (!is_file_at_path(file_.get(), path_)) {
    return make_error(ErrorCode::kSystem, "{} was deleted, replaced or hidden by a mount",
                      path_.string());
  }
  return {};
}

Status RecordFile::write_at_record(std::size_t record_index, std::string_view bytes) {
  if (::lseek(file_.get(), static_cast<off_t>(record_index * kRecordBytes), SEEK_SET) < 0) {
    return make_errno_error("seek");
  }
  return write_all(file_.get(), bytes);
}

}  // namespace qfence::blockd
