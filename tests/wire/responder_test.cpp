#include "wire/responder.h"

#include <gtest/gtest.h>

#include <set>

#include "client/sealer.h"
#include "tests/wire/samples.h"
#include "wire/report_codec.h"

namespace harborline::wire {
namespace {

using Datagrams = std::vector<Bytes>;
constexpr RegionId kRegion{0x0105};

Datagrams split(ByteView joined) {
  Datagrams datagrams;
  for_each_datagram(joined, [&](ByteView one) { datagrams.emplace_back(one.begin(), one.end()); });
  return datagrams;
}

class ResponderTest : public testing::Test {
 protected:
  Responder start_node(std::uint8_t node = 0) {
    return {NodeId{node},
            samples::key(node),
            samples::authority().public_key(),
            [this](const Certificate& given) {
              return given.identity.vehicle == revoked_ ? std::nullopt : std::optional(given.identity);
            },
            std::ref(random_),
            [this](const Certificate& given) { return listed_.contains(fingerprint_of(given)); }};
  }
  client::Sealer start_vehicle(const Credentials& credentials) {
    return {credentials.key, credentials.certificate, std::ref(random_)};
  }

  Datagrams request(client::Sealer& vehicle, std::size_t objects = 1,
                    std::optional<std::uint32_t> sequence = {}) {
    Request head{.sequence = sequence.value_or(++sequence_), .acknowledged = Acknowledged{}};
    Bytes message;
    Writer writer(message);
    head.head_fields(writer);
    write_report(samples::report(objects), message);
    Bytes sealed;
    vehicle.seal(node_, kRegion, message, sealed);
    return split(sealed);
  }
  Datagrams answer(const Answer& content) {
    Bytes sealed;
    responder_.seal(vehicle_.vehicle(), content, sealed);
    return split(sealed);
  }
  void get_ticket() {
    ASSERT_EQ(outcome(request(vehicle_).at(0)), "accepted");
    const auto opened = vehicle_.open(answer({sequence_}).at(0));
    vehicle_.keep_ticket(node_.node, kRegion, opened.value_or(client::Sealer::Opened{}).ticket);
  }
  Bytes forgery() {
    Credentials forged = samples::credentials("forger");
    forged.certificate.identity.vehicle = VehicleId{random_()};
    client::Sealer forger = start_vehicle(forged);
    return request(forger).at(0);
  }

  std::string_view outcome(ByteView datagram, std::uint16_t port = 1) {
    return outcome_at(responder_, datagram, port);
  }
  std::string_view outcome_at(Responder& responder, ByteView datagram, std::uint16_t port = 1) {
    const Responder::Opened opened = responder.open(datagram, {.port = port}, now_);
    if (const auto* refusal = std::get_if<Refusal>(&opened)) return name_of(*refusal);
    if (std::holds_alternative<Incomplete>(opened)) return "incomplete";
    last_ = *std::get<const Request*>(opened);
    return "accepted";
  }

