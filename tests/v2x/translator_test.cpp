#include <gmock/gmock.h>

#include "tests/v2x/samples.h"
#include "v2x/orange.h"
#include "v2x/places.h"
#include "v2x/sdsm_report.h"

namespace harborline::v2x {
namespace {

using samples::kNoon;
using samples::kStation;
using samples::report_with;
using testing::HasSubstr;

constexpr Outfit kVan{.size = {6, 2, 2}};

Outfit speaking(Format format, Station station = Station::kVehicle) { return {format, station, kVan.size}; }

// A CPM sender whose messages a test may change first.
struct Street {
  Outfit outfit = kVan;
  Translator translator = samples::translator_for(outfit);
  Report report = report_with(3);

  Translation send(const std::function<void(cpm::Payload&)>& change = [](cpm::Payload&) {}) {
    report.measured += 100ms;
    cpm::Message message = cpms_of(report, outfit, kStation).front();
    change(message.payload);
    return translator.translate(cpm::encode(message, dictionary_of(outfit.format)), kNoon);
  }
};

cpm::Sensors& sensors_in(cpm::Payload& payload) {
  return std::get<cpm::Sensors>(payload.containers[1].content);
}
auto& objects_in(cpm::Payload& payload) {
  return std::get<cpm::Objects>(payload.containers.back().content).listed;
}
void drop_sensors(cpm::Payload& payload) { payload.containers.erase(payload.containers.begin() + 1); }

class EachFormat : public testing::TestWithParam<Format> {};

TEST_P(EachFormat, CarriesAFullReportThereAndBack) {
  const Report sent = report_with(255);
  Translator translator = samples::translator_for(speaking(GetParam()));
  Translation got;
  for (const Bytes& message : messages_of(sent, speaking(GetParam()), kStation))
    got = translator.translate(message, kNoon);
  ASSERT_EQ(got.outcome, Translation::kReport) << got.cause;
  EXPECT_EQ(got.report.measured, sent.measured);
  EXPECT_LT(norm(step_between(got.report.position, sent.position)), 0.02);
  ASSERT_EQ(got.report.objects.size(), sent.objects.size());
  for (std::size_t index = 0; index < sent.objects.size(); ++index) {
    const Detection& was = sent.objects[index];
    const Detection& is = got.report.objects[index];
    EXPECT_EQ(is.kind, was.kind);
    EXPECT_LT(norm(is.offset - was.offset), 0.08);
    EXPECT_LT(norm(is.velocity.value_or(Vec2{}) - was.velocity.value_or(Vec2{})), 0.02);
    EXPECT_NEAR(std::remainder(is.heading_deg.value_or(NAN) - was.heading_deg.value_or(0), 360), 0, 0.1);
  }
}

TEST_P(EachFormat, TwoPseudonymsAreOneSenderWhoseMotionItsPlacesTell) {
  const Outfit outfit = speaking(GetParam());
  Translator translator = samples::translator_for(outfit);
  Report sent = report_with(1);
  const auto drive = [&](float speed_mps, std::uint32_t station) {
    sent.measured += 100ms;
    sent.position = displaced(sent.position, direction_of(300) * (speed_mps / 10));
    return translator.translate(messages_of(sent, outfit, station).front(), kNoon).report;
  };
  EXPECT_FALSE(drive(9, kStation).speed());
  for (int step = 0; step < 5; ++step) drive(9, kStation);
  const Report moving = drive(9, kStation + 1);
  EXPECT_NEAR(moving.speed_mps, 9, 0.1);
  EXPECT_NEAR(moving.heading_deg, 300, 0.5);
  for (int step = 0; step < 5; ++step) drive(0, kStation + 1);
  const Report standing = drive(0, kStation + 1);
  EXPECT_NEAR(standing.speed_mps, 0, 0.1);
  EXPECT_NEAR(standing.heading_deg, 300, 1);
}

TEST_P(EachFormat, AMessageThatIsHeardTwiceCountsOnce) {
  Translator translator = samples::translator_for(speaking(GetParam()));
  const Bytes message = messages_of(report_with(2), speaking(GetParam()), kStation).front();
  EXPECT_EQ(translator.translate(message, kNoon).outcome, Translation::kReport);
  EXPECT_EQ(translator.translate(message, kNoon + 5ms).outcome, Translation::kRepeat);
}

TEST_P(EachFormat, AStrangerIsNamed) {
  const Bytes message = messages_of(report_with(2), speaking(GetParam()), 77).front();
  EXPECT_THAT(samples::translator_for(speaking(GetParam())).translate(message, kNoon).cause,
              HasSubstr("station id 77"));
}

INSTANTIATE_TEST_SUITE_P(Formats, EachFormat,
                         testing::Values(Format::kCpm211, Format::kCpm241, Format::kSdsm));

TEST(Translator, NamesTheDictionaryThatASenderReallySpeaks) {
  const Bytes message = messages_of(report_with(7), speaking(Format::kCpm211), kStation).front();
  EXPECT_THAT(samples::translator_for(kVan).translate(message, kNoon).cause,
              HasSubstr("the message is cpm-cdd211"));
}

TEST(Translator, JoinsSegmentsInAnyOrderAndPassesOnNoPartAlone) {
  Translator translator = samples::translator_for(kVan);
  Report sent = report_with(230);
  EXPECT_EQ(translator.translate(messages_of(sent, kVan, kStation)[0], kNoon).outcome, Translation::kSegment);
  sent.measured += 100ms;
  const std::vector<Bytes> parts = messages_of(sent, kVan, kStation);
  EXPECT_EQ(translator.translate(parts[1], kNoon).outcome, Translation::kSegment);
  EXPECT_EQ(translator.translate(parts[1], kNoon).outcome, Translation::kSegment);
  EXPECT_EQ(translator.translate(parts[0], kNoon).report.objects.size(), 230);
  EXPECT_EQ(translator.translate(parts[0], kNoon).outcome, Translation::kRepeat);
  EXPECT_EQ(translator.incomplete_lists(0), 1);
}

TEST(Translator, KeepsTheNearestOfTooManyObjectsAndCountsTheRest) {
  Translator translator = samples::translator_for(kVan);
  Report sent = report_with(300);
  sent.objects.front().offset = {900, 0};
  Translation got;
  for (const Bytes& part : messages_of(sent, kVan, kStation)) got = translator.translate(part, kNoon);
  EXPECT_EQ(got.left_out, 45);
  EXPECT_FALSE(fault_in(got.report));
  EXPECT_EQ(got.report.objects.back().id, 255);
}

TEST(Translator, MovesAnObjectToTheMessagesTimeAndLeavesOutWhatIsUnavailable) {
  Street street;
  const Translation got = street.send([](cpm::Payload& payload) {
    objects_in(payload)[0].measured = -500;
    objects_in(payload)[1].velocity = cpm::PolarVelocity{{200}, {1800}};
    objects_in(payload)[2].velocity = cpm::CartesianVelocity{{16383}, {0}};
    objects_in(payload)[2].attitude = cpm::Attitude{{3601}};
    objects_in(payload)[2].length = cpm::Dimension{256};
  });
  const std::vector<Detection>& objects = got.report.objects;
  EXPECT_LT(norm(objects[0].offset - street.report.objects[0].offset - Vec2{0, 1.5F}), 0.02);
  EXPECT_LT(norm(objects[1].velocity.value_or(Vec2{}) - Vec2{-2, 0}), 0.01);
  EXPECT_FALSE(objects[2].velocity || objects[2].heading_deg || objects[2].size.length > 0);
}

TEST(Translator, WhatASenderHeardFromOthersIsNotItsWord) {
  Street street;
  const auto name_sensors = [](cpm::Payload& payload) {
    objects_in(payload)[0].sensors = {{0, 9}};
    objects_in(payload)[1].sensors = cpm::SensorIds(1, 9);
    objects_in(payload)[2].sensors = cpm::SensorIds(1, 0);
  };
  const Translation first = street.send([&](cpm::Payload& payload) {
    sensors_in(payload).push_back({9, cpm::Sensor::kOthersMessagesFused});
    name_sensors(payload);
  });
  EXPECT_EQ(first.report.objects.size(), 2);
  EXPECT_THAT(street.send(drop_sensors).cause, HasSubstr("fused from others"));
}

TEST(Translator, ASenderWithNoSensorOfItsOwnDeniesNothing) {
  Street street{speaking(Format::kCpm241)};
  const Translation relayed = street.send([](cpm::Payload& payload) {
    sensors_in(payload).front() = {9, cpm::Sensor::kOthersMessagesFused};
    for (cpm::Object& object : objects_in(payload)) object.sensors = cpm::SensorIds(1, 9);
  });
  EXPECT_EQ(relayed.outcome, Translation::kRefused);
}

TEST(Outlook, ASectorComesBackInEitherDictionaryAndIsRemembered) {
  for (const Format format : {Format::kCpm211, Format::kCpm241}) {
    for (const Station station : {Station::kVehicle, Station::kRoadside}) {
      Street street{speaking(format, station)};
      street.report.range_m = 65;
      street.report.fov_deg = 120;
      street.send();
      const Report got = street.send(drop_sensors).report;
      EXPECT_EQ(got.range_m, 65);
      EXPECT_EQ(got.fov_deg, 120);
      EXPECT_EQ(got.heading_deg, 300);
    }
  }
}

TEST(Outlook, ASectorFollowsEveryChangeOfItsSensorsAsItsVehicleTurns) {
  Street street;
  street.report.fov_deg = 120;
  for (const float range_m : {65.0F, 65.0F, 64.0F}) {
    street.report.heading_deg -= 40;
    street.report.range_m = range_m;
    const Report got = street.send().report;
    EXPECT_EQ(std::pair(got.range_m, got.fov_deg), std::pair(range_m, 120.0F));
  }
  cpm::Sensors unturned;
  street.send([&](cpm::Payload& payload) { unturned = sensors_in(payload); });
  street.report.heading_deg -= 20;
  EXPECT_LT(street.send([&](cpm::Payload& payload) { sensors_in(payload) = unturned; }).report.fov_deg, 100);
}

TEST(Outlook, SeveralSensorsGiveASectorThatTheyCoverWhole) {
  Street street;
  street.report.heading_deg = 90;
  const auto with = [&](const std::vector<cpm::Shape>& shapes) {
    return street
        .send([&](cpm::Payload& payload) {
          sensors_in(payload).clear();
          for (const cpm::Shape& shape : shapes) sensors_in(payload).push_back({.shape = shape});
        })
        .report;
  };
  const cpm::Point centre{-300, 0};
  const cpm::Shape radar = cpm::Radial{{2000, 3500, 100}, centre};
  const Report all_round = with({radar, cpm::Circle{centre, 400}});
  EXPECT_EQ(std::pair(all_round.range_m, all_round.fov_deg), std::pair(40.0F, 360.0F));
  const Report cameras =
      with({radar, cpm::Radial{{600, 0, 900}, centre}, cpm::Radial{{600, 2700, 0}, centre}});
  EXPECT_EQ(std::pair(cameras.range_m, cameras.fov_deg), std::pair(60.0F, 180.0F));
  EXPECT_EQ(with({cpm::Rectangle{{centre, 700, 450}}}).range_m, 45);
  EXPECT_EQ(with({cpm::Radial{{600, 900, 2700}, centre}}).range_m, 0);
}

TEST(Outlook, ARegionThatIsPoorlySeenNarrowsItForThatMessage) {
  Street street;
  street.report.heading_deg = 90;
  const Translation spray = street.send([](cpm::Payload& payload) {
    payload.containers.push_back({cpm::Regions{{.confidence = 5, .shape = cpm::Radial{{900, 1500, 2100}}}}});
  });
  EXPECT_NEAR(spray.report.fov_deg, 270, 20);
  EXPECT_EQ(street.send(drop_sensors).report.fov_deg, 360);
}

TEST(Outlook, EachUnnumberedPartsBlindRegionHoldsForTheWholeList) {
  constexpr int kParts = 4;
  for (int blind_part = 0; blind_part < kParts; ++blind_part) {
    Translator translator = samples::translator_for(kVan);
    Report sent = report_with(kParts);
    sent.heading_deg = 90;
    Report got;
    for (int part = 0; part < kParts; ++part) {
      cpm::Message message = cpms_of(sent, kVan, kStation).front();
      objects_in(message.payload) = {objects_in(message.payload).at(part)};
      const cpm::Region spray{.confidence = 5, .shape = cpm::Radial{{900, 1500, 2100}}};
      const cpm::Region clear{.confidence = 99, .shape = cpm::Circle{cpm::Point{1000, 0}, 20}};
      message.payload.containers.push_back({cpm::Regions{part == blind_part ? spray : clear}});
      got = translator.translate(cpm::encode(message, dictionary_of(kVan.format)), kNoon).report;
    }
    EXPECT_EQ(got.objects.size(), kParts);
    EXPECT_NEAR(got.fov_deg, 270, 20) << blind_part;
  }
}

TEST(Outlook, ALastPartWithOnlyABlindRegionIsAwaitedAndEachListThatLostItSaysSo) {
  Translator translator = samples::translator_for(kVan);
  Report sent = report_with(3);
  sent.heading_deg = 90;
  const auto send = [&](bool is_last) {
    cpm::Message message = cpms_of(sent, kVan, kStation).front();
    if (is_last) message.payload.containers.back() = {cpm::Regions{{{}, 5, cpm::Radial{{900, 1500, 2100}}}}};
    return translator.translate(cpm::encode(message, dictionary_of(kVan.format)), sent.measured);
  };
  for (int list = 0; list < 4; ++list, sent.measured += 100ms) {
    EXPECT_EQ(send(false).outcome, list == 0 ? Translation::kReport : Translation::kSegment);
    const Report whole = send(true).report;
    EXPECT_EQ(whole.objects.size(), 3);
    EXPECT_NEAR(whole.fov_deg, 270, 20);
    for (const bool is_last : {false, true}) EXPECT_EQ(send(is_last).outcome, Translation::kRepeat);
    EXPECT_FALSE(translator.take_overdue(sent.measured + 99ms));
  }
  for (int list = 0; list < 20; ++list, sent.measured += 100ms) {
    send(false);
    const Report rest = translator.take_overdue(sent.measured + 99ms).value().first.report;
    EXPECT_EQ(rest.objects.size(), 3);
    EXPECT_TRUE(rest.follows_loss);
  }
  send(false);
  EXPECT_FALSE(send(true).report.follows_loss);
}

TEST(Outlook, ShapesThatEveryPartRepeatsDoNotPileUp) {
  constexpr int kParts = 8;
  Translator translator = samples::translator_for(kVan);
  const Report sent = report_with(kParts);
  for (int part = 0; part < kParts; ++part) {
    cpm::Message message = cpms_of(sent, kVan, kStation).front();
    objects_in(message.payload) = {objects_in(message.payload).at(part)};
    sensors_in(message.payload).resize(100, cpm::Sensor(sensors_in(message.payload).front()));
    const Translation got = translator.translate(cpm::encode(message, dictionary_of(kVan.format)), kNoon);
    EXPECT_EQ(got.report.objects.size(), part + 1) << got.cause;
  }
}

TEST(SdsmTime, IsCompletedFromTheArrivalAndTakesItsOffsetFromUtc) {
  const auto time_of = [](const sdsm::DateTime& time, WallTime arrives) {
    return report_of(sdsm::Message{.time = time}, {}, arrives).measured;
  };
  const WallTime new_year = std::chrono::sys_days(std::chrono::year(2027) / 1 / 1);
  EXPECT_EQ(time_of({.millisecond = 59950}, new_year + 20ms), new_year - 50ms);
  EXPECT_EQ(time_of({0, 0, 0, 23, 59, 59950}, new_year + 20ms), new_year - 50ms);
  EXPECT_EQ(time_of({2026, 12, 31, 19, 0, 10, -300}, {}), new_year + 10ms);
}

TEST(Translator, ReadsAnSdsmWithNoFrame) {
  const Outfit outfit = speaking(Format::kSdsm);
  sdsm::Message message = sdsm_of(report_with(4), outfit, kStation).value_or(sdsm::Message{});
  for (int count = 0; count <= 127; ++count) {
    message.count = count;
    const Bytes bare = sdsm::encode(message, sdsm::Framing::kBare);
    EXPECT_EQ(samples::translator_for(outfit).translate(bare, kNoon).report.objects.size(), 4) << count;
  }
}

TEST(SdsmTime, AnObjectWithAPositiveOffsetWasMeasuredEarlierAndHasMovedOn) {
  Report sent = report_with(1);
  sent.objects[0].offset = {10, 0};
  sent.objects[0].velocity = Vec2{14, 0};
  sdsm::Message message = sdsm_of(sent, {}, kStation).value_or(sdsm::Message{});
  message.objects.at(0).common.measured_ms = 200;
  EXPECT_NEAR(report_of(message, {}, kNoon).objects.at(0).offset.x, 12.8, 0.05);
}

TEST(Orange, AnObjectsAnglesCountClockwiseFromNorth) {
  const std::string text = R"({"message_type": "cpm", "version": "2.1.1", "message": {"station_id": 1,
      "management_container": {"reference_time": 1, "reference_position": {"latitude": 0, "longitude": 0}},
      "perceived_object_container": [{"measurement_delta_time": 0, "angles": {"z_angle": {"value": 1200}},
        "position": {"x_coordinate": {"value": 0}, "y_coordinate": {"value": 0}},
        "velocity": {"polar_velocity": {"velocity_magnitude": {"value": 800},
                                        "velocity_direction": {"value": 900}}}}]}})";
  const Report got = CpmReader().report_of(orange::decode(text).payload, speaking(Format::kOrange));
  EXPECT_EQ(got.objects.at(0).heading_deg, 120);
  EXPECT_LT(norm(got.objects[0].velocity.value_or(Vec2{}) - Vec2{8, 0}), 0.01);
}

