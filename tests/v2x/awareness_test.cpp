// CAMs, VAMs, BSMs and PSMs.
#include <gmock/gmock.h>

#include "base/its_time.h"
#include "tests/v2x/samples.h"
#include "tests/v2x/vectors.h"
#include "v2x/places.h"
#include "v2x/sdsm_report.h"

namespace harborline::v2x {
namespace {

using enum ObjectClass;
using samples::kNoon;
using samples::kStation;
using testing::HasSubstr;

constexpr std::array kFormats{Format::kCam, Format::kVam, Format::kBsm, Format::kPsm};
constexpr std::array kFiles{"cam-random", "vam-cdd211-random", "vam-cdd241-random", "bsm-random",
                            "psm-random"};

Report self(ObjectClass kind, WallTime date = kNoon) {
  return {.measured = date,
          .position = {53.54, 9.98},
          .heading_deg = 90,
          .speed_mps = 3,
          .sigma_m = 2,
          .size = {typical_size(kind).length, typical_size(kind).width},
          .range_m = 0,
          .kind = kind};
}

Bytes said(const Report& report, Format format) { return messages_of(report, {format}, kStation).front(); }

template <class M>
M message_of(const Report& report, Format format) {
  return std::get<M>(awareness_of(report, format, kStation));
}

Translation translated(const Bytes& bytes, Format format, WallTime arrives = kNoon) {
  return samples::translator_for({format}).translate(bytes, arrives);
}

Translation from_a_stranger(const Bytes& bytes) {
  const Envelope envelope = open_envelope(bytes, [](const Envelope&) { return std::nullopt; });
  return SenderTranslator(std::nullopt).translate(envelope, kNoon, [](WallTime) { return true; });
}

TEST(AwarenessCodec, WritesTheBytesThatItRead) {
  for (const std::string file : kFiles) {
    for_each_vector(file, [&](const Bytes& bytes, JsonElement) {
      // Only its first fields are used, so a VAM that the other dictionary reads too is as good.
      const awareness::Message message = awareness::decode(bytes);
      const bool is_older = file == "vam-cdd211-random" && awareness::encode(message) != bytes;
      EXPECT_EQ(awareness::encode(message, is_older ? cpm::Dictionary::kCdd211 : cpm::Dictionary::kCdd241),
                bytes);
    });
  }
}

TEST(AwarenessCodec, ReadsTheValuesThatWereEncodedAndSkipsAdditions) {
  const auto check = [](const Bytes& bytes, JsonElement vector) {
    const auto given = [&](const char* key) { return vector[key].get_int64().value(); };
    EXPECT_EQ(awareness::label_of(bytes).value().station_id, given("id"));
    std::visit(
        [&]<class M>(const M& message) {
          if constexpr (requires { message.basic; }) {
            EXPECT_EQ(message.head.time, given("time"));
            EXPECT_EQ(message.basic.position.lat, given("lat"));
          } else {
            EXPECT_EQ(message.time, given("time"));
            EXPECT_EQ(message.speed, given("speed"));
          }
          if constexpr (std::is_same_v<M, vam::Message>) {
            EXPECT_EQ(message.high_frequency.speed.value, given("speed"));
          }
        },
        awareness::decode(bytes));
    const Translation got = from_a_stranger(bytes);
    if (got.outcome != Translation::kReport) return;
    EXPECT_EQ(fault_in(got.report), std::nullopt);
    if (vector["class"].is_int64()) {
      EXPECT_EQ(got.report.kind, class_of_code(static_cast<int>(given("class"))));
    }
  };
  for (const char* file : kFiles) for_each_vector(file, check);
  for_each_vector("awareness-extensions", check);
  for_each_vector("vam-long-paths", check);
}

TEST(Awareness, EachFormatGivesItsSenderAsItWasAndNoWitness) {
  for (const Format format : kFormats) {
    const bool is_a_persons = format == Format::kVam || format == Format::kPsm;
    for (const ObjectClass kind :
         is_a_persons ? std::vector{kPedestrian, kCyclist} : std::vector{kCar, kBus, kTruck, kMotorcycle}) {
      SCOPED_TRACE(fmt::format("{} {}", name_of(format), name_of(kind)));
      const Report sent = self(kind);
      const Report got = translated(said(sent, format), format, kNoon + 40ms).report;
      EXPECT_EQ(got.measured, kNoon);
      EXPECT_EQ(got.kind, kind);
      EXPECT_LT(norm(step_between(got.position, sent.position)), 0.05);
      EXPECT_NEAR(got.heading_deg, 90, 0.1);
      EXPECT_NEAR(got.speed_mps, 3, 0.02);
      EXPECT_NEAR(got.sigma_m, 2, 0.05);
      EXPECT_NEAR(got.size.length, is_a_persons ? 0 : sent.size.length, 0.06);
      EXPECT_TRUE(got.range_m == 0 && got.objects.empty());
    }
  }
}

TEST(Awareness, EtsiGivesAVehiclesFrontAndSaeItsCentre) {
  const Report bus = self(kBus);
  const cpm::ReferencePosition front = message_of<cam::Message>(bus, Format::kCam).basic.position;
  EXPECT_NEAR(step_between(bus.position, place_at(front.lat, front.lon)).x, 6, 0.02);
  EXPECT_EQ(message_of<bsm::Basic>(bus, Format::kBsm).lon, in_steps(bus.position.lon));
}

TEST(Awareness, OneThatBacksGivesTheHeadingOfItsMovement) {
  Report bus = self(kBus);
  bus.speed_mps = -2;
  EXPECT_EQ(std::get<0>(message_of<cam::Message>(bus, Format::kCam).high_frequency).heading.value, 2700);
  for (const Format format : {Format::kCam, Format::kBsm}) {
    const Report got = translated(said(bus, format), format).report;
    EXPECT_NEAR(got.heading_deg, 90, 0.1);
    EXPECT_NEAR(got.speed_mps, -2, 0.02);
    EXPECT_LT(norm(step_between(got.position, bus.position)), 0.05);
  }
}

TEST(Awareness, ItsDateIsRightOnEitherSideOfAWrap) {
  const WallTime etsi = kItsEpoch + 65536ms * 11'000'000;
  const WallTime sae = std::chrono::floor<std::chrono::minutes>(kNoon);
  for (const Format format : kFormats) {
    const WallTime wrap = is_saes(format) ? sae : etsi;
    for (const Duration side : {-30ms, 30ms})
      EXPECT_EQ(translated(said(self(kCyclist, wrap + side), format), format, wrap - side).report.measured,
                wrap + side);
  }
}

TEST(Awareness, WhatIsUnavailableStaysUnknown) {
  const Report blank{.measured = kNoon,
                     .position = {53.54, 9.98},
                     .heading_deg = kUnknownHeadingDeg,
                     .speed_mps = kUnknownSpeedMps};
  for (const Format format : kFormats) {
    const Report got = translated(said(blank, format), format).report;
    EXPECT_FALSE(got.heading() || got.speed());
    EXPECT_EQ(got.kind, kUnknown);
    // A phone must not pass for a car.
    EXPECT_EQ(got.size.length, format == Format::kVam || format == Format::kPsm ? 1 : 0);
  }
  auto vague = message_of<bsm::Personal>(self(kPedestrian), Format::kPsm);
  vague.accuracy = {};
  EXPECT_EQ(translated(awareness::encode(vague), Format::kPsm).report.sigma_m, 3);
  vague.time = bsm::Millisecond::kMost;
  EXPECT_THAT(translated(awareness::encode(vague), Format::kPsm).cause, HasSubstr("its time has no seconds"));
  auto lost = message_of<cam::Message>(self(kCar), Format::kCam);
  lost.basic.position.lat = cam::Latitude::kMost;
  const Translation refused = translated(awareness::encode(lost), Format::kCam);
  EXPECT_EQ(refused.flaw, Translation::kUnusable);
  EXPECT_THAT(refused.cause, HasSubstr("position is unavailable"));
}

TEST(Awareness, ABusThatStopsAndGivesNoHeadingKeepsItsCentre) {
  Translator translator = samples::translator_for({Format::kCam});
  translator.translate(said(self(kBus), Format::kCam), kNoon);
  auto standing = message_of<cam::Message>(self(kBus, kNoon + 1s), Format::kCam);
  std::get<0>(standing.high_frequency).heading = {3601};
  const Bytes bytes = awareness::encode(standing);
  EXPECT_LT(norm(step_between(translator.translate(bytes, kNoon + 1s).report.position, self(kBus).position)),
            0.05);
  EXPECT_GT(translated(bytes, Format::kCam).report.sigma_m, 4);
}

TEST(Awareness, AClassThatComesNowAndThenIsRemembered) {
  auto rider = message_of<vam::Message>(self(kUnknown), Format::kVam);
  rider.low_frequency = {cpm::Bicyclist{}};
  for (const auto& [format, first] : {std::pair(Format::kVam, awareness::encode(rider)),
                                      std::pair(Format::kBsm, said(self(kCyclist), Format::kBsm))}) {
    Translator translator = samples::translator_for({format});
    EXPECT_EQ(translator.translate(first, kNoon).report.kind, kCyclist);
    EXPECT_EQ(translator.translate(said(self(kUnknown, kNoon + 1s), format), kNoon + 1s).report.kind,
              kCyclist);
  }
}

TEST(Awareness, AStrangerHasASizeAndARoadsideUnitIsNoObject) {
  EXPECT_EQ(from_a_stranger(said(self(kPedestrian), Format::kPsm)).report.size, typical_size(kPedestrian));
  auto unit = message_of<cam::Message>(self(kCar), Format::kCam);
  unit.basic.type = cam::Basic::kRoadside;
  EXPECT_EQ(from_a_stranger(awareness::encode(unit)).outcome, Translation::kOtherService);
}

TEST(Awareness, EachComesInItsFamilysWrappers) {
  for (const Format format : kFormats) {
    const Bytes bare = said(self(kCyclist), format);
    Bytes padded = bare;
    padded.resize(bare.size() + 14);
    const auto port = format == Format::kCam ? geonet::kCamPort : geonet::kVamPort;
    for (const Bytes& bytes : is_saes(format)
                                  ? std::vector{padded, samples::in_unsecured_wrapper(bare),
                                                samples::in_short_message(samples::in_signed_wrapper(bare))}
                                  : std::vector<Bytes>{geonet::unsigned_packet(
                                        geonet::broadcast_of(bare, kStation, {}, kNoon, port))})
      EXPECT_EQ(translated(bytes, format).report.kind, kCyclist);
  }
}

TEST(Awareness, OneThatIsCutShortOrTooOldIsRefusedByName) {
  for (const Format format : kFormats) {
    for (Bytes bytes = said(self(kCyclist), format); bytes.size() > 14;) {
      bytes.pop_back();
      const Translation got = from_a_stranger(bytes);
      EXPECT_TRUE(got.outcome == Translation::kRefused && got.flaw == Translation::kMalformed);
      EXPECT_THAT(got.cause, HasSubstr("it ends too soon"));
    }
  }
  Bytes old = said(self(kCar), Format::kCam);
  old[0] = 1;
  EXPECT_THAT(translated(old, Format::kCam).cause, HasSubstr("a CAM of version 1"));
}

TEST(Awareness, OneThatIsEnrolledWithoutSensorsCanListNothing) {
  const Translation got = translated(said(samples::report_with(3), Format::kCpm241), Format::kCam);
  EXPECT_TRUE(got.outcome == Translation::kRefused && got.flaw == Translation::kWrongFormat);
}

class BothKinds : public testing::TestWithParam<std::pair<Format, Format>> {
 protected:
  Translation list(Duration at) {
    Report report = samples::report_with(3);
    report.measured += at;
    report.size = self(kBus).size;
    return translator_.translate(said(report, GetParam().first), report.measured);
  }
  Translation tell(Duration at) {
    return translator_.translate(said(self(kBus, kNoon + at), GetParam().second), kNoon + at);
  }

