// A new leader has tracks and no votes, so its first few reports can part a belief from its object.
#include <gtest/gtest.h>

#include "tracker/saved_tracks.h"
#include "tracker/scene.h"
#include "tracker/tracker.h"

namespace harborline::tracker {
namespace {

Claim truck(Vec2 place, Vec2 velocity = {}, ObjectId object = {}) {
  return {.position = place,
          .velocity = velocity,
          .variance = 0.1F,
          .object = object,
          .kind = ObjectClass::kTruck,
          .has_velocity = true,
          .sure = true};
}

class InheritedBeliefs : public testing::Test {
 protected:
  // So many vehicles that have not yet spoken list these. Returns the id of the last.
  ObjectId list(const std::vector<Claim>& claims, int vehicles) {
    View view;
    for (int each = 0; each < vehicles; ++each, ++next_) {
      view = {.sender = {VehicleId{next_}, GroupId{next_}}, .measured = now, .claims = claims};
      tracker.locate_aligned(view, now);
      tracker.update(view, Stamp{1, 0.9F}, now);
    }
    return view.claims.back().object;
  }
  void commit() {
    weigh_existence(tracks, 1);
    commit_existence(tracks);
  }
  void change_leader(bool clock_is_sure) {
    tracker.end_round(now);
    commit();
    Bytes saved;
    save_tracks(tracks, now, saved);
    ASSERT_TRUE(tracker.restore(saved, {}, now, clock_is_sure));
  }
  ObjectId add_twin(Vec2 place, int vehicles) {
    return list({truck(place, {}, tracks[tracks.spawn(truck(place), 0, now)].id)}, vehicles);
  }

  RollCall roll;
  Tracker tracker{RegionId{0}, 1, roll};
  Tracks& tracks = tracker.tracks();
  Instant now{1h};

 private:
  std::uint64_t next_ = 1;
};

TEST_F(InheritedBeliefs, ATwinThatTookTheCrowdsVotesTakesTheBeliefAndTheIdToo) {
  const ObjectId inherited = list({truck({20, 0})}, 35);
  change_leader(true);
  const ObjectId twin = add_twin({21, 0}, 30);
  list({truck({21, 0})}, 1);
  weigh_existence(tracks, 1);
  tracker.end_round(now);

  ASSERT_EQ(tracks.in_id_order().size(), 1);
  const Track& track = tracks[tracks.in_id_order().front()];
  EXPECT_EQ(track.id, inherited);
  EXPECT_EQ(tracks.find(twin), kNoSlot);
  EXPECT_GT(track.belief.committed, 0.9F);
  EXPECT_EQ(track.tally.ballot.seen, 31);
}

TEST_F(InheritedBeliefs, TwoThatTheLastLeaderKeptApartMergeOnlyOnceAllHaveBeenHeard) {
  list({truck({20, 0})}, 5);
  tracker.end_round(now);
  tracks[tracks.spawn(truck({21, 0}), 0, now)].belief.working = {8, 0};
  change_leader(true);
  for (const std::size_t count : {2, 2, 2, 1}) {
    list({truck({20.4F, 0})}, 1);
    tracker.end_round(now);
    EXPECT_EQ(tracks.in_id_order().size(), count);
  }
}

TEST_F(InheritedBeliefs, ALoneVehiclesFreshTwinDoesNotClearARefutedTrack) {
  const Slot refuted = tracks.find(list({truck({20, 0})}, 1));
  tracks[refuted].belief.working = {1, 8};
  const Slot twin = tracks.find(add_twin({21, 0}, 1));
  commit();
  ASSERT_GT(tracks[twin].belief.committed, kVerifiedAbove);
  tracks.merge(twin, refuted);
  EXPECT_LT(tracks[tracks.in_id_order().front()].belief.committed, kRefutedBelow);
}

TEST_F(InheritedBeliefs, AMisplacedFirstSightingDoesNotLeaveATruckWithAGhostsBelief) {
  list({truck({20, 0})}, 35);
  tracks[tracks.find(add_twin({20, 2}, 1))].belief.working = {0, 8};
  change_leader(true);
  list({truck({20, -2.3F})}, 1);
  const bool believed = tracks[tracks.find(list({truck({20, 0.4F})}, 30))].belief.committed > kVerifiedAbove;
  EXPECT_TRUE(believed);
}

TEST_F(InheritedBeliefs, ATrackThatAFirstReportDrewAwayIsFoundAgainWhereItWas) {
  const ObjectId inherited = list({truck({20, 0})}, 35);
  change_leader(true);
  ASSERT_EQ(list({truck({20, 2.3F})}, 1), inherited);
  EXPECT_EQ(list({truck({20, -1.5F})}, 5), inherited);
}

TEST_F(InheritedBeliefs, AFirstFinderWithASlowClockDoesNotLeaveItAheadWithATwinInItsPlace) {
  const Vec2 east{10, 0};
  const ObjectId inherited = list({truck({0, 0}, east)}, 5);
  change_leader(true);
  list({truck({3.4F, 0}, east)}, 1);
  list({truck({0, 0}, east)}, 3);
  EXPECT_EQ(tracks.in_id_order().size(), 1);
  EXPECT_LT(norm(tracks.position(tracks.find(inherited), now)), 1);
}

TEST_F(InheritedBeliefs, OnceTheTrafficHasDatedThemANewcomerInItsLaneDoesNotTakeATrack) {
  const Vec2 east{10, 0};
  const std::vector<Claim> traffic{truck({0, 20}, east), truck({0, 40}, east), truck({0, 60}, east),
                                   truck({0, 80}, east)};
  std::vector<std::vector<Claim>> streets(3, traffic);
  for (std::size_t street = 0; street < streets.size(); ++street) {
    for (Claim& claim : streets[street]) claim.position.y += 100.0F * static_cast<float>(street);
    list(streets[street], 5);
  }
  const ObjectId inherited = list({truck({0, 0}, east)}, 5);
  change_leader(false);
  for (const std::vector<Claim>& street : streets) list(street, 1);

  EXPECT_NE(list({truck({-35, 0}, east)}, 1), inherited);
  EXPECT_EQ(list({truck({0, 0}, east)}, 1), inherited);
}

}  // namespace
}  // namespace harborline::tracker
