#include "records/timeline.h"

#include <gmock/gmock.h>

namespace harborline::records {
namespace {

using testing::ElementsAre;
using Lines = std::vector<std::pair<std::string, double>>;

// Each line's arrival, in milliseconds.
std::vector<std::int64_t> arrivals_of(const Lines& lines) {
  const WallTime start{1799150000s};
  Timeline timeline;
  std::vector<std::int64_t> arrivals;
  const auto take = [&] {
    while (const auto arrival = timeline.take())
      arrivals.push_back(
          std::chrono::round<std::chrono::milliseconds>(arrival->recorded.arrives - start).count());
  };
  for (const auto& [vehicle, time_s] : lines) {
    const WallTime time = start + from_seconds(time_s);
    timeline.add({.vehicle = vehicle, .arrives = time, .report = {.measured = time}}, 0);
    take();
  }
  timeline.end();
  take();
  return arrivals;
}

TEST(Timeline, RightClocksKeepTheirTimesAcrossAnyGap) {
  EXPECT_THAT(arrivals_of({{"a", 0}, {"b", 2.5}, {"c", 2.6}, {"a", 9000}, {"b", 9001}}),
              ElementsAre(0, 2500, 2600, 9'000'000, 9'001'000));
}

TEST(Timeline, AMisdatedLineAtEitherEndArrivesWithItsNeighbour) {
  EXPECT_THAT(arrivals_of({{"a", -1e9}, {"a", 0}, {"a", 0.1}, {"a", 86400}}), ElementsAre(0, 0, 100, 100));
  EXPECT_THAT(arrivals_of({{"b", 86400}, {"a", 0}, {"a", 0.1}, {"b", -1e9}}), ElementsAre(0, 0, 100, 100));
}

TEST(Timeline, NoMinorityOfWrongClocksMovesTheOthers) {
  constexpr int kVehicles = 7;
  for (const double offset_s : {-3600.0, -18.0, -1.0, 1.0, 18.0, 3600.0}) {
    for (unsigned wrong = 0; wrong < 1U << kVehicles; ++wrong) {
      if (2 * std::popcount(wrong) > kVehicles) continue;
      const auto is_wrong = [&](int line) { return (wrong >> line % kVehicles & 1) != 0; };
      Lines lines;
      for (int line = 0; line < 40 * kVehicles; ++line)
        lines.emplace_back(std::to_string(line % kVehicles), line * 0.014 + (is_wrong(line) ? offset_s : 0));
      const std::vector<std::int64_t> arrivals = arrivals_of(lines);
      for (int line = 0; line < std::ssize(lines); ++line)
        ASSERT_NEAR(arrivals[line], line * 14, 100)
            << offset_s << " s, clocks " << wrong << ", line " << line;
    }
  }
}

TEST(Timeline, ASlowNewcomerDoesNotHoldUpALoneVehicle) {
  for (const double offset_s : {-1e9, -3.0}) {
    Lines lines;
    for (int tick = 0; tick < 400; ++tick) {
      lines.emplace_back("car", tick / 10.0);
      if (tick >= 200) lines.emplace_back("slow", tick / 10.0 + offset_s);
    }
    const std::vector<std::int64_t> arrivals = arrivals_of(lines);
    EXPECT_THAT((std::array{arrivals[199], arrivals[400]}), ElementsAre(19'900, 30'000));
  }
}

TEST(Timeline, AWrongClockRunsOnWhenTheOthersHaveLeft) {
  for (const double offset_s : {-18.0, 18.0}) {
    Lines lines;
    for (int tick = 0; tick < 50; ++tick) {
      if (tick < 20) lines.insert(lines.end(), {{"a", tick / 10.0}, {"b", tick / 10.0}});
      lines.emplace_back("wrong", tick / 10.0 + offset_s);
    }
    EXPECT_EQ(arrivals_of(lines).back(), 4900);
  }
}

}  // namespace
}  // namespace harborline::records
