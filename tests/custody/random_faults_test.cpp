#include <gtest/gtest.h>

#include <random>

#include "tests/custody/regions.h"

namespace harborline::custody {
namespace {

constexpr int kRegions = 4;
constexpr std::uint64_t kVehicles = 5;

// Every copy of the vehicle's dossier in committed state: held, parked, or sent and not yet accepted.
std::vector<Bytes> committed_copies(Regions& city, VehicleId vehicle) {
  std::vector<Bytes> copies;
  for (int region = 0; region < kRegions; ++region) {
    for (const auto& [key, value] : city[region].state) {
      if (key.table == Table::kRound && key.id == raw(vehicle)) copies.push_back(value);
      if ((key.table == Table::kHome || key.table == Table::kParked) && key.id == raw(vehicle)) {
        const pb::Home record = schema::parse<pb::Home>(value).value();
        if (!record.has_holder()) copies.emplace_back(record.dossier().begin(), record.dossier().end());
      }
      if (key.table != Table::kOutbox) continue;
      const State& receiver = city[static_cast<int>(key.id)].state;
      const auto channel = receiver.find({Table::kChannel, static_cast<std::uint64_t>(region)});
      const Sequence accepted =
          channel == receiver.end() ? 0 : schema::parse<pb::Sequences>(channel->second).value().accepted();
      const pb::Parcel parcel = schema::parse<pb::Parcel>(value).value();
      if (parcel.vehicle() == raw(vehicle) && key.part > accepted)
        copies.emplace_back(parcel.dossier().begin(), parcel.dossier().end());
    }
  }
  return copies;
}

void random_step(Regions& city, std::mt19937_64& random) {
  const int region = static_cast<int>(random() % kRegions);
  const VehicleId vehicle{random() % kVehicles};
  const bool held = city[region].held.contains(vehicle);
  const auto draw = random() % 100;
  if (draw < 30 && !city.post.empty()) {
    const auto chosen = city.post.begin() + static_cast<int>(random() % city.post.size());
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the original may be erased.
    const Regions::Posted posted = *chosen;
    if (random() % 4 != 0) city.post.erase(chosen);
    if (random() % 4 != 0) city.deliver(posted);
  } else if (draw < 55) {
    city[region].pending ? city.finish(region) : city.prepare(region);
  } else if (draw < 58) {
    if (random() % 2 == 0) city.store(region);
    city.take_over(region);
  } else if (draw < 62) {
    city.tick(100ms);
  } else if (!held) {
    city.wake(region, vehicle);
  } else if (draw < 70) {
    city.park(region, vehicle);
  } else {
    city[region].held[vehicle].push_back(0);  // A dossier's length counts its evidence.
    city.release(region, vehicle, static_cast<int>((region + 1 + random() % (kRegions - 1)) % kRegions));
  }
}

TEST(CustodyUnderFaults, KeepsOneCopyThatNeverGoesBackAndTheHomeFindsIt) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Regions city(kRegions);
    std::map<VehicleId, std::size_t> evidence;
    for (int step = 0; step < 1500; ++step) {
      random_step(city, random);
      for (int region = 0; region < kRegions; ++region) ASSERT_FALSE(city.custody(region).take_rollback());
      for (std::uint64_t index = 0; index < kVehicles; ++index) {
        const VehicleId vehicle{index};
        const std::vector<Bytes> copies = committed_copies(city, vehicle);
        if (copies.empty() && !evidence.contains(vehicle)) continue;
        ASSERT_EQ(copies.size(), 1);
        ASSERT_GE(copies[0].size(), evidence[vehicle]);
        evidence[vehicle] = copies[0].size();
      }
    }

    for (int region = 0; region < kRegions; ++region) city.finish(region);
    city.run_rounds(15);
    for (const auto& [vehicle, length] : evidence) {
      const int home = raw(home_of(vehicle, kRegions));
      city.wake(home, vehicle);
      const int holder = raw(city.custody(home).towards_holder(vehicle).value_or(kNoRegion));
      EXPECT_GE(city[holder].held.at(vehicle).size(), length);
    }
    city.tick(1s);
    EXPECT_TRUE(city.post.empty());
  }
}

}  // namespace
}  // namespace harborline::custody
