#include "console/arrival_order.h"

#include <gmock/gmock.h>

namespace harborline::console {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Fate = ArrivalOrder::Fate;

constexpr Instant kStart{1h};

ArrivalOrder::Line line(const std::string& vehicle, Duration arrived, Duration measured = {}) {
  return {WallTime{arrived}, vehicle_id(vehicle), WallTime{measured}, vehicle};
}

TEST(ArrivalOrder, ALineFromASlowNodeGoesBeforeThoseThatOvertookIt) {
  ArrivalOrder order;
  order.add(line("quick", 2s), kStart);
  order.add(line("slow", 1s), kStart + 1s);
  EXPECT_THAT(order.take_due(kStart + ArrivalOrder::kHold), IsEmpty());
  EXPECT_THAT(order.take_due(kStart + ArrivalOrder::kHold + 1s), ElementsAre("slow", "quick"));
}

TEST(ArrivalOrder, ALineThatCanNoLongerBePutInOrderIsRefused) {
  ArrivalOrder order;
  order.add(line("a", 2s), kStart);
  order.take_due(Instant::max());
  EXPECT_EQ(order.add(line("b", 1s), kStart + 9s), Fate::kTooLate);
}

TEST(ArrivalOrder, AReportThatReachedTwoLeadersIsKeptOnce) {
  ArrivalOrder order;
  EXPECT_EQ(order.add(line("a", 1010ms, 1s), kStart), Fate::kKept);
  EXPECT_EQ(order.add(line("a", 1060ms, 1s), kStart), Fate::kRepeat);
  EXPECT_EQ(order.add(line("a", 1110ms, 1100ms), kStart), Fate::kKept);
}

TEST(ArrivalOrder, ACopyThatAPausedLeaderTakesLongAfterIsNotKeptAgain) {
  ArrivalOrder order;
  order.add(line("a", 1060ms, 1s), kStart);
  EXPECT_THAT(order.take_due(kStart + 1min), ElementsAre("a"));
  EXPECT_EQ(order.add(line("a", 1min, 1s), kStart + 1min), Fate::kRepeat);
}

TEST(ArrivalOrder, DifferentReportsOfOneDateAreAllKept) {
  ArrivalOrder order;
  ArrivalOrder::Line other = line("a", 1060ms, 1s);
  other.fingerprint = 7;
  EXPECT_EQ(order.add(line("a", 1010ms, 1s), kStart), Fate::kKept);
  EXPECT_EQ(order.add(other, kStart), Fate::kKept);
}

TEST(ArrivalOrder, ANodeWhoseClockIsAheadShutsOutNoOther) {
  ArrivalOrder order;
  order.add(line("ahead", 1h), kStart);
  for (Duration time = 0s; time < 10s; time += 1s) {
    EXPECT_EQ(order.add(line("right", time, time), kStart + time), Fate::kKept);
    order.take_due(kStart + time);
  }
}

}  // namespace
}  // namespace harborline::console
