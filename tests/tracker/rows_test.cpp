#include <gtest/gtest.h>

#include "tracker/track.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tests/tracker/rows_test.cpp"
#include <hwy/foreach_target.h>

#include "tracker/rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace harborline::tracker::HWY_NAMESPACE {

// Moves values between fields of each width, in fewer tracks than any vector has lanes.
void shuffle_fields(std::array<Track, 4>& tracks, Instant now) {
  const Track& field = kAny<Track>;
  Rows<Track> rows(tracks.data(), 3);
  rows.load();
  rows.set(field.tally.ballot.nats, rows.since(field.seen, now));
  rows.set(field.tally.ballot.precision, rows[field.tally.ballot.sure] * rows[field.rounds]);
  rows.set(field.measured, ~rows[field.has_heading]);
  rows.set(field.size.width, rows[field.agreed_size.height]);
  rows.store();
}

}  // namespace harborline::tracker::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harborline::tracker {

HWY_EXPORT(shuffle_fields);

class Transposed : public testing::TestWithParam<std::int64_t> {
 protected:
  void shuffle(Instant now) {
    hwy::SetSupportedTargetsForTest(GetParam());
    HWY_DYNAMIC_DISPATCH(shuffle_fields)(tracks, now);
    hwy::SetSupportedTargetsForTest(0);
  }
  std::array<Track, 4> tracks;
};

TEST_P(Transposed, FieldsKeepTheirSignsAndLeaveTheirNeighboursAlone) {
  tracks[1] = {.heading = 255, .has_heading = true, .measured = true, .restored = true, .rounds = 200};
  tracks[1].tally.ballot.sure = -3;
  tracks[2].agreed_size.height = 1.5F;
  shuffle({});
  EXPECT_EQ(tracks[1].tally.ballot.precision, -600);
  EXPECT_TRUE(tracks[1].heading == 255 && tracks[1].has_heading && !tracks[1].measured && tracks[1].restored);
  EXPECT_EQ(tracks[2].size, (Size{0, 1.5F, 0}));
  EXPECT_TRUE(tracks[0].measured && tracks[2].measured && !tracks[3].measured);
}

TEST_P(Transposed, SpansOfTimeHoldAcrossTheCarryOfTheClockAndSaturate) {
  const Instant carry{Duration{std::int64_t{5} << 32}};
  for (const Instant now : {carry - 1ms, carry + 1ms}) {
    for (const Duration span : std::initializer_list<Duration>{-2h, -1s, 0s, 1s, 31min, 40min, 72min, 24h}) {
      tracks[0].seen = now - span;
      shuffle(now);
      EXPECT_EQ(Duration{tracks[0].tally.ballot.nats}, std::clamp<Duration>(span, -30min, 30min));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(OnEachProcessor, Transposed, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()));

}  // namespace harborline::tracker
#endif
