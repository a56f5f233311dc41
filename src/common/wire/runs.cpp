#include "wire/runs.h"

#include <utility>

#include "base/masks.h"
#include "base/vectorised.h"
#include "wire/per_thread.h"

namespace harborline::wire {
namespace {

// Numbers are under 2^16, and a code's order is under 16.
constexpr unsigned kWidestNumber = 16;
constexpr std::size_t kLongestCodeBytes = 5;
constexpr std::size_t kLongestCodeBits = 8 * kLongestCodeBytes;
constexpr std::size_t kWordBits = 56;  // That follow any bit of its first byte.
constexpr std::size_t kHeadCodes = 3;

// A code of order k sorts numbers into buckets, and is the bucket's number in zeros, a one, and the place in
// the bucket. The first buckets hold 2^k numbers each, and the rest twice as many as the one before.
struct Family {
  unsigned further_even_buckets = 0;
  bool has_dense_columns = false;
};
constexpr Family kExpGolomb;
constexpr Family kRice{3, true};
// With more eighths of its rows not zero, a column is no larger without runs, and takes fewer codes.
constexpr std::size_t kDenseEighths = 3;

template <Family kFamily>
struct Bucket {
  static constexpr unsigned kEven = kFamily.further_even_buckets;

  static constexpr Bucket holding(std::uint32_t number, unsigned order) {
    const unsigned even = std::min(number >> order, kEven);
    return {even, static_cast<unsigned>(std::bit_width((number >> order) - even + 1) - 1)};
  }
  static Bucket numbered(unsigned zeros) {
    const unsigned doublings = (zeros - kEven) & mask_if(zeros > kEven);
    return {zeros - doublings, doublings};
  }

  constexpr unsigned zeros() const { return even + doublings; }
  constexpr std::uint32_t first(unsigned order) const { return (even + (1U << doublings) - 1) << order; }

  unsigned even = 0;
  unsigned doublings = 0;
};

// Its length is in the low byte, and its bits are above that.
template <Family kFamily>
constexpr std::uint64_t code_of(std::uint32_t number, unsigned order) {
  const auto bucket = Bucket<kFamily>::holding(number, order);
  return (std::uint64_t{number - bucket.first(order)} << 1 | 1) << (bucket.zeros() + 8) |
         (bucket.zeros() + 1 + bucket.doublings + order);
}

constexpr std::size_t kSmallNumbers = 256;
template <Family kFamily>
constexpr auto kSmallCodes = [] {
  std::array<std::array<std::uint32_t, kSmallNumbers>, kWidestNumber> codes{};
  for (unsigned order = 0; order < codes.size(); ++order) {
    for (std::uint32_t number = 0; number < kSmallNumbers; ++number)
      codes[order][number] = code_of<kFamily>(number, order);
  }
  return codes;
}();

template <Family kFamily>
class CodeWriter {
 public:
  // It may scribble a word past the last code.
  explicit CodeWriter(std::uint8_t* out) : next_(out) {}

  void put(std::uint32_t number, unsigned order) {
    std::uint64_t code = kSmallCodes<kFamily>[order][number % kSmallNumbers];
    if (number >= kSmallNumbers) [[unlikely]]
      code = code_of<kFamily>(number, order);
    append(code >> 8, static_cast<std::uint8_t>(code));
  }
  // Four codes nearly always fit one word.
  void put_all(std::span<const std::uint16_t> numbers, unsigned order) {
    for (; numbers.size() >= 4; numbers = numbers.subspan(4)) {
      std::uint64_t bits = 0;
      unsigned length = 0;
      unsigned any = 0;
      for (const std::uint16_t number : numbers.first<4>()) {
        const std::uint64_t code = kSmallCodes<kFamily>[order][number % kSmallNumbers];
        bits |= code >> 8 << length % 64;
        length += static_cast<std::uint8_t>(code);
        any |= number;
      }
      if (any < kSmallNumbers && length <= kWordBits) [[likely]] {
        append(bits, length);
      } else {
        for (const std::uint16_t number : numbers.first<4>()) put(number, order);
      }
    }
    for (const std::uint16_t number : numbers) put(number, order);
  }
  std::uint8_t* end() const { return next_ + (pending_bits_ > 0 ? 1 : 0); }

