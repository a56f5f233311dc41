// Rules for a vector of structs at once. The structs stay whole in memory, where one claim or one track is
// used at a time, and are turned into columns as they are loaded. Each lane rounds as it would alone, so
// every processor gets the same results. This is included once for each of Highway's targets.
#include <hwy/highway.h>

#include <cstring>

#include "base/compass.h"
#include "base/lanes.h"
#include "base/time.h"

HWY_BEFORE_NAMESPACE();
namespace harborline::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr std::size_t kLanes = HWY_TARGET <= HWY_AVX3 ? 16 : HWY_TARGET == HWY_AVX2 ? 8 : 4;
using Reals [[gnu::vector_size(4 * kLanes)]] = float;
using Counts [[gnu::vector_size(4 * kLanes)]] = std::int32_t;
using Words [[gnu::vector_size(4 * kLanes)]] = std::uint32_t;
using Masks = Counts;  // All ones or all zeros, as comparisons give them.

struct Points {
  Reals x, y;
};
struct Sizes {
  Reals length, width, height;
};

inline Reals each(float value) { return value - Reals{}; }
inline Counts each(int value) { return value - Counts{}; }
inline Masks each(bool value) { return each(-static_cast<int>(value)); }
inline Points each(Vec2 value) { return {each(value.x), each(value.y)}; }
inline Reals reals(Counts counts) { return __builtin_convertvector(counts, Reals); }
// Rounds towards zero.
inline Counts counts(Reals reals) { return __builtin_convertvector(reals, Counts); }

using harborline::square;
inline Reals square(Reals value) { return value * value; }
inline Reals abs(Reals value) { return Reals(Counts(value) & INT32_MAX); }
auto min(auto one, auto other) { return other < one ? other : one; }
auto max(auto one, auto other) { return one < other ? other : one; }

inline Points operator+(Points a, Points b) { return {a.x + b.x, a.y + b.y}; }
inline Points operator-(Points a, Points b) { return {a.x - b.x, a.y - b.y}; }
Points operator*(Points a, auto scale) { return {a.x * scale, a.y * scale}; }
inline Reals dot(Points a, Points b) { return a.x * b.x + a.y * b.y; }
inline Reals cross(Points a, Points b) { return a.x * b.y - a.y * b.x; }
inline Reals norm_squared(Points a) { return dot(a, a); }
inline Points choose(Masks mask, Points a, Points b) { return {mask ? a.x : b.x, mask ? a.y : b.y}; }

// Each lane's entry in a short table.
auto look_up(const auto& table, Counts index, auto field) {
  auto found = each(table[0].*field);
#pragma GCC unroll 8
  for (std::size_t entry = 1; entry < table.size(); ++entry)
    found = index == static_cast<int>(entry) ? each(table[entry].*field) : found;
  return found;
}

Masks is(Counts values, auto enumerator) { return values == static_cast<int>(enumerator); }

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_SSE4
inline Reals sqrt(Reals value) { return hn::Sqrt(hn::Vec<hn::ScalableTag<float>>{value}).raw; }
inline bool any(Masks mask) {
  return !hn::AllFalse(hn::ScalableTag<float>(),
                       hn::MaskFromVec(hn::Vec<hn::ScalableTag<float>>{Reals(mask)}));
}

// Four words of every fourth row.
template <class Tag>
HWY_INLINE hn::Vec<Tag> load_blocks(Tag tag, char* const* rows, std::size_t word) {
  if constexpr (constexpr std::size_t kHalf = hn::MaxLanes(Tag()) / 2; kHalf >= 4) {
    const hn::Half<Tag> half;
    return hn::Combine(tag, load_blocks(half, rows + kHalf, word), load_blocks(half, rows, word));
  } else {
    return hn::LoadU(tag, reinterpret_cast<const float*>(*rows) + word);
  }
}

template <class Tag>
HWY_INLINE void store_blocks(hn::Vec<Tag> blocks, Tag tag, char* const* rows, std::size_t word) {
  if constexpr (constexpr std::size_t kHalf = hn::MaxLanes(Tag()) / 2; kHalf >= 4) {
    const hn::Half<Tag> half;
    store_blocks(hn::UpperHalf(half, blocks), half, rows + kHalf, word);
    store_blocks(hn::LowerHalf(half, blocks), half, rows, word);
  } else {
    hn::StoreU(blocks, tag, reinterpret_cast<float*>(*rows) + word);
  }
}

// Copies four words or more of each row to the columns, or back.
template <bool kLoading>
HWY_NOINLINE void transpose(char* const* rows, std::size_t first, std::size_t end, Counts* columns) {
  constexpr hn::ScalableTag<float> kTag;
  for (; first < end; first += 4) {
    const std::size_t word = std::min(first, end - 4);
    const auto column = [&](std::size_t index) { return reinterpret_cast<float*>(columns + word + index); };
    const auto in = [&](std::size_t index) {
      return kLoading ? load_blocks(kTag, rows + index, word) : hn::LoadU(kTag, column(index));
    };
    const auto out = [&](std::size_t index, auto one, auto other) {
      const auto put = [&](std::size_t to, auto words) {
        kLoading ? hn::StoreU(words, kTag, column(to)) : store_blocks(words, kTag, rows + to, word);
      };
      put(index, hn::InterleaveLower(kTag, one, other));
      put(index + 1, hn::InterleaveUpper(kTag, one, other));
    };
    const auto a = in(0), b = in(1), c = in(2), d = in(3);
    out(0, hn::InterleaveLower(kTag, a, c), hn::InterleaveLower(kTag, b, d));
    out(2, hn::InterleaveUpper(kTag, a, c), hn::InterleaveUpper(kTag, b, d));
  }
}
#else
inline Reals sqrt(Reals value) {
  for (std::size_t lane = 0; lane < kLanes; ++lane) value[lane] = std::sqrt(value[lane]);
  return value;
}
inline bool any(Masks mask) { return (mask[0] | mask[1] | mask[2] | mask[3]) != 0; }

