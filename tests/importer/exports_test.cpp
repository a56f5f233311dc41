// OpenStreetMap's data, in the forms that ogr2ogr, osmium, OSMnx and QGIS give it.
#include <gmock/gmock.h>

#include "city/city_file.h"
#include "importer/import.h"
#include "tests/base/error_of.h"

namespace harborline::importer {
namespace {

using testing::HasSubstr;

constexpr Levels kBelow = Levels::only(-1);
constexpr Levels kAbove = Levels::only(1);

// A street from west to east, and whatever a test adds.
class Export {
 public:
  explicit Export(std::string_view head = "") : head_(head) {
    add(R"("highway":"primary")", "LineString", "[[9.968,53.54],[9.972,53.54]]");
  }

  // It crosses the street at the map's middle.
  Export& way(std::string_view properties) {
    return add(properties, "LineString", "[[9.97,53.539],[9.97,53.541]]");
  }
  Export& block_beside(std::string_view properties) {
    return add(properties, "Polygon", fmt::format("[{}]", kBeside));
  }
  Export& ring_beside(std::string_view properties) { return add(properties, "LineString", kBeside); }
  Export& block_across(std::string_view properties) {
    return add(properties, "Polygon",
               "[[[9.971,53.5398],[9.9715,53.5398],[9.9715,53.5402],[9.971,53.5402],[9.971,53.5398]]]");
  }
  Export& add(std::string_view properties, std::string_view type, std::string_view coordinates) {
    features_.push_back(fmt::format(R"({{"properties":{{{}}},"geometry":{{"type":"{}","coordinates":{}}}}})",
                                    properties, type, coordinates));
    return *this;
  }

  std::string text() const {
    return fmt::format(R"({{{}"features":[{}]}})", head_, fmt::join(features_, ","));
  }
  City city() { return import_city({text(), "map"}, {}, account_); }
  // Of a vehicle that drives along the crossing way.
  Levels levels() { return city().levels().at({0, 60}, Vec2{0, 1}); }
  std::string account() {
    city();
    return account_.text("map");
  }

 private:
  static constexpr std::string_view kBeside =
      "[[9.9697,53.5402],[9.9703,53.5402],[9.9703,53.5405],[9.9697,53.5405],[9.9697,53.5402]]";

  std::string head_;
  std::vector<std::string> features_;
  Account account_;
};

TEST(Exports, EveryFormOfTheSameTagsGivesTheSameCityAndNoRemark) {
  const CityPlan plain =
      Export().way(R"("highway":"primary","tunnel":"yes","layer":"-2","lanes":"4")").city().plan();
  for (
      const char* properties :
      {R"("all_tags":"\"name\"=>\"a \\\"b\\\", \\\\\",\"highway\"=>\"primary\",\"tunnel\"=>\"yes\",\"layer\"=>\"-2\",\"lanes\"=>\"4\"")",
       R"("highway":"primary","tags":"\"ref\"=>NULL, \"Tunnel\"=>\"yes\", \"layer\"=>\"-2\", \"lanes\"=>\"4\"")",
       R"("highway":"primary","OTHER_TAGS":{"tunnel":"yes","layer":"-2","lanes":"4"})",
       R"("highway":"primary","other_tags":"{\"tunnel\":\"yes\",\"layer\":\"-2\",\"lanes\":\"4\"}")",
       R"("highway":"primary","layer":null,"tunnel":"","tags":{"tunnel":"yes","layer":"-2","lanes":"4"})",
       R"("highway":["primary"],"tunnel":"T","bridge":"nan","layer":-2.0,"lanes":["2","4"],"width":"None")",
       R"("highway":"primary","layer":"1","path":"C:\\maps\\1.shp","tags":{"tunnel":"yes","layer":"-2","lanes":"4"})"}) {
    EXPECT_EQ(Export().way(properties).city().plan(), plain) << properties;
    EXPECT_EQ(Export().way(properties).account(), "") << properties;
  }
}

