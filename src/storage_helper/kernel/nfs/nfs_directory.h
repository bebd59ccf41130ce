#pragma once

#include <filesystem>

#include "storage_helper/kernel/nfs/nfs_client_record.h"

namespace qfence {

// A directory on an NFS server. Nothing is cached, and with a `sync` export each change is durable
// before its method returns. A missing name is ErrorCode::kNotFound.
class NfsDirectory {
 public:
  // The root of the server's namespace.
  explicit NfsDirectory(std::shared_ptr<NfsSession> session) : session_(std::move(session)) {}

  // `path` is relative to this directory, even if it begins with a slash.
  Result<NfsDirectory> open_directory(const std::filesystem::path& path) const;
  // Like open_directory(), and creates each missing level.
  Result<NfsDirectory> create_directories(const std::filesystem::path& path) const;
  // Also succeeds if `name` is missing, or stays because the server is in its grace period.
  Status remove_entry(const std::string& name) const;
  // The same for a subdirectory that has only files and links.
  Status remove_subdirectory(const std::string& name) const;
  // Leaves an existing entry of that name unchanged, and succeeds.
  Status create_link(const std::string& name, const std::string& target) const;
  Result<std::string> read_link(const std::string& name) const;
  Result<std::vector<std::string>> list_names() const;
  Status update_modification_time() const;

 private:
  // Executes `operations` with this directory as the current file. kExist counts as success.
  Status call_operations(std::vector<NfsOperation> operations) const;

  std::shared_ptr<NfsSession> session_;
  std::string handle_;                // Empty for the root.
  std::filesystem::path path_ = "/";  // For error messages.
};

}  // namespace qfence
