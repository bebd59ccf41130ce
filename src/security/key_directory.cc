#include "security/key_directory.h"

#include <set>

#include "base/os/files.h"

namespace qfence {
namespace {

constexpr const char* kMemberListName = "members.pb";
constexpr std::size_t kMaxFileBytes = 16 << 20;

std::set<std::filesystem::path> list_key_files(const std::filesystem::path& directory) {
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::filesystem::path& path = entry.path();
    if (path.filename().string().starts_with("host-") && path.extension() == ".pem") {
      paths.insert(path);
    }
  }
  return paths;
}

auto prefix_with_path(const std::filesystem::path& path) {
  return [path](const Error& error) {
    return Error{error.code, fmt::format("{}: {}", path.string(), error.message)};
  };
}

}  // namespace

Result<KeyringPointer> load_keyring(const std::filesystem::path& directory) {
  const Result<std::string> bytes = read_file(directory / kMemberListName, kMaxFileBytes);
  QFENCE_RETURN_IF_ERROR(bytes);
  security_pb::MemberList members;
  if (!members.ParseFromString(*bytes)) {
    members.Clear();
  }
  std::vector<HostKey> own_keys;
  for (const std::filesystem::path& path : list_key_files(directory)) {
    const Result<std::string> pem = read_file(path, kMaxFileBytes);
    QFENCE_RETURN_IF_ERROR(pem);
    const Result<HostKey> key = decode_host_key(*pem).map_error(prefix_with_path(path));
    QFENCE_RETURN_IF_ERROR(key);
    own_keys.push_back(*key);
  }
  return Keyring::create_keyring(std::move(members), std::move(own_keys))
      .map_error(prefix_with_path(directory));
}

Status store_keys(const std::filesystem::path& directory, const security_pb::MemberList& members,
                  const std::vector<HostKey>& own_keys) {
  QFENCE_RETURN_IF_ERROR(create_private_directory(directory));
  std::set<std::filesystem::path> obsolete_paths = list_key_files(directory);
  for (const HostKey& key : own_keys) {
    const std::filesystem::path path = directory / fmt::format("host-{}.pem", key.id.generation);
    QFENCE_RETURN_IF_ERROR(write_file_atomically(path, key.pem));
    obsolete_paths.erase(path);
  }
  QFENCE_RETURN_IF_ERROR(
      write_file_atomically(directory / kMemberListName, members.SerializeAsString()));
  for (const std::filesystem::path& path : obsolete_paths) {
    if (std::remove(path.c_str()) != 0) {
      return make_errno_error("delete " + path.string());
    }
  }
  return {};
}

Status create_private_directory(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::create_directories(directory, error)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return make_error(ErrorCode::kSystem, "cannot create {}: {}", directory.string(),
                      error.message());
  }
  return {};
}

}  // namespace qfence
