#include "wire/runs.h"

#include <utility>

#include "base/vectorised.h"

namespace harborline::wire {
namespace {

// Numbers are under 2^16, and a code's order is under 16.
constexpr int kWidestNumber = 16;
constexpr std::size_t kLongestCodeBytes = 5;
constexpr std::size_t kHeadCodes = 3;

// The code of order k for n: with x = n + 2^k and w = floor(log2 x), w - k zeros, a one, and x's low w bits.
class CodeWriter {
 public:
  // It may scribble a word past the last code.
  explicit CodeWriter(std::uint8_t* out) : next_(out) {}

  void put(std::uint32_t number, unsigned order) {
    const std::uint64_t biased = number + (1U << order);
    const unsigned width = std::bit_width(biased) - 1;
    const unsigned zeros = width - order;
    held_ |= ((biased ^ std::uint64_t{1} << width) << 1 | 1) << (zeros + held_bits_);
    held_bits_ += zeros + 1 + width;
    std::memcpy(next_, &held_, sizeof held_);
    next_ += held_bits_ / 8;
    held_ >>= held_bits_ / 8 * 8;
    held_bits_ %= 8;
  }
  std::uint8_t* end() const { return next_ + (held_bits_ > 0 ? 1 : 0); }

 private:
  std::uint8_t* next_;
  std::uint64_t held_ = 0;
  unsigned held_bits_ = 0;
};

class CodeReader {
 public:
  explicit CodeReader(ByteView in) : in_(in) {}

  // Empty if the code is too long, or runs past the end.
  std::optional<std::uint32_t> get(std::uint32_t order) {
    const std::uint64_t bits = window();
    const std::uint64_t zeros = std::countr_zero(bits);
    const std::uint64_t width = zeros + order;
    if (width > kWidestNumber || used_bits_ + zeros + 1 + width > 8 * in_.size()) return std::nullopt;
    used_bits_ += zeros + 1 + width;
    const std::uint64_t top = std::uint64_t{1} << width;
    return (top | (bits >> (zeros + 1) & (top - 1))) - (1U << order);
  }
  std::size_t used_bytes() const { return (used_bits_ + 7) / 8; }

 private:
  std::uint64_t window() const {
    const ByteView rest = in_.subspan(used_bits_ / 8);
    std::uint64_t bits = 0;
    if (rest.size() >= sizeof bits) [[likely]] {
      std::memcpy(&bits, rest.data(), sizeof bits);
    } else {
      std::ranges::copy(rest, reinterpret_cast<std::uint8_t*>(&bits));
    }
    return bits >> used_bits_ % 8;
  }

  ByteView in_;
  std::size_t used_bits_ = 0;
};

// By the mean width, which a few large numbers don't move as they would the mean.
unsigned order_for(std::span<const std::uint16_t> numbers) {
  std::size_t widths = 0;
  for (const std::uint32_t number : numbers) widths += std::bit_width(number << 1 | 1) - 1;
  const std::size_t rounded = (2 * widths + numbers.size()) / (2 * numbers.size());
  return std::max<std::size_t>(rounded, 1) - 1;
}

// The writer goes by value, which keeps it in registers while it stores bytes.
CodeWriter pack_column(std::span<const std::uint16_t> column, CodeWriter writer) {
  std::array<std::uint16_t, kMaxSceneObjects> runs;
  std::array<std::uint16_t, kMaxSceneObjects> values;
  std::size_t count = 0;
  for (std::size_t row = 0; row < column.size(); ++row) {
    runs[count] = row;
    count += column[row] != 0 ? 1 : 0;
  }
  for (std::size_t index = 0, run_from = 0; index < count; ++index) {
    const std::size_t row = runs[index];
    values[index] = zigzag(column[row]) - 1;
    runs[index] = row - std::exchange(run_from, row + 1);
  }
  writer.put(count, 0);
  if (count == 0) return writer;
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

bool unpack_column(CodeReader& reader, std::span<std::uint16_t> column) {
  const auto count = reader.get(0);
  if (count == 0U) return true;
  const auto run_order = reader.get(0);
  const auto value_order = reader.get(0);
  if (!count || !run_order || !value_order) return false;
  std::size_t row = 0;
  for (std::uint32_t index = 0; index < *count; ++index, ++row) {
    const auto run = reader.get(*run_order);
    const auto value = reader.get(*value_order);
    if (!run || !value || row + *run >= column.size()) return false;
    row += *run;
    column[row] = unzigzag(*value + 1);
  }
  return true;
}

}  // namespace

HARBORLINE_VECTORISED void pack_runs(const Columns& columns, Bytes& out) {
  thread_local Bytes codes;
  const std::size_t most_bytes = kColumnCount * (kHeadCodes + 2 * columns.rows()) * kLongestCodeBytes;
  codes.resize(std::max(codes.size(), most_bytes + sizeof(std::uint64_t)));
  CodeWriter writer(codes.data());
  for (std::size_t column = 0; column < kColumnCount; ++column)
    writer = pack_column({columns[column], columns.rows()}, writer);
  out.insert(out.end(), codes.data(), writer.end());
}

void unpack_runs(Reader& reader, Columns& columns) {
  CodeReader codes(reader.rest());
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    if (!unpack_column(codes, {columns[column], columns.rows()})) return reader.fail();
  }
  reader.take(codes.used_bytes());
}

}  // namespace harborline::wire
