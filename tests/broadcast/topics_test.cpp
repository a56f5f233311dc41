#include "broadcast/topics.h"

#include "broadcast/road_places.h"
#include "tests/base/error_of.h"

namespace harborline::broadcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const Segment kRoad{"quay", {{-100, 0}, {100, 0}}};

TEST(Topics, NameTilesAsMapsDo) {
  EXPECT_THAT(TopicPattern("a/{geohash:4}").topics_of(kRoad, Plane({57.64911, 10.40744})),
              ElementsAre("a/u/4/p/r"));
  // Column 3 and row 5 of eight.
  EXPECT_THAT(TopicPattern("{quadkey:3}/{segment}").topics_of(kRoad, Plane({-50, -20})),
              ElementsAre("2/1/3/quay"));
}

TEST(Topics, CoverEachTileThatTheRoadOrItsKerbsTouch) {
  EXPECT_THAT(TopicPattern("{quadkey:1}").topics_of(kRoad, Plane({0.00005, 0})),
              ElementsAre("0", "1", "2", "3"));
}

TEST(Topics, KeepANameWithinOneLevel) {
  const Segment odd{"$a/b+#%\n\xC3\xA9 c{segment}", kRoad.line};
  EXPECT_THAT(TopicPattern("{segment}").topics_of(odd, Plane({1, 1})),
              ElementsAre("%24a%2Fb%2B%23%25%0A%C3%A9 c{segment}"));
}

TEST(Topics, RefuseWhatCannotWork) {
  const auto fault = [](const char* pattern) {
    return error_of([&] { TopicPattern(pattern).topics_of(kRoad, Plane({53, 9})); });
  };
  EXPECT_THAT(fault("a/#"), HasSubstr("+ or #"));
  EXPECT_THAT(fault("a/{segment"), HasSubstr("not closed"));
  EXPECT_THAT(fault("a/{region}"), HasSubstr("{region} is none of"));
  EXPECT_THAT(fault("a/{quadkey}"), HasSubstr("from 1 to 22"));
  EXPECT_THAT(fault("a/{geohash:9}"), HasSubstr("Use fewer levels"));
}

TEST(AListeningPlace, BelongsToItsSegmentEvenWhereAnotherCrossesItsMiddle) {
  const Segment crossing{"crossing", {{0, -900}, {0, 900}}};
  const City city({53, 9}, {crossing, {"quay", {{-900, 0}, {900, 0}}}});
  for (const char* name : {"crossing", "quay"}) {
    const SegmentId id = *city.segment_named(name);
    for (const Segment& asked : city.segments())
      EXPECT_EQ(city.serving_segment(listening_place(city, id).value(), asked.region), id);
  }
}

}  // namespace
}  // namespace harborline::broadcast
