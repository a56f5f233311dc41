#include "check/segment_map.h"

namespace harborline::check {
namespace {

constexpr float kSquareM = 4;
constexpr float kFarthestM = 1e6F;
constexpr std::size_t kMaxSquares = 4'000'000;

}  // namespace

std::optional<SegmentId> SegmentMap::at(Vec2 place) {
  if (!(norm_squared(place) < kFarthestM * kFarthestM)) return city_.segment_at(place);
  if (squares_.size() == kMaxSquares) squares_.clear();
  const Vec2 square{std::floor(place.x / kSquareM), std::floor(place.y / kSquareM)};
  const auto [entry, is_new] = squares_.try_emplace({static_cast<int>(square.x), static_cast<int>(square.y)});
  std::optional<SegmentId>& segment = entry->second;
  if (is_new) {
    segment = city_.segment_at((square + Vec2{0.5F, 0.5F}) * kSquareM);
    for (const Vec2 corner : {Vec2{0, 0}, {0, 1}, {1, 0}, {1, 1}})
      if (segment && city_.segment_at((square + corner) * kSquareM) != segment) segment.reset();
  }
  return segment ? segment : city_.segment_at(place);
}

}  // namespace harborline::check
