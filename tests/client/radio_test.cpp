// All in simulated time. The cell itself checks that each report reaches the node as it was sent.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/client/cell.h"

namespace harborline::client {
namespace {

Cell::Score settled(const Radio& radio, std::size_t vehicles = 8, std::size_t objects = 60,
                    const CoreOptions& options = {}) {
  Cell cell(radio, vehicles, objects, options);
  cell.run(20s);
  return cell.run(30s);
}

TEST(Radio, ACleanOneCarriesDeltasAndNoSpares) {
  const Cell::Score score = settled({0, 50ms}, 2);
  EXPECT_LT(score.bytes[Air::kUp], 300);
  EXPECT_LT(score.datagrams[Air::kUp], 1.02);
  EXPECT_LT(score.datagrams[Air::kDown], 1.02);
}

TEST(Radio, ALossCostsNoRoundTrip) {
  const Cell::Score score = settled({0.04, 50ms});
  EXPECT_GE(score.fresh, 0.999);
  EXPECT_LE(score.p99, 60ms);
}

TEST(Radio, ScenesAreFreshWhereAResendWouldBeLate) { EXPECT_GE(settled({0.05, 80ms}).fresh, 0.997); }

TEST(Radio, ASceneOfSeveralDatagramsTakesFewerSparesThanCopiesWould) {
  const Cell::Score score = settled({0.04, 50ms}, 3, 1400);
  EXPECT_LE(score.p99, 60ms);
  EXPECT_LT(score.bytes[Air::kDown], 1.7 * settled({0, 50ms}, 1, 1400).bytes[Air::kDown]);
}

TEST(Radio, SparesOutlastShortFades) { EXPECT_GE(settled({0.05, 80ms, 5ms}).fresh, 0.99); }

TEST(Radio, JitterIsTakenNeitherForLossNorForAQueue) {
  EXPECT_LT(settled({0, 80ms, {}, 15ms}).datagrams[Air::kDown], 1.1);
  EXPECT_GE(settled({0.05, 80ms, {}, 15ms}).fresh, 0.995);
}

TEST(Radio, SparesBeginWithLossAndEndAfterIt) {
  Cell cell({0, 80ms}, 4, 20);
  cell.run(20s);
  cell.radio().loss = 0.05;
  cell.run(5s);
  EXPECT_GE(cell.run(20s).fresh, 0.99);
  cell.radio().loss = 0;
  cell.run(60s);
  EXPECT_LT(cell.run(5s).datagrams[Air::kDown], 1.02);
}

// Its loss alone would call for two with each report. What is left are the tries after a pause.
TEST(Radio, AFullCellIsSentFewSpares) {
  for (const Duration queue : {30ms, 100ms, 500ms}) {
    const Cell::Score score = settled({0.04, 50ms, {}, {}, 110e3, queue}, 50, 20);
    EXPECT_LT(score.datagrams[Air::kUp], 1.05 + score.resends) << queue / 1ms;
  }
}

TEST(Radio, ACellWithRoomForDeltasAloneClearsAfterAJam) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Cell cell({0, 50ms, {}, {}, 30e3, 300ms}, 16, 200, {}, seed);
    cell.run(10s);
    cell.radio().cell_bytes_per_s = 150e3;
    cell.run(10s);
    EXPECT_GE(cell.run(10s).fresh, 0.999) << seed;
  }
}

TEST(Radio, ANodeThatLostItsBasesCostsNoMoreThanOneThatLostItsTickets) {
  Cell cell({0, 50ms}, 8, 20);
  cell.run(10s);
  for (std::uint8_t node = 0; node < 3; ++node) {
    cell.restart(node);
    EXPECT_EQ(cell.run(3s).fresh, 1);
    cell.change_leader();
    const Cell::Score score = cell.run(3s);
    EXPECT_EQ(score.resends, 0);
    EXPECT_LE(score.longest_gap, 115ms);
  }
}