 private:
  void append(std::uint64_t bits, unsigned length) {
    pending_ |= bits << pending_bits_;
    pending_bits_ += length;
    std::memcpy(next_, &pending_, sizeof pending_);
    next_ += pending_bits_ / 8;
    pending_ >>= pending_bits_ / 8 * 8;
    pending_bits_ %= 8;
  }

  std::uint8_t* next_;
  std::uint64_t pending_ = 0;
  unsigned pending_bits_ = 0;
};

// After a code that is too long, or runs past the end, its numbers mean nothing and ok() is false.
template <Family kFamily>
class CodeReader {
 public:
  explicit CodeReader(ByteView in) : in_(in) {}

  std::uint32_t get(unsigned order) {
    std::uint64_t bits = window();
    std::size_t length = 0;
    const std::uint32_t number = order <= kWidestNumber ? take(bits, length, order) : 0;
    used_bits_ = length > 0 && length <= kLongestCodeBits ? used_bits_ + length : 8 * in_.size() + 1;
    return number;
  }
  // Four codes nearly always lie in one word.
  void get_all(std::span<std::uint16_t> numbers, unsigned order) {
    for (; numbers.size() >= 4 && order <= kWidestNumber; numbers = numbers.subspan(4)) {
      std::uint64_t bits = window();
      std::size_t length = 0;
      for (std::uint16_t& number : numbers.first<4>()) number = take(bits, length, order);
      if (length <= kWordBits) [[likely]] {
        used_bits_ += length;
      } else {
        for (std::uint16_t& number : numbers.first<4>()) number = get(order);
      }
    }
    for (std::uint16_t& number : numbers) number = get(order);
  }
  bool ok() const { return used_bytes() <= in_.size(); }
  std::size_t used_bytes() const { return (used_bits_ + 7) / 8; }

 private:
  // Shifts a code out of `bits`, and adds to `length`. A string of zeros gives one that is longer than a
  // word.
  static std::uint32_t take(std::uint64_t& bits, std::size_t& length, unsigned order) {
    const unsigned zeros = std::countr_zero(bits | 1U << 31);
    const auto bucket = Bucket<kFamily>::numbered(zeros);
    const unsigned width = bucket.doublings + order;
    const std::uint64_t rest = bits >> (zeros + 1);
    bits = rest >> width;
    length += zeros + 1 + width;
    return bucket.first(order) + (rest & ((std::uint64_t{1} << width) - 1));
  }

  std::uint64_t window() const {
    const std::size_t first = used_bits_ / 8;
    std::uint64_t bits = 0;
    if (first + sizeof bits <= in_.size()) [[likely]] {
      std::memcpy(&bits, &in_[first], sizeof bits);
    } else {
      for (std::size_t byte = in_.size(); byte > first; --byte) bits = bits << 8 | in_[byte - 1];
    }
    return bits >> used_bits_ % 8;
  }

