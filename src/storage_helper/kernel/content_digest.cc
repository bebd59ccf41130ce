#include "storage_helper/kernel/content_digest.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <sys/xattr.h>

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "base/os/files.h"
#include "images/image_access.h"

namespace qfence {
namespace {

constexpr const char* kDigestAttribute = "user.qfence.digest";  // The version, then the digest.

struct CachedDigest {
  std::mutex mutex;  // Held while the file is read, so that its clones share one pass.
  std::string text;  // As in kDigestAttribute.
};

// It omits the change time, because libvirt changes a backing file's owner and label at each start.
std::string describe_version(int file) {
  struct statx status{};
  ::statx(file, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status);
  return fmt::format("{} {} {}.{} {}.{} ", status.stx_ino, status.stx_size, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec, status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec);
}

// Hashes the offset and the content of each block that is not zero.
Result<std::string> compute_digest(int file, const std::string& path) {
  constexpr off_t kBlockBytes = 1 << 20;
  const std::unique_ptr<EVP_MD_CTX, decltype(&::EVP_MD_CTX_free)> context(::EVP_MD_CTX_new(),
                                                                          ::EVP_MD_CTX_free);
  ::EVP_DigestInit(context.get(), ::EVP_sha256());
  const std::string zeros(kBlockBytes, '\0');
  std::string block = zeros;
  for (off_t offset = 0; (offset = ::lseek(file, offset, SEEK_DATA)) >= 0; offset += kBlockBytes) {
    offset -= offset % kBlockBytes;
    const ssize_t size = ::pread(file, block.data(), block.size(), offset);
    if (size < 0) {
      break;
    }
    if (block.compare(0, size, zeros, 0, size) != 0) {
      const std::string prefix = fmt::format("{} {} ", offset, size);
      ::EVP_DigestUpdate(context.get(), prefix.data(), prefix.size());
      ::EVP_DigestUpdate(context.get(), block.data(), size);
    }
  }
  if (errno != ENXIO) {
    return make_errno_error("read " + path);
  }
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  ::EVP_DigestFinal(context.get(), digest.data(), nullptr);
  return fmt::format("{}/{:02x}", ::lseek(file, 0, SEEK_END),
                     fmt::join(std::span(digest).first(16), ""));
}

CachedDigest& get_cached_digest(const std::string& path) {
  static std::mutex mutex;
  static std::map<std::string, CachedDigest> digests;
  const std::scoped_lock lock(mutex);
  return digests[path];
}

}  // namespace

Result<std::string> obtain_content_digest(const std::string& path) {
  CachedDigest& cached = get_cached_digest(path);
  const std::scoped_lock lock(cached.mutex);
  const FileDescriptor file = open_image(path, O_RDONLY);
  if (!file.is_open()) {
    return make_errno_error("open " + path);
  }
  const std::string version = describe_version(file.get());
  if (!cached.text.starts_with(version)) {
    std::array<char, 256> value{};
    const ssize_t size = ::fgetxattr(file.get(), kDigestAttribute, value.data(), value.size());
    cached.text.assign(value.data(), std::max<ssize_t>(size, 0));
  }
  if (!cached.text.starts_with(version)) {
    const Result<std::string> digest = compute_digest(file.get(), path);
    QFENCE_RETURN_IF_ERROR(digest);
    if (describe_version(file.get()) != version) {
      return make_error(ErrorCode::kSystem, "the backing file {} is being written", path);
    }
    cached.text = version + *digest;
    ::fsetxattr(file.get(), kDigestAttribute, cached.text.data(), cached.text.size(), 0);
  }
  return cached.text.substr(version.size());
}

}  // namespace qfence
