// Who may speak for whom, from a gateway's key to a node's responder.
#include <gtest/gtest.h>

#include "client/sealer.h"
#include "cluster/revocations.h"
#include "roster/gateway_key.h"
#include "tests/wire/samples.h"
#include "wire/report_codec.h"

namespace harborline::roster {
namespace {

class Speaking : public testing::Test {
 protected:
  GatewayKey add_gateway(const std::string& name, const std::vector<std::string>& vehicles) {
    const wire::SecretKey secret = samples::key(100 + cluster_.gateways.size());
    cluster::Gateway& gateway = cluster_.gateways[secret.public_key()] = {name};
    for (const std::string& vehicle : vehicles) {
      gateway.vehicles.insert(vehicle_id(vehicle));
      cluster_.vehicles[vehicle_id(vehicle)] = {.name = vehicle, .thinned = true};
    }
    return {name,
            secret,
            secret.public_key(),
            wire::certify_gateway(samples::authority(), secret.public_key()),
            samples::authority().public_key(),
            {samples::contact(0)}};
  }
  client::Sealer start(const wire::Credentials& credentials) {
    return {credentials.key, credentials.certificate, std::ref(random_)};
  }
  Bytes request(client::Sealer& sender, std::uint32_t sequence = 0) {
    Bytes message;
    Writer writer(message);
    wire::Request{.sequence = sequence}.head_fields(writer);
    wire::write_report(report_, message);
    if (sender.certificate().withdrawal == wire::kNamesSigners) wire::append_signers(signers_, message);
    Bytes sealed;
    sender.seal(samples::contact(0), {}, message, sealed);
    return sealed;
  }
  std::string_view outcome(const Bytes& datagram) {
    const auto opened = node_.open(datagram, {}, now_);
    if (const auto* refusal = std::get_if<Refusal>(&opened)) return name_of(*refusal);
    last_ = *std::get<const wire::Request*>(opened);
    return cluster_.withdrawals.allow(last_) ? "accepted" : "withdrawn";
  }
  std::string_view outcome(const wire::Credentials& credentials) {
    client::Sealer sender = start(credentials);
    return outcome(request(sender));
  }

