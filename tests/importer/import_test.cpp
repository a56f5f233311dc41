#include "importer/import.h"

#include <gmock/gmock.h>

#include <random>

#include "base/error.h"
#include "tests/importer/imported.h"

namespace harborline::importer {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Street street(const std::string& id, Vec2 from, Vec2 to) {
  return {id, {from, to}, fmt::format("{},{}", from.x, from.y), fmt::format("{},{}", to.x, to.y)};
}

std::vector<Segment> segments_of(std::vector<Street> streets, float longest_m) {
  Account account;
  return segments_from(std::move(streets), longest_m, account);
}

std::vector<std::string> described(std::span<const Segment> segments) {
  std::vector<std::string> lines;
  for (const Segment& segment : segments)
    lines.push_back(fmt::format("{} {:.0f}", segment.name, length_of(segment.line)));
  return lines;
}

TEST(Streets, ShortOnesJoinStraightOnThroughACrossing) {
  const auto segments = segments_of({street("west", {-90, 0}, {0, 0}), street("east", {40, 0}, {0, 0}),
                                     street("north", {0, 0}, {0, 60}), street("south", {0, -5}, {0, 0})},
                                    300);
  EXPECT_THAT(described(segments), ElementsAre("north 65", "west 130"));
}

TEST(Streets, ALongOneIsCutIntoEqualParts) {
  EXPECT_THAT(described(segments_of({street("a", {0, 0}, {750, 0})}, 300)),
              ElementsAre("a/1 250", "a/2 250", "a/3 250"));
}

TEST(Streets, ATwoWayStreetIsOneSegmentAndAStubIsNone) {
  const auto segments = segments_of(
      {street("-7", {99, 0}, {0, 0}), street("7", {0, 0}, {99, 0}), street("stub", {50, 0}, {50, 4})}, 300);
  EXPECT_THAT(described(segments), ElementsAre("7 99"));
}

TEST(Streets, AVeryLongIdIsShortened) {
  EXPECT_EQ(segments_of({street(std::string(300, 'a'), {0, 0}, {99, 0})}, 300).at(0).name,
            std::string(40, 'a'));
}

TEST(Streets, ARingOfScrapsBecomesOneSegment) {
  const auto segments = segments_of({street("a", {0, 0}, {15, 0}), street("b", {15, 0}, {15, 15}),
                                     street("c", {15, 15}, {0, 15}), street("d", {0, 15}, {0, 0})},
                                    300);
  ASSERT_EQ(segments.size(), 1);
  EXPECT_EQ(length_of(segments.front().line), 60);
}

TEST(Streets, NamesSurviveReorderingAndADistantEdit) {
  std::mt19937 random(3);
  std::vector<Street> streets;
  for (float x = 0; streets.size() < 60;) {
    const float end = x + std::uniform_real_distribution<float>(5, 200)(random);
    streets.push_back(street(std::to_string(streets.size()), {x, 0}, {end, 0}));
    x = end;
  }
  const auto before = described(segments_of(streets, 300));
  streets.erase(streets.begin());
  std::ranges::shuffle(streets, random);
  const auto after = described(segments_of(streets, 300));
  EXPECT_LE(std::ranges::count_if(
                before, [&](const std::string& name) { return std::ranges::count(after, name) == 0; }),
            2);
}

TEST(OpenStreetMap, KeepsRoadsAndBuildingsAndNothingElse) {
  const std::string line = R"("geometry":{"type":"LineString","coordinates":[[9.97,53.54],[9.973,53.54]]}})";
  const std::string area =
      R"("geometry":{"type":"Polygon","coordinates":[[[9.97,53.541],[9.971,53.541],[9.971,53.542],[9.97,53.541]]]}})";
  const City city = imported({R"({"features":[{"properties":{"@id":"way/1","highway":"footway"},)" + line +
                                  R"(,{"id":"way/2","properties":{"tags":{"highway":"primary"}},)" + line +
                                  R"(,{"properties":{"leisure":"park","building":null},)" + area +
                                  R"(,{"properties":{"building":"roof"},)" + area +
                                  R"(,{"properties":{"building":"yes"},)" + area + "]}",
                              "export"});
  EXPECT_THAT(described(city.segments()), ElementsAre("way/2 199"));
  EXPECT_EQ(city.buildings().size(), 1);
}

TEST(OpenStreetMap, KeepsBridgesAndWallsButNoSubway) {
  const auto line = [](std::string_view tags, std::string_view coordinates) {
    return fmt::format(R"({{"properties":{{{}}},"geometry":{{"type":"LineString","coordinates":{}}}}})", tags,
                       coordinates);
  };
  constexpr std::string_view kAlong = "[[9.97,53.54],[9.973,53.54]]";
  const std::array features{line(R"("highway":"primary")", kAlong),
                            line(R"("railway":"subway","tunnel":"yes")", kAlong),
                            line(R"("highway":"footway","other_tags":"\"bridge\"=>\"yes\"")",
                                 "[[9.9715,53.5399],[9.9715,53.5401]]"),
                            line(R"("barrier":"wall","height":"4")", "[[9.97,53.5402],[9.973,53.5402]]")};
  const City city = imported({fmt::format(R"({{"features":[{}]}})", fmt::join(features, ",")), "export"});
  EXPECT_EQ(city.segments().size(), 1);
  EXPECT_EQ(city.levels().at({0, 0}), kGround | Levels::only(1));
  EXPECT_EQ(city.levels().at({50, 0}), kGround);
  ASSERT_EQ(city.plan().barriers.size(), 1);
  EXPECT_EQ(city.plan().barriers.front().height_m, 4);
}

