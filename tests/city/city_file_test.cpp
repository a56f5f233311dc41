#include "city/city_file.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace harborline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kLine =
    R"("geometry":{"type":"LineString","coordinates":[[9.97,53.54,12],[9.9775,53.54,12]]})";

City city_of(std::string_view features) {
  return parse_city(fmt::format(R"({{"type":"FeatureCollection","features":[{}]}})", features), "map");
}

std::vector<std::string> names_in(const City& city) {
  std::vector<std::string> names;
  for (const Segment& segment : city.segments()) names.push_back(segment.name);
  return names;
}

TEST(CityFile, ASegmentIsNamedByPropertyThenIdThenIndex) {
  const City city =
      city_of(fmt::format(R"({{"id":1,"properties":{{"id":"quay"}},{0}}},{{"id":70,"properties":null,{0}}},
    {{"geometry":null}},{{{0}}})",
                          kLine));
  EXPECT_THAT(names_in(city), ElementsAre("quay", "70", "3"));
}

TEST(CityFile, RepeatedNamesAreNumberedWithoutTakingAnothersName) {
  const City city = city_of(fmt::format(R"({{"id":"a",{0}}},{{"id":"a",{0}}},{{"id":"a#2",{0}}})", kLine));
  EXPECT_THAT(names_in(city), ElementsAre("a", "a#3", "a#2"));
}

TEST(CityFile, PartsOfAMultiLineThatMeetAreOneSegment) {
  const City city = city_of(R"({"id":"m","geometry":{"type":"MultiLineString","coordinates":
    [[[0,0],[0.001,0]],[[0.001,0],[0.002,0]],[[0,0.01],[0.001,0.01]]]}})");
  EXPECT_THAT(names_in(city), ElementsAre("m", "m#2"));
  EXPECT_EQ(city.segments().front().line.size(), 3);
}

TEST(CityFile, ACityMayStraddleTheDateLine) {
  const City city = city_of(R"({"geometry":{"type":"LineString","coordinates":[[179.999,0],[-179.999,0]]}})");
  EXPECT_NEAR(length_of(city.segments().front().line), 222.6, 0.1);
}

TEST(CityFile, WhatIsWrittenReadsBackWithAMarkInFront) {
  const City city({53.54, 9.97}, {{"a \"b\"", {{-100, 0}, {900, 0}}}},
                  {{{{{0, 10}, {40, 10}, {40, 50}, {0, 50}}, {{10, 20}, {20, 20}, {20, 30}}}}});
  const City copy = parse_city("\xEF\xBB\xBF" + to_geojson(city), "map");
  EXPECT_THAT(names_in(copy), ElementsAre("a \"b\""));
  ASSERT_THAT(copy.buildings().front().rings, ElementsAre(testing::SizeIs(4), testing::SizeIs(3)));
  EXPECT_LT(norm(copy.buildings().front().rings[1][2] - Vec2{20, 30}), 0.01);
}

TEST(CityFile, GivenRegionsCountOnlyIfEverySegmentHasOne) {
  const std::string given = fmt::format(
      R"({{"properties":{{"harborline_region":9}},{0}}},{{"properties":{{"harborline_region":9}},{0}}})",
      kLine);
  EXPECT_EQ(city_of(given).region_count(), 1);
  EXPECT_EQ(city_of(fmt::format("{},{{{}}}", given, kLine)).region_count(), 3);
}

TEST(CityFile, AFaultNamesTheFileThePlaceAndTheCause) {
  EXPECT_THAT([] { city_of(""); }, ThrowsMessage<Error>("map: the city has no roads"));
  EXPECT_THAT([] { city_of("\n{,"); }, ThrowsMessage<Error>(HasSubstr("map: parse error at line 2")));
  EXPECT_THAT([] { city_of(R"({"geometry":{"type":"LineString","coordinates":[[564000,5932000],[0,0]]}})"); },
              ThrowsMessage<Error>(HasSubstr("map: feature 0: [564000, 5932000] is not a WGS84")));
  EXPECT_THAT([] { city_of(R"({"geometry":{"type":"LineString","coordinates":[[0,0],[9,53]]}})"); },
              ThrowsMessage<Error>(HasSubstr("km from the city's centre")));
}

}  // namespace
}  // namespace harborline