TEST(Exports, PackedTagsThatAreCutShortCountAsFarAsTheyGoAndAreNamed) {
  Export map = Export().way(R"("highway":"primary","other_tags":"\"tunnel\"=>\"yes\",\"layer\"=>\"-")");
  EXPECT_EQ(map.levels(), kBelow);
  EXPECT_THAT(map.account(), HasSubstr("cut short or of no known form: \"other_tags\""));
}

TEST(Exports, ALayerThatIsNotWhollyANumberIsIgnoredAndNamed) {
  for (const char* layer :
       {"1_main_roads", "2 side streets", "3d", "1-roads", "1.5", "1e0", "1 2", "0x1", "2024", "1;x"}) {
    Export map = Export().way(fmt::format(R"("highway":"primary","layer":"{}")", layer));
    EXPECT_EQ(map.levels(), kGround) << layer;
    EXPECT_THAT(map.account(), HasSubstr(fmt::format("-5 to 5: \"{}\"", layer)));
  }
  EXPECT_EQ(
      Export().way(R"("highway":"primary","layer":"1_roads","other_tags":"\"layer\"=>\"-1\"")").levels(),
      kBelow);
}

TEST(Exports, ALengthIsReadInItsUnitOrIsNamed) {
  const std::pair<const char*, float> heights[] = {
      {"3", 3},          {"3,5 M", 3.5F},      {"350cm", 3.5F},        {"3500 mm", 3.5F},
      {"10 ft", 3.048F}, {"9'6\\\"", 2.8956F}, {"9 ft 6 in", 2.8956F}, {"2-3 m", 3},
      {"~3", 3},         {"1;3", 3},           {"1 storey", 2.5F},     {"-3", 2.5F}};
  for (const auto& [height, height_m] : heights) {
    Export map = Export().way(fmt::format(R"("barrier":"wall","height":"{}")", height));
    EXPECT_NEAR(map.city().plan().barriers.at(0).height_m, height_m, 1e-4) << height;
    EXPECT_EQ(map.account().find("not a length") != std::string::npos, height_m == 2.5F) << height;
  }
}

TEST(Exports, AStreetOfSeveralKindsIsARoadIfOneOfThemIs) {
  for (const char* kinds :
       {R"(["footway","tertiary"])", R"("['residential', 'tertiary']")", R"("residential;tertiary")",
        R"x("(2:residential,tertiary)")x", R"("{residential,tertiary}")",
        R"(["residential","service"],"service":"driveway")"})
    EXPECT_EQ(Export().way(fmt::format(R"("highway":{})", kinds)).city().segments().size(), 2) << kinds;
  EXPECT_EQ(Export().way(R"("highway":["footway","steps"])").city().segments().size(), 1);
}

TEST(Exports, AJoinedWayThatIsPartlyABridgeMayBeOnEitherLevel) {
  for (const char* properties : {R"("highway":"primary","osmid":[1,2,3],"bridge":"yes")",
                                 R"("highway":"primary","bridge":["yes","no"])",
                                 R"("highway":"primary","bridge":"yes","layer":"['0', '1']")"}) {
    Export map = Export().way(properties);
    EXPECT_EQ(map.levels(), kGround | kAbove) << properties;
    EXPECT_THAT(map.account(), HasSubstr("each of its levels"));
  }
  EXPECT_EQ(Export().way(R"("highway":"primary","osmid":1,"bridge":"yes")").levels(), kAbove);
}

