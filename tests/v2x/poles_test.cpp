// The parts of one list give different reference positions.
#include <gtest/gtest.h>

#include "tests/v2x/samples.h"
#include "v2x/places.h"

namespace harborline::v2x {
namespace {

using samples::kNoon;
using samples::kStation;

constexpr LatLon kFirstPole{53.54, 9.98};

struct Form {
  Format format;
  bool is_numbered = false;
};

class TwoPoles : public testing::TestWithParam<Form> {
 protected:
  // Each pole lists one person, at these offsets from itself. Gives the last report.
  Report list_from(Station station, Vec2 apart, Vec2 first, Vec2 second) const {
    const Outfit outfit{GetParam().format, station};
    Translator translator = samples::translator_for(outfit);
    Translation last;
    for (const int number : {1, 2}) {
      const Report part{
          .measured = kNoon,
          .position = number == 1 ? kFirstPole : displaced(kFirstPole, apart),
          .objects = {{.id = 1, .kind = ObjectClass::kPedestrian, .offset = number == 1 ? first : second}}};
      Bytes bytes = messages_of(part, outfit, kStation).front();
      if (GetParam().is_numbered) {
        cpm::Message message = cpms_of(part, outfit, kStation).front();
        message.payload.management.segment = {2, number};
        bytes = cpm::encode(message, dictionary_of(outfit.format));
      }
      last = translator.translate(bytes, kNoon);
    }
    EXPECT_EQ(last.outcome, Translation::kReport) << last.cause;
    return last.report;
  }
};

bool has_one_at(const Report& list, Vec2 place) {
  return std::ranges::any_of(list.objects, [&](const Detection& object) {
    return norm(step_between(kFirstPole, list.position) + object.offset - place) < 0.2F;
  });
}

TEST_P(TwoPoles, EachPersonIsWhereHerOwnPartPutsHer) {
  for (const Station station : {Station::kRoadside, Station::kVehicle}) {
    for (const Vec2 apart : {Vec2{30, 0}, Vec2{-220, 90}}) {
      for (const Vec2 second : {Vec2{9, -12}, Vec2{-10, -6}}) {
        const Report list = list_from(station, apart, {-10, -6}, second);
        EXPECT_EQ(list.objects.size(), 2);
        EXPECT_TRUE(has_one_at(list, {-10, -6}));
        EXPECT_TRUE(has_one_at(list, apart + second));
      }
    }
  }
}

TEST_P(TwoPoles, OnlyARoadsideUnitAnswersForLessGroundAndNoneIsExcusedItsEnrolledRange) {
  const Report unit = list_from(Station::kRoadside, {30, 0}, {-10, -6}, {9, -12});
  EXPECT_EQ(unit.range_m, 0);
  EXPECT_GT(unit.fov_deg, 0);
  EXPECT_TRUE(unit.sector_is_partial);
  EXPECT_GT(list_from(Station::kRoadside, {0.5F, 0}, {-10, -6}, {9, -12}).range_m, 50);
  EXPECT_GT(list_from(Station::kVehicle, {30, 0}, {-10, -6}, {9, -12}).range_m, 50);
}

INSTANTIATE_TEST_SUITE_P(Forms, TwoPoles,
                         testing::Values(Form{Format::kSdsm}, Form{Format::kCpm241},
                                         Form{Format::kCpm241, true}));

}  // namespace
}  // namespace harborline::v2x