  Translator translator_ = samples::translator_for({GetParam().first});
};

TEST_P(BothKinds, WhileListsComeTheyTakeItsClassAndSize) {
  EXPECT_EQ(list(0ms).report.kind, kUnknown);
  EXPECT_EQ(tell(100ms).outcome, Translation::kMerged);
  const Report got = list(100ms).report;
  EXPECT_EQ(got.objects.size(), 3);
  EXPECT_EQ(got.kind, kBus);
  EXPECT_NEAR(got.size.length, 12, 0.01);
  EXPECT_LT(norm(step_between(got.position, self(kBus).position)), 0.05);
  EXPECT_FALSE(got.follows_loss);
}

TEST_P(BothKinds, OnceListsStopItIsStillAnObjectAndTheirGapIsTold) {
  list(0ms);
  const Translation alone = tell(1500ms);
  EXPECT_TRUE(alone.outcome == Translation::kReport && alone.report.range_m == 0);
  const Report next = list(1500ms).report;
  EXPECT_GT(next.measured, alone.report.measured);
  EXPECT_TRUE(next.follows_loss);
  EXPECT_FALSE(list(1600ms).report.follows_loss);
}

TEST_P(BothKinds, AListThatMakesNoReportDoesNotStandForItsSender) {
  const Report report = samples::report_with(3);
  const Bytes message = said(report, GetParam().first);
  ASSERT_EQ(translator_.translate(message, report.measured).outcome, Translation::kReport);
  ASSERT_EQ(translator_.translate(message, report.measured + 1400ms).outcome, Translation::kRepeat);
  EXPECT_EQ(tell(1500ms).outcome, Translation::kReport);
}

INSTANTIATE_TEST_SUITE_P(Families, BothKinds,
                         testing::Values(std::pair(Format::kCpm241, Format::kCam),
                                         std::pair(Format::kSdsm, Format::kBsm)));

}  // namespace
}  // namespace harborline::v2x