TEST(Exports, ABuildingOfALowLayerStandsUnlessSomethingElseSaysThatItIsUnderground) {
  constexpr std::string_view kLow = R"("building":"warehouse","layer":"-1")";
  EXPECT_EQ(Export().block_beside(kLow).city().buildings().size(), 1);
  EXPECT_EQ(parse_city(Export().block_beside(kLow).text(), "city").buildings().size(), 1);
  EXPECT_THAT(Export().block_beside(kLow).account(), HasSubstr("block views, unless"));
  for (const char* over_or_into : {R"("highway":"primary","bridge":"viaduct")", R"("highway":"service")",
                                   R"("highway":"primary","tunnel":"building_passage")"})
    EXPECT_EQ(Export().block_beside(kLow).way(over_or_into).city().buildings().size(), 1) << over_or_into;
  EXPECT_EQ(
      Export().block_across(R"("building":"yes","layer":-1,"location":"surface")").city().buildings().size(),
      1);

  EXPECT_EQ(Export().block_across(kLow).city().buildings().size(), 0);
  EXPECT_THAT(Export().block_across(kLow).account(), HasSubstr("taken to be underground: \"feature 1\""));
  for (const char* tag : {R"("level":"-1")", R"("underground":"yes")", R"("building_levels":0)"})
    EXPECT_EQ(Export().block_beside(fmt::format("{},{}", kLow, tag)).city().buildings().size(), 0) << tag;
}

TEST(Exports, ABuildingCountsOnceAsAClosedLineOrAsBoth) {
  constexpr std::string_view kShed = R"("building":"shed")";
  EXPECT_EQ(Export().ring_beside(kShed).city().buildings().size(), 1);
  EXPECT_EQ(Export().ring_beside(kShed).block_beside(kShed).city().buildings().size(), 1);
}

TEST(Exports, AllThatIsLeftOutIsNamed) {
  const std::string account =
      Export()
          .way(R"("highway":"footway")")
          .way(R"("highway":"footway")")
          .way(R"("highway":"primry\n")")
          .way(R"("barrier":"kerb")")
          .way(R"("building":"yes")")
          .block_beside(R"("leisure":"park")")
          .block_beside(R"("id":"canopy-1","building":"roof")")
          .add(R"("id":"stub","highway":"primary")", "LineString", "[[9.96,53.54],[9.9601,53.54]]")
          .add(R"("highway":"crossing")", "Point", "[9.97,53.54]")
          .account();
  for (const char* named : {R"("highway=footway" (2), "highway=primry")", "kerb", "not closed",
                            "leisure=park", "canopy-1", "stub", "highway=crossing"})
    EXPECT_THAT(account, HasSubstr(named));
}

TEST(Exports, AnotherSystemOfCoordinatesIsRefusedWithTheCure) {
  for (const char* crs : {R"({"type":"name","properties":{"name":"urn:ogc:def:crs:EPSG::4314"}})",
                          R"({"type":"EPSG","properties":{"code":4277}})", R"("EPSG:43260")", "{}"}) {
    Export map(fmt::format(R"("crs":{},)", crs));
    EXPECT_THAT(error_of([&] { map.city(); }), HasSubstr("ogr2ogr -t_srs EPSG:4326")) << crs;
    EXPECT_THAT(error_of([&] { parse_city(map.text(), "city"); }), HasSubstr("city: its \"crs\"")) << crs;
  }
  Export in_a_geometry = Export().add("", "Point", R"([9,53],"crs":{"properties":{"name":"EPSG:4314"}})");
  EXPECT_THAT(error_of([&] { in_a_geometry.city(); }), HasSubstr("feature 1: its \"crs\", \"EPSG:4314\""));
}

TEST(Exports, Wgs84AndItsLikesAreTakenByAnyName) {
  for (const char* name : {"urn:ogc:def:crs:OGC:1.3:CRS84", "EPSG:4326", "urn:ogc:def:crs:EPSG::4258",
                           "http://www.opengis.net/def/crs/EPSG/0/4269"}) {
    EXPECT_EQ(
        Export(fmt::format(R"("crs":{{"type":"name","properties":{{"name":"{}"}}}},)", name)).city().plan(),
        Export().city().plan());
  }
}

}  // namespace
}  // namespace harborline::importer
