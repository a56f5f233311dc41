#include "console/weight_book.h"

#include <gtest/gtest.h>

namespace harborline::console {
namespace {

constexpr VehicleId kBus{17};

Contributor with_trust(float trust, std::uint64_t version = 1, std::uint32_t flags = 0) {
  return {kBus, Stamp{version, trust, flags}};
}

Contributor without_trust(Cause cause) { return {kBus, std::nullopt, {}, cause}; }

class Weights : public testing::Test {
 protected:
  // Each entry is in the scenes of another segment.
  void show(Duration span, std::initializer_list<Contributor> entries) {
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) {
      for (const Contributor& entry : entries) book_.hear({.vehicles = {entry}}, now_);
    }
  }
  std::vector<Standing> all() { return book_.standings(now_); }
  Standing standing() { return all().at(0); }

  WeightBook book_;
  Instant now_{1000s};
};

TEST_F(Weights, AHandoffIsNoLossOfWeight) {
  show(3s, {with_trust(0.9F)});
  show(500ms, {without_trust(Cause::kNoDossier)});
  EXPECT_EQ(standing().cause, std::nullopt);
  EXPECT_EQ(standing().trust, 0.9F);
}

TEST_F(Weights, NullTrustThatLastsIsListedWithItsCauseUntilItEnds) {
  show(20s, {with_trust(0.9F)});
  show(3s, {without_trust(Cause::kBlinded)});
  EXPECT_EQ(standing().cause, Cause::kBlinded);
  EXPECT_EQ(standing().trust, std::nullopt);
  show(3s, {with_trust(0.9F)});
  EXPECT_EQ(standing().cause, std::nullopt);
}

TEST_F(Weights, ANeighboursLateViewTakesNothingFromTheHoldersWord) {
  show(5s, {with_trust(0.9F), without_trust(Cause::kLateView), without_trust(Cause::kLateView)});
  EXPECT_EQ(standing().cause, std::nullopt);
}

TEST_F(Weights, AFlagShowsAtOnceAndANeighboursOlderStampDoesNotHideIt) {
  show(5s, {with_trust(0.9F, 1)});
  show(100ms, {with_trust(0.3F, 2, 1), with_trust(0.9F, 1)});
  EXPECT_EQ(standing().cause, Cause::kFlagged);
  EXPECT_EQ(standing().trust, 0.3F);
}

TEST_F(Weights, ADossierThatHasGoneBackIsBelievedInTheEnd) {
  show(1s, {with_trust(0.9F, 50)});
  show(2s, {with_trust(0.2F, 3)});
  EXPECT_EQ(standing().cause, Cause::kPoorRecord);
}

TEST_F(Weights, AVehicleIsOverdueOnlyWhileItGoesOnReporting) {
  show(1s, {without_trust(Cause::kOverdue)});
  EXPECT_EQ(standing().cause, Cause::kOverdue);
  show(1s, {});
  EXPECT_TRUE(all().empty());
}

TEST_F(Weights, AVehicleThatHasStoppedIsForgottenAfterAMinute) {
  show(1s, {with_trust(0.3F, 1, 1)});
  show(59s, {});
  EXPECT_EQ(standing().cause, Cause::kFlagged);
  show(2s, {});
  EXPECT_TRUE(all().empty());
}

TEST_F(Weights, AVehicleThatStoppedAfterItsFlagIsLookedUpOnceAndAgainAfterADecision) {
  book_.hear(FlagRecord{kBus}, now_);
  EXPECT_TRUE(all().empty());
  ASSERT_EQ(book_.to_look_up(now_), std::vector{kBus});
  book_.take_stamp(kBus, {1, 0.2F, 1});
  EXPECT_EQ(standing().cause, Cause::kFlagged);
  EXPECT_TRUE(book_.to_look_up(now_).empty());
  book_.hear(FlagEvent{kBus});
  ASSERT_EQ(book_.to_look_up(now_), std::vector{kBus});
  book_.take_stamp(kBus, {2, 0.6F, 0});
  EXPECT_EQ(standing().cause, std::nullopt);
}

TEST_F(Weights, AVehicleThatDrivesOnAfterItsFlagIsNotLookedUp) {
  show(1s, {with_trust(0.9F)});
  book_.hear(FlagRecord{kBus}, now_);
  EXPECT_TRUE(book_.to_look_up(now_).empty());
  show(1s, {with_trust(0.2F, 2, 1)});
  show(5s, {});
  EXPECT_TRUE(book_.to_look_up(now_).empty());
}

}  // namespace
}  // namespace harborline::console
