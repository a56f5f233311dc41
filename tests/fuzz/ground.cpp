// A scene's ground, as a client reads it. Whatever decodes must fit a vehicle's bytes, and count for no more
// there.
#include "base/error.h"
#include "tests/fuzz/target.h"
#include "wire/ground_codec.h"

namespace harborline::fuzz {
namespace {

Bytes coded(const SceneGround& ground, std::uint16_t most_bytes) {
  Bytes bytes;
  wire::GroundEncoder().append(ground, {.most_bytes = most_bytes}, bytes);
  return bytes;
}

}  // namespace

std::vector<Bytes> seeds() {
  SceneGround ground{{{100, -40}}};
  for (int cell = 0; cell < 2000; ++cell) ground.set(cell % 50 - 20, cell / 50, (cell / 7 + cell / 300) % 4);
  return {coded({}, wire::kVehiclesGroundBytes), coded(ground, wire::kVehiclesGroundBytes),
          coded(ground, wire::kWholeGroundBytes)};
}

void run(ByteView input) {
  const std::optional<SceneGround> ground = wire::take_ground(input);
  if (!ground) return;
  const SceneGround::Extent extent = ground->extent();
  const auto corner = [&](int column, int row) {
    return ground->lattice.place_at({static_cast<float>(column) + 0.5F, static_cast<float>(row) + 0.5F});
  };
  ground->is_clear(std::array{corner(extent.column, extent.row), corner(extent.end_column - 1, extent.row),
                              corner(extent.column, extent.end_row - 1)});
  if (norm(ground->lattice.origin) > 1e6F) return;
  const Bytes bytes = coded(*ground, wire::kVehiclesGroundBytes);
  ByteView rest = bytes;
  const std::optional<SceneGround> again = wire::take_ground(rest);
  invariant(again && rest.empty() && bytes.size() <= wire::kVehiclesGroundBytes, "ground fits its bytes");
  for (const SceneGround::Tile& tile : again.value_or(SceneGround{}).tiles) {
    const auto whole = std::ranges::find(ground->tiles, tile.place(), &SceneGround::Tile::place);
    invariant(whole != ground->tiles.end() && tile.clear == whole->clear &&
                  (tile.odd == whole->odd || tile.odd == SceneGround::Rows{}),
              "no cell counts for more than it did");
  }
}

}  // namespace harborline::fuzz
