// A range coder of numbers that are nearly known. An Encoder and a Decoder have the same calls, which read
// their argument or fill it in, so one template states a format for both. All of this is stored.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "deltas/codebook.h"

namespace harborline::deltas {

class Encoder {
 public:
  static constexpr bool kEncodes = true;

  explicit Encoder(Codebook& book) : book_(book) {}
  Codebook& book() const { return book_; }
  void symbol(std::size_t id, std::uint32_t value) { symbol(book_[id], value); }
  [[gnu::always_inline]] void symbol(Context& context, std::uint32_t symbol) {
    narrow(context.starts[symbol], context.starts[symbol + 1] - context.starts[symbol], kOddsBits);
    book_.saw(context, symbol);
  }
  // Up to 32.
  void bits(int count, std::uint32_t value) { narrow(value & ((std::uint64_t{1} << count) - 1), 1, count); }
  void plain(ByteView bytes) { plain_.insert(plain_.end(), bytes.begin(), bytes.end()); }
  Bytes finish();

 private:
  void narrow(std::uint64_t start, std::uint64_t width, int bits) {
    range_ >>= bits;
    carry_ += __builtin_add_overflow(low_, range_ * start, &low_) ? 1 : 0;
    range_ *= width;
    if (range_ >> 32 == 0) [[unlikely]]
      put_word();
  }
  void put_word();

  Codebook& book_;
  std::uint64_t carry_ = 0;
  std::uint64_t low_ = 0;
  std::uint64_t range_ = UINT64_MAX;
  std::vector<std::uint32_t> words_;
  Bytes plain_;
};

// Throws Corruption where the bytes can't be an Encoder's.
class Decoder {
 public:
  static constexpr bool kEncodes = false;

  Decoder(Codebook& book, ByteView bytes);
  Codebook& book() const { return book_; }
  void symbol(std::size_t id, std::uint32_t& value) { symbol(book_[id], value); }
  void symbol(Context& context, std::uint32_t& symbol) {
    const std::uint64_t point = point_of(kOddsBits);
    for (symbol = 0; context.starts[symbol + 1] <= point;) ++symbol;
    narrow(context.starts[symbol], context.starts[symbol + 1] - context.starts[symbol]);
    book_.saw(context, symbol);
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

  Codebook& book_;
  std::uint64_t code_ = 0;
  std::uint64_t range_ = UINT64_MAX;
  ByteView words_;
  ByteView plain_;
};

constexpr std::int32_t signed_of(Number number) { return static_cast<std::int32_t>(number); }
constexpr Number zigzag(Number step) { return step << 1 ^ (0 - (step >> 31)); }
constexpr Number unzigzag(Number code) { return code >> 1 ^ (0 - (code & 1)); }

// A symbol is a short step, or one of two likely ones, or the step's count of bits.
inline constexpr Number kShortSteps = 8;
inline constexpr std::uint32_t kHintSymbol = kShortSteps;
inline constexpr std::uint32_t kFavouriteSymbol = kHintSymbol + 1;

// So many contexts give the odds of a long step's leading bits, by its width. They pay where steps have a
// narrow spread far from 0.
inline constexpr int kLeadWidths = 12;

inline void vote_for_favourite(Context& context, Number step) {
  if (step == context.leading.favourite) {
    context.favourite_votes = std::min(context.favourite_votes + 8, 64);
  } else if (context.favourite_votes > 0) {
    --context.favourite_votes;
  } else {
    context.leading.favourite = step;
  }
}

// `hint` is another step that is likely, and `leads` the first of those contexts' ids, if any.
template <class Coder>
[[gnu::always_inline]] inline void code_step(Coder& coder, Context& context, Number& step, Number hint = 0,
                                             std::size_t leads = 0) {
  constexpr std::uint32_t kWidths = kFavouriteSymbol + 1 - std::bit_width(kShortSteps);
  constexpr std::uint32_t kWhole = kSymbols - 1;
  Number code = zigzag(step);
  std::uint32_t symbol = code;
  if constexpr (Coder::kEncodes) {
    if (code < kShortSteps) return coder.symbol(context, symbol);
    const std::uint32_t by_width = std::min<std::uint32_t>(kWidths + std::bit_width(code), kWhole);
    symbol = step == hint ? kHintSymbol : step == context.likely.favourite ? kFavouriteSymbol : by_width;
  }
  const Number favourite = context.likely.favourite;
  coder.symbol(context, symbol);
  if (symbol <= kHintSymbol) {
    step = symbol == kHintSymbol ? hint : unzigzag(symbol);
    return;
  }
  if (symbol == kFavouriteSymbol) {
    step = favourite;
  } else {
    const int width = symbol == kWhole ? 32 : static_cast<int>(symbol - kWidths) - 1;
    if (constexpr int kLeadBits = 5; leads != 0 && width >= kLeadBits && width - kLeadBits < kLeadWidths) {
      // The sign goes with them.
      const int rest_bits = width - kLeadBits;
      Number lead = ((code >> rest_bits & ~1U) | (code & 1)) % kSymbols;
      Number rest = code >> 1 & ((1U << rest_bits) - 1);
      coder.symbol(leads + rest_bits, lead);
      coder.bits(rest_bits, rest);
      code = (lead & ~1U) << rest_bits | rest << 1 | (lead & 1);
    } else {
      coder.bits(width, code);
    }
    if constexpr (!Coder::kEncodes) step = unzigzag(symbol == kWhole ? code : code | 1U << width);
  }
  if (coder.book().learning != Learning::kNone) vote_for_favourite(context, step);
}

// Returns the number, which is `value` to an Encoder.
template <class Coder>
[[gnu::always_inline]] inline Number code(Coder& coder, std::size_t id, std::size_t value,
                                          std::size_t guess = 0) {
  auto step = static_cast<Number>(value - guess);
  code_step(coder, coder.book()[id], step);
  return static_cast<Number>(guess) + step;
}

}  // namespace harborline::deltas
