// What a gateway drops, it tells the regions of.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "gateway/inbox.h"
#include "gateway/shard.h"
#include "geonet/signer.h"
#include "tests/v2x/samples.h"
#include "tests/wire/samples.h"
#include "v2x/places.h"

namespace harborline::gateway {
namespace {

using Roads = std::set<long>;
constexpr LatLon kHere{53.54, 9.98};

roster::Road road_at(float north_m) {
  const auto at = [=](float east_m) { return v2x::displaced(kHere, {east_m, north_m}); };
  return {"", {at(-200), at(200)}, at(0)};
}

// Its node never answers.
class AGateway : public testing::Test, Outlet {
 protected:
  void send(const Endpoint&, ByteView datagram) override {
    const auto opened = node_.open(datagram, {}, now_.mono);
    const auto* request = std::get_if<const wire::Request*>(&opened);
    if (request == nullptr) return;
    const Report& report = (*request)->report;
    if (is_stranger((*request)->sender.vehicle)) rumours_ = report.objects.size();
    if (is_listener((*request)->sender.vehicle) && report.is_cut_short)
      marked_.insert(std::lround(v2x::step_between(kHere, report.position).y));
  }
  std::uint64_t random() override { return random_(); }
  void locate(std::size_t, SegmentId, Instant) override {}

  std::vector<Bytes> messages(std::uint32_t station = 1) {
    report_.measured = now_.wall;
    return v2x::messages_of(report_, {}, station);
  }
  void hear(const std::string& topic, std::uint32_t station = 1) {
    for (const Bytes& message : messages(station)) shard_.take(sorter_.sort(message, topic, now_), now_);
  }
  void shed(const std::string& topic, std::uint32_t station = 1) {
    Inbox inbox(commons_.losses);
    inbox.add(sorter_.sort(messages(station).front(), topic, {now_.mono - 1s, now_.wall}));
    std::vector<Parcel> taken;
    inbox.take(1, now_.mono, taken);
    for (const SenderKey sender : inbox.take_shed()) shard_.note_shed(sender, now_.mono);
  }
  Roads marked_in(Duration time) {
    for (; time > 0s; time -= 10ms) shard_.tick(now_ = {now_.mono + 10ms, now_.wall + 10ms});
    return std::exchange(marked_, {});
  }

  std::mt19937_64 random_;
  Now now_{Instant{1h}, v2x::samples::kNoon};
  Report report_ = v2x::samples::report_with(3);
  Roads marked_;
  std::size_t rumours_ = 0;
  wire::Responder node_{NodeId{0}, samples::key(0), samples::authority().public_key(), samples::as_certified,
                        std::ref(random_)};
  const roster::GatewayKey key_{.secret = samples::key(9),
                                .key = samples::key(9).public_key(),
                                .seeds = {samples::contact(0)},
                                .members = {{"a", {}, true, {"a"}}, {"b", {}, true, {"b"}}},
                                .roads = {road_at(0), road_at(400), road_at(3000)}};
  const geonet::Signer root_ = geonet::Signer::root({now_.wall - 1h});
  Sorter sorter_{key_, true};
  Commons commons_{key_.members.size(), 1, Instant{}};
  Shard shard_{key_, {std::vector{root_.certificate()}, {}}, commons_, *this, Instant{}};
};

TEST_F(AGateway, MarksTheRoadOfAStrangerForWhomItHasNoRoomAndThenStops) {
  hear("other", 1);
  EXPECT_EQ(marked_in(10ms), Roads{});
  hear("other", 2);
  EXPECT_EQ(marked_in(10ms), Roads{0});
  marked_in(2s);
  EXPECT_EQ(marked_in(2s), Roads{});
}

TEST_F(AGateway, MarksTheRoadOfAStrangerForWhomANodeHasNoTime) {
  hear("other");
  EXPECT_EQ(marked_in(200ms), Roads{0});
}

TEST_F(AGateway, MarksEachRoadThatAnOverlongListReaches) {
  report_ = v2x::samples::report_with(255);
  hear("a");
  EXPECT_EQ(marked_in(100ms), Roads{});
  report_.objects.push_back({.offset = {0, 390}});
  hear("a");
  EXPECT_EQ(marked_in(10ms), (Roads{0, 400}));
}

TEST_F(AGateway, MarksBothRoadsOfTwoStrangersWhoShareAnIdAndAreTooFarApartForOneList) {
  hear("other");
  EXPECT_EQ(marked_in(10ms), Roads{});
  now_.wall = report_.measured;
  report_.position = key_.roads[1].post;
  hear("other");
  EXPECT_EQ(rumours_, 6);
  EXPECT_EQ(marked_in(10ms), (Roads{0, 400}));
}

TEST_F(AGateway, MarksTheRoadOfASenderWhoseMessageItShedsAndNoOther) {
  hear("a");
  report_.position = key_.roads.back().post;
  hear("b");
  marked_in(100ms);
  shed("b");
  EXPECT_EQ(marked_in(100ms), Roads{3000});
}

TEST_F(AGateway, MarksTheRoadOfASenderWhoseFirstMessageAfterASilenceItSheds) {
  const auto marked_after = [&](Duration silence) {
    hear("a");
    marked_in(silence);
    shed("a");
    return marked_in(2s);
  };
  EXPECT_EQ(marked_after(2s), Roads{0});
  EXPECT_EQ(marked_after(4s), Roads{0});
  EXPECT_EQ(marked_after(20s), (Roads{0, 400})) << "it may have driven there";
}

TEST_F(AGateway, MarksEveryRoadForAMessageThatItCannotPlaceAndThenStops) {
  const std::function<void()> drops[]{[&] { shed("b"); }, [&] { shed("other", 7); },
                                      [&] { commons_.losses.note_drop(now_.mono); }};
  for (const auto& drop : drops) {
    drop();
    EXPECT_EQ(marked_in(2s), (Roads{0, 400, 3000}));
    EXPECT_EQ(marked_in(2s), Roads{});
  }
}

TEST_F(AGateway, ShowsWhatASignedMessageListsBeforeItsCertificateHasCome) {
  const Bytes packet =
      root_.pseudonym({now_.wall - 1h})
          .signed_packet(geonet::broadcast_of(messages().front(), 1, {}, now_.wall), now_.wall, false);
  EXPECT_EQ(shard_.take(sorter_.sort(packet, "a", now_), now_), Fate::kCertificateNotSeen);
  EXPECT_EQ(rumours_, 3);
  marked_in(100ms);
  hear("a");
  EXPECT_EQ(shard_.tally().bound_senders, 1) << "it has not taken its vehicle's place";
}

TEST_F(AGateway, RefusesAMessageThatIsDatedAheadOfItsSeal) {
  const WallTime signed_at = std::exchange(now_.wall, now_.wall + 18s);
  const Bytes packet =
      root_.pseudonym({signed_at - 1h})
          .signed_packet(geonet::broadcast_of(messages().front(), 1, {}, signed_at), signed_at, true);
  now_.wall = signed_at;
  EXPECT_EQ(shard_.take(sorter_.sort(packet, "a", now_), now_), Fate::kEarly);
}

}  // namespace
}  // namespace harborline::gateway
