#include "gateway/shard.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "geonet/signer.h"
#include "tests/v2x/samples.h"
#include "tests/wire/samples.h"

namespace harborline::gateway {
namespace {

class AShard : public testing::Test, Outlet {
 protected:
  void send(const Endpoint&, ByteView) override { ++datagrams_; }
  Outlet& outlet() { return *this; }
  std::uint64_t random() override { return random_(); }
  void locate(std::size_t, SegmentId, Instant) override {}

  Bytes message(Duration lead = {}, std::uint32_t station = 1) const {
    Report report = v2x::samples::report_with(3);
    report.measured = now_.wall + lead;
    return v2x::messages_of(report, {}, station).front();
  }
  Bytes message_without_sensors() const {
    v2x::cpm::Message bare = v2x::cpm::decode(message(), v2x::cpm::Dictionary::kCdd241);
    bare.payload.containers.erase(bare.payload.containers.begin() + 1);
    return v2x::cpm::encode(bare, v2x::cpm::Dictionary::kCdd241);
  }
  Fate take(const Bytes& bytes, const std::string& topic = "a") {
    return shard_.take(sorter_.sort(bytes, topic, now_), now_);
  }
  void pass(Duration time) { shard_.tick(now_ = {now_.mono + time, now_.wall + time}); }

