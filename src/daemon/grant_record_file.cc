#include "daemon/grant_record_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>

#include "base/os/clock.h"
#include "base/os/files.h"

namespace qfence {
namespace {

// Followed by the committed voters, the latest voters and the hosts. Only this boot of this machine
// reads the file, so the values have their representation in memory.
struct GrantFileHeader {
  struct Configuration {
    std::uint64_t generation = 0;
    Term term;
    Duration lease{};
    std::size_t voter_count = 0;
  };

  std::uint64_t checksum = 0;  // Of the identity and of all that follows this field.
  Configuration committed;
  Configuration latest;
  std::size_t host_count = 0;
  GrantRecord::Scalars scalars;

  std::size_t get_file_size() const {
    return sizeof(*this) + (committed.voter_count + latest.voter_count) * sizeof(HostId) +
           host_count * sizeof(HostGrants);
  }
};
static_assert(std::is_trivially_copyable_v<GrantFileHeader> &&
              std::is_trivially_copyable_v<HostGrants>);
static_assert(sizeof(GrantFileHeader) == 160 && sizeof(HostGrants) == 80,
              "increase kGrantRecordVersion");

// Follows the hosts.
struct GrantFileTrailer {
  std::uint64_t checksum = 0;  // Of GrantFileHeader::checksum and of `handover`.
  HandoverRecord handover;

  std::string_view get_bytes() const {
    return {reinterpret_cast<const char*>(this), sizeof(*this)};
  }
};
static_assert(std::is_trivially_copyable_v<GrantFileTrailer> && sizeof(GrantFileTrailer) == 40,
              "increase kGrantRecordVersion");

// Follows GrantFileTrailer, and is followed by the grant times. Version 0.6.0 neither reads nor
// writes them, and invalidates them with each record that it writes.
struct GrantTimesHeader {
  std::uint64_t checksum = 0;  // Of GrantFileHeader::checksum and of all that follows this field.
  std::optional<MonotonicTime> unrecorded_until;
  std::size_t host_count = 0;

  std::size_t get_section_size() const {
    return sizeof(*this) + host_count * sizeof(std::optional<MonotonicTime>);
  }
};
static_assert(std::is_trivially_copyable_v<GrantTimesHeader>);

GrantFileHeader::Configuration summarize_configuration(const LeaseConfiguration& configuration) {
  return {configuration.generation, configuration.term, configuration.lease,
          configuration.voters.size()};
}

template <typename Value>
void write_values(char*& position, const std::vector<Value>& values) {
  position = std::copy_n(reinterpret_cast<const char*>(values.data()),
                         values.size() * sizeof(Value), position);
}

template <typename Value>
std::vector<Value> read_values(const char*& position, std::size_t count) {
  std::vector<Value> values(count);
  std::copy_n(position, count * sizeof(Value), reinterpret_cast<char*>(values.data()));
  position += count * sizeof(Value);
  return values;
}

LeaseConfiguration read_configuration(const char*& position,
                                      const GrantFileHeader::Configuration& summary) {
  return {summary.generation, summary.term, read_values<HostId>(position, summary.voter_count),
          summary.lease};
}

}  // namespace

Result<std::unique_ptr<GrantRecordFile>> GrantRecordFile::open_file(
    const std::filesystem::path& path, const std::string& owner) {
  const Result<std::string> boot_id = read_file("/proc/sys/kernel/random/boot_id", 64);
  QFENCE_RETURN_IF_ERROR(boot_id);
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  std::unique_ptr<GrantRecordFile> file(
      new GrantRecordFile(FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)),
                          fmt::format("{} {} {}", kGrantRecordVersion, *boot_id, owner)));
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (!error && size > 0 && !file->map_file(size)) {
    return make_errno_error("open the grant record " + path.string());
  }
  return file;
}

GrantRecordFile::GrantRecordFile(FileDescriptor file, std::string identity)
    : file_(std::move(file)), identity_(std::move(identity)) {}

GrantRecordFile::~GrantRecordFile() { ::munmap(mapping_.data(), mapping_.size()); }

bool GrantRecordFile::map_file(std::size_t size) {
  // Without allocated blocks, a write to a full file system would raise SIGBUS.
  errno = ::posix_fallocate(file_.get(), 0, static_cast<off_t>(size));
  void* address = errno != 0
                      ? MAP_FAILED
                      : ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  if (address == MAP_FAILED) {
    return false;
  }
  ::munmap(mapping_.data(), mapping_.size());
  mapping_ = {static_cast<char*>(address), size};
  return true;
}

