#include "cluster/cluster_codec.h"
#include "cluster/revocations.h"
#include "tests/cluster/sample.h"

namespace harborline::cluster {
namespace {

constexpr int kBuses = 5000;

std::string bus(int number) { return fmt::format("bus-{}", number); }

Cluster with_buses() {
  Cluster cluster = sample_cluster(3);
  for (int number = 0; number < kBuses; ++number) {
    cluster.vehicles[vehicle_id(bus(number))] = {bus(number), "transit"};
    cluster.history.push_back({++cluster.version, WallTime{number * 1ms}, "maria",
                               number % 1000 == 500 ? kRekey : kEnrolled, bus(number),
                               R"(group "transit", make "", vehicle)"});
  }
  return cluster;
}

TEST(ManyEnrolments, AreNotHeldDecodedAndTakeFewBytes) {
  const ClusterFile file = file_of(with_buses());
  EXPECT_TRUE(file.cluster->vehicles.changed().empty());
  EXPECT_LT(file.cluster->history.size(), kBuses / 4);
  EXPECT_LT(file.bytes->size() - file_of(sample_cluster(3)).bytes->size(), 70 * kBuses);
}

TEST(ManyEnrolments, OutlastPublicationsThatChangeAddAndRemoveSome) {
  Cluster expected = with_buses();
  ClusterFile file = file_of(expected);
  for (int round = 0; round < 20; ++round) {
    Cluster draft = *file.cluster;
    for (Cluster* cluster : {&expected, &draft}) {
      cluster->vehicles[vehicle_id(bus(round))].profile.min_range_m = static_cast<float>(round);
      cluster->vehicles[vehicle_id(bus(kBuses + round))] = {bus(kBuses + round)};
      cluster->vehicles.erase(vehicle_id(bus(100 + round / 2)));
    }
    file = open_cluster(sign_cluster(draft, sample_authority()), draft.authority, file.cluster.get());
  }
  EXPECT_EQ(file.cluster->vehicles.size(), kBuses + 10);
  EXPECT_TRUE(file.cluster->vehicles == expected.vehicles);
  EXPECT_EQ(file.cluster->longest_range_m(), 19);
  EXPECT_TRUE(whole_history(*file.cluster) == expected.history);
}

TEST(ManyEnrolments, LoseAnErasedNameEvenIfItsActIsPacked) {
  Cluster draft = *file_of(with_buses()).cluster;
  draft.history.push_back(
      {.version = ++draft.version, .kind = kVehicleErased, .nameless = vehicle_id(bus(7))});
  forget_erased(draft);
  const std::vector<Act> acts = whole_history(*file_of(draft).cluster);
  EXPECT_EQ(acts.size(), kBuses + 1);
  EXPECT_EQ(std::ranges::count(acts, bus(7), &Act::subject), 0);
  EXPECT_EQ(acts[7].nameless, vehicle_id(bus(7)));
}

}  // namespace
}  // namespace harborline::cluster
