#include "region/panel.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

class PanelTest : public testing::Test {
 protected:
  std::size_t desks_in_use(Instant now) const {
    std::set<std::size_t> desks;
    for (std::uint64_t vehicle = 0; vehicle < 100; ++vehicle)
      desks.insert(panel_.desk_of(VehicleId{vehicle}, now));
    return desks.size();
  }
  void expect_new_ids() {
    panel_.together([this](fusion::Engine& engine) {
      for (int count = 0; count < 10; ++count) EXPECT_TRUE(given_.insert(engine.ids().next()).second);
    });
  }

  City city_{{53.54, 9.97}, {{"road", {{-500, 0}, {0, 0}}}}, {}};
  trust::SensorModel model_;
  Street::Site site_;
  Panel panel_{city_, RegionId{0}, model_, nullptr, 2, site_};
  std::set<ObjectId> given_;
  Instant now_{1h};
};

TEST_F(PanelTest, AnHeirsClerksJudgeAtOnceAndALaterOneFirstHearsTheSlowestWitness) {
  EXPECT_EQ(desks_in_use(now_), 2);
  panel_.resize(3, now_);
  EXPECT_EQ(desks_in_use(now_ + tracker::kLongestInterval + tracker::kVoteGrace), 2);
  EXPECT_EQ(desks_in_use(now_ + 2s), 3);
}

TEST_F(PanelTest, NoTwoEnginesGiveOneId) {
  expect_new_ids();
  panel_.resize(4, now_);
  expect_new_ids();
  Bytes saved;
  panel_.chief().prepare_commit(now_, &saved);
  panel_.restore(saved, {}, now_, true);
  expect_new_ids();
}

}  // namespace
}  // namespace harborline::region