TEST(Outlook, ASectorHoldsNoBlindRegionHoweverSmall) {
  for (const int radius : {5, 35, 70}) {
    for (int north = 0; north < 400; north += 50) {
      Street street;
      street.report.heading_deg = 90;
      const cpm::Region blind{.confidence = 1, .shape = cpm::Circle{cpm::Point{3300, north}, radius}};
      const Report got =
          street.send([&](cpm::Payload& payload) { payload.containers.push_back({cpm::Regions{blind}}); })
              .report;
      EXPECT_LE(got.range_m, 36.5) << radius << ' ' << north;
      EXPECT_GE(got.range_m, 28);
      EXPECT_TRUE(got.sector_is_partial);
    }
  }
}

TEST(Outlook, ALongTrucksFrontSensorReachesAsFarAsACars) {
  Street street{{.size = {16.5F, 2.5F, 4}}};
  street.report.heading_deg = 90;
  const Report got =
      street.send([](cpm::Payload& payload) {
              sensors_in(payload)[0].shape = cpm::Radial{{600, 3000, 600}};
            })
          .report;
  EXPECT_GT(got.range_m, 60);
  EXPECT_GE(got.fov_deg, 50);
}

TEST(Outlook, ASectorIsPartialOnlyIfOtherShapesExplainWhatIsListed) {
  for (const bool has_rear_sensor : {true, false}) {
    Street street;
    street.report.heading_deg = 90;
    for (Detection& object : street.report.objects) object.offset = {-30, 5};
    street.send([&](cpm::Payload& payload) {
      sensors_in(payload)[0].shape = cpm::Radial{{600, 3000, 600}};
      if (has_rear_sensor) sensors_in(payload).push_back({.shape = cpm::Radial{{600, 1200, 2400}}});
    });
    for (int message = 0; message < 10; ++message) street.send(drop_sensors);
    EXPECT_EQ(street.send(drop_sensors).report.sector_is_partial, has_rear_sensor);
  }
}

