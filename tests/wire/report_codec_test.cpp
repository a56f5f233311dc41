#include "wire/report_codec.h"

#include <gtest/gtest.h>

#include "tests/wire/samples.h"

namespace harborline::wire {
namespace {

Bytes bytes_of(const Report& report) {
  Bytes bytes;
  write_report(report, bytes);
  return bytes;
}

Report round_trip(const Report& report) {
  Report read = samples::report(3, 99);
  EXPECT_TRUE(read_report(bytes_of(report), read));
  return read;
}

TEST(ReportCodec, KeepsEveryFieldToItsStep) {
  const Report sent = samples::report(kMaxDetections);
  const Report read = round_trip(sent);
  EXPECT_EQ(read.measured, sent.measured);
  EXPECT_NEAR(read.position.lat, sent.position.lat, 1e-7);
  EXPECT_NEAR(read.position.lon, sent.position.lon, 1e-7);
  EXPECT_NEAR(read.heading_deg, sent.heading_deg, 0.01);
  EXPECT_NEAR(read.speed_mps, sent.speed_mps, 0.01);
  EXPECT_EQ(std::tie(read.sigma_m, read.size, read.range_m, read.fov_deg),
            std::tie(sent.sigma_m, sent.size, sent.range_m, sent.fov_deg));
  ASSERT_EQ(read.objects.size(), kMaxDetections);
  for (std::size_t index = 0; index < kMaxDetections; ++index) {
    const Detection& before = sent.objects[index];
    const Detection& after = read.objects[index];
    EXPECT_EQ(std::tie(after.id, after.kind), std::tie(before.id, before.kind));
    EXPECT_LT(norm(after.offset - before.offset), 0.015);
    EXPECT_LT(norm(after.velocity.value_or(Vec2{}) - before.velocity.value_or(Vec2{})), 0.01);
    EXPECT_NEAR(after.heading_deg.value_or(0), before.heading_deg.value_or(0), 0.71);
    EXPECT_NEAR(after.size.length, before.size.length, 0.013);
    EXPECT_NEAR(after.sigma_m, before.sigma_m, 0.011);
    EXPECT_NEAR(after.confidence, before.confidence, 0.003);
  }
}

TEST(ReportCodec, KeepsEverySideUpToTheLargestThatIsAccepted) {
  for (const float side : {25.55F, 25.5625F, 25.575F, 25.6F, 30.0F, 100.0F}) {
    Report sent = samples::report(3);
    sent.size.height = sent.objects[1].size.width = side;
    sent.objects[2].size.height = 50;
    const Report read = round_trip(sent);
    EXPECT_NEAR(read.size.height, side, 0.013);
    EXPECT_NEAR(read.objects[1].size.width, side, 0.013);
    EXPECT_EQ(read.objects[2].size.height, 50);
  }
}

TEST(ReportCodec, LeavesAbsentFieldsAbsent) {
  Report sent;
  sent.objects = {{.offset = {3, -4}}, {.id = 0}};
  EXPECT_EQ(encode(round_trip(sent)), encode(sent));
}

TEST(ReportCodec, AcceptsValuesAtTheLimits) {
  Report sent{.position = {-90, 180},
              .heading_deg = -1e30F,
              .speed_mps = -kMaxSpeedMps,
              .sigma_m = 1e30F,
              .range_m = 1e30F};
  sent.objects = {{.offset = {kMaxOffsetM, -kMaxOffsetM},
                   .velocity = Vec2{kMaxSpeedMps, 0},
                   .heading_deg = -90,
                   .size = {kMaxDimensionM}}};
  const Report read = round_trip(sent);
  EXPECT_GT(read.sigma_m, 600);
  EXPECT_GT(read.range_m, 6000);
  EXPECT_EQ(read.objects.at(0).offset, sent.objects[0].offset);
  EXPECT_EQ(read.objects.at(0).heading_deg, 270);
  EXPECT_EQ(read.objects.at(0).size, sent.objects[0].size);
}

TEST(ReportCodec, RefusesEveryTruncationAndAnyExcess) {
  Bytes bytes = bytes_of(samples::report(3));
  Report read;
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(read_report(ByteView(bytes).first(size), read));
  bytes.push_back(0);
  EXPECT_FALSE(read_report(bytes, read));
}

TEST(ReportCodec, RefusesAReportBeyondTheLimits) {
  Report report{.position = {91, 0}};
  EXPECT_FALSE(read_report(bytes_of(report), report));
}

TEST(ReportCodec, AHeadingOutsideTheCircleStaysUnknownAndSoDoesAnUnknownSpeed) {
  for (const float heading : {kUnknownHeadingDeg, 360.1F, -400.0F, 1e30F}) {
    Report sent = samples::report(1);
    sent.heading_deg = heading;
    sent.objects[0].heading_deg = heading;
    if (heading < 0) sent.speed_mps = kUnknownSpeedMps;
    ASSERT_EQ(fault_in(sent), std::nullopt);
    Bytes bytes;
    write_report(sent, bytes);
    Report got;
    ASSERT_TRUE(read_report(bytes, got));
    EXPECT_EQ(got.heading(), std::nullopt);
    EXPECT_EQ(got.objects.at(0).heading_deg, std::nullopt);
    EXPECT_EQ(got.speed().has_value(), heading > 0);
  }
}

TEST(ReportCodec, CarriesTheSendersOwnClassAndLeavesItToNoLaterReport) {
  Report sent = samples::report(2);
  Report got;
  for (int kind = raw(ObjectClass::kLast); kind >= 0; --kind) {
    sent.kind = static_cast<ObjectClass>(kind);
    ASSERT_TRUE(read_report(bytes_of(sent), got));
    EXPECT_EQ(got.kind, sent.kind);
  }
}

TEST(ReportCodec, RefusesASenderOfNoClass) {
  Report sent = samples::report(2);
  sent.kind = static_cast<ObjectClass>(kObjectClassCount);
  EXPECT_FALSE(read_report(bytes_of(sent), sent));
}

}  // namespace
}  // namespace harborline::wire
