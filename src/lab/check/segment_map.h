#pragma once

#include <absl/container/node_hash_map.h>

#include "city/city.h"

namespace harborline::check {

// City::segment_at, remembered for each small square whose corners and centre all belong to one segment.
class SegmentMap {
 public:
  explicit SegmentMap(const City& city) : city_(city) {}

  std::optional<SegmentId> at(Vec2 place);

 private:
  struct Square {
    bool is_known = false;
    bool is_whole = false;
    SegmentId segment{};
  };
  // Places that are asked about together are near each other, and so in memory too.
  static constexpr int kTileBits = 4;
  using Tile = std::array<Square, 1 << (2 * kTileBits)>;

  const City& city_;
  absl::node_hash_map<std::pair<int, int>, Tile> tiles_;
};

}  // namespace harborline::check