std::uint64_t GrantRecordFile::compute_checksum(std::string_view content) const {
  const std::hash<std::string_view> hash;
  return hash(identity_) ^ hash(content.substr(sizeof(GrantFileHeader::checksum)));
}

GrantRecord GrantRecordFile::read_record() const {
  GrantFileHeader header;
  if (mapping_.size() < sizeof(header)) {
    return {};
  }
  std::memcpy(&header, mapping_.data(), sizeof(header));
  const std::size_t largest_count =
      std::max({header.committed.voter_count, header.latest.voter_count, header.host_count});
  if (largest_count > mapping_.size() || header.get_file_size() > mapping_.size() ||
      header.checksum != compute_checksum({mapping_.data(), header.get_file_size()}) ||
      header.scalars.update_time > read_monotonic_time()) {
    return {};
  }
  const char* position = mapping_.subspan(sizeof(header)).data();
  GrantRecord record{.scalars = header.scalars,
                     .committed = read_configuration(position, header.committed),
                     .latest = read_configuration(position, header.latest)};
  record.hosts.get_values() = read_values<HostGrants>(position, header.host_count);
  if (GrantFileTrailer trailer; header.get_file_size() + sizeof(trailer) <= mapping_.size()) {
    std::memcpy(&trailer, position, sizeof(trailer));
    if (trailer.checksum == (header.checksum ^ compute_checksum(trailer.get_bytes()))) {
      record.handover = trailer.handover;
    }
    record.grant_times =
        read_grant_times(header.get_file_size() + sizeof(trailer), header.checksum);
  }
  return record;
}

GrantTimes GrantRecordFile::read_grant_times(std::size_t offset,
                                             std::uint64_t record_checksum) const {
  const std::span<const char> section = mapping_.subspan(offset);
  GrantTimesHeader header;
  if (section.size() < sizeof(header)) {
    return {};
  }
  std::memcpy(&header, section.data(), sizeof(header));
  if (header.host_count > section.size() || header.get_section_size() > section.size() ||
      header.checksum !=
          (record_checksum ^ compute_checksum({section.data(), header.get_section_size()}))) {
    return {};
  }
  GrantTimes times{.unrecorded_until = header.unrecorded_until};
  const char* position = section.subspan(sizeof(header)).data();
  times.hosts.get_values() = read_values<std::optional<MonotonicTime>>(position, header.host_count);
  return times;
}

void GrantRecordFile::write_record(const GrantRecord& record) {
  GrantFileHeader header{.committed = summarize_configuration(record.committed),
                         .latest = summarize_configuration(record.latest),
                         .host_count = record.hosts.get_values().size(),
                         .scalars = record.scalars};
  const std::size_t size = header.get_file_size();
  GrantFileTrailer trailer{.handover = record.handover};
  GrantTimesHeader times_header{.unrecorded_until = record.grant_times.unrecorded_until,
                                .host_count = record.grant_times.hosts.get_values().size()};
  const std::size_t total_size = size + sizeof(trailer) + times_header.get_section_size();
  if (total_size > mapping_.size() && !map_file(total_size)) {
    std::ranges::fill(mapping_, 0);
    return;
  }
  char* position =
      std::copy_n(reinterpret_cast<const char*>(&header), sizeof(header), mapping_.data());
  write_values(position, record.committed.voters);
  write_values(position, record.latest.voters);
  write_values(position, record.hosts.get_values());
  header.checksum = compute_checksum({mapping_.data(), size});
  std::memcpy(mapping_.data(), &header.checksum, sizeof(header.checksum));
  trailer.checksum = header.checksum ^ compute_checksum(trailer.get_bytes());
  char* const section =
      std::copy_n(reinterpret_cast<const char*>(&trailer), sizeof(trailer), position);
  position =
      std::copy_n(reinterpret_cast<const char*>(&times_header), sizeof(times_header), section);
  write_values(position, record.grant_times.hosts.get_values());
  times_header.checksum =
      header.checksum ^ compute_checksum({section, times_header.get_section_size()});
  std::memcpy(section, &times_header.checksum, sizeof(times_header.checksum));
}

}  // namespace qfence