TEST(Radio, NoReportChangesOnItsWayThroughRestartsLossAndReordering) {
  Cell cell({0.1, 400ms, 20ms, 200ms}, 8, 20);
  double scenes = 0;
  for (std::uint8_t turn = 0; turn < 20; ++turn) {
    scenes += cell.run(2s).scenes / 20;
    turn % 2 == 0 ? cell.restart(turn % 3) : cell.change_leader();
  }
  EXPECT_GT(scenes, 0.1);
}

TEST(Radio, ALowerRateOrACropSavesBytesAndEveryReportIsStillAnswered) {
  const double whole = settled({0, 50ms}, 1, 300).bytes[Air::kDown];
  const Cell::Score slow = settled({0, 50ms}, 1, 300, {.scene_interval = 500ms});
  EXPECT_NEAR(slow.scenes, 0.2, 0.01);
  for (const Cell::Score& score : {slow, settled({0, 50ms}, 1, 300, {.crop_m = 100})}) {
    EXPECT_EQ(score.fresh, 1);
    EXPECT_LT(score.bytes[Air::kDown], whole / 2);
  }
}

TEST(Radio, APathThatGetsSlowerSoonPassesForNoFullCell) {
  for (const Duration slower : {70ms, 110ms, 135ms}) {
    for (const double loss : {0.0, 0.04}) {
      Cell cell({loss, 50ms, {}, 2ms}, 4, 20);
      cell.run(20s);
      cell.radio().round_trip = slower;
      cell.run(15s);
      EXPECT_GE(cell.run(15s).fresh, 0.98) << slower / 1ms << " ms, loss " << loss;
    }
  }
}

// Expected to fail: what is left of VA7. The control is a path that was always so slow.
TEST(Radio, NorDoesOneThatAlsoLosesMuch) {
  const auto scenes_after = [](Duration first_round_trip) {
    Cell cell({0.1, first_round_trip, {}, 2ms}, 4, 20);
    cell.run(20s);
    cell.radio().round_trip = 110ms;
    cell.run(15s);
    return cell.run(15s).scenes;
  };
  ASSERT_GE(scenes_after(110ms), 0.95);
  const double scenes = scenes_after(50ms);
  ASSERT_GE(scenes, 0.7);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(scenes, 0.95), "scenes");
}

TEST(Radio, NorDoesOneThatWasQuickerForAWhile) {
  Cell cell({0.04, 80ms}, 4, 20);
  cell.run(20s);
  cell.radio().round_trip = 30ms;
  cell.run(10s);
  cell.radio().round_trip = 80ms;
  cell.run(15s);
  EXPECT_GE(cell.run(15s).fresh, 0.98);
}

TEST(RadioGauge, AQueueThatGrowsOrSwaysIsNoSlowerPath) {
  for (const int period : {100, 1000}) {
    RadioGauge gauge([] { return 0; });
    Instant now{1h};
    for (int flight = 0; flight < 100; ++flight) gauge.note_flight(50ms, now += 100ms);
    for (int flight = 0; flight < 300; ++flight)
      gauge.note_flight(140ms + flight % period * 1ms, now += 100ms);
    EXPECT_TRUE(gauge.is_bloated()) << period;
  }
}

TEST(RadioGauge, ARareTurnsAnswerKeepsItsSpares) {
  RadioGauge gauge([] { return 0; });
  Instant now{1h};
  gauge.note_flight(50ms, now);
  gauge.note_datagram({}, {}, std::nullopt, now);
  for (int report = 0; report < 15; ++report, now += 100ms) gauge.note_report();
  EXPECT_GT(gauge.protections({}, now).down.loss_steps, 0);
  EXPECT_EQ(gauge.protections({}, now).up.loss_steps, 0);
  EXPECT_EQ(gauge.protections({}, now + 5s).down.loss_steps, 0) << "a jam may let nothing by";
}

TEST(RadioGauge, OneQuickSpellEndsNoSpares) {
  RadioGauge gauge([] { return 0; });
  Instant now{1h};
  for (int flight = 0; flight < 200; ++flight)
    gauge.note_flight(flight >= 100 && flight < 120 ? 30ms : 50ms, now += 100ms);
  EXPECT_GT(gauge.protections({}, now).up.loss_steps, 0);
}

}  // namespace
}  // namespace harborline::client
