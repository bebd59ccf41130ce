#include "storage_helper/kernel/nfs/nfs_directory.h"

namespace qfence {
namespace {

constexpr std::uint32_t kCreate = 6;
constexpr std::uint32_t kGetHandle = 10;
constexpr std::uint32_t kLookUp = 15;
constexpr std::uint32_t kPutHandle = 22;
constexpr std::uint32_t kPutRootHandle = 24;
constexpr std::uint32_t kReadDirectory = 26;
constexpr std::uint32_t kReadLink = 27;
constexpr std::uint32_t kRemove = 28;
constexpr std::uint32_t kSetAttributes = 34;
constexpr std::uint32_t kDirectoryType = 2;
constexpr std::uint32_t kLinkType = 5;
// Bits of the second word of an attribute bitmap.
constexpr std::uint32_t kModeBit = 1U << (33 - 32);
constexpr std::uint32_t kSetModificationTimeBit = 1U << (54 - 32);

NfsOperation make_name_operation(std::uint32_t opcode, std::string name) {
  return {opcode, [name = std::move(name)](XdrStream& stream) { stream.write_string(name); }};
}

// Writes a fattr4 with one attribute, whose value is one word.
void write_attribute(XdrStream& stream, std::uint32_t bit, std::uint32_t value) {
  stream.write_words({/*bitmap size*/ 2, 0, bit, sizeof(value), value});
}

}  // namespace

Result<NfsDirectory> NfsDirectory::open_directory(const std::filesystem::path& path) const {
  NfsDirectory directory = *this;
  std::vector<std::string> names(path.begin(), path.end());
  std::erase_if(names, [](const std::string& name) { return name.empty() || name == "/"; });
  for (auto name = names.begin(); name != names.end();) {
    const NfsDirectory parent = directory;
    std::vector<NfsOperation> operations;
    do {  // One operation sets the current file, and one gets the handle.
      directory.path_ /= *name;
      operations.push_back(make_name_operation(kLookUp, *name++));
    } while (name != names.end() && operations.size() + 2 < session_->get_max_operation_count());
    operations.push_back(
        {kGetHandle, {}, [&](XdrStream& stream) { directory.handle_ = stream.read_string(); }});
    QFENCE_RETURN_IF_ERROR(parent.call_operations(std::move(operations)));
  }
  return directory;
}

Result<NfsDirectory> NfsDirectory::create_directories(const std::filesystem::path& path) const {
  Result<NfsDirectory> directory = *this;
  for (auto name = path.begin(); name != path.end() && directory; ++name) {
    const auto encode_arguments = [&](XdrStream& stream) {
      write_attribute(stream.write_words({kDirectoryType}).write_string(*name), kModeBit, 0755);
    };
    const NfsDirectory parent = *directory;
    // With root_squash, a creation in the parent of an existing level can be refused.
    directory = parent.open_directory(*name);
    if (!directory && directory.error().code == ErrorCode::kNotFound) {
      QFENCE_RETURN_IF_ERROR(parent.call_operations({{kCreate, encode_arguments}}));
      directory = parent.open_directory(*name);
    }
  }
  return directory;
}

Status NfsDirectory::remove_subdirectory(const std::string& name) const {
  const Result<NfsDirectory> directory = open_directory(name);
  QFENCE_RETURN_IF_ERROR(directory);
  const Result<std::vector<std::string>> entries = directory->list_names();
  QFENCE_RETURN_IF_ERROR(entries);
  for (const std::string& entry : *entries) {
    QFENCE_RETURN_IF_ERROR(directory->remove_entry(entry));
  }
  return remove_entry(name);
}

Status NfsDirectory::remove_entry(const std::string& name) const {
  return call_operations({make_name_operation(kRemove, name)});
}

Status NfsDirectory::create_link(const std::string& name, const std::string& target) const {
  const auto encode_arguments = [&](XdrStream& stream) {
    stream.write_words({kLinkType}).write_string(target).write_string(name);
    write_attribute(stream, kModeBit, 0777);
  };
  return call_operations({{kCreate, encode_arguments}});
}

Result<std::string> NfsDirectory::read_link(const std::string& name) const {
  std::string target;
  QFENCE_RETURN_IF_ERROR(call_operations(
      {make_name_operation(kLookUp, name),
       {kReadLink, {}, [&](XdrStream& stream) { target = stream.read_string(); }}}));
  return target;
}

Result<std::vector<std::string>> NfsDirectory::list_names() const {
  constexpr std::uint32_t kPageBytes = NfsSession::kMaxMessageBytes / 2;
  std::vector<std::string> names;
  std::uint64_t cookie = 0;
  std::uint64_t verifier = 0;
  bool is_complete = false;
  const auto encode_arguments = [&](XdrStream& stream) {
    stream.write_hyper(cookie).write_hyper(verifier);
    stream.write_words({kPageBytes, kPageBytes, /*bitmap size*/ 0});
  };
  const auto decode_result = [&](XdrStream& stream) {
    verifier = stream.read_hyper();
    while (stream.read_word() != 0) {
      cookie = stream.read_hyper();
      names.push_back(stream.read_string());
      stream.skip_words(stream.read_word());  // The bitmap and the values of no attribute.
      stream.read_string();
    }
    is_complete = stream.read_word() != 0;
  };
  while (!is_complete) {
    QFENCE_RETURN_IF_ERROR(call_operations({{kReadDirectory, encode_arguments, decode_result}}));
  }
  return names;
}

Status NfsDirectory::update_modification_time() const {
  const auto encode_arguments = [](XdrStream& stream) {
    stream.write_words({0, 0, 0, 0});  // The anonymous state id.
    write_attribute(stream, kSetModificationTimeBit, /*the server's time*/ 0);
  };
  return call_operations({{kSetAttributes, encode_arguments}});
}

Status NfsDirectory::call_operations(std::vector<NfsOperation> operations) const {
  const bool is_removal = operations.back().opcode == kRemove;
  operations.insert(operations.begin(), handle_.empty() ? NfsOperation{kPutRootHandle}
                                                        : make_name_operation(kPutHandle, handle_));
  const Result<NfsStatus> status = session_->call_operations(std::move(operations));
  QFENCE_RETURN_IF_ERROR(status);
  if (is_removal) {
    return {};
  }
  if (*status == NfsStatus::kGrace) {
    return make_nfs_error("access the slots", *status);
  }
  if (*status == NfsStatus::kNoent) {
    return make_error(ErrorCode::kNotFound, "the NFS server lacks a name below {}", path_.string());
  }
  return {};
}

}  // namespace qfence
