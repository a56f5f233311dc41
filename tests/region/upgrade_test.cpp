// A region takes over a state that was converted from the positional layouts of 0.3.0.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/error.h"
#include "region/keys.h"
#include "released/values.h"
#include "tests/region/street.h"

namespace harborline::region {
namespace {

Bytes packed(const auto&... fields) {
  Bytes bytes;
  Writer{bytes}(fields...);
  return bytes;
}

class Upgrade : public testing::Test, protected Street {
 protected:
  static constexpr std::uint8_t kOne = 1;  // Custody's format, and a small varint.

  // At version 40, with one flag, and with no sums, alignment or pairs.
  const Bytes flagged = packed(std::uint8_t{40}, kOne, kOne, 0.25F, std::array<float, 7>{}, std::uint8_t{},
                               0.0F, std::int64_t{}, std::uint8_t{});
  const VehicleId liar = vehicle_id("liar");
  const std::size_t home = custody::home_of(liar, 2) == region_of(0) ? 0 : 1;
  const std::size_t away = 1 - home;

  void SetUp() override {
    for (Site& site : sites)
      site.committed = {{kFormatKey, packed(std::uint32_t{1})}, {{Table::kRound, 2}, {9, 9}}};
  }
  void store_home(RegionId holder, const Bytes& parked) {
    sites.at(home).committed[{Table::kHome, raw(liar)}] = packed(kOne, std::uint64_t{5}, holder, parked);
  }
  void convert() {
    for (Site& site : sites) {
      replica::StoredReplica replica{.state = site.committed};
      released::convert_values(replica, nullptr);
      site.committed = replica.state;
    }
  }
  void expect_held_flag_after_two_takeovers() {
    convert();
    for (int takeover = 0; takeover < 2; ++takeover) {
      fail_over(0);
      fail_over(1);
      gather(-250, 1s);
      const Stamp stamp = sites[0].stamp_of("liar").value();
      EXPECT_TRUE(stamp.flags == 1 && stamp.held && stamp.down_weighted() && stamp.version >= 40);
      for (const Site& site : sites) {
        EXPECT_FALSE(site.committed.contains({Table::kRound, 2}));
        EXPECT_FALSE(site.region->rollback_seen());
      }
    }
  }
};

TEST_F(Upgrade, AHeldDossierKeepsItsFlag) {
  store_home(region_of(away), {});
  sites.at(away).committed[{Table::kRound, 0}] = packed(liar, flagged);
  sites.at(away).committed[{Table::kResident, raw(liar)}] = packed(kOne, std::uint64_t{5});
  expect_held_flag_after_two_takeovers();
}

TEST_F(Upgrade, AParkedDossierKeepsItsFlag) {
  store_home(kNoRegion, flagged);
  expect_held_flag_after_two_takeovers();
}

TEST_F(Upgrade, ADossierOnItsWayKeepsItsFlag) {
  store_home(region_of(away), {});
  State& sender = sites.at(home).committed;
  sender[{Table::kOutbox, raw(region_of(away)), 3}] = packed(kOne, liar, std::uint64_t{5}, false, flagged);
  sender[{Table::kChannel, raw(region_of(away))}] = packed(kOne, std::uint64_t{3}, std::uint64_t{0});
  sites.at(away).committed[{Table::kChannel, raw(region_of(home))}] =
      packed(kOne, std::uint64_t{0}, std::uint64_t{2});
  expect_held_flag_after_two_takeovers();
}

TEST_F(Upgrade, AValueThatCannotBeReadStopsTheMigration) {
  sites[0].committed[{Table::kHome, raw(liar)}] = {kOne, 0};
  EXPECT_THROW(convert(), Error);
}

}  // namespace
}  // namespace harborline::region