template <bool kLoading>
HWY_NOINLINE void transpose(char* const* rows, std::size_t first, std::size_t end, Counts* columns) {
  for (std::size_t cell = first * kLanes; cell < end * kLanes; ++cell) {
    const std::array places{rows[cell % kLanes] + cell / kLanes * 4,
                            reinterpret_cast<char*>(columns) + cell * 4};
    std::memcpy(places[kLoading], places[!kLoading], 4);
  }
}
#endif

// A field is named by that field of this, as in `tracks[kAny<Track>.tally.ballot.seen]`.
template <class Row>
inline constexpr Row kAny{};

// Up to kLanes structs. Further lanes repeat the last. Only what has been loaded or set may be read.
template <class Row>
class Rows {
 public:
  // `row_of` gives each lane's address.
  HWY_INLINE Rows(std::size_t count, auto row_of) {
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      rows_[lane] = reinterpret_cast<char*>(const_cast<Row*>(row_of(std::min(lane, count - 1))));
  }
  HWY_INLINE Rows(const Row* first, std::size_t count)
      : Rows(count, [=](std::size_t lane) { return first + lane; }) {}

  // From one field to another, which together span 16 bytes or more.
  void load(const auto& first, const auto& last) {
    transpose<true>(rows_.data(), offset_of(first) / 4, (offset_of(last) + sizeof last + 3) / 4, columns_);
  }
  void load() { load(kAny<Row>, kAny<Row>); }
  void clear() { std::memset(columns_, 0, sizeof columns_); }
  void store() { transpose<false>(rows_.data(), 0, sizeof(Row) / 4, columns_); }

  template <class Field>
  HWY_INLINE auto operator[](const Field& field) const {
    const Counts* words = columns_ + offset_of(field) / 4;
    if constexpr (std::is_same_v<Field, float>) {
      return Reals(*words);
    } else if constexpr (std::is_same_v<Field, Vec2>) {
      return Points{Reals(words[0]), Reals(words[1])};
    } else if constexpr (std::is_same_v<Field, Size>) {
      return Sizes{Reals(words[0]), Reals(words[1]), Reals(words[2])};
    } else {
      constexpr bool kIsBool = std::is_same_v<Field, bool>;
      constexpr int kSpare = kIsBool ? 31 : 32 - 8 * sizeof field;
      const Words top = Words(*words) << (kSpare - shift_of(field));
      return kIsBool || std::is_signed_v<Field> ? Counts(top) >> kSpare : Counts(top >> kSpare);
    }
  }
  // In microseconds, up to half an hour either way.
  HWY_INLINE Counts since(const Instant& field, Instant now) const {
    constexpr int kMost = 1'800'000'000;
    const Counts* words = columns_ + offset_of(field) / 4;
    const auto until = static_cast<std::uint64_t>(now.time_since_epoch().count());
    const Counts low = Counts(static_cast<std::uint32_t>(until) - Words(words[0]));
    const Counts high =
        static_cast<int>(until >> 32) - words[1] + (static_cast<std::uint32_t>(until) < Words(words[0]));
    return high == low >> 31 ? min(low, kMost) : high < 0 ? each(-kMost) : each(kMost);
  }

  HWY_INLINE void set(const float& field, Reals values) { columns_[offset_of(field) / 4] = Counts(values); }
  HWY_INLINE void set(const Vec2& field, Points values) {
    set(field.x, values.x);
    set(field.y, values.y);
  }
  HWY_INLINE void set(const Ints& field, const std::array<Counts, 4>& values) {
    std::ranges::copy(values, columns_ + offset_of(field) / 4);
  }
  template <class Field>
  HWY_INLINE void set(const Field& field, Counts values) {
    const std::uint32_t bits = (std::is_same_v<Field, bool> ? 1 : ~0U >> (32 - 8 * sizeof field))
                               << shift_of(field);
    Counts& words = columns_[offset_of(field) / 4];
    words = Counts((Words(words) & ~bits) | (Words(values) << shift_of(field) & bits));
  }

 private:
  HWY_INLINE static std::size_t offset_of(const auto& field) {
    return reinterpret_cast<const char*>(&field) - reinterpret_cast<const char*>(&kAny<Row>);
  }
  HWY_INLINE static int shift_of(const auto& field) { return offset_of(field) % 4 * 8; }

  Counts columns_[sizeof(Row) / 4];
  std::array<char*, kLanes> rows_;
};

}  // namespace harborline::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
