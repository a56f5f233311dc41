#include "drive/feed_gaps.h"

#include <gtest/gtest.h>

namespace harborline::drive {
namespace {

// One segment, whose leader's feed has just brought its first scene.
class FeedGapsTest : public testing::Test {
 protected:
  FeedGapsTest() { publish(); }

  void publish() {
    SceneRecord record;
    record.scene.frame = FrameNumber{frame_};
    record.serial = 1;
    gaps_.on_scene(record);
  }

  // The next answer comes after `quiet`, in which the leader cut `frames`.
  void answer(Duration quiet, Duration latency, std::uint64_t frames = 1) {
    now_ += quiet;
    frame_ += frames;
    gaps_.on_delivery({.time = now_ - latency, .latency = latency, .frame = FrameNumber{frame_}});
  }

  void answer_for(Duration span, Duration interval, Duration latency) {
    for (Duration past{}; past < span; past += interval) answer(interval, latency);
  }

  void change_leader() { frame_ += std::uint64_t{1} << region::kCounterBits; }

  Duration hole_at_takeover() {
    change_leader();
    publish();
    return gaps_.losses().longest_hole;
  }

  FeedGaps gaps_;
  WallTime now_{1000s};
  std::uint64_t frame_ = (std::uint64_t{1} << region::kCounterBits) + 1;
};

TEST_F(FeedGapsTest, ALeaderThatStallsAnswersOnceAndDiesLeavesNoHoleForItsStall) {
  answer_for(100ms, 10ms, 5ms);
  answer(900ms, 480ms);
  EXPECT_LE(hole_at_takeover(), 200ms);
}

TEST_F(FeedGapsTest, NorDoesOneThatStallsTwice) {
  answer(10ms, 5ms);
  answer(400ms, 350ms);
  answer(400ms, 340ms);
  EXPECT_LE(hole_at_takeover(), 200ms);
}

TEST_F(FeedGapsTest, ALeaderThatWentOnCuttingWhileItsAnswersWereHeldUpLeavesAHole) {
  answer(10ms, 5ms);
  answer(900ms, 480ms, 10);
  EXPECT_EQ(hole_at_takeover(), 900ms);
}

TEST_F(FeedGapsTest, ALeaderThatIsAlwaysBehindLeavesAHole) {
  answer(10ms, 5ms);
  answer_for(1s, 50ms, 400ms);
  EXPECT_EQ(hole_at_takeover(), 1s);
}

TEST_F(FeedGapsTest, ASlowSenderOnASlowRadioShowsAllOfAHoleThoughOnlyItsFramesAreCut) {
  answer_for(4s, 1s, 200ms);
  EXPECT_TRUE(gaps_.is_behind());
  EXPECT_EQ(gaps_.losses().longest_hole, 3s);
}

TEST_F(FeedGapsTest, TheTimeBetweenTwoLeadersIsNoPartOfAHole) {
  answer_for(400ms, 100ms, 5ms);
  change_leader();
  answer(800ms, 5ms);
  answer_for(300ms, 100ms, 5ms);
  ++frame_;
  publish();
  EXPECT_EQ(gaps_.losses().longest_hole, 600ms);
}

}  // namespace
}  // namespace harborline::drive