  std::mt19937_64 random_{1};
  Instant now_{1h};
  cluster::Cluster cluster_;
  const VehicleId bus_ = vehicle_id("bus");
  const GatewayKey depot_ = add_gateway("depot", {"bus", "tram"});
  const GatewayKey city_ = add_gateway("city", {"bus", "cab"});
  wire::Responder node_{NodeId{}, samples::key(0), samples::authority().public_key(),
                        [this](const wire::Certificate& given) { return cluster_.holder_of(given); },
                        std::ref(random_)};
  Report report_ = samples::report(1);
  std::optional<wire::Signers> signers_;
  wire::Request last_;
};

TEST_F(Speaking, AKeySpeaksForItsOwnVehiclesAlone) {
  EXPECT_EQ(outcome(depot_.credentials_of(vehicle_id("tram"))), "accepted");
  EXPECT_EQ(outcome(city_.credentials_of(vehicle_id("tram"))), "revoked");
  EXPECT_EQ(outcome(city_.credentials_of(vehicle_id("never enrolled"))), "revoked");
}

TEST_F(Speaking, WhoAVehicleIsComesFromItsEnrolmentAndNotFromItsGateway) {
  wire::Credentials boastful = city_.credentials_of(bus_);
  boastful.certificate.identity.group = GroupId{5};
  boastful.certificate.identity.profile.max_sigma_m = 9;
  ASSERT_EQ(outcome(boastful), "accepted");
  EXPECT_EQ(last_.sender.group, group_id("", "bus"));
  EXPECT_EQ(last_.sender.profile, SensorProfile{});
  EXPECT_TRUE(last_.sender.thinned && last_.sender.carried);
}

TEST_F(Speaking, BindingsFromBeforeAWithdrawalSpeakForEveryVehicleButThatOne) {
  const auto outcome_with = [&](std::uint64_t withdrawal) {
    wire::Credentials credentials = depot_.credentials_of(bus_);
    credentials.certificate.withdrawal = withdrawal;
    return outcome(credentials);
  };
  EXPECT_EQ(outcome_with(7), "accepted");
  EXPECT_EQ(outcome_with(6), "accepted");
  cluster::Cluster later = cluster_;
  later.withdrawals.floors[bus_].number = 7;
  EXPECT_FALSE(cluster::has_revocations_of(cluster_, later));
  cluster::take_revocations(cluster_, later);
  node_.revocations_changed();
  EXPECT_EQ(outcome_with(6), "revoked");
  EXPECT_EQ(outcome_with(7), "accepted");
  EXPECT_EQ(outcome_with(6), "revoked");
  EXPECT_EQ(outcome(depot_.credentials_of(vehicle_id("tram"))), "accepted");
  EXPECT_EQ(outcome(samples::credentials("bus")), "accepted");
}

TEST_F(Speaking, EachReportOfOneSessionIsHeldAgainstThePseudonymsThatItNames) {
  constexpr wire::PseudonymHash kStolen{1};
  constexpr wire::PseudonymHash kOther{2};
  wire::Credentials credentials = depot_.credentials_of(bus_);
  credentials.certificate.withdrawal = wire::kNamesSigners;
  client::Sealer session = start(credentials);
  std::uint32_t sequence = 0;
  const auto outcome_with = [&](const std::optional<wire::Signers>& signers) {
    signers_ = signers;
    return outcome(request(session, ++sequence));
  };
  EXPECT_EQ(outcome_with(wire::Signers{7, kStolen}), "accepted");
  cluster_.withdrawals.end(kStolen, cluster::Withdrawals::kAtOnce);
  cluster_.withdrawals.floors[bus_] = {7, true};
  node_.revocations_changed();
  EXPECT_EQ(outcome_with(wire::Signers{7, kStolen}), "withdrawn");
  EXPECT_EQ(outcome_with(wire::Signers{7, kOther, kStolen}), "withdrawn");
  EXPECT_EQ(outcome_with(wire::Signers{6, kOther}), "withdrawn");
  EXPECT_EQ(outcome_with(wire::Signers{7, kOther}), "accepted");
  EXPECT_EQ(outcome_with(std::nullopt), "accepted");
  EXPECT_EQ(last_.report.objects.size(), 1U);
  credentials.certificate.withdrawal = 7;
  EXPECT_EQ(outcome(credentials), "revoked");
}

TEST_F(Speaking, OnlyAGatewayMayPleadALoss) {
  report_.follows_loss = true;
  ASSERT_EQ(outcome(samples::credentials("bus")), "accepted");
  EXPECT_FALSE(last_.report.follows_loss);
  for (const bool pleads : {true, false}) {
    report_.follows_loss = pleads;
    ASSERT_EQ(outcome(city_.credentials_of(bus_)), "accepted");
    EXPECT_EQ(last_.report.follows_loss, pleads);
  }
}

TEST_F(Speaking, ACopiedCertificateIsWorthNothingWithoutItsKey) {
  wire::Credentials copied = city_.credentials_of(unbound_id(1));
  copied.key = samples::key(66);
  EXPECT_EQ(outcome(copied), "unauthenticated");
  EXPECT_EQ(node_.known_senders(), 0);
}

TEST_F(Speaking, NeitherKindOfCertificatePassesForTheOther) {
  wire::Credentials vehicles = samples::credentials("bus");
  vehicles.certificate.is_gateways = true;
  wire::Credentials gateways = city_.credentials_of(bus_);
  EXPECT_TRUE(wire::verify(city_.authority, gateways.certificate));
  gateways.certificate.is_gateways = false;
  EXPECT_EQ(outcome(vehicles), "revoked");
  EXPECT_EQ(outcome(gateways), "revoked");
}

TEST_F(Speaking, EachWayThatAVehicleComesGetsItsOwnAnswer) {
  std::array senders{start(depot_.credentials_of(bus_)), start(city_.credentials_of(bus_)),
                     start(city_.credentials_of(bus_)), start(samples::credentials("bus"))};
  for (std::uint32_t round = 0; round < 20; ++round, now_ += 100ms) {
    for (std::uint32_t way = 0; way < senders.size(); ++way)
      ASSERT_EQ(outcome(request(senders[way], way * 1000 + round)), "accepted");
    for (std::uint32_t way = 0; way < senders.size(); ++way) {
      Bytes answer;
      node_.seal(bus_, {way * 1000 + round}, answer);
      EXPECT_TRUE(senders[way].open(answer));
    }
  }
  EXPECT_EQ(node_.certificates_checked(), 3);
}

TEST_F(Speaking, RevokingTheKeyOrTheVehicleEndsWhatIsUnderWay) {
  std::array senders{start(depot_.credentials_of(bus_)), start(depot_.credentials_of(listener_id(1))),
                     start(city_.credentials_of(vehicle_id("cab")))};
  for (client::Sealer& sender : senders) ASSERT_EQ(outcome(request(sender)), "accepted");
  cluster_.gateways[depot_.key].is_revoked = true;
  cluster_.sole_keys = {{vehicle_id("cab"), std::nullopt}, {bus_, wire::PublicKey{1}}};
  node_.revocations_changed();
  for (client::Sealer& sender : senders) EXPECT_EQ(outcome(request(sender)), "revoked");
  EXPECT_EQ(outcome(city_.credentials_of(bus_)), "accepted");
}

TEST_F(Speaking, ARivalFileBringsBackNoGatewayNorAnyVehicleThatOneLost) {
  cluster::Cluster lost = cluster_;
  lost.gateways[depot_.key].is_revoked = true;
  lost.history = {{.kind = cluster::kGatewayRevoked, .subject = "depot"},
                  {.kind = cluster::kGatewayNarrowed, .subject = "city", .detail = "cab"}};
  ASSERT_FALSE(cluster::has_revocations_of(cluster_, lost));
  cluster::take_revocations(cluster_, lost);
  EXPECT_EQ(outcome(depot_.credentials_of(bus_)), "revoked");
  EXPECT_EQ(outcome(city_.credentials_of(vehicle_id("cab"))), "revoked");
  EXPECT_EQ(outcome(city_.credentials_of(bus_)), "accepted");
}

TEST_F(Speaking, AFloodOfStrangersShutsOutNoVehicleNorListenerAndIsSoonForgotten) {
  int accepted = 0;
  for (int number = 0; number < 5000; ++number)
    accepted += outcome(city_.credentials_of(unbound_id(number))) == "accepted";
  EXPECT_EQ(accepted, 4000);
  EXPECT_EQ(node_.certificates_checked(), 1);
  EXPECT_EQ(outcome(city_.credentials_of(bus_)), "accepted");
  EXPECT_EQ(outcome(city_.credentials_of(listener_id(1))), "accepted");
  EXPECT_EQ(outcome(depot_.credentials_of(unbound_id(1))), "accepted");
  node_.sweep(now_ + 10s);
  EXPECT_EQ(node_.known_senders(), 2);
}

}  // namespace
}  // namespace harborline::roster
