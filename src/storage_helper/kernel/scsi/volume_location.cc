#include "storage_helper/kernel/scsi/volume_location.h"

#include <fcntl.h>
#include <linux/dm-ioctl.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>

#include <cstring>
#include <sstream>

#include "base/integer_parser.h"
#include "base/os/file_descriptor.h"
#include "base/os/files.h"

namespace qfence {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kSectorBytes = 512;

struct MapperSegment {
  std::string type;
  std::uint64_t size = 0;
  std::string parameters;
};

std::uint64_t read_sector_attribute(const fs::path& path) {
  return kSectorBytes * parse_unsigned(read_sysfs_attribute(path)).value_or(0);
}

Result<MapperSegment> read_first_segment(const fs::path& directory) {
  constexpr std::size_t kBufferBytes = 64 << 10;
  dm_ioctl header{.version = {DM_VERSION_MAJOR, 0, 0},
                  .data_size = kBufferBytes,
                  .data_start = sizeof(dm_ioctl),
                  .flags = DM_STATUS_TABLE_FLAG};
  read_sysfs_attribute(directory / "dm/name").copy(header.name, sizeof(header.name) - 1);
  std::string buffer(kBufferBytes, '\0');
  std::memcpy(buffer.data(), &header, sizeof(header));
  const FileDescriptor control(::open("/dev/mapper/control", O_RDWR | O_CLOEXEC));
  if (!control.is_open() || ::ioctl(control.get(), DM_TABLE_STATUS, buffer.data()) != 0) {
    return make_errno_error("read the table of " + directory.filename().string());
  }
  std::memcpy(&header, buffer.data(), sizeof(header));
  if (header.target_count == 0 || (header.flags & DM_BUFFER_FULL_FLAG) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} segments", header.name,
                      header.target_count);
  }
  dm_target_spec segment{};
  std::memcpy(&segment, &buffer[header.data_start], sizeof(segment));
  return MapperSegment{segment.target_type, kSectorBytes * segment.length,
                       &buffer[header.data_start + sizeof(segment)]};
}

Result<VolumeLocation> locate_entry(const fs::path& entry) {
  std::error_code error;
  const fs::path directory = fs::canonical(entry, error);
  const auto select_range = [](std::uint64_t offset, std::uint64_t size) {
    return [=](VolumeLocation lower) {
      lower.offset += offset;
      lower.size = std::min(size, lower.size - std::min(offset, lower.size));
      return lower;
    };
  };
  const std::uint64_t size = read_sector_attribute(directory / "size");
  if (fs::exists(directory / "partition", error)) {
    return locate_entry(directory.parent_path())
        .map(select_range(read_sector_attribute(directory / "start"), size));
  }
  if (fs::exists(directory / "dm", error)) {
    const Result<MapperSegment> segment = read_first_segment(directory);
    QFENCE_RETURN_IF_ERROR(segment);
    std::string lower_device;
    std::uint64_t first_sector = 0;
    if (segment->type == "linear" &&
        std::istringstream(segment->parameters) >> lower_device >> first_sector) {
      return locate_entry("/sys/dev/block/" + lower_device)
          .map(select_range(kSectorBytes * first_sector, segment->size));
    }
    if (segment->type != "multipath") {
      return make_error(ErrorCode::kInvalidArgument, "it has a mapping of type {}; expected linear",
                        segment->type);
    }
  }
  VolumeLocation location{.size = size, .paths = list_paths_of_entry(directory)};
  location.unit_id = location.paths.empty() ? "" : location.paths.begin()->read_unit_id();
  if (location.unit_id.empty()) {
    return make_error(ErrorCode::kNotFound, "it lies on no SCSI logical unit");
  }
  return location;
}

}  // namespace

Result<VolumeLocation> locate_volume(const fs::path& device) {
  return find_sysfs_entry(device).and_then(locate_entry);
}

}  // namespace qfence
