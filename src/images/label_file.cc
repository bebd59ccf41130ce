#include "images/label_file.h"

#include <fcntl.h>

#include "base/os/files.h"
#include "images/image_access.h"
#include "images/sidecar_importer.h"

namespace qfence {
namespace {

using std::filesystem::path;

constexpr const char* kLabelDirectory = ".qfence/images";

path get_label_path(const path& image) {
  return image.parent_path() / kLabelDirectory / image.filename();
}

// The labels' directory belongs to whoever could create it.
bool call_as_label_writer(const path& image, const std::function<bool()>& function) {
  return call_with_owner_fallback(get_label_path(image).parent_path(), function) ||
         (errno == EACCES && call_with_owner_fallback(image, function));
}

// The daemon's umask would hide it from a host whose root user is mapped differently.
bool create_label_directory(const path& directory) {
  for (const path& level : {directory.parent_path(), directory}) {
    if (::mkdir(level.c_str(), 0755) == 0) {
      ::chmod(level.c_str(), 0755);
      std::ignore = synchronize_path(level.parent_path());
    } else if (errno != EEXIST) {
      return false;
    }
  }
  return true;
}

}  // namespace

Result<std::optional<storage_pb::ImageLabel>> read_label_file(const path& image) {
  return read_small_file(get_label_path(image)).map([](const std::optional<std::string>& bytes) {
    std::optional<storage_pb::ImageLabel> label;
    if (bytes && !label.emplace().ParseFromString(*bytes)) {
      label->Clear();
    }
    return label;
  });
}

bool can_write_label_file(const path& image) {
  return call_as_label_writer(image, [&] {
    path directory = get_label_path(image).parent_path();
    while (::faccessat(AT_FDCWD, directory.c_str(), W_OK, AT_EACCESS) != 0) {
      if (errno != ENOENT || directory == image.parent_path()) {
        return false;
      }
      directory = directory.parent_path();
    }
    return true;
  });
}

Result<bool> write_label_file(const path& image, const storage_pb::ImageLabel& label) {
  const path file = get_label_path(image);
  Status status;
  call_as_label_writer(image, [&] {
    status = create_label_directory(file.parent_path())
                 ? write_file_atomically(file, label.SerializeAsString(), 0644)
                 : make_errno_error("create " + file.parent_path().string());
    return status.has_value();
  });
  if (status) {
    return true;
  }
  // A truncation also works on a full file system.
  const bool is_erased = call_with_owner_fallback(file, [&] {
    const FileDescriptor label_file(::open(file.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC));
    return label_file.is_open() && ::fsync(label_file.get()) == 0;
  });
  return is_erased ? Result<bool>(false) : tl::unexpected(status.error());
}

std::unordered_set<std::string> list_labeled_files(const path& directory) {
  std::unordered_set<std::string> names;
  for (const char* label_directory : {kLabelDirectory, kOwnerRecordDirectory}) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory / label_directory, error);
         entry != end(entry); entry.increment(error)) {
      names.insert(entry->path().filename());
    }
  }
  return names;
}

}  // namespace qfence
