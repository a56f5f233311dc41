// Each test sets a liar's reports beside those that it would have sent in the same world had it never lied.
#include <map>

#include "base/codec.h"
#include "tests/sim/playback.h"

namespace harborline::sim {
namespace {

constexpr double kDurationS = 8;

struct Told {
  Lie lie;
  Report false_report;
  Report true_report;
};

Scenario with(LiarSpec liar) {
  Scenario scenario = village(kDurationS);
  liar.count = 4;
  liar.start_s = 0;
  liar.target = liar.lie == LieKind::kPhantom ? ObjectClass::kPedestrian : ObjectClass::kCar;
  scenario.liars = {liar};
  return scenario;
}

// By vehicle, in the order sent.
std::map<VehicleId, std::vector<Report>> reports_in(const std::vector<Step>& steps) {
  std::map<VehicleId, std::vector<Report>> reports;
  for (const Step& step : steps) {
    for (const RecordedReport& sent : step.reports) reports[vehicle_id(sent.vehicle)].push_back(sent.report);
  }
  return reports;
}

// Every step of every lie.
std::vector<Told> told_by(const LiarSpec& liar) {
  Scenario scenario = with(liar);
  const std::vector<Step> steps = play(scenario);
  scenario.liars[0].start_s = kDurationS;
  const auto false_reports = reports_in(steps);
  const auto true_reports = reports_in(play(scenario));
  std::vector<Told> told;
  for (std::size_t step = 0; step + 1 < steps.size(); ++step) {
    for (const Lie& lie : steps[step].truth.lies) {
      told.push_back({lie, false_reports.at(lie.liar).at(step), true_reports.at(lie.liar).at(step)});
    }
  }
  EXPECT_GT(told.size(), 50);
  return told;
}

long extra_objects(const Told& told) {
  return std::ssize(told.false_report.objects) - std::ssize(told.true_report.objects);
}

// Asserts that exactly one object differs in an active step, and none otherwise, and shows it to `check`.
void expect_one_changed(const LiarSpec& liar, auto&& check) {
  for (const Told& told : told_by(liar)) {
    ASSERT_EQ(extra_objects(told), 0);
    int changed = 0;
    for (std::size_t index = 0; index < told.true_report.objects.size(); ++index) {
      if (encode(told.false_report.objects[index]) == encode(told.true_report.objects[index])) continue;
      ++changed;
      check(told.false_report.objects[index], told.true_report.objects[index]);
    }
    EXPECT_EQ(changed, told.lie.active);
  }
}

TEST(Liars, HidingLeavesOutOneObjectAndIsMostlyWitnessed) {
  const std::vector<Told> steps = told_by({.lie = LieKind::kHidden});
  for (const Told& told : steps) EXPECT_EQ(extra_objects(told), told.lie.active ? -1 : 0);
  EXPECT_GT(std::ranges::count_if(steps, [](const Told& told) { return told.lie.witnessed; }),
            steps.size() / 2);
}

TEST(Liars, APhantomOnceASecondIsOneObjectInOneReportOfTen) {
  const std::vector<Told> steps = told_by({.lie = LieKind::kPhantom, .off_s = 0.9F});
  for (const Told& told : steps) EXPECT_EQ(extra_objects(told), told.lie.active ? 1 : 0);
  EXPECT_NEAR(std::ranges::count_if(steps, [](const Told& told) { return told.lie.active; }),
              steps.size() / 10.0, 5);
}

TEST(Liars, MovingResizingAndReclassifyingChangeOneObject) {
  expect_one_changed({.lie = LieKind::kMoved}, [](const Detection& said, const Detection& seen) {
    EXPECT_NEAR(norm(said.offset - seen.offset), 3, 0.01);
  });
  expect_one_changed({.lie = LieKind::kResized}, [](const Detection& said, const Detection& seen) {
    EXPECT_EQ(said.size.length, 2 * seen.size.length);
  });
  expect_one_changed(
      {.lie = LieKind::kReclassified, .as = ObjectClass::kCyclist},
      [](const Detection& said, const Detection&) { EXPECT_EQ(said.kind, ObjectClass::kCyclist); });
}

TEST(Liars, AFalsePositionLeavesTheObjectsWhereTheyAre) {
  const Plane plane(GridSpec{}.origin);
  for (const Told& told : told_by({.lie = LieKind::kOwnPosition, .shift_m = 8})) {
    const Vec2 shift = plane.to_plane(told.false_report.position) - plane.to_plane(told.true_report.position);
    EXPECT_NEAR(norm(shift), 8, 0.01);
    EXPECT_LT(norm(shift + told.false_report.objects.at(0).offset - told.true_report.objects.at(0).offset),
              0.3);
  }
}

TEST(Liars, EachExcuseIsMade) {
  const auto is_made = [](Excuse excuse, auto&& shows) {
    return std::ranges::any_of(told_by({.excuse = excuse}), shows);
  };
  EXPECT_TRUE(is_made(Excuse::kRange, [](const Told& told) { return told.false_report.range_m < 40; }));
  EXPECT_TRUE(is_made(Excuse::kFieldOfView,
                      [](const Told& told) { return told.false_report.fov_deg < told.true_report.fov_deg; }));
  EXPECT_TRUE(is_made(Excuse::kInventedOccluder,
                      [](const Told& told) { return told.lie.active && extra_objects(told) == 0; }));
  EXPECT_TRUE(is_made(Excuse::kEnlargedOccluder, [](const Told& told) {
    return std::ranges::any_of(told.false_report.objects,
                               [](const Detection& said) { return said.size.height == 4; });
  }));
  EXPECT_TRUE(is_made(Excuse::kSigma, [](const Told& told) { return told.false_report.sigma_m > 10; }));
  EXPECT_TRUE(is_made(Excuse::kConfidence,
                      [](const Told& told) { return told.false_report.objects.at(0).confidence < 0.1; }));
  EXPECT_TRUE(is_made(Excuse::kFalseTime, [](const Told& told) {
    return told.false_report.measured > told.true_report.measured + 1s;
  }));
  EXPECT_TRUE(is_made(Excuse::kLostPosition, [](const Told& told) {
    return told.false_report.position != told.true_report.position;
  }));
}

TEST(Liars, AFloodIsTenTimesTheRate) {
  std::size_t most = 0;
  for (const auto& [vehicle, reports] : reports_in(play(with({.duration_s = 2, .excuse = Excuse::kFlood})))) {
    most = std::max(most, reports.size());
  }
  EXPECT_NEAR(most, 10 * kDurationS + 9 * 20, 2);
}

TEST(Liars, AccomplicesAndClonesTellOneLieInOneGroup) {
  Scenario scenario = with({.lie = LieKind::kPhantom, .accomplices = 1, .clones = 1, .one_group = true});
  scenario.liars[0].count = 1;
  const std::vector<Step> steps = play(scenario);
  std::map<std::string, int> liars_by_group;
  for (const TrueVehicle& vehicle : steps.front().truth.joined) {
    if (vehicle.liar) ++liars_by_group[vehicle.group];
  }
  ASSERT_EQ(liars_by_group.size(), 1);
  EXPECT_NE(liars_by_group.begin()->first, "");
  const auto all_three =
      std::ranges::find_if(steps, [](const Step& step) { return step.truth.lies.size() == 3; });
  ASSERT_NE(all_three, steps.end());
  for (const Lie& lie : all_three->truth.lies) EXPECT_EQ(lie.place, all_three->truth.lies.front().place);
}

TEST(Liars, ALiarCanFallSilentAndTurnUpFarAway) {
  const Plane plane(GridSpec{}.origin);
  int journeys = 0;
  for (const auto& [vehicle, reports] :
       reports_in(play(with({.duration_s = 1, .silence_s = 2, .twin = Twin::kAfterSilence})))) {
    for (std::size_t index = 1; index < reports.size(); ++index) {
      if (reports[index].measured - reports[index - 1].measured < 2s) continue;
      EXPECT_GT(norm(plane.to_plane(reports[index].position) - plane.to_plane(reports[index - 1].position)),
                80);
      ++journeys;
    }
  }
  EXPECT_GT(journeys, 0);
}

TEST(Liars, NobodyLiesWhereOnlyOneVehicleIsHonest) {
  Scenario scenario = with({.lie = LieKind::kPhantom});
  scenario.traffic.connected = 5;
  for (const Step& step : play(scenario)) EXPECT_TRUE(step.truth.lies.empty());
}

}  // namespace
}  // namespace harborline::sim
