#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "admin/enrolment.h"
#include "admin/erasure.h"
#include "admin/membership.h"
#include "admin/operators.h"
#include "binding/bind.h"
#include "binding/gateways.h"
#include "cluster/revocations.h"
#include "schema/message.h"
#include "tests/backup/site.h"
#include "wire/key_file.h"

namespace harborline::backup {
namespace {

using admin::Publication;
using admin::Risk;

constexpr std::string_view kName = "the-mayors-car";

class Restoring : public testing::Test, protected Site {
 protected:
  Restoring() : Site(admin::local_nodes(5, std::nullopt)) {
    admin::enrol(directory(), {{.name = car}, {.name = "bus"}}, path("keys"));
  }

  void give_depot(const std::string& vehicle) const {
    binding::add_gateway(
        directory(), {.name = "depot", .senders = {{.application = {.name = vehicle}}}, .independent = true},
        path("keys"));
  }
  bool is_named() const { return has_text(file(), kName); }
  // Gives the last file of the old cluster.
  cluster::ClusterFile lose_all() const {
    cluster::ClusterFile last = file();
    keep_only_the_authority();
    return last;
  }

  std::string car{kName};
};

TEST_F(Restoring, RevokingAnErasedVehiclePutsNoNameBack) {
  publish([&](Publication& next) { erase_name(next, car, Risk::kRefuse); });
  publish([&](Publication& next) { revoke_vehicle(next, car, Risk::kAccept); });
  EXPECT_FALSE(is_named());
}

TEST_F(Restoring, AnEarlierRekeyingBringsNoErasedNameBack) {
  const Backup backup = back_up();
  admin::rekey(directory(), {{.name = car}}, path("keys"));
  const cluster::ClusterFile old = lose_all();
  restore(backup, {.erased = {car}});
  directory().keep(old);
  EXPECT_FALSE(is_named());
  EXPECT_EQ(erased_in(*file().cluster), std::set{vehicle_id(car)});
}

TEST_F(Restoring, AnOldFileUndoesNoLaterRoleNorGatewaysList) {
  admin::add_operator(directory(), "omar", cluster::Role::kReviewer, cluster::Directory(path("omar")));
  give_depot(car);
  const Backup backup = back_up();
  publish([](Publication& next) { set_role(next, "omar", cluster::Role::kViewer); });
  give_depot("bus");
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  publish([](Publication& next) { set_role(next, "omar", cluster::Role::kAdministrator); });
  give_depot(car);
  directory().keep(old);
  const auto cluster = file().cluster;
  EXPECT_EQ(cluster->operator_with(cluster->key_of_operator("omar"))->role, cluster::Role::kAdministrator);
  EXPECT_EQ(cluster->gateways.begin()->second.vehicles, std::set{vehicle_id(car)});
}

TEST_F(Restoring, ARepeatTakesTheSettingsAndNodesOfALaterFile) {
  const Backup backup = back_up();
  publish([](Publication& next) {
    for (const char* node : {"n3", "n4"}) replace_node(next, node, "", "", Risk::kAccept);
    add_node(next, "n5", "", "");
    next.draft().hold_all_flags = true;
  });
  const cluster::ClusterFile later = file();
  for (const bool in_new_directory : {false, true}) {
    lose_all();
    std::filesystem::remove(path("restored"));
    restore(backup, {});
    const cluster::ClusterFile first = in_new_directory ? lose_all() : file();
    EXPECT_FALSE(restore(backup, {.given = later}).lacks_settings);
    EXPECT_TRUE(file().cluster->hold_all_flags);
    EXPECT_EQ(file().cluster->active_nodes().size(), 6U);
    EXPECT_EQ(file().cluster->incarnation, 2U);
    EXPECT_EQ(join(first, file()).edition, file().edition);
  }
}

TEST_F(Restoring, ARepeatUndoesNoChangeThatFollowedTheFirst) {
  const Backup backup = back_up();
  admin::rekey(directory(), {{.name = car}}, path("keys"));
  const cluster::ClusterFile later = lose_all();
  restore(backup, {});
  publish([](Publication& next) { next.draft().hold_all_flags = true; });
  EXPECT_TRUE(restore(backup, {.given = later}).lacks_settings);
  EXPECT_TRUE(file().cluster->hold_all_flags);
  EXPECT_EQ(file().cluster->sole_keys, later.cluster->sole_keys);
}

TEST_F(Restoring, ALostRekeyingBringsItsGroupAndLeavesALaterMake) {
  const Backup backup = back_up();
  cluster::Enrolment expected =
      admin::rekey(directory(), {{.name = car, .group = "council"}}, path("keys")).issued.front().enrolment;
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  expected.make = "untried";
  admin::enrol(directory(), {{.name = car, .make = expected.make}}, path("keys"));
  directory().keep(old);
  EXPECT_EQ(file().cluster->vehicles.at(vehicle_id(car)), expected);
}

TEST_F(Restoring, ALostRekeyingLeavesTheGroupThatAGatewayGaveLater) {
  const Backup backup = back_up();
  admin::rekey(directory(), {{.name = car}}, path("keys"));
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  binding::add_gateway(directory(), {.name = "depot", .senders = {{.application = {.name = car}}}},
                       path("keys"));
  directory().keep(old);
  EXPECT_EQ(file().cluster->vehicles.at(vehicle_id(car)).group, "depot");
}

TEST_F(Restoring, AnIndependentGatewaysSuccessorMakesNoGroupUnasked) {
  give_depot(car);
  publish([](Publication& next) { binding::revoke_gateway(next, "depot"); });
  EXPECT_THROW(binding::add_gateway(
                   directory(), {.name = "depot", .senders = {{.application = {.name = car}}}}, path("keys")),
               Error);
  give_depot(car);
  EXPECT_EQ(file().cluster->vehicles.at(vehicle_id(car)).group, "");
}

TEST_F(Restoring, AGroupThatIsStatedAfterAGatewayGaveItOutlastsThatGatewaysIndependence) {
  std::vector<convert::Sender> senders;
  for (const char* name : {"enrolled", "rekeyed", "listed", "blank"})
    senders.push_back({.application = {.name = name}});
  const auto add = [&](bool independent) {
    binding::add_gateway(directory(), {.name = "depot", .senders = senders, .independent = independent},
                         path("keys"));
  };
  add(false);
  admin::rekey(directory(), {{.name = "rekeyed", .group = "depot"}, {.name = "blank"}}, path("keys"));
  admin::enrol(directory(), {{.name = "enrolled", .group = "depot"}, {.name = "blank"}}, path("keys"));
  senders[2].application.group = "depot";
  add(false);
  senders[2].application.group.reset();
  add(true);
  for (const std::string name : {"enrolled", "rekeyed", "listed", "blank"})
    EXPECT_EQ(file().cluster->vehicles.at(vehicle_id(name)).group, name == "blank" ? "" : "depot") << name;
}

TEST_F(Restoring, NoOperatorsKeyIsWrittenOverAnothers) {
  const cluster::Directory home(path("omar"));
  admin::add_operator(directory(), "omar", {}, home);
  EXPECT_THROW(admin::add_operator(directory(), "maria", {}, home), Error);
  EXPECT_EQ(file().cluster->key_of_operator("omar"), home.operator_key().secret.public_key());
}

TEST_F(Restoring, AddingAnOperatorResumesIfItsFilesWereNotCopied) {
  const cluster::Directory home(path("omar"));
  make_folders(home.registry_path());
  EXPECT_ANY_THROW(admin::add_operator(directory(), "omar", {}, home));
  std::filesystem::remove(home.registry_path());
  admin::add_operator(directory(), "omar", {}, home);
  EXPECT_EQ(home.cluster_file().cluster->key_of_operator("omar"), home.operator_key().secret.public_key());
}

TEST_F(Restoring, AddingANodeResumesIfItsFolderStillWaitsAside) {
  const auto add = [](Publication& next) { add_node(next, "n5", "", ""); };
  publish(add);
  const cluster::ClusterFile listed = file();
  std::filesystem::rename(directory().node("n5").root(), directory().root() / "joining/n5");
  publish(add);
  EXPECT_EQ(file().cluster->nodes.size(), listed.cluster->nodes.size());
  EXPECT_TRUE(exists(directory().node("n5").key_path()));
  EXPECT_THROW(publish(add), Error);
}

TEST_F(Restoring, ADrainedNodeStaysDrained) {
  publish([](Publication& next) { drain_node(next, "n4"); });
  restore(back_up(), {});
  const auto cluster = file().cluster;
  EXPECT_EQ(cluster->named("n4").standing, cluster::Standing::kDrained);
  EXPECT_THAT(cluster->regions_of(cluster->named("n4").id), testing::IsEmpty());
}

TEST_F(Restoring, NoKeyIsWrittenOverOneOfAnotherKind) {
  give_depot("depot");
  EXPECT_THROW(admin::enrol(directory(), {{.name = "depot"}}, path("keys")), Error);
  EXPECT_THROW(admin::rekey(directory(), {{.name = "depot"}}, path("keys")), Error);
  EXPECT_TRUE(wire::is_key_file(path("keys/depot.key"), "gateway"));
  admin::enrol(directory(), {{.name = "operator"}}, path("keys"));
  EXPECT_THROW(admin::add_operator(directory(), "omar", {}, cluster::Directory(path("keys"))), Error);
}

}  // namespace
}  // namespace harborline::backup
