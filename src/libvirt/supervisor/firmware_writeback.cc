#include "libvirt/supervisor/firmware_writeback.h"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "base/os/files.h"
#include "images/image_access.h"
#include "libvirt/domain_processes.h"
#include "libvirt/launch/firmware_state.h"

namespace qfence {
namespace {

class FirmwareWriteback : public SupervisorModule {
 public:
  explicit FirmwareWriteback(SupervisedDomain& domain) : domain_(domain) {}

  MonotonicTime update(MonotonicTime now) override {
    if (const std::optional<Status> result = writeback_.take_result()) {
      has_failed_ = !*result;
      domain_.set_problem(
          "writeback",
          *result ? "" : "a power loss would lose its firmware state: " + result->error().message);
      start_time_ = now + kWritebackInterval;
    }
    const std::string& xml = domain_.get_status().live_xml;
    if (now >= start_time_ && domain_.has_run() && !xml.empty()) {
      start_time_ = MonotonicTime::max();
      variable_paths_ = list_variable_files(xml);
      has_tpm_ = has_persistent_tpm(xml);
      tpm_ = tpm_.path.empty() ? find_tpm_source(xml) : tpm_;
      if (has_tpm_ || !variable_paths_.empty()) {
        writeback_.start([this] { return flush_until_change(); });
      }
    }
    return now < start_time_ ? start_time_ : MonotonicTime::max();
  }

 private:
  // O_DIRECT would leave no interval, but OVMF programs its flash with one write for each byte.
  static constexpr Duration kWritebackInterval = 250ms;

  // Returns the first result that differs from has_failed_.
  Status flush_until_change() {
    while (true) {
      if (Status status = flush_state(); status.has_value() == has_failed_) {
        return status;
      }
      std::this_thread::sleep_for(kWritebackInterval);
    }
  }

  Status flush_state() {
    Status result;
    for (const std::string& path : variable_paths_) {
      const Status status = flusher_.flush_variables(path);
      result = status ? result : status;
    }
    if (has_tpm_ && tpm_.path.empty()) {
      const LibvirtDriverOptions& options = domain_.get_options();
      const Result<TpmEmulator> tpm =
          find_domain(options.uri, options.name).and_then([&](const LibvirtDomain& domain) {
            return find_tpm_emulator(options, domain, {});
          });
      QFENCE_RETURN_IF_ERROR(tpm);
      tpm_ = tpm->location;
    }
    if (has_tpm_) {
      // swtpm writes a single file in place, as QEMU does the variables.
      QFENCE_RETURN_IF_ERROR(tpm_.kind == TpmLocation::Kind::kFile
                                 ? flusher_.flush_variables(tpm_.path)
                                 : flusher_.flush_tpm_state(tpm_.path));
    }
    return result;
  }

  SupervisedDomain& domain_;
  MonotonicTime start_time_;
  // The next five belong to writeback_ while that is pending.
  bool has_failed_ = false;
  bool has_tpm_ = false;
  std::vector<std::string> variable_paths_;
  TpmLocation tpm_;
  FirmwareFlusher flusher_;
  LibvirtCall writeback_;
};

}  // namespace

Status FirmwareFlusher::flush_variables(const std::string& path) {
  FileDescriptor& file = variable_files_[path];
  if (!file.is_open()) {
    file = open_image(path, O_RDONLY);
  }
  return file.is_open() && ::fdatasync(file.get()) == 0 ? Status()
                                                        : make_errno_error("flush " + path);
}

Status FirmwareFlusher::flush_tpm_state(const std::filesystem::path& directory) {
  for (const char* name : {"tpm-00.permall", "tpm2-00.permall"}) {
    const auto lookup = find_file_status(directory / name);
    QFENCE_RETURN_IF_ERROR(lookup);
    const std::optional<struct stat>& status = *lookup;
    const std::string version = status
                                    ? fmt::format("{} {} {}", status->st_ino,
                                                  status->st_mtim.tv_sec, status->st_mtim.tv_nsec)
                                    : "";
    if (version.empty() || version == flushed_versions_[name]) {
      continue;
    }
    for (const std::filesystem::path& path : {directory / name, directory}) {
      if (const FileDescriptor file = open_image(path, O_RDONLY);
          !file.is_open() || ::fsync(file.get()) != 0) {
        return make_errno_error("flush " + path.string());
      }
    }
    flushed_versions_[name] = version;
  }
  return {};
}

std::unique_ptr<SupervisorModule> make_firmware_writeback(SupervisedDomain& domain) {
  return std::make_unique<FirmwareWriteback>(domain);
}

}  // namespace qfence
