#include <gtest/gtest.h>

#include "region/framer.h"
#include "region/rhythm.h"
#include "tests/region/street.h"

namespace harborline::region {
namespace {

TEST(Renewal, ARegionAsksForANewEpochAnHourBeforeItsNumbersRunOutAndNeverRepeatsOne) {
  constexpr std::uint32_t kLeft = 600'000;
  const City city({53.54, 9.98}, {{"quay", {{-150, 0}, {150, 0}}}});
  const judge::SensorModel model;
  fusion::Engine engine(city, RegionId{0}, model);
  Street::Site site;
  Framer framer(city.segments_of(RegionId{0}), Epoch{7}, site.counters, kCounterLimit - kLeft);
  Now now{Instant{1h}, from_unix_seconds(1799150000)};
  FrameNumber last{};
  std::optional<Instant> asked;
  Instant answered;
  for (std::uint32_t report = 0; report < kLeft + 10; ++report) {
    now = {now.mono + kFrameGap, now.wall + kFrameGap};
    framer.await(SegmentId{0}, {.arrived = now.mono});
    framer.cut_due(engine, {}, site, now);
    if (!asked && framer.nearly_exhausted()) asked = now.mono;
    for (const auto& [ticket, scene] : std::exchange(site.answers, {})) {
      ASSERT_GT(scene.frame, std::exchange(last, scene.frame));
      answered = now.mono;
    }
  }
  EXPECT_LT(last, frame_number(Epoch{8}, 0));
  EXPECT_GT(answered - asked.value(), 1h);
  EXPECT_LT(answered - asked.value(), 90min);
}

}  // namespace
}  // namespace harborline::region
