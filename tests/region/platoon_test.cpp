// Cars pass in a platoon. Four honest vehicles list them once a second, with no velocities.
#include <gtest/gtest.h>

#include <random>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

struct Platoon {
  std::optional<int> takeover_tick;
  float speed_mps = 14;
  float gap_m = 20;
  bool gives_velocities = false;
};

std::size_t flags_beside(const Platoon& platoon) {
  constexpr std::array<Vec2, 4> kSenders{{{-250, 0}, {-241, 24}, {-232, -2}, {-223, 26}}};
  constexpr float kLaneM = 12;
  Street street;
  street.sites[0].time_is_sure = true;
  std::minstd_rand random(10);
  const auto noise = [&] { return 0.002F * static_cast<float>(random() % 101) - 0.1F; };
  for (int tick = 0; tick < 160; ++tick) {
    if (tick == platoon.takeover_tick) street.fail_over(0);
    std::vector<Vec2> cars(kSenders.begin(), kSenders.end());
    const float first_m = -340 + platoon.speed_mps * static_cast<float>(tick) / 10;
    for (int place = 0; place < 11; ++place)
      cars.push_back({first_m - platoon.gap_m * static_cast<float>(place), kLaneM});
    for (int sender = 0; sender < 4; ++sender, street.wait(25ms)) {
      if ((tick + 3 * sender) % 10 != 0) continue;
      Report report = street.report_at(kSenders.at(sender));
      for (const Vec2 car : cars) {
        const Vec2 offset = car - kSenders.at(sender);
        if (offset == Vec2{} || norm(offset) > report.range_m) continue;
        Detection& listed = report.objects.emplace_back(
            Detection{.kind = ObjectClass::kCar, .offset = offset + Vec2{noise(), noise()}});
        if (platoon.gives_velocities) listed.velocity = Vec2{car.y == kLaneM ? platoon.speed_mps : 0, 0};
        listed.heading_deg = 90;
        listed.size = {4.5F, 1.8F, 1.5F};
      }
      street.send(0, "v" + std::to_string(sender), report);
    }
  }
  return street.sites[0].flags.size();
}

TEST(Platoon, GetsNobodyFlaggedInATakeover) {
  EXPECT_EQ(flags_beside({}), 0);
  EXPECT_EQ(flags_beside({.takeover_tick = 90, .gives_velocities = true}), 0);
  EXPECT_EQ(flags_beside({.takeover_tick = 90}), 0);
}

TEST(Platoon, NorAtAnySpeedOrSpacing) {
  EXPECT_EQ(flags_beside({.speed_mps = 17, .gap_m = 15, .gives_velocities = true}), 0);
  for (const float speed_mps : {6, 9, 11, 14, 17, 20, 25}) {
    for (const float gap_m : {9, 12, 15, 20, 28}) {
      EXPECT_EQ(flags_beside({{}, speed_mps, gap_m}) + flags_beside({70, speed_mps, gap_m}), 0)
          << speed_mps << " m/s, " << gap_m << " m apart";
    }
  }
}

}  // namespace
}  // namespace harborline::region
