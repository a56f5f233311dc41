// The odds by which numbers are coded, and how they are learnt. All of this is stored.
#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace harborline::deltas {

// Numbers wrap, so any one is some step away from any other.
using Number = std::uint32_t;

inline constexpr std::uint32_t kSymbols = 32;
inline constexpr int kOddsBits = 15;

// What is known of one kind of number.
struct alignas(kCacheLineBytes) Context {
  struct Likely {
    Number favourite = 0;   // A long step that keeps coming.
    std::uint8_t twin = 0;  // In a row, an earlier column whose step is often the same.
  };

  // These two are in force. A symbol's share of 2^kOddsBits runs from its own start to the next one's.
  Likely likely;
  std::array<std::uint16_t, kSymbols + 1> starts{};

  Likely leading;  // By majority vote.
  std::uint16_t favourite_votes = 0;
  std::uint16_t twin_votes = 0;
  std::uint16_t until_recount = 1;
  std::array<std::uint16_t, kSymbols> counts{};

  void put_in_force();
  void fade_counts();
};

// An array of contexts' ids. Each array begins where the one before it ends.
template <std::size_t... kSizes>
struct Ids {
  std::size_t first = 0;

  constexpr std::size_t end() const { return first + (kSizes * ... * 1); }
  constexpr std::size_t operator()(auto... indices) const {
    std::size_t offset = 0;
    ((offset = offset * kSizes + indices), ...);
    return first + offset;
  }
};

enum class Learning : std::uint8_t {
  kNone,
  kForLater,  // It counts what it sees, and the odds in force stay as they are.
  kAtOnce,    // So a decoder must see all that the encoder did, in order.
};

// Only the contexts that have been used take memory.
class Codebook {
 public:
  static constexpr std::size_t kMostContexts = 10'000;

  // No bytes give one that knows nothing. Throws Corruption.
  explicit Codebook(ByteView saved = {});
  // What it has learnt, roughly.
  Bytes save() const;

  Context& operator[](std::size_t id) { return by_id_[id] != nullptr ? *by_id_[id] : add(id); }
  void saw(Context& context, std::uint32_t symbol) const {
    if (learning == Learning::kNone) return;
    ++context.counts[symbol];
    if (--context.until_recount > 0) return;
    if (learning == Learning::kAtOnce) context.put_in_force();
    context.fade_counts();
  }
  // Starts to fetch the odds, which a round finds cold.
  void expect() const;

  Learning learning = Learning::kAtOnce;

 private:
  Context& add(std::size_t id);

  std::vector<std::unique_ptr<Context>> by_id_{kMostContexts};
  std::vector<const Context*> used_;
};

}  // namespace harborline::deltas
