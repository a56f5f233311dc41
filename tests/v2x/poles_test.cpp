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

// The second pole is 60 m east of the first, and each lists a person 5 m north of itself.
class PolesOverTime : public testing::TestWithParam<Format> {
 protected:
  // The reports that one date's parts make, if they come from these metres east and in this order.
  std::vector<Report> hear(std::initializer_list<float> poles, Duration between = 1ms) {
    std::vector<Report> lists;
    const auto take_overdue = [&](WallTime now) {
      while (auto overdue = translator.take_overdue(now)) lists.push_back(overdue->first.report);
    };
    WallTime arrives = date;
    for (const float east : poles) {
      const Report part{.measured = date,
                        .position = displaced(kFirstPole, {east, 0}),
                        .objects = {{.id = 1, .kind = ObjectClass::kPedestrian, .offset = {0, 5}}}};
      take_overdue(arrives);
      const Translation result = translator.translate(messages_of(part, outfit, kStation).front(), arrives);
      if (result.outcome == Translation::kReport) lists.push_back(result.report);
      arrives += between;
    }
    take_overdue(date += 100ms);
    EXPECT_FALSE(lists.empty());
    return lists;
  }
  static float east_of(const Report& list) { return std::round(step_between(kFirstPole, list.position).x); }

  Outfit outfit{GetParam(), Station::kRoadside};
  Translator translator = samples::translator_for(outfit);
  WallTime date = kNoon;
};

TEST_P(PolesOverTime, AUnitKeepsOnePositionThoughItsPartsChangeOrderOrAreLateOrLost) {
  hear({60, 0});
  for (int round = 0; round < 30; ++round) {
    for (const auto& lists : {hear({0, 60}), hear({60, 0}), hear({60}), hear({0, 60}, 60ms)}) {
      for (const Report& list : lists) ASSERT_EQ(east_of(list), 0);
      ASSERT_TRUE(has_one_at(lists.back(), {60, 5}));
      ASSERT_EQ(lists.back().range_m, 0);
      ASSERT_GT(lists.back().fov_deg, 0);
    }
  }
}

TEST_P(PolesOverTime, WhicheverPoleIsHeardFirstGivesTheSamePosition) {
  hear({0, 60});
  EXPECT_EQ(east_of(hear({0, 60}).back()), 0);
}

TEST_P(PolesOverTime, AUnitWithOnePoleLeftAnswersForThatPolesGroundAgain) {
  hear({60, 0});
  for (int round = 0; round < 60; ++round) hear({60});
  const Report list = hear({60}).back();
  EXPECT_EQ(east_of(list), 60);
  EXPECT_GT(list.range_m, 50);
}

TEST_P(PolesOverTime, AUnitWithOnePoleAndAVehicleAreWhereTheySay) {
  hear({0});
  EXPECT_EQ(east_of(hear({60}).back()), 60);
  outfit.station = Station::kVehicle;
  translator = samples::translator_for(outfit);
  hear({60, 0});
  EXPECT_EQ(east_of(hear({60}).back()), 60);
}

INSTANTIATE_TEST_SUITE_P(Formats, PolesOverTime, testing::Values(Format::kSdsm, Format::kCpm241));

}  // namespace
}  // namespace harborline::v2x
