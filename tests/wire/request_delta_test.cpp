#include "wire/request_delta.h"

#include <gtest/gtest.h>

#include "tests/wire/drive.h"

namespace harborline::wire {
namespace {

using samples::request_of;

Bytes delta_of(const Report& base, const Report& report) {
  Bytes delta;
  write_request_delta(request_of(base), request_of(report), delta);
  return delta;
}

bool comes_back(const Report& base, const Report& report) {
  Bytes rebuilt;
  return read_request_delta(request_of(base), delta_of(base, report), rebuilt) &&
         rebuilt == request_of(report);
}

TEST(RequestDelta, IsUnderTwoFifthsOfTheWholeWithIdsWithoutThemAndInAnyOrder) {
  for (const int kind : {0, 1, 2}) {
    samples::Drive drive(40, 1);
    std::mt19937_64 random(1);
    std::array reports{drive.advance(100ms), drive.advance(100ms)};
    for (Report& report : reports) {
      if (kind == 2) std::ranges::shuffle(report.objects, random);
      for (std::uint32_t place = 0; Detection & object : report.objects) {
        if (kind > 0) object.id = kind == 1 ? std::nullopt : std::optional(place++);
      }
    }
    EXPECT_TRUE(comes_back(reports[0], reports[1]));
    EXPECT_LT(delta_of(reports[0], reports[1]).size(), request_of(reports[1]).size() * 2 / 5) << kind;
  }
}

TEST(RequestDelta, AnyReportComesBackExactlyFromAnyBase) {
  std::mt19937_64 random(1);
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    const Report base = samples::report(random() % 256, seed);
    Report report = samples::report(random() % 256, seed + seed % 2);
    report.measured += Duration{static_cast<std::int32_t>(random()) >> seed % 32};
    report.follows_loss = seed % 3 == 0;
    for (Detection& object : report.objects) {
      if (random() % 9 == 0) object.id.reset();
      if (random() % 9 == 0) object.velocity.reset();
      if (random() % 9 == 0) object.heading_deg.reset();
      if (random() % 9 == 0) object.size = random() % 2 == 0 ? Size{} : Size{1400, 30, 26};
    }
    EXPECT_TRUE(comes_back(base, report)) << seed;
  }
}

TEST(RequestDelta, AnotherBaseNeverGivesAnotherReport) {
  samples::Drive drive(20, 1);
  const Report base = drive.advance(100ms);
  const Report report = drive.advance(100ms);
  const Bytes delta = delta_of(base, report);
  std::size_t refused = 0;
  for (std::size_t bit = 0; bit < 8 * request_of(base).size(); ++bit) {
    Bytes other = request_of(base);
    other[bit / 8] ^= 1U << bit % 8;
    Bytes rebuilt;
    if (read_request_delta(other, delta, rebuilt)) {
      EXPECT_EQ(rebuilt, request_of(report));
    } else {
      ++refused;
    }
  }
  EXPECT_GT(refused, 2000);
}

TEST(RequestDelta, RefusesEveryTruncation) {
  samples::Drive drive(20, 1);
  const Report base = drive.advance(100ms);
  const Bytes delta = delta_of(base, drive.advance(100ms));
  Bytes rebuilt;
  for (std::size_t size = 0; size < delta.size(); ++size)
    EXPECT_FALSE(read_request_delta(request_of(base), ByteView(delta).first(size), rebuilt));
}

}  // namespace
}  // namespace harborline::wire
