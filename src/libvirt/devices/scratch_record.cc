#include "libvirt/devices/scratch_record.h"

#include <unistd.h>

#include <climits>

#include "base/os/files.h"
#include "images/image_access.h"
#include "libvirt/disks/top_image.h"

namespace qfence {
namespace {

using ScratchFiles = decltype(DomainStatus::scratch_files);

constexpr const char* kScratchRecordSuffix = ".qfence-scratch";

// A failure leaves a scratch file that counts as an overlay, so a start is refused.
void update_scratch_records(const ImagePaths& images, const ScratchFiles& scratch_files) {
  for (const std::string& image : images) {
    const std::string path = image + kScratchRecordSuffix;
    if (const auto scratch = scratch_files.find(image); scratch != scratch_files.end()) {
      call_with_owner_fallback(
          image, [&] { return write_file_atomically(path, scratch->second, 0644).has_value(); });
    } else if (!read_scratch_record(image).empty()) {
      touch_top_images({image});  // libvirt leaves a reused file, and so does a host's failure.
      call_with_owner_fallback(image, [&] { return ::unlink(path.c_str()) == 0; });
    }
  }
}

class ScratchRecorder : public SupervisorModule {
 public:
  explicit ScratchRecorder(const SupervisedDomain& domain) : domain_(domain) {}

  MonotonicTime update(MonotonicTime /*now*/) override {
    writing_.take_result();
    if (const DomainStatus& status = domain_.get_status();
        domain_.has_run() && !writing_.is_pending() && recorded_files_ != status.scratch_files) {
      recorded_files_ = status.scratch_files;
      writing_.start([images = list_exclusive_images(status.live_xml), files = *recorded_files_] {
        update_scratch_records(images, files);
        return Status();
      });
    }
    return MonotonicTime::max();
  }

 private:
  const SupervisedDomain& domain_;
  std::optional<ScratchFiles> recorded_files_;  // Unset while a predecessor's records may exist.
  LibvirtCall writing_;
};

}  // namespace

std::string read_scratch_record(const std::string& image) {
  Result<std::string> text;
  call_with_owner_fallback(image, [&] {
    return (text = read_file(image + kScratchRecordSuffix, PATH_MAX)).has_value();
  });
  return text.value_or("");
}

std::unique_ptr<SupervisorModule> make_scratch_recorder(SupervisedDomain& domain) {
  return std::make_unique<ScratchRecorder>(domain);
}

}  // namespace qfence