TEST(OpenStreetMap, TagsThatOgr2ogrPackedStillCount) {
  const SourceText driveway{R"({"features":[{"properties":{"highway":"service",
    "other_tags":"\"lit\"=>\"no\",\"service\"=>\"driveway\""},
    "geometry":{"type":"LineString","coordinates":[[9.97,53.54],[9.973,53.54]]}}]})",
                            "export"};
  EXPECT_THAT([&] { imported(driveway); }, ThrowsMessage<Error>(HasSubstr("no roads")));
}

TEST(OpenStreetMap, ItsOwnXmlIsRefusedWithTheCommandThatConvertsIt) {
  const SourceText xml{R"(<?xml version="1.0"?><osm version="0.6"/>)", "map.osm"};
  EXPECT_THAT([&] { imported(xml); }, ThrowsMessage<Error>(HasSubstr("osmium export")));
}

SourceText network(std::string_view projection, std::string_view edge_end = "b") {
  return {fmt::format(R"(<net>
    <location netOffset="-500000,-4982950.4" projParameter="{}"/>
    <edge id=":a_0" function="internal"><lane/></edge>
    <edge id="main" from="a" to="{}"><lane allow="pedestrian"/><lane disallow="pedestrian"/></edge>
    <edge id="-main" from="b" to="a"><lane allow="bus"/></edge>
    <edge id="path" from="a" to="c" shape="0,0 -80,0"><lane allow="pedestrian bicycle"/></edge>
    <junction id="a" x="0" y="0"/><junction id="b" x="0" y="200"/></net>)",
                      projection, edge_end),
          "net.xml"};
}

TEST(Sumo, RoadsLandWhereTheirUtmZoneSays) {
  const SourceText polygons{R"(<additional><poly type="building.yes" shape="9,9 30,9 30,30 9,9"/>
    <poly type="water" shape="9,9 30,9 30,30 9,9"/></additional>)",
                            "poly.xml"};
  const City city = imported(network("+proj=utm +zone=32 +ellps=WGS84"), {.sumo_polygons = polygons});
  ASSERT_THAT(described(city.segments()), ElementsAre("main 200"));
  EXPECT_LT(norm(city.segments().front().line.front() - city.plane().to_plane({45, 9})), 0.05);
  EXPECT_EQ(city.buildings().size(), 1);
}

TEST(Sumo, AnUnprojectedNetworkNeedsAnOrigin) {
  EXPECT_THAT([] { imported(network("!")); }, ThrowsMessage<Error>(HasSubstr("--origin")));
  EXPECT_NEAR(imported(network("!"), {.sumo_origin = LatLon{10, 20}}).plane().origin().lon, 20, 1e-6);
}

