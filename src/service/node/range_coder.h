// A range coder of numbers that are nearly known. An Encoder and a Decoder have the same calls, which read
// their argument or fill it in, so one template states a format for both. All of this is stored.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/bytes.h"

namespace harborline::node {

// How often each symbol has lately come in one context.
class Odds {
 public:
  static constexpr std::uint32_t kSymbols = 32;
  static constexpr int kBits = 15;

  Odds() { recount(); }
  // A symbol's share of 2^kBits runs from its own start to the next one's.
  std::uint32_t start(std::uint32_t symbol) const { return starts_[symbol]; }
  void saw(std::uint32_t symbol) {
    ++counts_[symbol];
    if (--until_recount_ == 0) recount();
  }

 private:
  void recount();

  std::uint16_t until_recount_ = 0;
  std::array<std::uint16_t, kSymbols + 1> starts_{};
  std::array<std::uint16_t, kSymbols> counts_{};
};

class Encoder {
 public:
  static constexpr bool kEncodes = true;

  void symbol(Odds& odds, std::uint32_t symbol) {
    narrow(odds.start(symbol), odds.start(symbol + 1) - odds.start(symbol), Odds::kBits);
    odds.saw(symbol);
  }
  // Up to 32.
  void bits(int count, std::uint32_t value) { narrow(value & ((std::uint64_t{1} << count) - 1), 1, count); }
  void plain(ByteView bytes) { plain_.insert(plain_.end(), bytes.begin(), bytes.end()); }
  std::size_t size() const { return 4 * words_.size() + plain_.size(); }
  Bytes finish();

 private:
  void narrow(std::uint64_t start, std::uint64_t width, int bits) {
    range_ >>= bits;
    if (__builtin_add_overflow(low_, range_ * start, &low_)) {
      for (auto word = words_.rbegin(); ++*word == 0;) ++word;
    }
    range_ *= width;
    if (range_ >> 32 != 0) return;
    words_.push_back(low_ >> 32);
    low_ <<= 32;
    range_ <<= 32;
  }

  std::uint64_t low_ = 0;
  std::uint64_t range_ = UINT64_MAX;
  std::vector<std::uint32_t> words_;
  Bytes plain_;
};

// Throws Corruption where the bytes can't be an Encoder's.
class Decoder {
 public:
  static constexpr bool kEncodes = false;

  explicit Decoder(ByteView bytes);
  void symbol(Odds& odds, std::uint32_t& symbol) {
    const std::uint64_t point = point_of(Odds::kBits);
    for (symbol = 0; odds.start(symbol + 1) <= point;) ++symbol;
    narrow(odds.start(symbol), odds.start(symbol + 1) - odds.start(symbol));
    odds.saw(symbol);
  }
  void bits(int count, std::uint32_t& value) {
    value = point_of(count);
    narrow(value, 1);
  }
  ByteView plain(std::size_t size);
  static void require(bool holds) {
    if (!holds) fail();
  }

 private:
  [[noreturn]] static void fail();
  std::uint64_t point_of(int bits) {
    range_ >>= bits;
    const std::uint64_t point = code_ / range_;
    require(point >> bits == 0);
    return point;
  }
  void narrow(std::uint64_t start, std::uint64_t width) {
    code_ -= range_ * start;
    range_ *= width;
    if (range_ >> 32 != 0) return;
    range_ <<= 32;
    take_word();
  }
  void take_word();

  std::uint64_t code_ = 0;
  std::uint64_t range_ = UINT64_MAX;
  ByteView words_;
  ByteView plain_;
};

// Numbers wrap, so any one is some step away from any other.
using Number = std::uint32_t;

constexpr std::int32_t signed_of(Number number) { return static_cast<std::int32_t>(number); }
constexpr Number zigzag(Number step) { return step << 1 ^ (0 - (step >> 31)); }
constexpr Number unzigzag(Number code) { return code >> 1 ^ (0 - (code & 1)); }

// What is known of the steps by which one kind of number misses its guess.
struct Context {
  Number favourite = 0;  // A long step that keeps coming, by majority vote.
  std::uint8_t votes = 0;
  std::uint8_t twin = 0;  // In a row, an earlier column whose step was last the same.
  std::uint8_t twin_votes = 0;
  Odds odds;
};

// A symbol is a short step, or one of two likely ones, or the step's count of bits.
inline constexpr Number kShortSteps = 8;

// The odds of a long step's leading bits, by its width. They pay where steps have a narrow spread far from 0.
using Leads = std::array<Odds, 12>;

// `hint` is another step that is likely.
template <class Coder>
void code_step(Coder& coder, Context& context, Number& step, Number hint = 0, Leads* leads = nullptr) {
  constexpr std::uint32_t kHint = kShortSteps;
  constexpr std::uint32_t kFavourite = kHint + 1;
  constexpr std::uint32_t kWidths = kFavourite + 1 - std::bit_width(kShortSteps);
  constexpr std::uint32_t kWhole = Odds::kSymbols - 1;
  Number code = zigzag(step);
  std::uint32_t symbol = code;
  if constexpr (Coder::kEncodes) {
    const std::uint32_t by_width = std::min<std::uint32_t>(kWidths + std::bit_width(code), kWhole);
    if (code >= kShortSteps)
      symbol = step == hint ? kHint : step == context.favourite ? kFavourite : by_width;
  }
  coder.symbol(context.odds, symbol);
  if (symbol <= kHint) {
    step = symbol == kHint ? hint : unzigzag(symbol);
  } else if (symbol == kFavourite) {
    step = context.favourite;
    context.votes = std::min(context.votes + 8, 64);
  } else {
    const int width = symbol == kWhole ? 32 : static_cast<int>(symbol - kWidths) - 1;
    if (constexpr int kLeadBits = 5;
        leads != nullptr && width >= kLeadBits && width - kLeadBits < std::ssize(*leads)) {
      // The sign goes with them.
      const int rest_bits = width - kLeadBits;
      Number lead = ((code >> rest_bits & ~1U) | (code & 1)) % Odds::kSymbols;
      Number rest = code >> 1 & ((1U << rest_bits) - 1);
      coder.symbol((*leads)[rest_bits], lead);
      coder.bits(rest_bits, rest);
      code = (lead & ~1U) << rest_bits | rest << 1 | (lead & 1);
    } else {
      coder.bits(width, code);
    }
    step = unzigzag(symbol == kWhole ? code : code | 1U << width);
    if (context.votes == 0) context.favourite = step;
    context.votes -= context.votes > 0 ? 1 : 0;
  }
}

// Returns the number, which is `value` to an Encoder.
template <class Coder>
Number code(Coder& coder, Context& context, std::size_t value, std::size_t guess = 0) {
  auto step = static_cast<Number>(value - guess);
  code_step(coder, context, step);
  return static_cast<Number>(guess) + step;
}

}  // namespace harborline::node
