#include "blockd/writer_log.h"

#include <fcntl.h>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "blockd/ownership.h"
#include "formats/nbd/protocol.h"

namespace qfence::blockd {

Status WriterLog::open_file(const std::filesystem::path& path, std::uint64_t max_bytes) {
  constexpr std::string_view kHeader =
      "time_ns,op,disk,host,instance,epoch,result,standby,offset,length,marker\n";
  file_.reset(::open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!file_.is_open()) {
    return make_errno_error("open " + path.string());
  }
  path_ = path;
  max_bytes_ = is_regular_file(std::filesystem::symlink_status(path)) ? max_bytes : 0;
  off_t size = ::lseek(file_.get(), 0, SEEK_END);
  if (size <= 0) {
    return write_all(file_.get(), kHeader);
  }
  std::string header(kHeader.size(), '\0');
  if (::pread(file_.get(), header.data(), header.size(), 0) < 0 || header != kHeader) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} exists and is not a writer log; specify another --log", path.string());
  }
  for (char byte = 0; ::pread(file_.get(), &byte, 1, size - 1) == 1 && byte != '\n';) {
    --size;
  }
  if (::ftruncate(file_.get(), size) != 0) {
    return make_errno_error("truncate " + path.string());
  }
  return {};
}

void WriterLog::append_row(std::string_view operation, const nbd::ExportName& client,
                           bool is_accepted, std::uint64_t offset, std::string_view data) {
  if (client.is_read_only) {
    return;
  }
  const std::size_t length = data.size();
  const auto marker = length < sizeof(std::uint64_t) ? 0 : nbd::take_integer<std::uint64_t>(data);
  fmt::format_to(std::back_inserter(buffer_), "{},{},{},{},{},{},{},{:d},{},{},{}\n",
                 read_clock(CLOCK_MONOTONIC).count(), operation, client.disk, client.host,
                 get_instance(client), client.epoch, is_accepted ? "accepted" : "rejected",
                 client.is_standby, offset, length, marker);
}

Status WriterLog::flush_rows() {
  if (!buffer_.empty() && max_bytes_ != 0 &&
      std::cmp_greater_equal(::lseek(file_.get(), 0, SEEK_END), max_bytes_)) {
    QFENCE_RETURN_IF_ERROR(rotate_file());
  }
  if (!write_all(file_.get(), buffer_)) {
    return make_errno_error("append to the writer log");
  }
  buffer_.clear();
  return {};
}

Status WriterLog::rotate_file() {
  if (::rename(path_.c_str(), (path_.string() + ".1").c_str()) != 0 && errno != ENOENT) {
    return make_errno_error("rotate " + path_.string());
  }
  return open_file(path_, max_bytes_);
}

}  // namespace qfence::blockd
