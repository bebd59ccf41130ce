#pragma once

#include <cstddef>

namespace qfence {

// Starts loading the bytes, and the one after them, into the processor's cache.
inline void prefetch_bytes(const void* address, std::size_t byte_count) {
  constexpr std::size_t kCacheLineBytes = 64;
  const char* bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + byte_count);
  // GCC may delete a call to a function whose only effects are prefetches.
  asm volatile("");
}

}  // namespace qfence
