#include <map>
#include <set>

#include "base/codec.h"
#include "base/error.h"
#include "records/truth_file.h"
#include "tests/base/error_of.h"
#include "tests/sim/playback.h"

namespace harborline::sim {
namespace {

using testing::HasSubstr;

Scenario eventful(double duration_s) {
  Scenario scenario = village(duration_s);
  scenario.radio = {.loss_share = 0.05F, .delay_s = 0.04F};
  scenario.hot_spot = HotSpotSpec{.radius_m = 60};
  scenario.liars = {
      {.name = "ring", .count = 2, .lie = LieKind::kPhantom, .start_s = 0, .accomplices = 1},
      {.name = "mover", .count = 3, .lie = LieKind::kMoved, .target = ObjectClass::kCar, .start_s = 0}};
  return scenario;
}

// Everything that a run said, in no order.
using Content = std::multiset<std::string>;

std::string text_of(const auto& value) {
  const Bytes bytes = encode(value);
  return {bytes.begin(), bytes.end()};
}

void add_content(const std::vector<Step>& steps, Content& content) {
  for (const Step& step : steps) {
    for (const RecordedReport& sent : step.reports)
      content.insert(text_of(std::tie(sent.vehicle, sent.arrives, sent.report)));
    for (const Lie& lie : step.truth.lies)
      content.insert(text_of(std::tie(lie.liar, lie.place, lie.active, lie.witnessed)));
    for (const TrueVehicle& vehicle : step.truth.joined) content.insert(text_of(vehicle.name));
  }
}

Content content_of(const Scenario& scenario, const WorldOptions& options = {}) {
  Content content;
  add_content(play(scenario, options), content);
  return content;
}

TEST(World, OnlyTheSeedDecidesARun) {
  Scenario scenario = eventful(2);
  const auto content = content_of(scenario);
  EXPECT_TRUE(content == content_of(scenario, {.true_objects = false, .threads = 3}));
  ++scenario.seed;
  EXPECT_FALSE(content == content_of(scenario));
}

TEST(World, ShardsTogetherAreExactlyTheWhole) {
  Scenario scenario = eventful(3);
  scenario.grid.districts = 2;
  const auto whole = content_of(scenario);
  for (const int count : {2, 3}) {
    Content parts;
    for (int index = 0; index < count; ++index) {
      const std::vector<Step> steps = play(scenario, {.shard = {index, count}});
      EXPECT_EQ(steps.front().truth.joined.size(), 60 / count);
      add_content(steps, parts);
    }
    EXPECT_TRUE(parts == whole) << count;
  }
}

TEST(World, AShardRunsNoTrafficOutsideItsOwnDistrict) {
  Scenario scenario = village(0.1);
  scenario.grid.districts = 10;
  const auto objects = [](const std::vector<Step>& steps) {
    return steps.front().truth.objects.value_or(std::vector<TrueObject>{}).size();
  };
  EXPECT_NEAR(objects(play(scenario, {.shard = {7, 20}})), objects(play(village(0.1))), 20);
}

TEST(World, ReportsComeInOrderOfArrivalThoughSomeAreLostOrOvertaken) {
  std::map<std::string, WallTime> newest;
  WallTime last_arrival;
  int reports = 0;
  int overtaken = 0;
  for (const Step& step : play(eventful(10))) {
    for (const RecordedReport& sent : step.reports) {
      EXPECT_GE(sent.arrives, std::exchange(last_arrival, sent.arrives));
      EXPECT_LT(sent.arrives, step.truth.time + kTruthStep);
      EXPECT_EQ(fault_in(sent.report), std::nullopt);
      overtaken += sent.report.measured < std::exchange(newest[sent.vehicle], sent.report.measured);
      ++reports;
    }
  }
  EXPECT_NEAR(reports, 30 * 100 * 0.95, 60);
  EXPECT_GT(overtaken, 10);
}

TEST(World, ReportsPlaceObjectsRightlyFarFromTheOriginWhereTrueNorthIsAskew) {
  Scenario scenario = village(0.3);
  scenario.grid.origin = {78, 15};
  scenario.grid.spacing_m = 5000;
  scenario.grid.districts = 100;
  scenario.traffic = {.connected = 100,
                      .unconnected = 0,
                      .parked_per_km = 100,
                      .pedestrians_per_km = 0,
                      .cyclists_per_km = 0};
  scenario.grid.built_share = 0;
  scenario.grid.segment_m = 5000;
  World world(scenario, {.shard = {0, 100}});
  const Plane& plane = world.city().plane();
  std::vector<float> errors_m;
  for (Step step; world.advance(step);) {
    const auto objects = step.truth.objects.value_or(std::vector<TrueObject>{});
    for (const RecordedReport& sent : step.reports) {
      const Vec2 from = plane.to_plane(sent.report.position);
      ASSERT_GT(plane.north_heading_deg(from), 0.8);
      for (const Detection& seen : sent.report.objects) {
        const Vec2 place = from + turned_clockwise(seen.offset, plane.north_heading_deg(from));
        const auto apart_m = [&](const TrueObject& object) { return norm(object.position - place); };
        if (norm(seen.offset) > 50)
          errors_m.push_back(apart_m(*std::ranges::min_element(objects, {}, apart_m)));
      }
    }
  }
  std::ranges::sort(errors_m);
  EXPECT_LT(errors_m.at(errors_m.size() / 2), 0.95);
}

TEST(World, RefusesACityThatIsNotTheScenarios) {
  Scenario other = village(1);
  other.grid.columns = 2;
  EXPECT_THROW(World(village(1), {.city = city_of(other)}), Error);
}

TEST(TruthFile, ReadsBackWhatWasWritten) {
  const Scenario scenario = eventful(3);
  const std::vector<Step> steps = play(scenario);
  const Plane plane = city_of(scenario).plane();
  const auto file = write_file("truth.jsonl", "");
  records::TruthWriter writer(file, plane);
  for (const Step& step : steps) writer.write(step.truth);
  writer.close();

  records::TruthReader reader(file, plane);
  TruthFrame read;
  for (const Step& step : steps) {
    ASSERT_TRUE(reader.next(read));
    EXPECT_EQ(read.time, step.truth.time);
    EXPECT_EQ(read.hot, step.truth.hot);
    EXPECT_TRUE(
        std::ranges::equal(read.joined, step.truth.joined, [](const TrueVehicle& a, const TrueVehicle& b) {
          return std::tie(a.name, a.group, a.liar) == std::tie(b.name, b.group, b.liar);
        }));
    EXPECT_TRUE(std::ranges::equal(read.lies, step.truth.lies, [](const Lie& a, const Lie& b) {
      const auto exact = [](const Lie& x) {
        return std::tie(x.liar, x.kind, x.script, x.target, x.object, x.active, x.witnessed);
      };
      return exact(a) == exact(b) && norm(a.place - b.place) < 0.02;
    }));
    const auto same = [](const TrueObject& a, const TrueObject& b) {
      return std::tie(a.id, a.kind, a.vehicle, a.seen_clearly_by) ==
                 std::tie(b.id, b.kind, b.vehicle, b.seen_clearly_by) &&
             norm(a.position - b.position) + norm(a.velocity - b.velocity) < 0.03;
    };
    EXPECT_TRUE(read.objects && step.truth.objects &&
                std::ranges::equal(*read.objects, *step.truth.objects, same));
  }
  EXPECT_FALSE(read.lies.empty());
  EXPECT_FALSE(reader.next(read));
}

TEST(TruthFile, RefusesAPlaceOffTheEarthAndAnIdThatDoesNotFit) {
  const auto refusal_in = [](std::string_view lists) {
    const auto file = write_file("truth.jsonl", fmt::format(R"({{"t":1,{}}})", lists));
    TruthFrame frame;
    return error_of([&] { records::TruthReader(file, Plane({53, 9})).next(frame); });
  };
  EXPECT_THAT(refusal_in(R"("objects":[{"id":1,"lat":91,"lon":9}])"),
              HasSubstr(R"(truth.jsonl:1: "lat" must be from -90 to 90)"));
  EXPECT_THAT(refusal_in(R"("lies":[{"liar":"a","kind":"hidden","lat":53,"lon":189}])"), HasSubstr("lon"));
  EXPECT_THAT(refusal_in(R"("objects":[{"id":1,"lat":9,"lon":53}])"), HasSubstr("near the city"));
  EXPECT_THAT(refusal_in(R"("objects":[{"id":4294967297,"lat":53,"lon":9}])"), HasSubstr("under 2^32"));
  EXPECT_THAT(refusal_in(R"("lies":[{"liar":"a","kind":"hidden","object":4294967297,"lat":53,"lon":9}])"),
              HasSubstr("under 2^32"));
}

}  // namespace
}  // namespace harborline::sim
