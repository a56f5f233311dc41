#include "wire/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "wire/per_thread.h"

namespace harborline::wire {
namespace {

using Matrix = std::array<std::uint8_t, kMostProtectedPieces * kMostProtectedPieces>;
constexpr std::size_t kTableBytesPerFactor = 32;

// How much of each of the message's pieces is in this one. The spares' rows are a Cauchy matrix, so that any
// `count` rows are independent.
void write_row(std::size_t index, std::size_t count, std::uint8_t* row) {
  for (std::size_t column = 0; column < count; ++column)
    row[column] = index < count ? static_cast<std::uint8_t>(index == column) : gf_inv(index ^ column);
}

// Makes a piece at `out` for each row, from the `count` pieces at `in`.
void multiply(Matrix& matrix, std::size_t rows, std::size_t count, std::size_t piece_bytes, std::uint8_t* in,
              std::uint8_t* out) {
  std::array<std::uint8_t, kTableBytesPerFactor * kMostProtectedPieces * kMostSpares> tables;
  std::array<std::uint8_t*, kMostProtectedPieces> sources{};
  std::array<std::uint8_t*, kMostSpares> results{};
  for (std::size_t index = 0; index < count; ++index) sources.at(index) = in + index * piece_bytes;
  for (std::size_t row = 0; row < rows; ++row) results.at(row) = out + row * piece_bytes;
  ec_init_tables(static_cast<int>(count), static_cast<int>(rows), matrix.data(), tables.data());
  ec_encode_data(static_cast<int>(piece_bytes), static_cast<int>(count), static_cast<int>(rows),
                 tables.data(), sources.data(), results.data());
}

}  // namespace

void add_spares(std::span<std::uint8_t> pieces, std::size_t count, std::size_t spares) {
  const std::size_t piece_bytes = pieces.size() / (count + spares);
  Matrix matrix;
  for (std::size_t spare = 0; spare < spares; ++spare)
    write_row(count + spare, count, &matrix.at(spare * count));
  multiply(matrix, spares, count, piece_bytes, pieces.data(), &pieces[count * piece_bytes]);
}

void mend(std::span<std::uint8_t> pieces, ByteView indices) {
  const std::size_t count = indices.size();
  const std::size_t piece_bytes = pieces.size() / count;
  Matrix matrix;
  Matrix inverse;
  for (std::size_t place = 0; place < count; ++place)
    write_row(indices[place], count, &matrix.at(place * count));
  invariant(gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(count)) == 0,
            "different pieces are independent");
  std::size_t missing = 0;
  for (std::size_t place = 0; place < count; ++place) {
    if (indices[place] != place) std::copy_n(&inverse[place * count], count, &matrix[missing++ * count]);
  }
  auto& mended = per_thread<Bytes, struct MendedRoom>();
  mended.resize(missing * piece_bytes);
  multiply(matrix, missing, count, piece_bytes, pieces.data(), mended.data());
  for (std::size_t place = 0, next = 0; place < count; ++place) {
    if (indices[place] != place)
      std::copy_n(&mended[next++ * piece_bytes], piece_bytes, &pieces[place * piece_bytes]);
  }
}

}  // namespace harborline::wire
