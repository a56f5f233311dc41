#include "gateway/shard.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/v2x/samples.h"
#include "tests/wire/samples.h"

namespace harborline::gateway {
namespace {

class AShard : public testing::Test, Outlet {
 protected:
  void send(const Endpoint&, ByteView) override { ++datagrams_; }
  std::uint64_t random() override { return random_(); }
  void locate(std::size_t, SegmentId, Instant) override {}

  Bytes message(Duration lead = {}, std::uint32_t station = 1) const {
    Report report = v2x::samples::report_with(3);
    report.measured = now_.wall + lead;
    return v2x::messages_of(report, {}, station).front();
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
  Losses losses_{key_.members.size(), Instant{}};
  Shard shard_{key_, {{}, {}}, 5, losses_, *this, Instant{}};
};

TEST_F(AShard, CountsAMessageOnceHoweverItIsWrapped) {
  const Bytes bare = message();
  EXPECT_EQ(take(bare), Fate::kReported);
  EXPECT_EQ(take(bare), Fate::kRepeated);
  EXPECT_EQ(take(geonet::unsigned_packet(geonet::broadcast_of(bare, 1, {}, now_.wall))), Fate::kRepeated);
  EXPECT_EQ(datagrams_, 1);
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
  losses_.note(now_.mono);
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

}  // namespace
}  // namespace harborline::gateway
