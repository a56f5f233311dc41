#include "wire/runs.h"

#include <gtest/gtest.h>

#include <random>

namespace harborline::wire {
namespace {

// Column c has values of c + 3 bits, in `share` of its rows.
Columns table_of(std::size_t rows, double share) {
  std::mt19937 random(rows);
  Columns columns;
  columns.reset(rows);
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    for (std::size_t row = 0; row < rows; ++row) {
      if (std::bernoulli_distribution(share)(random))
        columns[column][row] = unzigzag(random() % (8U << column));
    }
  }
  return columns;
}

Bytes packed(const Columns& columns) {
  Bytes bytes;
  pack_runs(columns, bytes);
  return bytes;
}

std::optional<Columns> unpacked(ByteView bytes, std::size_t rows) {
  Columns columns;
  columns.reset(rows);
  Reader reader(bytes);
  unpack_runs(reader, columns);
  return reader.ok() && reader.rest().empty() ? std::optional(columns) : std::nullopt;
}

TEST(Runs, EveryTableComesBackExactly) {
  for (const std::size_t rows : std::vector<std::size_t>{0, 1, 9, 340, kMaxSceneObjects}) {
    for (const double share : {0.0, 0.001, 0.3, 1.0}) {
      Columns table = table_of(rows, share);
      if (rows > 0) table[kAge][rows - 1] = table[kLabel][0] = 0x8000;
      const auto back = unpacked(packed(table), rows);
      EXPECT_TRUE(back && std::ranges::equal(back->values(), table.values())) << rows << " " << share;
    }
  }
}

TEST(Runs, EveryTableComesBackExactlyFromRiceCodesAndNoTruncationDoes) {
  for (const std::size_t rows : std::vector<std::size_t>{1, 9, 340, kMaxSceneObjects}) {
    for (const double share : {0.0, 0.001, 0.3, 0.6, 1.0}) {
      Columns table = table_of(rows, share);
      table[kAge][rows - 1] = table[kLabel][0] = 0x8000;
      std::fill_n(table[kWidth], rows, 0x8000);
      Bytes bytes;
      pack_rice(table, bytes);
      for (const std::size_t cut : {0, 1}) {
        Columns back;
        back.reset(rows);
        Reader reader(ByteView(bytes).first(bytes.size() - cut));
        unpack_rice(reader, back);
        EXPECT_EQ(reader.ok() && reader.rest().empty(), cut == 0);
        EXPECT_TRUE(cut > 0 || std::ranges::equal(back.values(), table.values())) << rows << " " << share;
      }
    }
  }
}

TEST(Runs, TheBitsAreAsTheProtocolSays) {
  Columns table;
  table.reset(3);
  table[0][1] = 0xFFFF;
  // Lowest first: a count of 1 (010), orders 0 and 0 (1, 1), a run of 1 (010), -1 (1), and 13 empty columns.
  EXPECT_EQ(packed(table), (Bytes{0b0101'1010, 0xFF, 0b0011'1111}));
}

TEST(Runs, RefusesEveryTruncationAndARunPastTheLastRow) {
  const Bytes bytes = packed(table_of(20, 1));
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(unpacked(ByteView(bytes).first(size), 20));
  EXPECT_FALSE(unpacked(bytes, 19));
  EXPECT_FALSE(unpacked(Bytes(100), 20));
}

}  // namespace
}  // namespace harborline::wire