  ByteView in_;
  std::size_t used_bits_ = 0;
};

// By the mean width, which a few large numbers don't move as they would the mean. A float's exponent gives
// the width in any processor's vectors.
unsigned order_for(std::span<const std::uint16_t> numbers) {
  std::uint32_t widths = 0;
  for (const int number : numbers)
    widths += (std::bit_cast<std::uint32_t>(static_cast<float>(number << 1 | 1)) >> 23) - 127;
  const auto count = static_cast<std::uint32_t>(numbers.size());
  return std::max((4 * widths + 3 * count) / (4 * count), 1U) - 1;
}

// For each set of a block's rows, their numbers.
using Places = std::array<std::uint16_t, Columns::kBlockRows>;
constexpr auto kPlacesOf = [] {
  std::array<Places, 1 << Columns::kBlockRows> table{};
  for (unsigned set = 0; set < table.size(); ++set) {
    for (unsigned left = set, count = 0; left != 0; left &= left - 1)
      table[set][count++] = std::countr_zero(left);
  }
  return table;
}();

// Lists the rows that are not zero, with no branch. It may scribble a block past them.
std::size_t find_values(const Columns& columns, std::size_t column, std::uint16_t* rows) {
  using Values [[gnu::vector_size(sizeof(Places))]] = std::uint16_t;
  using Flags [[gnu::vector_size(Columns::kBlockRows)]] = std::uint8_t;
  const std::uint16_t* values = columns[column];
  const std::size_t stride = columns.stride();
  std::size_t count = 0;
  Values first{};
  for (std::size_t row = 0; row < stride; row += Columns::kBlockRows, first += Columns::kBlockRows) {
    Values block;
    std::memcpy(&block, values + row, sizeof block);
    const auto flags = std::bit_cast<std::uint64_t>(__builtin_convertvector(block != 0, Flags));
    const std::uint64_t set = (flags & 0x8040201008040201) * 0x0101010101010101 >> 56;
    block = std::bit_cast<Values>(kPlacesOf[set]) + first;
    std::memcpy(rows + count, &block, sizeof block);
    count += std::popcount(set);
  }
  return count;
}

// The writer goes by value, which keeps it in registers while it stores bytes.
template <Family kFamily>
CodeWriter<kFamily> pack_column(const Columns& columns, std::size_t column, CodeWriter<kFamily> writer) {
  const std::span all(columns[column], columns.rows());
  std::array<std::uint16_t, kMaxSceneObjects + Columns::kBlockRows> runs;
  std::array<std::uint16_t, kMaxSceneObjects> values;
  const std::size_t count = find_values(columns, column, runs.data());
  if (kFamily.has_dense_columns && 8 * count > kDenseEighths * all.size()) {
    std::ranges::transform(all, values.begin(), zigzag);
    const unsigned order = order_for(std::span(values).first(all.size()));
    writer.put(0, 0);
    writer.put(order, 0);
    writer.put_all(std::span(values).first(all.size()), order);
    return writer;
  }
  writer.put(count + kFamily.has_dense_columns, 0);
  if (count == 0) return writer;
  for (std::size_t index = 0, run_from = 0; index < count; ++index) {
    const std::size_t row = runs[index];
    values[index] = zigzag(all[row]) - 1;
    runs[index] = row - std::exchange(run_from, row + 1);
  }
  const unsigned run_order = order_for(std::span(runs).first(count));
  const unsigned value_order = order_for(std::span(values).first(count));
  writer.put(run_order, 0);
  writer.put(value_order, 0);
  for (std::size_t index = 0; index < count; ++index) {
    writer.put(runs[index], run_order);
    writer.put(values[index], value_order);
  }
  return writer;
}

template <Family kFamily>
bool unpack_column(CodeReader<kFamily>& reader, std::span<std::uint16_t> column) {
  std::uint32_t count = reader.get(0);
  if (kFamily.has_dense_columns && count-- == 0) {
    const unsigned order = reader.get(0);
    reader.get_all(column, order);
    for (std::uint16_t& value : column) value = unzigzag(value);
    return reader.ok();
  }
  if (count == 0) return reader.ok();
  const unsigned run_order = reader.get(0);
  const unsigned value_order = reader.get(0);
  for (std::size_t row = 0; count > 0; --count, ++row) {
    row += reader.get(run_order);
    if (row >= column.size()) return false;
    column[row] = unzigzag(reader.get(value_order) + 1);
  }
  return reader.ok();
}

template <Family kFamily>
void pack_in(const Columns& columns, Bytes& out) {
  auto& codes = per_thread<Bytes, struct CodesRoom>();
  const std::size_t most_bytes = kColumnCount * (kHeadCodes + 2 * columns.rows()) * kLongestCodeBytes;
  codes.resize(std::max(codes.size(), most_bytes + sizeof(std::uint64_t)));
  CodeWriter<kFamily> writer(codes.data());
  for (std::size_t column = 0; column < kColumnCount; ++column) writer = pack_column(columns, column, writer);
  out.insert(out.end(), codes.data(), writer.end());
}

template <Family kFamily>
void unpack_in(Reader& reader, Columns& columns) {
  CodeReader<kFamily> codes(reader.rest());
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    if (!unpack_column(codes, {columns[column], columns.rows()})) return reader.fail();
  }
  reader.take(codes.used_bytes());
}

}  // namespace

HARBORLINE_VECTORISED void pack_runs(const Columns& columns, Bytes& out) {
  pack_in<kExpGolomb>(columns, out);
}
HARBORLINE_VECTORISED void pack_rice(const Columns& columns, Bytes& out) {
  if (columns.rows() > 0) pack_in<kRice>(columns, out);
}

void unpack_runs(Reader& reader, Columns& columns) { unpack_in<kExpGolomb>(reader, columns); }
HARBORLINE_VECTORISED void unpack_rice(Reader& reader, Columns& columns) {
  if (columns.rows() > 0) unpack_in<kRice>(reader, columns);
}

}  // namespace harborline::wire
