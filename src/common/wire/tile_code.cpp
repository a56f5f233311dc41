#include "wire/tile_code.h"

#include <bit>

namespace harborline::wire {
namespace {

using Rows = SceneGround::Rows;

constexpr int kCells = SceneGround::kTileCells;
constexpr unsigned kAllCells = (1U << kCells) - 1;

// Chances are of a one, in 256ths. A cell's goes by its south-west, south, south-east and west neighbours,
// from the lowest bit.
constexpr std::array<std::uint8_t, 16> kCellChances{8,   12, 110, 70,  50,  70,  170, 140,
                                                    110, 90, 215, 195, 200, 170, 246, 244};
// That a row repeats the last, by whether the last did.
constexpr std::array<std::uint8_t, 2> kRepeatChances{40, 200};

// The numbers that the bits so far leave. A one takes the lower part.
struct Interval {
  std::uint32_t low = 0;
  std::uint32_t high = UINT32_MAX;

  std::uint32_t middle(unsigned chance) const { return low + ((high - low) >> 8) * chance; }
  // Calls `shift` for each first byte that all of them share.
  void narrow(bool bit, std::uint32_t at, const auto& shift) {
    *this = bit ? Interval{low, at} : Interval{at + 1, high};
    for (; (low ^ high) >> 24 == 0; *this = {low << 8, high << 8 | 0xFF}) shift();
  }
};

class TileWriter {
 public:
  explicit TileWriter(Bytes& out) : out_(out) {}

  bool code(bool bit, unsigned chance) {
    left_.narrow(bit, left_.middle(chance), [this] { out_.push_back(left_.low >> 24); });
    return bit;
  }
  // A reader takes zeros to follow.
  void finish() {
    if (left_.low > 0) out_.push_back(left_.high >> 24);
  }

 private:
  Bytes& out_;
  Interval left_;
};

class TileReader {
 public:
  explicit TileReader(ByteView bytes) : bytes_(bytes) {
    for (int count = 0; count < 4; ++count) shift();
  }

  bool code(bool /*unknown*/, unsigned chance) {
    const std::uint32_t middle = left_.middle(chance);
    const bool bit = number_ <= middle;
    left_.narrow(bit, middle, [this] { shift(); });
    return bit;
  }

 private:
  void shift() {
    number_ = number_ << 8 | (next_ < bytes_.size() ? bytes_[next_] : 0);
    ++next_;
  }

  ByteView bytes_;
  std::size_t next_ = 0;
  std::uint32_t number_ = 0;
  Interval left_;
};

// Only the `open` cells are coded, and a reader's `rows` must have the others already.
void code_plane(auto& coder, Rows& rows, const Rows& open) {
  unsigned south = 0;
  bool repeats = false;
  for (int row = 0; row < kCells; south = rows[row++]) {
    if (open[row] == 0) continue;
    const unsigned repeated = (south & open[row]) | (rows[row] & ~open[row]);
    repeats = coder.code(rows[row] == repeated, kRepeatChances[repeats ? 1 : 0]);
    unsigned cells = repeats ? repeated : rows[row];
    // Beyond the tile's sides, the cell to the south stands in.
    const unsigned beside = south << 1 | (south & 1) | (south >> (kCells - 1)) << (kCells + 1);
    for (unsigned left = repeats ? 0 : open[row]; left != 0; left &= left - 1) {
      const int column = std::countr_zero(left);
      const unsigned west = (cells << 1 | (south & 1)) >> column & 1;
      const unsigned around = row == 0 ? west * 15 : (beside >> column & 7) | west << 3;
      cells |= unsigned{coder.code((cells >> column & 1) != 0, kCellChances[around])} << column;
    }
    rows[row] = cells;
  }
}

// The planes are the cells that count two or more, one or more, and three.
void code_tile(auto& coder, SceneGround::Tile& tile, bool is_exact) {
  Rows open;
  open.fill(kAllCells);
  code_plane(coder, tile.clear, open);
  if (!is_exact) return;
  Rows one;
  Rows three;
  for (int row = 0; row < kCells; ++row) {
    open[row] = ~tile.clear[row];
    one[row] = tile.clear[row] | tile.odd[row];
    three[row] = tile.clear[row] & tile.odd[row];
  }
  code_plane(coder, one, open);
  code_plane(coder, three, tile.clear);
  for (int row = 0; row < kCells; ++row) tile.odd[row] = one[row] ^ tile.clear[row] ^ three[row];
}

}  // namespace

[[gnu::flatten]] void write_tile(const SceneGround::Tile& tile, bool is_exact, Bytes& out) {
  SceneGround::Tile copy = tile;
  TileWriter writer(out);
  code_tile(writer, copy, is_exact);
  writer.finish();
}

[[gnu::flatten]] void read_tile(ByteView bytes, bool is_exact, SceneGround::Tile& tile) {
  tile.clear = tile.odd = {};
  TileReader reader(bytes);
  code_tile(reader, tile, is_exact);
}

}  // namespace harborline::wire
