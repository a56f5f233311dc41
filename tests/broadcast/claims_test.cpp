#include "broadcast/claims.h"

#include <gtest/gtest.h>

namespace harborline::broadcast {
namespace {

TEST(Claims, AVehicleOfTwoListsHasOnePublisherAndPassesToTheOther) {
  constexpr VehicleId kShared{1};
  constexpr VehicleId kOwn{2};
  Claims one(1);
  Claims other(2);
  Instant now{1h};
  for (int round = 0; round < 10; ++round, now += 100ms) {
    const Claims::Notice its = one.claim({kShared}, now);
    one.hear(other.claim({kShared, kOwn}, now), now);
    other.hear(its, now);
    EXPECT_EQ(one.may_publish(kShared, now), round > 0);
    EXPECT_EQ(other.may_publish(kOwn, now), round > 0);
    EXPECT_FALSE(other.may_publish(kShared, now));
  }
  for (int round = 0; round < 5; ++round, now += 100ms) other.claim({kShared}, now);
  EXPECT_TRUE(other.may_publish(kShared, now));
}

}  // namespace
}  // namespace harborline::broadcast
