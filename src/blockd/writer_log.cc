#include "blockd/writer_log.h"

#include <fcntl.h>

#include "blockd/ownership.h"
#include "nbd/protocol.h"
#include "system/clock.h"
#include "system/files.h"

namespace qfence::blockd {

Status WriterLog::open_file(const std::filesystem::path& path) {
  constexpr std::string_view kHeader =
      "time_ns,op,disk,host,instance,epoch,result,standby,offset,length,marker\n";
  file_.reset(::open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!file_.is_open()) {
    return make_errno_error("open " + path.string());
  }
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
  const std::size_t length = data.size();
  const auto marker = length < sizeof(std::uint64_t) ? 0 : nbd::take_integer<std::uint64_t>(data);
  fmt::format_to(std::back_inserter(buffer_), "{},{},{},{},{},{},{},{:d},{},{},{}\n",
                 read_clock(CLOCK_MONOTONIC).count(), operation, client.disk, client.host,
                 get_instance(client), client.epoch, is_accepted ? "accepted" : "rejected",
                 client.is_standby, offset, length, marker);
}

Status WriterLog::flush_rows() {
  if (!write_all(file_.get(), buffer_)) {
    return make_errno_error("append to the writer log");
  }
  buffer_.clear();
  return {};
}

}  // namespace qfence::blockd
