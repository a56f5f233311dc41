#include "deltas/codebook.h"

#include <numeric>
#include <utility>

#include "deltas/range_coder.h"

namespace harborline::deltas {
namespace {

// Counts are halved past this total. More learns finer odds, and follows a change of traffic later.
constexpr std::uint32_t kMemory = 8192;
// A new context is recounted often, and an old one this seldom.
constexpr std::uint32_t kLongestBetweenRecounts = 512;
// A symbol that has come once is this many times as likely as one that never has.
constexpr std::uint32_t kWeight = 8;
// A context that has seen fewer symbols would cost more to save than it spares.
constexpr std::uint32_t kFewestToSave = 12;

// A saved count is one of 0, 1, 2, 3, 4, 6, 8, 12 and so on.
constexpr auto kLevels = [] {
  std::array<std::uint16_t, 27> levels{0, 1};
  for (std::size_t level = 2; level < levels.size(); ++level)
    levels.at(level) = (2 + level % 2) << (level / 2 - 1);
  return levels;
}();

Number level_of(std::uint32_t count) {
  return std::ranges::upper_bound(kLevels, count + count / 5) - kLevels.begin() - 1;
}

std::uint32_t total_of(const Context& context) {
  return std::accumulate(context.counts.begin(), context.counts.end(), 0U);
}

// A saved codebook is coded with a new one.
constexpr Ids<> kGapId;
constexpr Ids<> kFavouriteId{kGapId.end()};
constexpr Ids<> kTwinId{kFavouriteId.end()};
constexpr Ids<2, kLevels.size()> kLevelIds{kTwinId.end()};

template <class Coder>
void code_context(Coder& coder, Context& context) {
  std::array<Number, 2> before{};
  for (std::uint32_t symbol = 0; symbol < kSymbols; ++symbol) {
    Number level = level_of(context.counts[symbol]);
    coder.symbol(kLevelIds(symbol == 0 || symbol == kHintSymbol + 2, (before[0] + before[1] + 3) / 4), level);
    Decoder::require(level < kLevels.size());
    context.counts[symbol] = kLevels[level];
    before = {before[1], level};
  }
  if (std::any_of(&context.counts[kHintSymbol], context.counts.end(), std::identity{})) {
    context.leading.favourite =
        code(coder, kFavouriteId(), context.favourite_votes > 0 ? context.leading.favourite : 0);
    context.leading.twin = code(coder, kTwinId(), context.leading.twin);
  }
}

}  // namespace

void Context::put_in_force() {
  const std::uint64_t scale =
      (((std::uint64_t{1} << kOddsBits) - kSymbols) << 32) / (kWeight * total_of(*this) + kSymbols);
  std::uint32_t below = 0;
  for (std::uint32_t symbol = 0; symbol < kSymbols; ++symbol) {
    starts[symbol] = symbol + (below * scale >> 32);
    below += kWeight * counts[symbol] + 1;
  }
  starts.back() = 1 << kOddsBits;
  likely = leading;
}

void Context::fade_counts() {
  const std::uint32_t total = total_of(*this);
  for (std::uint16_t& count : counts) count >>= total > kMemory ? 1 : 0;
  until_recount = std::min(1 + total / 4, kLongestBetweenRecounts);
}

Codebook::Codebook(ByteView saved) {
  if (saved.empty()) return;
  Codebook own;
  Decoder decoder(own, saved);
  for (std::size_t next = 0;;) {
    const Number gap = code(decoder, kGapId(), 0);
    if (gap == 0) return;
    next += gap;
    Decoder::require(next <= kMostContexts);
    Context& context = (*this)[next - 1];
    code_context(decoder, context);
    context.put_in_force();
    context.favourite_votes = context.twin_votes = 8;
  }
}

Bytes Codebook::save() const {
  Codebook own;
  Encoder encoder(own);
  for (std::size_t id = 0, next = 0; id < kMostContexts; ++id) {
    if (by_id_[id] == nullptr || total_of(*by_id_[id]) < kFewestToSave) continue;
    code(encoder, kGapId(), id + 1 - std::exchange(next, id + 1));
    Context context = *by_id_[id];
    code_context(encoder, context);
  }
  code(encoder, kGapId(), 0);
  return encoder.finish();
}

void Codebook::expect() const {
  for (const Context* context : used_)
    hint(context, learning == Learning::kNone ? kCacheLineBytes : sizeof(Context));
}

Context& Codebook::add(std::size_t id) {
  Context& context = *(by_id_[id] = std::make_unique<Context>());
  context.put_in_force();
  used_.push_back(&context);
  return context;
}

}  // namespace harborline::deltas
