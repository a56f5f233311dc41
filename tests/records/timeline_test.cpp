#include "records/timeline.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace harborline::records {
namespace {

using testing::ElementsAre;
using Lines = std::vector<std::pair<std::string, double>>;

// Each line's arrival, in milliseconds.
std::vector<std::int64_t> arrivals_of(const Lines& lines) {
  const WallTime start{1799150000s};
  std::map<std::string, std::uint32_t> numbers;
  std::vector<DatedLine> dated;
  for (const auto& [vehicle, time_s] : lines)
    dated.push_back({start + from_seconds(time_s), numbers.emplace(vehicle, numbers.size()).first->second});
  std::vector<std::int64_t> arrivals;
  for (const WallTime arrives : records::arrivals_of(dated))
    arrivals.push_back(std::chrono::round<std::chrono::milliseconds>(arrives - start).count());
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

// Vehicles that come and go at several rates, of which up to a quarter have wrong clocks.
class RandomFleet {
 public:
  struct Sent {
    int vehicle = 0;
    double time_s = 0;
    double error_s = 0;
    double period_s = 0;
  };

  RandomFleet(unsigned seed, bool has_wrong_clocks) : random_(seed) {
    const int count = pick({4, 9, 12, 40, 150});
    const bool in_step = pick({0, 1}) == 1;
    const int first_wrong = static_cast<int>(between(0, count));
    const double shared_error_s = pick({0, 0, 18, -3, 3600});
    for (int vehicle = 0; vehicle < count; ++vehicle) {
      const bool is_wrong = has_wrong_clocks && (vehicle + first_wrong) % count < count / 4;
      const double error_s = shared_error_s != 0 ? shared_error_s : pick({-1, 1}) * between(3, 40);
      const double period_s = pick({0.1, 0.1, 0.1, 0.1, 0.2, 1.0});
      const bool visits = vehicle % 3 == 2;
      const double from_s = (visits ? pick({0, 3, 7}) : 0) + (in_step ? 0 : between(0, period_s));
      const double length_s = visits ? between(4, 12) : 20;
      for (int tick = 0; tick * period_s < length_s; ++tick) {
        if (between(0, 1) > 0.02)
          sent.push_back({vehicle, from_s + tick * period_s, is_wrong ? error_s : 0, period_s});
      }
    }
    sort_by([](const Sent& one) { return one.time_s; });
  }

  void sort_by(auto key) { std::ranges::stable_sort(sent, {}, key); }
  double between(double least, double most) {
    return least + (most - least) * static_cast<double>(random_()) / 0x1p32;
  }
  template <class Value>
  Value pick(std::initializer_list<Value> values) {
    return values.begin()[random_() % values.size()];
  }

  // Right clocks keep their times, and wrong ones come within `slack_s` of the truth.
  testing::AssertionResult is_placed(double slack_s) const {
    Lines lines;
    for (const Sent& one : sent) lines.emplace_back(std::to_string(one.vehicle), one.time_s + one.error_s);
    const std::vector<std::int64_t> arrivals = arrivals_of(lines);
    for (std::size_t line = 0; line < sent.size(); ++line) {
      const Sent& one = sent[line];
      if (std::abs(static_cast<double>(arrivals[line]) / 1000 - one.time_s) >
          (one.error_s == 0 ? 0.002 : slack_s))
        return testing::AssertionFailure()
               << "line " << line << " of " << sent.size() << ", sent at " << one.time_s
               << " s with an error of " << one.error_s << " s, arrives at " << arrivals[line] << " ms";
    }
    return testing::AssertionSuccess();
  }

  std::vector<Sent> sent;

 private:
  std::mt19937 random_;
};

using Sent = RandomFleet::Sent;
constexpr unsigned kSeeds = 300;

TEST(Timeline, WrongClocksArePutInTheirPlacesAndCostTheOthersNothing) {
  for (unsigned seed = 0; seed < kSeeds; ++seed) EXPECT_TRUE(RandomFleet(seed, true).is_placed(1.1)) << seed;
}

TEST(Timeline, AClockThatIsSetMidwayCostsTheOthersNothing) {
  unsigned placed = 0;
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    RandomFleet fleet(seed, true);
    const bool is_mended = seed % 2 == 0;
    for (Sent& one : fleet.sent) {
      if (one.vehicle % 3 != 2 && (one.time_s > 9) == is_mended) one.error_s = 0;
    }
    EXPECT_TRUE(fleet.is_placed(INFINITY)) << seed;
    placed += fleet.is_placed(1.1) ? 1 : 0;
  }
  EXPECT_GT(placed, kSeeds * 98 / 100);
}

TEST(Timeline, AStalledLinkChangesNobodysTimes) {
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    RandomFleet fleet(seed, true);
    const int vehicle = fleet.sent[fleet.sent.size() / 2].vehicle;
    const double until_s = fleet.between(5.2, 9);
    fleet.sort_by([&](const Sent& one) {
      const bool is_held =
          one.vehicle == vehicle && one.error_s == 0 && one.time_s > 5 && one.time_s < until_s;
      return is_held ? until_s : one.time_s;
    });
    // Of four vehicles, that leaves no majority to place the wrong clock.
    const bool is_small = std::ranges::max(fleet.sent, {}, &Sent::vehicle).vehicle < 4;
    EXPECT_TRUE(fleet.is_placed(is_small ? INFINITY : 1.1)) << seed;
  }
}

TEST(Timeline, RightClocksKeepTheirTimesInBatchesAndJoinedParts) {
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    RandomFleet fleet(seed, false);
    const double batch_s = fleet.pick({0.4, 1.0, 2.0, 5.0, 100.0});
    const int writers = fleet.pick({2, 3, 1000});
    const double phase_s = fleet.pick({0.0, 0.37});
    fleet.sort_by([&](const Sent& one) {
      const int writer = one.vehicle % writers;
      const double own_s = std::fmod(writer * phase_s, batch_s);
      return std::pair(std::ceil((one.time_s - own_s + 1e-4) / batch_s) * batch_s + own_s, writer);
    });
    EXPECT_TRUE(fleet.is_placed(0)) << seed << ": batches of " << batch_s << " s from " << writers;
  }
}

TEST(Timeline, RightClocksKeepTheirTimesInAReversedOrShuffledRecording) {
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    RandomFleet fleet(seed, false);
    std::ranges::reverse(fleet.sent);
    EXPECT_TRUE(fleet.is_placed(0)) << seed;
    std::ranges::shuffle(fleet.sent, std::mt19937(seed));
    EXPECT_TRUE(fleet.is_placed(0)) << seed;
  }
}

}  // namespace
}  // namespace harborline::records
