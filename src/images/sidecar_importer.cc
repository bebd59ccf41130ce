#include "images/sidecar_importer.h"

#include <sstream>

#include "base/integer_parser.h"
#include "base/text.h"
#include "images/image_access.h"
#include "images/qcow2_header.h"

namespace qfence {
namespace {

using std::filesystem::path;
using storage_pb::ImageLabel;

ImageLabel make_imported_label(const std::string& vm_name, std::uint64_t epoch) {
  ImageLabel label;
  label.set_vm(sanitize_text(vm_name));
  label.set_epoch(epoch);
  return label;
}

// "VM EPOCH IS_BACKING" names the VM that last wrote the image, or first had an overlay on it.
std::optional<ImageLabel> parse_owner_record(const std::string& text,
                                             const cluster_pb::ResolvedImage& image) {
  std::string vm_name;
  std::uint64_t epoch = 0;
  bool is_backing = false;
  if (!(std::istringstream(text) >> vm_name >> epoch >> is_backing)) {
    return std::nullopt;
  }
  ImageLabel label = make_imported_label(vm_name, epoch);
  if (!is_backing) {
    *label.add_top_images() = image;
  }
  return label;
}

// The epoch, and then each image that the VM wrote on a line of its own.
ImageLabel parse_disk_record(const std::string& text, const std::string& vm_name) {
  std::istringstream lines(text);
  std::string line;
  std::getline(lines, line);
  ImageLabel label = make_imported_label(vm_name, parse_unsigned(line).value_or(0));
  while (std::getline(lines, line)) {
    if (!line.starts_with("pending definition ") && is_valid_utf8(line)) {
      label.add_top_images()->set_source(line);
    }
  }
  return label;
}

// Up to 0.5.0 there was no record. A commit leaves the overlay's file, and the guest then writes a
// backing file.
Result<std::optional<ImageLabel>> compare_backing_times(const std::string& vm_name,
                                                        const path& file) {
  constexpr int kMaxChainLength = 200;  // libvirt's limit.
  std::error_code error;
  path layer = file;
  for (int length = 0; length < kMaxChainLength; ++length) {
    const Result<Qcow2Header> header = read_qcow2_header(layer);
    QFENCE_RETURN_IF_ERROR(header);
    layer = (layer.parent_path() / header->backing_file).lexically_normal();
    if (!std::filesystem::is_regular_file(layer, error)) {
      break;
    }
    if (std::filesystem::last_write_time(layer, error) >
        std::filesystem::last_write_time(file, error)) {
      ImageLabel label = make_imported_label(vm_name, 0);
      label.add_top_images()->set_source(sanitize_text(layer.native()));
      return label;
    }
  }
  return std::nullopt;
}

}  // namespace

Result<std::optional<ImageLabel>> import_sidecars(const storage_pb::ImageQuery& query,
                                                  const cluster_pb::ResolvedImage& image,
                                                  const path& file) {
  const auto owner_text =
      read_small_file(file.parent_path() / kOwnerRecordDirectory / file.filename());
  QFENCE_RETURN_IF_ERROR(owner_text);
  std::optional<ImageLabel> owner = parse_owner_record(owner_text->value_or(""), image);
  if ((owner && owner->vm() != query.vm()) || !image.source().starts_with('/') ||
      query.vm().empty()) {
    return owner;
  }
  const auto record =
      read_small_file(path(image.source()).parent_path() / ".qfence-disks" / query.vm());
  QFENCE_RETURN_IF_ERROR(record);
  if (const std::optional<std::string>& text = *record) {
    return parse_disk_record(*text, query.vm());
  }
  if (!query.ignores_backing_file() || image.format() != "qcow2") {
    return std::nullopt;
  }
  return compare_backing_times(query.vm(), file);
}

}  // namespace qfence