  std::mt19937_64 random_{1};
  VehicleId revoked_{};
  std::set<Fingerprint> listed_;
  Instant now_{1h};
  std::uint32_t sequence_ = 0;
  const Contact node_ = samples::contact(0);
  Responder responder_ = start_node();
  client::Sealer vehicle_ = start_vehicle(samples::credentials("v1"));
  Request last_;
};

TEST_F(ResponderTest, FortyEightFullObjectsAndACertificateFitOneDatagram) {
  const Datagrams datagrams = request(vehicle_, 48);
  ASSERT_EQ(datagrams.size(), 1);
  EXPECT_EQ(outcome(datagrams[0]), "accepted");
  EXPECT_EQ(last_.sender.vehicle, vehicle_id("v1"));
  EXPECT_EQ(last_.sender.group, group_id("fleet", "v1"));
  EXPECT_EQ(last_.region, kRegion);
  EXPECT_EQ(last_.report.objects.size(), 48);
}

TEST_F(ResponderTest, TheRegionHintIsInTheClearWithAndWithoutATicket) {
  const auto hint = [&] {
    return decode<RegionId>(ByteView(request(vehicle_).at(0)).subspan(kRegionHintOffset, 2));
  };
  EXPECT_EQ(hint(), kRegion);
  get_ticket();
  EXPECT_EQ(hint(), kRegion);
}

TEST_F(ResponderTest, JoinsTwoLargestReportsWhosePiecesArriveShuffled) {
  Datagrams pieces = request(vehicle_, kMaxDetections);
  std::ranges::move(request(vehicle_, kMaxDetections), std::back_inserter(pieces));
  std::ranges::shuffle(pieces, random_);
  EXPECT_EQ(std::ranges::count_if(pieces, [&](const Bytes& piece) { return outcome(piece) == "accepted"; }),
            2);
  EXPECT_EQ(last_.report.objects.size(), kMaxDetections);
}

TEST_F(ResponderTest, ALongAnswerIsSplitIntoFullDatagramsAndJoinedInAnyOrder) {
  get_ticket();
  Bytes scene(5000);
  std::ranges::generate(scene, std::ref(random_));
  Datagrams pieces = answer({.sequence = sequence_, .scene = scene});
  ASSERT_EQ(pieces.size(), 5);
  for (const std::size_t index : {4, 1, 1, 3, 0}) EXPECT_FALSE(vehicle_.open(pieces[index]));
  EXPECT_TRUE(
      std::ranges::equal(vehicle_.open(pieces[2]).value_or(client::Sealer::Opened{}).answer.scene, scene));
}

TEST_F(ResponderTest, AnAnswerOfOver255DatagramsIsNotSent) {
  get_ticket();
  EXPECT_TRUE(answer({.sequence = sequence_, .scene = Bytes(256 * kMaxDatagramBytes)}).empty());
}

TEST_F(ResponderTest, NoChangedByteIsAccepted) {
  for (int ticketed = 0; ticketed < 2; ++ticketed) {
    const Bytes genuine = request(vehicle_).at(0);
    for (std::size_t index = 0; index < genuine.size(); ++index) {
      Bytes changed = genuine;
      changed[index] ^= 1;
      now_ += 1s;
      EXPECT_NE(outcome(changed), "accepted") << index;
    }
    EXPECT_EQ(outcome(genuine), "accepted");
    get_ticket();
  }
}

TEST_F(ResponderTest, AVehicleCannotChangeItsOwnGroup) {
  get_ticket();
  Credentials altered = samples::credentials("v1");
  altered.certificate.identity.group = group_id("another", "v1");
  client::Sealer liar = start_vehicle(altered);
  Responder stranger = start_node();
  EXPECT_EQ(outcome_at(stranger, request(liar).at(0)), "unauthenticated");
  outcome(request(liar).at(0));
  EXPECT_EQ(last_.sender.group, group_id("fleet", "v1"));
}

TEST_F(ResponderTest, ACertificateWithoutItsKeyIsRefusedAndLeavesNoTrace) {
  Credentials stolen = samples::credentials("v1");
  stolen.key = samples::key(77);
  client::Sealer thief = start_vehicle(stolen);
  EXPECT_EQ(outcome(request(thief).at(0)), "unauthenticated");
  EXPECT_EQ(responder_.known_senders(), 0);
  EXPECT_TRUE(answer({}).empty());
}

TEST_F(ResponderTest, ADatagramForOneNodeIsRefusedByAnother) {
  Responder other = start_node(1);
  EXPECT_EQ(outcome_at(other, request(vehicle_).at(0)), "unauthenticated");
}

TEST_F(ResponderTest, ReplaysAreRefusedHoweverOldAndReorderingIsNot) {
  Datagrams sent;
  while (sent.size() < 100) sent.push_back(request(vehicle_).at(0));
  for (std::size_t index = 0; index < sent.size(); ++index, now_ += 100ms)
    EXPECT_EQ(outcome(sent[index ^ 3]), "accepted");
  for (const Bytes& datagram : sent) EXPECT_EQ(outcome(datagram), "repeated");
}

TEST_F(ResponderTest, ANodeThatHasForgottenARunRefusesItsTicketedReplays) {
  get_ticket();
  const Bytes recorded = request(vehicle_).at(0);
  Responder restarted = start_node();
  vehicle_.drop_ticket(node_.node);
  EXPECT_EQ(outcome_at(restarted, request(vehicle_).at(0)), "accepted");
  EXPECT_EQ(outcome_at(restarted, recorded), "unauthenticated");
}

TEST_F(ResponderTest, ARestartedClientIsServedAtOnceAndItsOldRunStaysSpent) {
  const Bytes recorded = request(vehicle_).at(0);
  outcome(recorded);
  client::Sealer restarted = start_vehicle(samples::credentials("v1"));
  EXPECT_EQ(outcome(request(restarted, 1, 900'000).at(0)), "accepted");
  EXPECT_EQ(outcome(recorded), "repeated");
  EXPECT_TRUE(restarted.open(answer({900'000}).at(0)));
  EXPECT_FALSE(restarted.open(answer({sequence_}).at(0)));
}

TEST_F(ResponderTest, ReplayedOpeningsOfOldRunsDoNotDisplaceTheLiveOne) {
  get_ticket();
  outcome(request(vehicle_).at(0));
  for (std::uint32_t run = 1; run < 30; ++run, now_ += 50ms) {
    client::Sealer old = start_vehicle(samples::credentials("v1"));
    outcome(request(old, 1, run << 20).at(0));
  }
  EXPECT_EQ(outcome(request(vehicle_).at(0)), "accepted");
  EXPECT_TRUE(vehicle_.open(answer({sequence_}).at(0)));
}

TEST_F(ResponderTest, RevocationShutsOutAKnownSender) {
  get_ticket();
  revoked_ = vehicle_.vehicle();
  responder_.revocations_changed();
  EXPECT_EQ(outcome(request(vehicle_).at(0)), "unauthenticated");
  vehicle_.drop_ticket(node_.node);
  EXPECT_EQ(outcome(request(vehicle_).at(0)), "revoked");
  EXPECT_TRUE(answer({sequence_}).empty());
}

TEST_F(ResponderTest, ANewKeyKeepsTheIdentity) {
  get_ticket();
  client::Sealer rekeyed =
      start_vehicle(make_credentials(samples::authority(), last_.sender, samples::key(50), {}));
  EXPECT_EQ(outcome(request(rekeyed).at(0)), "accepted");
  EXPECT_EQ(last_.sender.vehicle, vehicle_id("v1"));
  EXPECT_EQ(outcome(request(vehicle_).at(0)), "unauthenticated");
}

TEST_F(ResponderTest, TheLargestReportsPassAtFiftyASecond) {
  for (int count = 0; count < 500; ++count, now_ += 20ms) {
    std::string_view last;
    for (const Bytes& piece : request(vehicle_, kMaxDetections)) last = outcome(piece);
    ASSERT_EQ(last, "accepted") << count;
  }
}

TEST_F(ResponderTest, AFlooderIsCutToItsRateAndOthersAreNot) {
  client::Sealer honest = start_vehicle(samples::credentials("v2"));
  int accepted = 0;
  for (int count = 0; count < 2000; ++count, now_ += 500us) {
    accepted += outcome(request(vehicle_).at(0)) == "accepted" ? 1 : 0;
    if (count % 200 == 0) {
      EXPECT_EQ(outcome(request(honest).at(0)), "accepted");
    }
  }
  EXPECT_LE(accepted, 101);
  EXPECT_EQ(responder_.certificates_checked(), 2);
  now_ += 100ms;
  EXPECT_EQ(outcome(request(vehicle_).at(0)), "accepted");
}

TEST_F(ResponderTest, ForgeriesFromOneAddressCostFewChecksAndDoNotKeepANewcomerOut) {
  const Bytes forged = forgery();
  for (int count = 0; count < 2000; ++count, now_ += 500us)
    EXPECT_EQ(outcome(forged, 666), "unauthenticated");
  EXPECT_LE(responder_.certificates_checked(), 10);
  EXPECT_EQ(outcome(request(vehicle_).at(0)), "accepted");
}

TEST_F(ResponderTest, ForgeriesFromManyAddressesCostBoundedChecksAndKnownVehiclesGoOn) {
  get_ticket();
  vehicle_.drop_ticket(node_.node);
  const Bytes forged = forgery();
  for (std::uint16_t port = 0; port < 5000; ++port, now_ += 10us) outcome(forged, port);
  EXPECT_LE(responder_.certificates_checked(), 102);
  EXPECT_EQ(outcome(request(vehicle_).at(0)), "accepted");
}

TEST_F(ResponderTest, ForgeriesFromManyPortsOfOneAddressKeepNoNewcomerOut) {
  const Bytes forged = forgery();
  int newcomers = 0;
  const auto flood = [&](Duration span, std::uint16_t ports, const Endpoint& honest) {
    for (int count = 0; count < span / 200us; ++count, now_ += 200us) {
      outcome(forged, 1000 + count % ports);
      if (honest.port == 0 || count % 250 != 0) continue;
      client::Sealer newcomer = start_vehicle(samples::credentials(std::to_string(++newcomers)));
      EXPECT_TRUE(
          std::holds_alternative<const Request*>(responder_.open(request(newcomer).at(0), honest, now_)));
    }
  };
  const Endpoint elsewhere{{0xFD, 1}, 1};
  flood(4s, 500, elsewhere);
  flood(1s, 500, {.port = 1});  // Behind the forger's own NAT.
  flood(1s, 60'000, elsewhere);
  EXPECT_LT(responder_.certificates_checked() - newcomers, 6 * 500);
}

TEST_F(ResponderTest, NoFloodFromItsOwnAddressDelaysAListedNewcomer) {
  const Bytes forged = forgery();
  std::uint16_t port = 1000;
  for (int newcomers = 0; newcomers < 50; ++newcomers) {
    const Credentials issued = samples::credentials(std::to_string(newcomers));
    listed_.insert(fingerprint_of(issued.certificate));
    client::Sealer copier = start_vehicle({samples::key(99), issued.certificate});
    const Bytes copied = request(copier).at(0);
    for (int count = 0; count < 100; ++count, now_ += 200us)
      EXPECT_EQ(outcome(count % 2 == 0 ? forged : copied, ++port), "unauthenticated");
    client::Sealer newcomer = start_vehicle(issued);
    EXPECT_EQ(outcome(request(newcomer).at(0), ++port), "accepted");
  }
  EXPECT_LE(responder_.certificates_checked(), 50 + 220);
}

TEST_F(ResponderTest, ListingAdmitsNoAlteredOrRevokedCertificate) {
  Credentials issued = samples::credentials("v1");
  listed_.insert(fingerprint_of(issued.certificate));
  issued.certificate.identity.thinned = true;
  client::Sealer altered = start_vehicle(issued);
  EXPECT_EQ(outcome(request(altered).at(0)), "unauthenticated");
  revoked_ = vehicle_.vehicle();
  EXPECT_EQ(outcome(request(vehicle_).at(0)), "revoked");
}

TEST_F(ResponderTest, ForgeriesFromEverNewAddressesCostBoundedChecks) {
  const Bytes forged = forgery();
  for (std::uint16_t count = 0; count < 10'000; ++count, now_ += 100us)
    responder_.open(
        forged, {{0xFD, static_cast<std::uint8_t>(count), static_cast<std::uint8_t>(count >> 8)}, 1}, now_);
  EXPECT_LE(responder_.certificates_checked(), 1050);
}

TEST_F(ResponderTest, TheSensorsFieldsAreCertified) {
  const Identity identity{vehicle_id("pole"), GroupId{1}, {}, make_id("acme"), Station::kRoadside, true};
  const Credentials issued = make_credentials(samples::authority(), identity, samples::key(50), {});
  for (const auto& alter :
       std::initializer_list<void (*)(Identity&)>{[](Identity& each) { each.make = kDefaultMake; },
                                                  [](Identity& each) { each.station = Station::kVehicle; },
                                                  [](Identity& each) { each.thinned = false; },
                                                  [](Identity& each) {
                                                    each = {each.vehicle, each.group};
                                                  }}) {
    Credentials altered = issued;
    alter(altered.certificate.identity);
    client::Sealer liar = start_vehicle(altered);
    EXPECT_EQ(outcome(request(liar).at(0)), "unauthenticated");
  }
  client::Sealer pole = start_vehicle(decode<Credentials>(encode(issued)).value_or(Credentials{}));
  EXPECT_EQ(outcome(request(pole).at(0)), "accepted");
  EXPECT_EQ(encode(last_.sender), encode(identity));
}

TEST_F(ResponderTest, AnIntroductionAsksForNoAnswerAndPaysForTheCheckAhead) {
  Bytes introduction;
  vehicle_.seal(node_, kRegion, {}, introduction);
  EXPECT_EQ(outcome(introduction), "incomplete");
  EXPECT_EQ(outcome(request(vehicle_).at(0)), "accepted");
  EXPECT_EQ(responder_.certificates_checked(), 1);
}

TEST_F(ResponderTest, NoiseOfAnyLengthIsRefused) {
  for (std::size_t size = 0; size < kMaxDatagramBytes + 10; ++size) {
    Bytes noise(size);
    std::ranges::generate(noise, std::ref(random_));
    if (size > 0) noise[0] = CertifiedHeader::kType + size % 3;
    EXPECT_TRUE(std::holds_alternative<Refusal>(responder_.open(noise, {}, now_)));
  }
}

TEST_F(ResponderTest, IdleSendersAreForgotten) {
  get_ticket();
  responder_.sweep(now_ + 1min);
  EXPECT_EQ(responder_.known_senders(), 1);
  responder_.sweep(now_ + 10min);
  EXPECT_EQ(responder_.known_senders(), 0);
}

}  // namespace
}  // namespace harborline::wire
