#include "wire/ground_codec.h"

#include <numeric>
#include <utility>

#include "base/compass.h"
#include "wire/tile_code.h"

namespace harborline::wire {
namespace {

using Tile = SceneGround::Tile;

constexpr float kNorthSteps = 1 << 15;
// One number has a tile's length, whether it is exact, and how many tiles were passed over.
constexpr std::uint64_t kLengths = 128;
// Of the lattice, the corner of its tiles and the length at the end, at most.
constexpr std::size_t kLongestHead = 5 + 5 + 2 + 3 + 3 + 3 + 2;
// A tile can take a byte or two, and takes 68 once it is read.
constexpr std::size_t kMostTiles = 4096;

enum class Detail : std::uint8_t { kNone, kClear, kExact };

struct Head {
  std::int32_t x_m = 0;
  std::int32_t y_m = 0;
  std::int16_t north_x = 0;
  std::int32_t west = 0;
  std::int32_t south = 0;
  std::uint32_t columns = 1;

  void fields(auto& io) {
    io(Varint{x_m}, Varint{y_m}, north_x, Varint{west}, Varint{south}, Varint{columns});
  }
};

Head head_of(const SceneGround& ground) {
  const Lattice& lattice = ground.lattice;
  Head head{
      static_cast<std::int32_t>(std::lrint(lattice.origin.x)),
      static_cast<std::int32_t>(std::lrint(lattice.origin.y)),
      static_cast<std::int16_t>(std::lrint(std::clamp(lattice.north.x, -0.999F, 0.999F) * kNorthSteps))};
  if (ground.tiles.empty()) return head;
  const auto [west, east] = std::ranges::minmax(ground.tiles, {}, &Tile::x);
  head.west = west.x;
  head.south = ground.tiles.front().y;
  head.columns = east.x - west.x + 1;
  return head;
}

std::vector<std::size_t> nearest_first(const SceneGround& ground, const GroundOrder& order) {
  const Vec2 place = ground.lattice.cells_at({static_cast<float>(order.x_m), static_cast<float>(order.y_m)}) *
                         (1.0F / SceneGround::kTileCells) -
                     Vec2{0.5F, 0.5F};
  std::vector<std::size_t> indices(ground.tiles.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::sort(indices, {}, [&](std::size_t index) {
    const Tile& tile = ground.tiles[index];
    return std::pair(norm_squared(Vec2{static_cast<float>(tile.x), static_cast<float>(tile.y)} - place),
                     index);
  });
  indices.resize(std::min(indices.size(), kMostTiles));
  return indices;
}

}  // namespace

const Bytes& GroundEncoder::Coded::code(bool is_exact) {
  std::optional<Bytes>& bytes = codes[is_exact ? 1 : 0];
  if (bytes) return *bytes;
  write_tile(tile, is_exact, bytes.emplace());
  return *bytes;
}

void GroundEncoder::follow(const SceneGround& ground) {
  coded_.resize(ground.tiles.size());
  for (std::size_t index = 0; index < coded_.size(); ++index) {
    if (coded_[index].tile != ground.tiles[index]) coded_[index] = {ground.tiles[index]};
  }
}

void GroundEncoder::append(const SceneGround& ground, const GroundOrder& order, Bytes& out) {
  follow(ground);
  const Head head = head_of(ground);
  const std::size_t start = out.size();
  std::vector<Detail> details(coded_.size());
  const auto write = [&] {
    out.resize(start);
    Writer writer(out);
    writer(head);
    std::uint64_t next = 0;
    for (std::size_t index = 0; index < coded_.size(); ++index) {
      if (details[index] == Detail::kNone) continue;
      const bool is_exact = details[index] == Detail::kExact;
      const Tile& tile = coded_[index].tile;
      const Bytes& code = coded_[index].code(is_exact);
      const std::uint64_t place =
          static_cast<std::uint64_t>(tile.y - head.south) * head.columns + (tile.x - head.west);
      std::uint64_t lead =
          ((place - std::exchange(next, place + 1)) * 2 + (is_exact ? 1 : 0)) * kLengths + code.size();
      writer(Varint{lead});
      writer.append(code.data(), code.size());
    }
    writer(static_cast<std::uint16_t>(out.size() - start));
  };

  // Each step gives one tile more detail. The last are taken back if the leads prove longer than a byte.
  std::vector<std::pair<std::size_t, Detail>> steps;
  std::size_t bytes = kLongestHead / 2;
  const std::vector<std::size_t> nearest = nearest_first(ground, order);
  for (const Detail detail : {Detail::kClear, Detail::kExact}) {
    for (auto index = nearest.begin(); index != nearest.end() && bytes <= order.most_bytes; ++index) {
      Coded& coded = coded_[*index];
      if ((detail == Detail::kClear ? coded.tile.clear : coded.tile.odd) == SceneGround::Rows{}) continue;
      const std::size_t length = coded.code(detail == Detail::kExact).size();
      if (length >= kLengths) continue;
      bytes += details[*index] == Detail::kNone ? length + 1 : length - coded.code(false).size();
      steps.emplace_back(*index, std::exchange(details[*index], detail));
    }
  }
  for (write(); out.size() - start > order.most_bytes && !steps.empty(); write()) {
    details[steps.back().first] = steps.back().second;
    steps.pop_back();
  }
}

std::optional<SceneGround> take_ground(ByteView& bytes) {
  const auto length = decode<std::uint16_t>(bytes.last(std::min<std::size_t>(bytes.size(), 2)));
  if (!length || *length + 2U > bytes.size()) return std::nullopt;
  Reader reader(bytes.last(*length + 2).first(*length));
  bytes = bytes.first(bytes.size() - *length - 2);
  Head head;
  reader(head);
  const float north_x = static_cast<float>(head.north_x) / kNorthSteps;
  SceneGround ground{{{static_cast<float>(head.x_m), static_cast<float>(head.y_m)},
                      {north_x, std::sqrt(1 - square(north_x))}}};
  for (std::uint64_t place = 0; reader.ok() && !reader.rest().empty(); ++place) {
    std::uint64_t lead = 0;
    reader(Varint{lead});
    place += lead / kLengths / 2;
    if (head.columns == 0 || place > UINT32_MAX || ground.tiles.size() == kMostTiles) return std::nullopt;
    const std::int64_t x = head.west + static_cast<std::int64_t>(place % head.columns);
    const std::int64_t y = head.south + static_cast<std::int64_t>(place / head.columns);
    if (!std::in_range<std::int16_t>(x) || !std::in_range<std::int16_t>(y)) return std::nullopt;
    ground.tiles.push_back({static_cast<std::int16_t>(y), static_cast<std::int16_t>(x)});
    read_tile(reader.take(lead % kLengths), lead / kLengths % 2 == 1, ground.tiles.back());
  }
  return reader.ok() ? std::optional(std::move(ground)) : std::nullopt;
}

}  // namespace harborline::wire