TEST(Outlook, ABlindedSensorWithNoShapeCoversNothing) {
  EXPECT_EQ(
      Street().send([](cpm::Payload& payload) { sensors_in(payload)[0] = {.confidence = 1}; }).report.range_m,
      0);
}

TEST(Outlook, ARoadsideSensorThatStandsElsewhereAnswersForNothingFromHere) {
  for (const int east : {300, 3000}) {
    Street street{speaking(Format::kCpm241, Station::kRoadside)};
    const cpm::Circle ground{cpm::Point{east, 0}, 800};
    const Report got =
        street.send([&](cpm::Payload& payload) { sensors_in(payload)[0].shape = ground; }).report;
    EXPECT_EQ(got.range_m, east == 300 ? 77 : 0);
    EXPECT_TRUE(got.sector_is_partial);
  }
}

TEST(Outlook, ASenderThatGivesNoHeadingHasItsSectorAboutTheWayThatItDrives) {
  Street street;
  street.report.heading_deg = kUnknownHeadingDeg;
  Report got;
  for (int step = 0; step < 10; ++step) {
    street.report.position = displaced(street.report.position, {0, -1});
    got = street
              .send([](cpm::Payload& payload) {
                sensors_in(payload)[0].shape = cpm::Radial{{600, 300, 1500}};
                sensors_in(payload).push_back({.shape = cpm::Radial{{200, 2100, 3300}}});
              })
              .report;
  }
  EXPECT_NEAR(got.heading_deg, 180, 1);
  EXPECT_NEAR(got.range_m, 22, 1.5);
}

}  // namespace
}  // namespace harborline::v2x
