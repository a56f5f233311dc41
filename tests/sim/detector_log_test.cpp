#include "sim/detector_log.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/base/error_of.h"
#include "tests/sim/playback.h"

namespace harborline::sim {
namespace {

using testing::HasSubstr;

constexpr int kFrames = 200;

// A made-up log. A car stands in each band of range. Each is detected 0.5 m too far, and missed for the last
// `missed` frames of every 20. A ghost pedestrian shows in frames 10 to 13 and again in 22 and 23.
DetectorLogSpec made_up_log(const std::string& name, int missed, std::string_view line_end = "\n") {
  std::string labels;
  std::string detections;
  for (int frame = 0; frame < kFrames; ++frame) {
    for (int car = 0; car < 8; ++car) {
      labels +=
          fmt::format("{} {} Car 0 0 0 1 1 2 2 1.5 1.8 4.5 0 1.6 {} 0{}", frame, car, 10 * car + 5, line_end);
      if (frame % 20 < 20 - missed)
        detections +=
            fmt::format("{},2,1,1,2,2,9,1.5,1.8,4.5,0,1.6,{},0,0{}", frame, 10 * car + 5.5, line_end);
    }
    labels += fmt::format("{} -1 DontCare -1 -1 -10 500 500 600 600 -1 -1 -1 -1000 -1000 -1000 -10{}", frame,
                          line_end);
    detections += fmt::format("{},2,540,540,560,560,9,1.5,1.8,4.5,9,1.6,40,0,0{}", frame, line_end);
    detections += fmt::format("{},2,1,1,2,2,0.5,1.5,1.8,4.5,-9,1.6,40,0,0{}", frame, line_end);
    if ((frame >= 10 && frame < 14) || frame == 22 || frame == 23)
      detections += fmt::format("{},1,1,1,2,2,5,1.7,0.6,0.6,6,1.6,20,0,0{}", frame, line_end);
  }
  const std::filesystem::path folder = write_file(name, "").parent_path();
  for (const char* part : {"-labels", "-detections"})
    std::filesystem::create_directories(folder / (name + part));
  write_file(name + "-labels/0000.txt", labels);
  write_file(name + "-detections/0000.txt", detections);
  return {folder / (name + "-labels"), {folder / (name + "-detections")}};
}

// For each vehicle and car in its list, the lengths of the gaps between its listings.
std::map<int, int> gaps_in_lists(const DetectorLogSpec& log) {
  Scenario scenario = village(8);
  scenario.traffic = {
      .connected = 2, .unconnected = 0, .parked_per_km = 20, .pedestrians_per_km = 0, .cyclists_per_km = 0};
  scenario.grid.speed_limit_mps = 3;
  scenario.sensors = {.log = log, .positioning = 0.01F, .narrow_share = 0};
  const City city = city_of(scenario);
  std::map<std::pair<std::string, std::uint32_t>, int> last_listed;
  std::map<int, int> gaps;
  int index = 0;
  for (const Step& step : play(scenario)) {
    for (const RecordedReport& recorded : step.reports) {
      const Vec2 sender = city.plane().to_plane(recorded.report.position);
      for (const Detection& object : recorded.report.objects) {
        for (const TrueObject& real : *step.truth.objects) {
          if (norm(real.position - sender - object.offset) > 1.5F) continue;
          const auto [last, is_new] = last_listed.try_emplace({recorded.vehicle, real.id}, index);
          if (!is_new) ++gaps[index - std::exchange(last->second, index) - 1];
        }
      }
    }
    ++index;
  }
  gaps.erase(0);
  return gaps;
}

int commonest(const std::map<int, int>& gaps) {
  return gaps.empty() ? 0
                      : std::ranges::max_element(gaps, {}, [](const auto& gap) { return gap.second; })->first;
}

TEST(DetectorLog, KeepsEachObjectsMissesInOrderAndItsErrorAlongTheLineOfSight) {
  const DetectorLog log(made_up_log("plain", 8));
  const std::span<const LoggedLook> looks = log.looks(ObjectClass::kTruck, 25, 1);
  ASSERT_EQ(looks.size(), kFrames);
  for (int frame = 0; frame < kFrames; ++frame) EXPECT_EQ(looks[frame].detected, frame % 20 < 12) << frame;
  EXPECT_NEAR(norm(looks[0].error - Vec2{0, 0.5F}), 0, 1e-3);
  EXPECT_TRUE(log.looks(ObjectClass::kCar, 25, 0.1F).empty());
  EXPECT_TRUE(log.looks(ObjectClass::kPedestrian, 25, 1).empty());
}

TEST(DetectorLog, AGhostThatComesBackIsOneAndFaintOrUnlabelledBoxesAreNone) {
  const DetectorLog log(made_up_log("ghost", 0));
  ASSERT_EQ(log.ghosts().size(), 1);
  const LoggedGhost& ghost = log.ghosts()[0];
  EXPECT_EQ(ghost.kind, ObjectClass::kPedestrian);
  EXPECT_EQ(ghost.looks.size(), 14);
  EXPECT_EQ(std::ranges::count(ghost.looks, true, &LoggedLook::detected), 6);
  EXPECT_FLOAT_EQ(log.ghosts_per_frame(), 1.0F / kFrames);
}

TEST(DetectorLog, ReadsFilesAsWindowsSavesThem) {
  EXPECT_EQ(DetectorLog(made_up_log("windows", 8, " \r\n\r\n")).looks(ObjectClass::kCar, 25, 1).size(),
            kFrames);
}

TEST(DetectorLog, ReadsDetectionsInKittisOwnColumnsToo) {
  DetectorLogSpec spec = made_up_log("own", 8);
  spec.detections = {spec.labels};
  const DetectorLog log(spec);
  EXPECT_TRUE(std::ranges::all_of(log.looks(ObjectClass::kCar, 25, 1), &LoggedLook::detected));
  EXPECT_TRUE(log.ghosts().empty());
}

TEST(DetectorLog, NamesAMissingSequenceABrokenLineAndAScoreThatNothingReaches) {
  DetectorLogSpec spec = made_up_log("broken", 0);
  const auto refusal = [&] { return error_of([&] { const DetectorLog log(spec); }); };
  spec.min_score = 50;
  EXPECT_THAT(refusal(), HasSubstr("a score of at least 50"));
  spec.sequences = {7};
  EXPECT_THAT(refusal(), HasSubstr("0007.txt"));
  spec.sequences = {0};
  write_file("broken-detections/0000.txt", "\n0,2,1,1,2,2,nan,1.5,1.8,4.5,0,1.6,5,0,0\n");
  EXPECT_THAT(refusal(), HasSubstr("0000.txt:2: column 7"));
}

TEST(LoggedDetector, WithNoTrackerReplaysRunsOfMissesWhole) {
  DetectorLogSpec log = made_up_log("bare", 8);
  log.tracker = false;
  EXPECT_EQ(commonest(gaps_in_lists(log)), 8);
}

TEST(LoggedDetector, ItsTrackerCoastsForHalfASecondAndConfirmsAfterThreeHits) {
  EXPECT_EQ(commonest(gaps_in_lists(made_up_log("long", 8))), 8 - 5 + 2);
  EXPECT_EQ(gaps_in_lists(made_up_log("short", 5))[5 - 5 + 2], 0);
}

}  // namespace
}  // namespace harborline::sim
