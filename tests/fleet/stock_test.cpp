#include "fleet/stock.h"

#include <gtest/gtest.h>

#include "wire/report_codec.h"

namespace harborline::fleet {
namespace {

constexpr Duration kDuration = 2s;

sim::Scenario mixed_fleet() {
  return sim::load_scenario(std::filesystem::path(HARBORLINE_SOURCE_DIR) / "scenarios" / "mixed-fleet.toml",
                            {"duration_s=2"});
}

Bytes all_that_is_sent(Duration ahead) {
  sim::World world(mixed_fleet());
  Stock stock(world, kDuration, ahead);
  Bytes bytes;
  for (sim::Step step; stock.advance(step);) {
    Writer{bytes}(step.truth.time, step.truth.joined.size());
    for (const RecordedReport& recorded : step.reports) {
      Writer{bytes}(recorded.vehicle, recorded.arrives);
      wire::write_report(recorded.report, bytes);
    }
  }
  return bytes;
}

TEST(Stock, ReportsThatAreMadeAheadGoOnTheWireTheSame) {
  const Bytes plain = all_that_is_sent(0s);
  EXPECT_GT(plain.size(), 100'000);
  for (const Duration ahead : {700ms, 5000ms}) EXPECT_TRUE(all_that_is_sent(ahead) == plain);
}

TEST(Stock, ItIsUsedUpEvenlyOverTheRun) {
  sim::World world(mixed_fleet());
  Stock stock(world, kDuration, kDuration / 2);
  sim::Step step;
  for (int played = 0; played < 20; ++played) {
    EXPECT_NEAR(stock.size(), 10 - played / 2.0, 1);
    EXPECT_TRUE(stock.advance(step));
  }
  EXPECT_FALSE(stock.advance(step));
}

}  // namespace
}  // namespace harborline::fleet
