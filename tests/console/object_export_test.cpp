#include "console/object_export.h"

#include <gmock/gmock.h>

#include "console/presenter.h"

namespace harborline::console {
namespace {

using incidents::Archive;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr WallTime kStart{1'799'150'000s};

// Three roads in a row, of 100 m each. The last is in a region of its own.
City street(const std::string& first_name = "west") {
  return City(CityPlan{.origin = {53.54, 9.97},
                       .region_count = 2,
                       .segments = {{first_name, {{0, 0}, {100, 0}}, RegionId{0}},
                                    {"middle", {{100, 0}, {200, 0}}, RegionId{0}},
                                    {"east", {{200, 0}, {300, 0}}, RegionId{1}}}});
}

SceneRecord scene(std::uint32_t segment, Duration time, const std::map<std::uint32_t, float>& places) {
  SceneRecord record{{.segment = static_cast<SegmentId>(segment), .time = kStart + time}};
  for (const auto& [id, east] : places)
    record.scene.objects.push_back({.id = ObjectId{id}, .position = {east, 2}});
  return record;
}

std::vector<std::string> snapshot(const std::vector<SceneRecord>& scenes) {
  const City city = street();
  std::vector<std::string> found;
  for (const auto& one : incidents::snapshot_of(scenes, city))
    found.push_back(fmt::format("{} {}", raw(one.object->id), city.segment(one.segment.value()).name));
  return found;
}

TEST(Snapshot, AnObjectInSeveralScenesIsThereOnce) {
  EXPECT_THAT(snapshot({scene(0, 0ms, {{1, 90}, {2, 140}}), scene(1, 10ms, {{1, 90}, {2, 140}, {3, 210}}),
                        scene(2, 20ms, {{3, 210}}), scene(0, 90ms, {{1, 91}, {4, 5}})}),
              ElementsAre("1 west", "2 middle", "3 east"));
}

TEST(Snapshot, OfTwoRegionsIdsForOneObjectItsOwnRegionsCounts) {
  EXPECT_THAT(snapshot({scene(1, 0ms, {{7, 210}}), scene(2, 0ms, {{8, 210}})}), ElementsAre("8 east"));
}

TEST(Snapshot, AnObjectThatCrossesBetweenTwoScenesIsNeitherDoubledNorLost) {
  EXPECT_THAT(snapshot({scene(1, 0ms, {{5, 199.5F}}), scene(2, 50ms, {{5, 200.5F}})}), testing::SizeIs(1));
  EXPECT_THAT(snapshot({scene(2, 0ms, {{5, 199.5F}}), scene(1, 50ms, {{5, 200.5F}})}), testing::SizeIs(1));
  EXPECT_THAT(snapshot({scene(1, 0ms, {{5, 99.5F}}), scene(0, 50ms, {{5, 100.5F}})}), testing::SizeIs(1));
}

TEST(Snapshot, TwoDistantObjectsWithOneIdAreBothThere) {
  EXPECT_THAT(snapshot({scene(0, 0ms, {{5, 10}}), scene(2, 0ms, {{5, 290}})}),
              ElementsAre("5 west", "5 east"));
}

class AnExport : public testing::Test {
 protected:
  AnExport() { std::filesystem::remove(path_); }
  ~AnExport() override { std::filesystem::remove(path_); }

  // An object stands on the first road, and the vehicle "bus-17" reports it.
  void keep(const City& city, Duration from, Duration to) {
    std::vector<SceneRecord> scenes;
    for (Duration time = from; time < to; time += 100ms) {
      scenes.push_back(scene(0, time + 10ms, {{0x1e5, 80}}));
      scenes.back().vehicles = {{vehicle_id("bus-17")}};
      scenes.push_back(scene(1, time + 20ms, {{0x1e5, 80}}));
    }
    const incidents::Span span{kStart + from, kStart + to};
    const incidents::Block block{RegionId{0}, span, Bytes(1),
                                 incidents::pack_scenes(scenes, [](VehicleId) { return "bus-17"; })};
    Archive archive(path_, Archive::kWrite);
    archive.add_map(city, span.from);
    archive.add(span, {&block, 1}, {}, {});
    archive.finish();
  }

  std::string text_of(ExportPlan plan) {
    Archive archive(path_, Archive::kRead);
    plan.span = archive.extent().value();
    std::string text;
    exported_ = export_objects(archive, plan, [&](std::string_view piece) { text += piece; });
    return text;
  }

  Exported exported_;

 private:
  std::filesystem::path path_ = testing::TempDir() + "export-" + std::to_string(getpid());
};

TEST_F(AnExport, HasEachMomentOnceAcrossItsStepsAndNamesNoVehicle) {
  keep(street(), 0s, 25s);
  const std::string text = text_of({});
  const Json features = Json::parse(text)["features"];
  std::set<std::string> moments;
  for (const Json& feature : features) moments.insert(feature["properties"]["moment"].get<std::string>());
  EXPECT_EQ(features.size(), 250);
  EXPECT_EQ(moments.size(), 250);
  EXPECT_EQ(*moments.begin(), "2027-01-05T11:53:20.000Z");
  EXPECT_EQ(features[0]["properties"]["id"], "1e5");
  const Json& place = features[0]["geometry"]["coordinates"];
  EXPECT_LT(norm(street().plane().to_plane({place[1], place[0]}) - Vec2{80, 2}), 0.05);
  EXPECT_THAT(text, testing::Not(HasSubstr("bus-17")));
  EXPECT_TRUE(exported_.holes.empty());
}

TEST_F(AnExport, TakesOneMomentInSoLongAndOnlyTheSegmentAskedFor) {
  keep(street(), 0s, 25s);
  EXPECT_EQ(Json::parse(text_of({.every = 5s, .segment = SegmentId{0}}))["features"].size(), 5);
  EXPECT_EQ(Json::parse(text_of({.segment = SegmentId{1}}))["features"].size(), 0);
}

TEST_F(AnExport, NamesEachRoadByTheMapOfItsTimeAndTellsOfHoles) {
  keep(street("old"), 0s, 1s);
  keep(street("new"), 3s, 4s);
  const Json features = Json::parse(text_of({.every = 1s}))["features"];
  ASSERT_EQ(features.size(), 2);
  EXPECT_EQ(features[0]["properties"]["segment"], "old");
  EXPECT_EQ(features[1]["properties"]["segment"], "new");
  ASSERT_EQ(exported_.holes.size(), 1);
  EXPECT_EQ(exported_.holes[0].span.to - exported_.holes[0].span.from, 2s);
}

TEST_F(AnExport, KeepsARoadsNameAsTextInACsv) {
  keep(street("=SUM(1,\"2\")"), 0s, 100ms);
  EXPECT_THAT(text_of({.format = ObjectTable::Format::kCsv}), HasSubstr(R"csv(,"'=SUM(1,""2"")","1e5",)csv"));
}

}  // namespace
}  // namespace harborline::console
