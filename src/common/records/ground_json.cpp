#include "records/ground_json.h"

namespace harborline::records {
namespace {

// A segment that is seen at both ends and runs at a slant for many kilometres would fill the log with zeros.
constexpr int kMostCells = 1 << 21;
constexpr int kLongestSide = 1 << 16;

}  // namespace

void append_ground(const SceneGround& ground, const Plane& plane, std::string& out) {
  constexpr int kTileCells = SceneGround::kTileCells;
  const SceneGround::Extent extent = ground.extent();
  const int columns = std::clamp(extent.end_column - extent.column, 1, kLongestSide);
  const int rows = std::clamp(extent.end_row - extent.row, 1, std::min(kMostCells / columns, kLongestSide));
  const LatLon corner = plane.to_lat_lon(
      ground.lattice.place_at({static_cast<float>(extent.column), static_cast<float>(extent.row)}));
  JsonText(out)
      .fixed<7>(R"(,"ground":{"lat":)", corner.lat)
      .fixed<7>(R"(,"lon":)", corner.lon)
      .fixed<1>(R"(,"cell_m":)", Lattice::kCellM)
      .raw(R"(,"rows":[)");
  const std::size_t first = out.size() + 1;
  const std::string zeros = '"' + std::string(columns, '0') + "\",";
  for (int row = 0; row < rows; ++row) out += zeros;
  for (const SceneGround::Tile& tile : ground.tiles) {
    for (int north = 0; north < kTileCells; ++north) {
      const int row = tile.y * kTileCells + north - extent.row;
      for (unsigned cells = tile.clear[north] | tile.odd[north]; cells != 0; cells &= cells - 1) {
        const int east = std::countr_zero(cells);
        const int column = tile.x * kTileCells + east - extent.column;
        if (row < rows && column < columns) {
          out[first + row * zeros.size() + column] =
              static_cast<char>('0' + 2 * (tile.clear[north] >> east & 1) + (tile.odd[north] >> east & 1));
        }
      }
    }
  }
  out.back() = ']';
  out += '}';
}

SceneGround read_ground(const Field& field, const Plane& plane) {
  const auto [lat, lon, cell, rows] = pick(field.element(), {"lat", "lon", "cell_m", "rows"});
  if (cell.real() != Lattice::kCellM) cell.refuse("2");
  const Vec2 corner = read_place(lat, lon, plane);
  SceneGround ground{{corner, direction_of(plane.north_heading_deg(corner))}};
  for (int row = 0; const JsonElement item : rows.list()) {
    const std::string_view digits = Field(rows.key(), item).text();
    if (row == kLongestSide || digits.size() > kLongestSide) rows.refuse("at most 65,536 cells each way");
    for (int column = 0; const char digit : digits) {
      if (digit < '0' || digit > '0' + SceneGround::kMostWitnesses) rows.refuse("digits from 0 to 3");
      if (digit != '0') ground.set(column, row, digit - '0');
      ++column;
    }
    ++row;
  }
  return ground;
}

}  // namespace harborline::records