  std::mt19937_64 random_;
  int datagrams_ = 0;
  Now now_{Instant{1h}, v2x::samples::kNoon};
  const roster::GatewayKey key_{
      .secret = samples::key(9),
      .key = samples::key(9).public_key(),
      .seeds = {samples::contact(0)},
      .members = {{"a", {}, true, {"a"}}, {"b", {}, true, {"b"}}, {"c", {}, true, {"c"}}}};
  Sorter sorter_{key_, false};
  Commons commons_{key_.members.size(), 5, Instant{}};
  Shard shard_{key_, {{}, {}}, commons_, *this, Instant{}};
};

TEST_F(AShard, CountsAMessageOnceHoweverItIsWrapped) {
  const Bytes bare = message();
  EXPECT_EQ(take(bare), Fate::kReported);
  EXPECT_EQ(take(bare), Fate::kRepeated);
  EXPECT_EQ(take(geonet::unsigned_packet(geonet::broadcast_of(bare, 1, {}, now_.wall))), Fate::kRepeated);
  EXPECT_EQ(datagrams_, 1);
}

TEST_F(AShard, ReportsACamAtOnceAndMergesItWhileCpmsComeWhateverItsDate) {
  const auto cam = [&](Duration lead) {
    return v2x::messages_of({.measured = now_.wall + lead, .position = {53.54, 9.98}}, {v2x::Format::kCam}, 1)
        .front();
  };
  EXPECT_EQ(take(cam(0s)), Fate::kReported);
  EXPECT_EQ(take(message()), Fate::kReported);
  pass(100ms);
  EXPECT_EQ(take(cam(0s)), Fate::kMerged);
  EXPECT_EQ(take(cam(5s)), Fate::kMerged);
  EXPECT_EQ(take(cam(6s)), Fate::kMerged);
  EXPECT_EQ(take(message()), Fate::kReported);
  EXPECT_EQ(shard_.tally().bound_senders, 1);
  EXPECT_EQ(take(cam(0s), "other"), Fate::kReported);
  EXPECT_EQ(shard_.tally().unbound_senders, 1);
}

TEST_F(AShard, RefusesAReplayAfterItHasForgottenTheSender) {
  const Bytes first = message();
  take(first);
  pass(2min);
  EXPECT_EQ(shard_.tally().bound_senders, 0);
  EXPECT_EQ(take(first), Fate::kLate);
}

TEST_F(AShard, TakesNoDelayedMessageOfAFastClockForFresh) {
  EXPECT_EQ(take(message(2s)), Fate::kEarly);
  const Bytes delayed = message(2100ms);
  pass(2100ms);
  EXPECT_EQ(take(delayed), Fate::kEarly);
  pass(1s);
  EXPECT_EQ(take(message()), Fate::kReported);
}

TEST_F(AShard, BoundsTheUnboundAndStillTakesItsOwn) {
  for (std::uint32_t station = 0; station < 50; ++station)
    EXPECT_EQ(take(message({}, station), "other"), station < 5 ? Fate::kReported : Fate::kUnbound);
  EXPECT_EQ(take(message()), Fate::kReported);
  pass(4s);
  EXPECT_EQ(take(message({}, 50), "other"), Fate::kReported);
}

TEST_F(AShard, JoinsAStrangersSegmentsButHoldsFewerThanOfItsOwn) {
  const auto fate_of_first_list = [&](int lists, const std::string& topic) {
    pass(10s);
    Report report = v2x::samples::report_with(255);
    std::vector<Bytes> endings;
    for (int list = 0; list < lists; ++list) {
      report.measured = now_.wall + list * 100ms;
      const std::vector<Bytes> segments = v2x::messages_of(report, {}, 1);
      EXPECT_EQ(take(segments.front(), topic), Fate::kSegment);
      endings.push_back(segments.back());
    }
    return take(endings.front(), topic);
  };
  EXPECT_EQ(fate_of_first_list(3, "a"), Fate::kReported);
  EXPECT_EQ(fate_of_first_list(1, "other"), Fate::kReported);
  EXPECT_EQ(fate_of_first_list(3, "other"), Fate::kSegment);
}

TEST_F(AShard, MakesFewReportsOfAListWhosePartsArePaced) {
  const auto reports_of_a_list = [&](int parts, Duration gap) {
    Report list = v2x::samples::report_with(parts);
    list.measured = now_.wall;
    const std::uint64_t before = shard_.tally().unbound_reports;
    for (const Detection& object : std::exchange(list.objects, {})) {
      list.objects = {object};
      take(v2x::messages_of(list, {}, 1).front(), "other");
      for (Duration waited{}; waited < gap; waited += 1ms) pass(1ms);
    }
    for (int step = 0; step < 40; ++step) pass(1ms);
    return shard_.tally().unbound_reports - before;
  };
  reports_of_a_list(16, 0ms);  // It shows how many parts to expect.
  for (const Duration gap : {0ms, 4ms, 8ms}) {
    EXPECT_EQ(reports_of_a_list(16, gap), 1) << gap / 1ms;
    EXPECT_EQ(reports_of_a_list(12, gap), 1) << gap / 1ms;
  }
  EXPECT_EQ(reports_of_a_list(16, 25ms), 3) << "no part is held for long";
}

TEST_F(AShard, ExcusesALossOfItsOwnOrAStallButNotOneSendersLateness) {
  const auto excuses_after = [&](std::initializer_list<const char*> late) {
    const std::uint64_t before = shard_.tally().reports_after_loss;
    pass(700ms);
    for (const char* topic : late) EXPECT_EQ(take(message(-600ms), topic), Fate::kLate);
    for (const char* topic : {"a", "b", "c"}) take(message(), topic);
    return shard_.tally().reports_after_loss - before;
  };
  EXPECT_EQ(excuses_after({}), 0);
  EXPECT_EQ(excuses_after({"a"}), 0);
  EXPECT_EQ(excuses_after({"a", "b", "c"}), 3);
  commons_.losses.note(now_.mono);
  EXPECT_EQ(excuses_after({}), 3);
  EXPECT_EQ(excuses_after({}), 0);
}

TEST(AGatewaysTime, MovesOnlyIfTheClusterAndItsSendersAgree) {
  const Now now{Instant{1h}, v2x::samples::kNoon};
  const auto offset_with = [&](Duration senders, Duration cluster) {
    TimeBase time;
    for (const int sender : {1, 2, 3}) time.hear_sender(sender, now.wall + senders, now);
    time.hear_cluster(now.wall + cluster, now.mono, now);
    return time.offset();
  };
  EXPECT_EQ(offset_with(-5s, -5s), -5s);
  EXPECT_EQ(offset_with(-5s, 0s), 0s);
  EXPECT_EQ(offset_with(0s, -5s), 0s);
}

TEST_F(AShard, GivesANewcomerNoWeightUntilItDescribesItsSensors) {
  for (const char* topic : {"a", "b"}) EXPECT_EQ(take(message_without_sensors(), topic), Fate::kWarmingUp);
  EXPECT_EQ(datagrams_, 2) << "their objects still show";
  pass(100ms);
  EXPECT_EQ(take(message(), "a"), Fate::kReported);
  pass(1s);
  EXPECT_EQ(take(message_without_sensors(), "b"), Fate::kReported);
}

TEST_F(AShard, KeepsWhatItKnowsOfASenderThroughANewList) {
  for (const char* topic : {"a", "c"}) take(message(), topic);
  roster::GatewayKey shorter = key_;
  shorter.members.erase(shorter.members.begin());
  shard_.change_key(shorter);
  pass(100ms);
  EXPECT_EQ(shard_.take(Sorter(shorter, false).sort(message_without_sensors(), "c", now_), now_),
            Fate::kReported);
  EXPECT_EQ(shard_.tally().bound_senders, 1);
}

TEST_F(AShard, NamesAVehicleThatNoNodeAnswers) {
  for (int report = 0; report < 40; ++report, pass(100ms)) take(message());
  EXPECT_EQ(std::ranges::count(shard_.tally().complaints, "unanswered", &Complaint::check), 1);
}

TEST_F(AShard, SharesTheRoomForStrangersWithTheOthers) {
  Shard other(key_, {{}, {}}, commons_, outlet(), Instant{});
  const auto other_takes_one = [&] { return other.take(sorter_.sort(message({}, 9), "other", now_), now_); };
  for (std::uint32_t station = 0; station < 5; ++station) take(message({}, station), "other");
  EXPECT_EQ(other_takes_one(), Fate::kUnbound);
  pass(4s);
  EXPECT_EQ(other_takes_one(), Fate::kReported);
}

TEST(Channels, ATopicWithAFinalSlashBindsThoseUnderIt) {
  const std::vector<roster::Member> members{{"a", {}, true, {"in/a/"}}};
  EXPECT_EQ(roster::Channels(members).by_topic("in/a/0/1", 1), 0);
  EXPECT_FALSE(roster::Channels(members).by_topic("in/ab", 1));
}

TEST_F(AShard, OffersWhatASenderSignedOnceThatFallsSilent) {
  const geonet::Signer root = geonet::Signer::root({now_.wall - 1h});
  Shard shard(key_, {std::vector{root.certificate()}, {}}, commons_, outlet(), Instant{});
  const Bytes packet = root.pseudonym({now_.wall - 1h})
                           .signed_packet(geonet::broadcast_of(message(), 1, {}, now_.wall), now_.wall, true);
  ASSERT_EQ(shard.take(Sorter(key_, true).sort(packet, "a", now_), now_), Fate::kReported);
  const auto datagrams_by = [&](Duration time) {
    shard.tick({now_.mono + time, now_.wall + time});
    shard.tick({now_.mono + time + 20ms, now_.wall + time + 20ms});
    return datagrams_;
  };
  const int of_its_report = datagrams_by(1s);
  EXPECT_GT(datagrams_by(2s), of_its_report);
}

TEST_F(AShard, TakesACamButNoCpmOnACertificateForCams) {
  const geonet::Terms terms{.start = now_.wall - 1h, .services = {geonet::Service::kCam}};
  const geonet::Signer root = geonet::Signer::root(terms);
  Shard shard(key_, {std::vector{root.certificate()}, {}}, commons_, outlet(), Instant{});
  const auto fate_of = [&](const Bytes& bytes) {
    const Bytes packet =
        root.pseudonym(terms).signed_packet(geonet::broadcast_of(bytes, 1, {}, now_.wall, geonet::kCamPort),
                                            now_.wall, true, geonet::Service::kCam);
    return shard.take(Sorter(key_, true).sort(packet, "a", now_), now_);
  };
  EXPECT_EQ(fate_of(message()), Fate::kNotPermitted);
  const Report car{.measured = now_.wall, .position = {53.54, 9.98}};
  EXPECT_EQ(fate_of(v2x::messages_of(car, {v2x::Format::kCam}, 1).front()), Fate::kReported);
}

// Expected to fail: CK4. The gateway has just started, and has room for two strangers.
TEST_F(AShard, TakesAllOfItsOwnSendersBeforeTheirCertificatesCome) {
  const geonet::Signer root = geonet::Signer::root({now_.wall - 1h});
  const auto senders_taken = [&](bool attach_certificates) {
    Commons commons(key_.members.size(), 2, Instant{});
    Shard shard(key_, {std::vector{root.certificate()}, {}}, commons, outlet(), Instant{});
    for (const char* topic : {"a", "b", "c"}) {
      const Bytes packet = root.pseudonym({now_.wall - 1h})
                               .signed_packet(geonet::broadcast_of(message(), 1, {}, now_.wall), now_.wall,
                                              attach_certificates);
      shard.take(Sorter(key_, true).sort(packet, topic, now_), now_);
    }
    return shard.tally().bound_senders + shard.tally().unbound_senders;
  };
  ASSERT_EQ(senders_taken(true), 3);
  const auto taken = senders_taken(false);
  ASSERT_GE(taken, 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(taken, 3), "taken");
}

}  // namespace
}  // namespace harborline::gateway
