// One tile of a scene's ground, in a binary arithmetic code that predicts each cell from four neighbours.
#pragma once

#include "base/bytes.h"
#include "model/scene_ground.h"

namespace harborline::wire {

// Unless `is_exact`, the code says only which cells are clear, so they count two and the rest none.
void write_tile(const SceneGround::Tile& tile, bool is_exact, Bytes& out);
// Any bytes make a tile.
void read_tile(ByteView bytes, bool is_exact, SceneGround::Tile& tile);

}  // namespace harborline::wire