TEST(Sumo, AnOriginDoesNotStandInForAProjection) {
  for (const char* projection : {"+proj=utm +zone=32 +ellps=intl", "+proj=tmerc +lon_0=9 +ellps=GRS80", "-",
                                 "+proj=merc +a=6378137 +b=6378137", "+proj=utm +zone=32 +to_meter=0.3048"}) {
    EXPECT_THAT(
        [&] {
          imported(network(projection), {.sumo_origin = LatLon{45, 9}});
        },
        ThrowsMessage<Error>(HasSubstr("netconvert -s")));
  }
}

TEST(Sumo, TheAdvisedConversionNeedsNoEdgeTypes) {
  EXPECT_THAT([] { imported(network("+proj=tmerc +lon_0=9")); },
              ThrowsMessage<Error>(HasSubstr("plain.edg.xml --ignore-errors.edge-type")));
}

TEST(Sumo, UtmMaySayThatItsHeightsAreInMetres) {
  EXPECT_EQ(imported(network("+proj=utm +zone=32 +vunits=m")).plan(),
            imported(network("+proj=utm +zone=32")).plan());
  EXPECT_THROW(imported(network("+proj=utm +zone=32 +vunits=ft")), Error);
}

TEST(Sumo, UtmIsReadHoweverProjAllowsItToBeWritten) {
  for (const char* projection :
       {"+proj=utm +zone=32 +ellps=WGS84 + datum=WGS84 +units=m", "proj=utm  zone = 32 axis=enu",
        "+proj=utm +zone=32 +towgs84=0, 0, 0", "+init=epsg:32632", "EPSG:25832"})
    EXPECT_EQ(imported(network(projection)).plan(), imported(network("+proj=utm +zone=32")).plan())
        << projection;
  EXPECT_EQ(imported(network("EPSG:32732")).plan(), imported(network("+proj=utm +zone=32 + south")).plan());
  for (const char* projection :
       {"+proj=utm +zone=32 + datum=potsdam", "EPSG:23032", "+proj=utm +zone=32 +towgs84=0,0,0,0,0,1.9,0"})
    EXPECT_THROW(imported(network(projection)), Error) << projection;
}

TEST(Sumo, ABuildingCountsWhateverItsTypeAndWhatIsLeftOutIsNamed) {
  const SourceText polygons{R"(<additional>
    <poly type="shop" shape="9,9 30,9 30,30 9,9"><param key="building" value="retail"/></poly>
    <poly type="building" shape="9,59 30,59 30,80 9,59"><param key="layer" value="-1"/></poly>
    <poly type="water" shape="9,9 30,9 30,30 9,9"/></additional>)",
                            "poly.xml"};
  Account account;
  EXPECT_EQ(
      import_city(network("+proj=utm +zone=32"), {.sumo_polygons = polygons}, account).buildings().size(), 2);
  EXPECT_THAT(account.text("net"),
              testing::AllOf(HasSubstr("left out: \"water\""), HasSubstr("edges that are no roads")));
}

TEST(Sumo, AnOriginMustAgreeWithUtmAndThenChangesNothing) {
  const SourceText utm = network("+proj=utm +zone=32");
  EXPECT_EQ(imported(utm, {.sumo_origin = LatLon{45.00001, 9}}).plan(), imported(utm).plan());
  EXPECT_THAT(
      [&] {
        imported(utm, {.sumo_origin = LatLon{45.01, 9}});
      },
      ThrowsMessage<Error>(HasSubstr("at 45.000000,9.000000")));
}

TEST(Sumo, AFaultNamesTheLine) {
  EXPECT_THAT([] { imported(network("+proj=utm +zone=32", "gone")); },
              ThrowsMessage<Error>(HasSubstr("net.xml:4: the edge's 'to'")));
}

TEST(Sumo, ABuildingOffTheEarthNamesItsLine) {
  for (const char* attributes : {R"(shape="9e9,9 30,9 30,30")", R"(geo="1" shape="9,95 30,9 30,30")"}) {
    const SourceText polygons{
        fmt::format("<additional>\n<poly type='building' {}/></additional>", attributes), "poly.xml"};
    EXPECT_THAT([&] { imported(network("+proj=utm +zone=32"), {.sumo_polygons = polygons}); },
                ThrowsMessage<Error>(HasSubstr("poly.xml:2: ")));
  }
}

}  // namespace
}  // namespace harborline::importer
