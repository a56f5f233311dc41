#include "check/segment_map.h"

namespace harborline::check {
namespace {

constexpr float kSquareM = 4;
constexpr float kFarthestM = 1e6F;
constexpr std::size_t kMaxTiles = 20'000;

}  // namespace

std::optional<SegmentId> SegmentMap::at(Vec2 place) {
  if (!(norm_squared(place) < kFarthestM * kFarthestM)) return city_.segment_at(place);
  if (tiles_.size() == kMaxTiles) tiles_.clear();
  const Vec2 corner{std::floor(place.x / kSquareM), std::floor(place.y / kSquareM)};
  const auto [column, row] = std::pair{static_cast<int>(corner.x), static_cast<int>(corner.y)};
  constexpr int kMask = (1 << kTileBits) - 1;
  Square& square =
      tiles_[{column >> kTileBits, row >> kTileBits}][(row & kMask) << kTileBits | (column & kMask)];
  if (!square.is_known) {
    const auto centre = city_.segment_at((corner + Vec2{0.5F, 0.5F}) * kSquareM);
    const auto agrees = [&](Vec2 step) { return city_.segment_at((corner + step) * kSquareM) == centre; };
    square = {true,
              centre && std::ranges::all_of(std::array<Vec2, 4>{{{0, 0}, {0, 1}, {1, 0}, {1, 1}}}, agrees),
              centre.value_or(SegmentId{})};
  }
  return square.is_whole ? square.segment : city_.segment_at(place);
}

}  // namespace harborline::check
