#include "tracker/search.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

namespace harborline::tracker {
namespace {

// The parameters are a processor's instructions, the count of slots, and the side of the square that they
// fill.
class Search : public testing::TestWithParam<std::tuple<std::int64_t, std::size_t, float>> {
 protected:
  Search() {
    hwy::SetSupportedTargetsForTest(std::get<0>(GetParam()));
    for (std::size_t slot = 0; slot < std::get<1>(GetParam()); ++slot) {
      motions_.push_back(slot % 7 == 3 ? lanes_of(kNowhere) : lanes_of(place(), {draw(9), -draw(9)}));
      reaches_m_.push_back(1 + draw(3));
    }
  }
  ~Search() override { hwy::SetSupportedTargetsForTest(0); }

  float draw(float most) { return std::uniform_real_distribution<float>(0, most)(random_); }
  Vec2 place() { return {draw(std::get<2>(GetParam())), draw(std::get<2>(GetParam()))}; }
  Forecast tracks() const { return {nullptr, motions_.data(), reaches_m_, 0.05F}; }
  std::vector<Slot> slots_where(auto test) const {
    std::vector<Slot> slots;
    for (std::size_t slot = 0; slot < motions_.size(); ++slot) {
      if (test(tracks()[slot], reaches_m_[slot])) slots.push_back(slot);
    }
    return slots;
  }

 private:
  std::mt19937 random_{1};
  std::vector<Floats> motions_;
  std::vector<float> reaches_m_;
};

TEST_P(Search, ListsTheTracksInADiscOrReachingABox) {
  const Vec2 centre = place();
  std::vector<Slot> listed{1, 2, 3};
  list_within(tracks(), centre, 56, listed);
  EXPECT_EQ(listed, slots_where([&](Vec2 at, float) { return norm(at - centre) < 56; }));
  list_near(tracks(), Bounds::around(centre, 20), listed);
  EXPECT_EQ(listed, slots_where([&](Vec2 at, float reach_m) {
              return std::max(std::abs(at.x - centre.x), std::abs(at.y - centre.y)) < 20 + reach_m;
            }));
}

TEST_P(Search, PairsEachClaimOnceWithEachTrackThatItReaches) {
  std::vector<Disc> claims(70);
  for (int index = 0; Disc & claim : claims) claim = {place(), draw(5), index++};
  std::vector<Candidate> candidates;
  pair_up(tracks(), claims, candidates);
  std::vector<std::vector<Slot>> paired(claims.size());
  for (const auto [squared_m, slot, claim] : candidates) {
    ASSERT_EQ(squared_m, norm_squared(claims[claim].centre - tracks()[slot]));
    paired[claim].push_back(slot);
  }
  for (const Disc& claim : claims) {
    std::ranges::sort(paired[claim.index]);
    EXPECT_EQ(paired[claim.index], slots_where([&](Vec2 at, float reach_m) {
                return norm_squared(at - claim.centre) < square(reach_m + claim.reach_m);
              }));
  }
}

INSTANTIATE_TEST_SUITE_P(SparseOrHeaped, Search,
                         testing::Combine(testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                                          testing::Values(0, 3 * kMostLanes, kMaxTracks),
                                          testing::Values(2, 300)));

}  // namespace
}  // namespace harborline::tracker
