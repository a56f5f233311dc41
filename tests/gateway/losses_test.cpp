#include "gateway/losses.h"

#include <gtest/gtest.h>

namespace harborline::gateway {
namespace {

// The senders take turns at 10 Hz for a second, and then all pause.
bool shows_a_loss(std::size_t senders, Duration pause) {
  Pulse pulse;
  Instant now{100s};
  for (std::size_t message = 0; message < 10 * senders; ++message) {
    now += Duration(100ms) / static_cast<int>(senders);
    EXPECT_FALSE(pulse.follows_silence(message % senders, now));
  }
  return pulse.follows_silence(0, now + pause);
}

TEST(Pulse, ASilenceOfSeveralSendersIsALoss) {
  EXPECT_TRUE(shows_a_loss(3, 300ms));
  EXPECT_TRUE(shows_a_loss(400, 5s));
  EXPECT_FALSE(shows_a_loss(3, 150ms));
}

TEST(Pulse, SlowSendersInStepShowNoLoss) {
  Pulse pulse;
  for (Instant second{100s}; second < Instant{110s}; second += 1s) {
    for (int sender = 0; sender < 50; ++sender)
      EXPECT_FALSE(pulse.follows_silence(sender, second + sender * 1ms));
  }
}

TEST(Pulse, TwoSendersCannotExcuseThemselvesByPausing) { EXPECT_FALSE(shows_a_loss(2, 1s)); }

}  // namespace
}  // namespace harborline::gateway
