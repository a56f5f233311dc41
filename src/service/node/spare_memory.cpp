#include "node/spare_memory.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>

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
// What each arena keeps ready for a crowd, and for how long after one was last expected.
constexpr std::size_t kCrowdsBytes = 48 << 20;
constexpr int kCrowdsSeconds = 10;
constexpr unsigned kArenas = 2;
constexpr unsigned kAllArenas = 4096;

std::atomic<int> crowd_expected_for = 0;

std::size_t idle_bytes(unsigned arena) {
  std::uint64_t epoch = 1;
  std::size_t pages = 0;
  std::size_t size = sizeof pages;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);
  mallctl(fmt::format("stats.arenas.{}.pdirty", arena).c_str(), &pages, &size, nullptr, 0);
  return pages * getpagesize();
}

// A virtual machine may take 7 ms to supply a huge page. The blocks that were ready are free again at once.
void stock_up() {
  for (unsigned arena = 0; arena < kArenas; ++arena) {
    if (idle_bytes(arena) >= kCrowdsBytes - kKeptBytes) continue;
    mallctl("thread.arena", nullptr, nullptr, &arena, sizeof arena);
    using Block = std::array<volatile char, kBlockBytes>;
    std::vector<std::unique_ptr<Block>> blocks(kCrowdsBytes / kBlockBytes);
    std::ranges::generate(blocks, [] { return std::make_unique_for_overwrite<Block>(); });
    for (std::unique_ptr<Block>& block : blocks) {
      for (std::size_t at = 0; at < kBlockBytes; at += getpagesize()) block->at(at) = 1;
      block.reset();
    }
  }
}

}  // namespace

void SpareMemory::expect_crowd() { crowd_expected_for = kCrowdsSeconds; }

void SpareMemory::trim() {
  if (mallctl == nullptr) return;
  if (crowd_expected_for > 0) {
    --crowd_expected_for;
    if (!stocking_.valid() || stocking_.wait_for(std::chrono::seconds{}) == std::future_status::ready)
      stocking_ = std::async(std::launch::async, stock_up);
    return;
  }
  idle_seconds_ = idle_bytes(kAllArenas) > kMostIdleBytes ? idle_seconds_ + 1 : 0;
  if (idle_seconds_ < kMostIdleSeconds) return;
  const std::vector<Bytes> kept(kKeptBytes / kBlockBytes, Bytes(kBlockBytes, 1));
  mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
}

}  // namespace harborline::node
