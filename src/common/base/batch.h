// Sixteen small structs, held by columns. A loop over all the lanes that has no branches takes them at once.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

namespace harborline {

inline constexpr std::size_t kBatchLanes = 16;

// Every field of a Row has four bytes.
template <class Row>
class Batch {
 public:
  void set(std::size_t lane, const Row& row) {
    each_field([&](std::size_t field) { columns_[field][lane] = word_of(row, field); });
  }
  Row operator[](std::size_t lane) const {
    Row row;
    each_field([&](std::size_t field) {
      std::memcpy(reinterpret_cast<char*>(&row) + field * kFieldBytes, &columns_[field][lane], kFieldBytes);
    });
    return row;
  }
  // Fills every lane from the same lane of `rows`, whether or not that was set.
  template <class From>
  void map(const Batch<From>& rows, auto function) {
#pragma GCC unroll 1
    for (std::size_t lane = 0; lane < kBatchLanes; ++lane) set(lane, function(rows[lane]));
  }
  // These two are for rows of floats. The sums are taken in one order, whatever the width of a vector.
  void add(const Batch& other) {
    for (std::size_t field = 0; field < kFields; ++field) {
      for (std::size_t lane = 0; lane < kBatchLanes; ++lane)
        add_to(columns_[field][lane], other.columns_[field][lane]);
    }
  }
  Row total() const {
    Batch folded = *this;
    for (auto& column : folded.columns_) {
#pragma GCC unroll 4
      for (std::size_t half = kBatchLanes / 2; half > 0; half /= 2) {
        for (std::size_t lane = 0; lane < half; ++lane) add_to(column[lane], column[lane + half]);
      }
    }
    return folded[0];
  }

 private:
  static void add_to(std::int32_t& sum, std::int32_t term) {
    sum = std::bit_cast<std::int32_t>(std::bit_cast<float>(sum) + std::bit_cast<float>(term));
  }

  static constexpr std::size_t kFieldBytes = sizeof(std::int32_t);
  static constexpr std::size_t kFields = sizeof(Row) / kFieldBytes;

  // With no loop, so that a row never leaves the registers.
  static void each_field(auto visit) {
    [&]<std::size_t... kField>(std::index_sequence<kField...>) { (visit(kField), ...); }
    (std::make_index_sequence<kFields>());
  }
  static std::int32_t word_of(const Row& row, std::size_t field) {
    std::int32_t word = 0;
    std::memcpy(&word, reinterpret_cast<const char*>(&row) + field * kFieldBytes, kFieldBytes);
    return word;
  }

  alignas(64) std::array<std::array<std::int32_t, kBatchLanes>, kFields> columns_{};
};

}  // namespace harborline
