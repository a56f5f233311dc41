#include "clearance/cells.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace harborline::clearance {
namespace {

TEST(APatch, HasRoomRoundAWitnessThatIsAHairFromATilesEdge) {
  for (int edge = -64; edge <= 64; edge += 8) {
    const float cell = std::nextafter(static_cast<float>(edge), -INFINITY);
    const Patch patch = Patch::round({cell, cell});
    EXPECT_GE(whole(cell) - patch.row(), Patch::kReachCells) << edge;
    EXPECT_LE(whole(cell) - patch.column() + Patch::kReachCells, Patch::kCells) << edge;
  }
}

TEST(TheCellsUnderABox, HoldEachOfItsPointsAndNoneFarFromIt) {
  std::mt19937 random(1);
  const auto within = [&](float half) { return std::uniform_real_distribution(-half, half)(random); };
  for (int trial = 0; trial < 512; ++trial) {
    const Lattice lattice{{within(50), within(50)}, direction_of(trial < 256 ? 0 : within(3))};
    const Footprint box{
        {within(50), within(50)}, kDirections[trial % 256], {10 + within(9.5F), 2 + within(1.5F)}};
    std::set<std::pair<int, int>> cells;
    for_cells_under(lattice, box, 0.01F, [&](int row, int first, int last) {
      for (int column = first; column <= last; ++column) {
        cells.emplace(row, column);
        const Vec2 middle{static_cast<float>(column) + 0.5F, static_cast<float>(row) + 0.5F};
        EXPECT_LT(box.distance_to(lattice.place_at(middle)), 1.5F);
      }
    });
    for (int point = 0; point < 50; ++point) {
      const Vec2 at = lattice.cells_at(box.centre + box.axis * within(box.size.length / 2) +
                                       Vec2{box.axis.y, -box.axis.x} * within(box.size.width / 2));
      ASSERT_TRUE(cells.contains({whole(at.y), whole(at.x)})) << trial;
    }
  }
}

}  // namespace
}  // namespace harborline::clearance
