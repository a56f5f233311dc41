#include "cluster/registry.h"

#include <fstream>

#include "tests/cluster/sample.h"

namespace harborline::cluster {
namespace {

class RegistryTest : public testing::Test {
 protected:
  ScratchFolder scratch;
  Directory directory{scratch.path()};
};

TEST_F(RegistryTest, KeepsAVehiclesFirstGroup) {
  Registry(directory).enrol({"bus-1", "transit"});
  EXPECT_EQ(Registry(directory).enrol({"bus-1", "taxis"}).group, "transit");
}

TEST_F(RegistryTest, GivesAGroupOneSpellingWhateverItsLetterCase) {
  Registry(directory).enrol({"bus-1", "S\u00FCd", "Acme"});
  EXPECT_EQ(Registry(directory).enrol({"bus-2", "SU\u0308D", "ACME"}),
            (Enrolment{"bus-2", "S\u00FCd", "Acme"}));
}

TEST_F(RegistryTest, NorDoSpacesOrWideLettersMakeAnotherGroup) {
  Registry registry(directory);
  registry.enrol({"bus-1", "City Transit"});
  for (const char* spelling : {" city  transit ", "City\u00A0Transit", "\uFF23ity Transit"})
    EXPECT_EQ(registry.enrol({spelling, spelling}).group, "City Transit");
  registry.enrol({"cab-1", " "});
  EXPECT_EQ(registry.enrol({"cab-2"}).group, "");
}

TEST_F(RegistryTest, BelievesTheClusterFileBeforeItsOwn) {
  Registry registry(directory);
  registry.enrol({"bus-1", "old"});
  registry.enrol({"bus-2", "NEW"});
  Cluster cluster;
  cluster.vehicles[vehicle_id("bus-1")] = {.name = "bus-1", .group = "new", .key_number = 9};
  registry.adopt(cluster);
  EXPECT_EQ(registry.find(vehicle_id("bus-1")), cluster.vehicles.at(vehicle_id("bus-1")));
  EXPECT_EQ(registry.find(vehicle_id("bus-2")), (Enrolment{"bus-2", "new"}));
}

TEST_F(RegistryTest, SeesWhatAnotherEnrolsLater) {
  Registry reader(directory);
  EXPECT_EQ(reader.name_of(VehicleId{0xAB}), "00000000000000ab");
  Registry(directory).enrol({"Straßenbahn \"7\"\n"});
  EXPECT_EQ(reader.name_of(vehicle_id("Straßenbahn \"7\"\n")), "Straßenbahn \"7\"\n");
}

TEST_F(RegistryTest, LosesOnlyALineThatACrashCutShort) {
  Registry(directory).enrol({"before"});
  std::ofstream(directory.registry_path(), std::ios::app) << R"({"format":1,"name":"cut)";
  Registry(directory).enrol({"after"});
  Registry registry(directory);
  EXPECT_TRUE(registry.find(vehicle_id("before")));
  EXPECT_TRUE(registry.find(vehicle_id("after")));
}

TEST(Issuer, ChangesTheKeyAndKeepsTheIdentityOnRekeying) {
  const auto cluster = file_of(sample_cluster(20)).cluster;
  const Issuer issuer(sample_authority(), cluster);
  const wire::Credentials first = issuer.credentials_of({.name = "bus-1"});
  const wire::Credentials second = issuer.credentials_of({.name = "bus-1", .key_number = 1});
  EXPECT_TRUE(wire::verify(cluster->authority, second.certificate));
  EXPECT_EQ(first.certificate.identity.vehicle, second.certificate.identity.vehicle);
  EXPECT_NE(first.certificate.key, second.certificate.key);
  EXPECT_NE(Issuer(wire::SigningKey({8}), cluster).key_of({.name = "bus-1"}).bytes, first.key.bytes);
}

}  // namespace
}  // namespace harborline::cluster
