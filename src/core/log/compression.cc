#include "core/log/compression.h"

#include <zstd.h>

#include "base/check.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxFrameContentBytes = std::size_t{1} << 30;
constexpr int kCompressionLevel = 1;

tl::unexpected<Error> make_frame_error(std::string_view problem) {
  return make_error(ErrorCode::kCorruptData, "a compressed frame is invalid: {}", problem);
}

}  // namespace

void append_compressed_frame(std::string_view bytes, std::string& payload) {
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const std::size_t size =
      ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), kCompressionLevel);
  QFENCE_CHECK(ZSTD_isError(size) == 0, "cannot compress {} bytes: {}", bytes.size(),
               ZSTD_getErrorName(size));
  if (payload.empty()) {
    payload.push_back('\0');
  }
  payload.append(frame, 0, size);
}

Result<std::vector<std::string_view>> split_frames(std::string_view payload) {
  std::vector<std::string_view> frames;
  for (payload.remove_prefix(1); !payload.empty(); payload.remove_prefix(frames.back().size())) {
    const std::size_t size = ZSTD_findFrameCompressedSize(payload.data(), payload.size());
    if (ZSTD_isError(size) != 0) {
      return make_frame_error(ZSTD_getErrorName(size));
    }
    frames.push_back(payload.substr(0, size));
  }
  return frames;
}

Result<std::string_view> decompress_frame(std::string_view frame, std::string& buffer) {
  const std::size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxFrameContentBytes) {
    return make_frame_error("its header states no valid size");
  }
  buffer.resize(size);
  if (const std::size_t result = ZSTD_decompress(buffer.data(), size, frame.data(), frame.size());
      result != size) {
    return make_frame_error(ZSTD_getErrorName(result));
  }
  return buffer;
}

std::size_t get_uncompressed_size(std::string_view payload) {
  if (!is_compressed(payload)) {
    return payload.size();
  }
  std::size_t size = 0;
  for (const std::string_view frame :
       split_frames(payload).value_or(std::vector<std::string_view>())) {
    size += ZSTD_getFrameContentSize(frame.data(), frame.size());
  }
  return size;
}

}  // namespace qfence
