#include "node/spare_memory.h"

#include <unistd.h>

#include "base/bytes.h"

// jemalloc's. It is null in programs with another allocator, such as a sanitizer's.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old, std::size_t* old_size, void* value,
                                     std::size_t size);

namespace harborline::node {
namespace {

// What a crowd's heir needs at once, and how much more may lie idle for how long. Less of those two gives
// back pages that a busy node soon needs again.
constexpr std::size_t kKeptBytes = 16 << 20;
constexpr std::size_t kMostIdleBytes = kKeptBytes + (8 << 20);
constexpr int kMostIdleSeconds = 5;
constexpr std::size_t kBlockBytes = 64 << 10;

// Arena 4096 stands for all of them.
std::size_t idle_bytes() {
  std::uint64_t epoch = 1;
  std::size_t pages = 0;
  std::size_t size = sizeof pages;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);
  mallctl("stats.arenas.4096.pdirty", &pages, &size, nullptr, 0);
  return pages * getpagesize();
}

}  // namespace

void SpareMemory::trim() {
  idle_seconds_ = mallctl != nullptr && idle_bytes() > kMostIdleBytes ? idle_seconds_ + 1 : 0;
  if (idle_seconds_ < kMostIdleSeconds) return;
  const std::vector<Bytes> kept(kKeptBytes / kBlockBytes, Bytes(kBlockBytes, 1));
  mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
}

}  // namespace harborline::node
