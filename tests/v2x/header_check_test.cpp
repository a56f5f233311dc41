// A packet's header gives a speed and a heading only as far as its sender's places bear them out.
#include <gmock/gmock.h>

#include <random>

#include "tests/v2x/samples.h"
#include "v2x/omissions.h"
#include "v2x/places.h"

namespace harborline::v2x {
namespace {

using samples::kStation;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

// A car that heads 300 degrees. An SDSM does not say so, and a CPM does.
struct Drive {
  explicit Drive(Format format = Format::kCpm241) : outfit{format, Station::kVehicle, {6, 2, 2}} {}

  // Returns the last report.
  Report go(float speed_mps, int messages, std::optional<float> stated_mps, std::optional<float> stated_deg) {
    Translation got;
    while (messages-- > 0) {
      truth.measured += every;
      truth.position =
          displaced(truth.position, direction_of(300) * (speed_mps * static_cast<float>(seconds(every))));
      Report sent = truth;
      sent.position = displaced(sent.position, Vec2{noise(source), noise(source)} * noise_m);
      const Bytes packet = geonet::unsigned_packet(
          geonet::broadcast_of(messages_of(sent, outfit, kStation).front(), kStation,
                               {sent.position, stated_mps, stated_deg}, sent.measured));
      got = translator.translate(packet, sent.measured);
      omissions.note(got);
      if (got.report.speed()) worst_mps = std::max(worst_mps, std::abs(got.report.speed_mps - speed_mps));
    }
    return got.report;
  }
  std::vector<std::string> said() const { return omissions.phrases(translator.sender(0)); }

  Outfit outfit;
  Translator translator = samples::translator_for(outfit);
  Report truth = samples::report_with(1);
  Omissions omissions;
  Duration every = 100ms;
  float noise_m = 0;
  float worst_mps = 0;
  std::mt19937 source{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::normal_distribution<float> noise;
};

TEST(Header, ASpeedThatIsBlankOrInAnotherUnitIsNeverPassedOn) {
  for (const Duration every : {100ms, 1000ms}) {
    for (const float stated_mps : {0.0F, 14 * 3.6F, 14 * 1.94F, 1.4F, -14.0F}) {
      Drive drive;
      drive.every = every;
      EXPECT_NEAR(drive.go(14, 30, stated_mps, 300).speed_mps, 14, 0.1) << stated_mps;
      EXPECT_LT(drive.worst_mps, 0.2) << stated_mps;
      EXPECT_THAT(drive.said(), Contains(HasSubstr("the speed in its GeoNetworking header")));
    }
  }
}

TEST(Header, ASpeedThatFreezesIsSetAsideWithinASecondAndBelievedOnceItFitsAgain) {
  Drive drive;
  EXPECT_EQ(drive.go(14, 30, 14.5, 300).speed_mps, 14.5);
  EXPECT_NEAR(drive.go(7, 10, 14.5, 300).speed_mps, 7, 0.1);
  EXPECT_EQ(drive.go(7, 40, 7.25, 300).speed_mps, 7.25);
  EXPECT_THAT(drive.said(), Not(Contains(HasSubstr("header"))));
}

TEST(Header, StandingStillDoesNotRedeemABlankOne) {
  Drive drive(Format::kSdsm);
  drive.go(14, 30, 0, 10);
  EXPECT_NEAR(drive.go(0, 100, 0, 10).heading_deg, 300, 1);
  EXPECT_NEAR(drive.go(0.8, 5, 0, 10).speed_mps, 0.8, 0.1);
  EXPECT_THAT(drive.said(), Contains(HasSubstr("the heading in its GeoNetworking header")));
}

TEST(Header, AWrongHeadingGivesWayToThePlaces) {
  for (const float stated_deg : {0.0F, 120.0F, 150.0F, 315.0F}) {
    const Report got = Drive(Format::kSdsm).go(14, 5, 14, stated_deg);
    EXPECT_NEAR(got.heading_deg, 300, 1) << stated_deg;
    EXPECT_NEAR(got.speed_mps, 14, 0.1) << stated_deg;
  }
}

TEST(Header, ASenderThatHasNotMovedHasItsHeadersHeadingUnlessThatIsZero) {
  EXPECT_EQ(Drive(Format::kSdsm).go(0, 5, 0, 300).heading(), 300);
  EXPECT_EQ(Drive(Format::kSdsm).go(0, 5, 0, 0).heading(), std::nullopt);
}

TEST(Header, ARightOneIsKeptThroughNoisyPlacesAndWhileItsSenderBacksUp) {
  for (const Format format : {Format::kCpm241, Format::kSdsm}) {
    for (const float speed_mps : {0.0F, -3.0F, 3.0F, 14.0F}) {
      Drive drive(format);
      drive.go(speed_mps, 10, speed_mps, 300);
      drive.noise_m = 0.2;
      EXPECT_EQ(drive.go(speed_mps, 600, speed_mps, 300).heading_deg, 300) << speed_mps;
      EXPECT_EQ(drive.worst_mps, 0) << speed_mps;
    }
  }
}

}  // namespace
}  // namespace harborline::v2x
