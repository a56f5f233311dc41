// A sender's signed messages go to the region that has judged it, wherever it goes next.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "gateway/shard.h"
#include "geonet/signer.h"
#include "tests/v2x/samples.h"
#include "tests/wire/samples.h"

namespace harborline::gateway {
namespace {

class ASigner : public testing::Test, Outlet {
 protected:
  void send(const Endpoint&, ByteView datagram) override {
    const auto opened = node_.open(datagram, {}, now_.mono);
    const auto* request = std::get_if<const wire::Request*>(&opened);
    if (request == nullptr) return;
    if ((*request)->originals.empty()) {
      sequence_ = (*request)->sequence;
    } else {
      brought_to_.insert(raw((*request)->region));
    }
  }
  std::uint64_t random() override { return random_(); }
  void locate(std::size_t, SegmentId, Instant) override {}

  // Each region has the one segment of its number.
  void is_answered(std::uint16_t by, std::uint16_t steered_to, bool is_flagged = false) {
    Report report = v2x::samples::report_with(3);
    report.measured = now_.wall;
    const Bytes packet = pseudonym_.signed_packet(
        geonet::broadcast_of(v2x::messages_of(report, {}, 1).front(), 1, {}, now_.wall), now_.wall, true);
    shard_.take(Sorter(key_, true).sort(packet, "a", now_), now_);
    wire::SceneEncoder encoder;
    encoder.set({std::to_string(by), report.position});
    encoder.push({SegmentId{by}, FrameNumber{++frames_}, now_.wall});
    Bytes datagram;
    node_.seal(key_.members[0].id(),
               {.sequence = sequence_,
                .steering = wire::Steering{RegionId{steered_to}, 1U + steered_to, key_.seeds},
                .scene = encoder.fill({}),
                .wants_originals = is_flagged},
               datagram, now_.mono);
    shard_.on_datagram(datagram, now_);
    shard_.tick(now_ = {now_.mono + 100ms, now_.wall + 100ms});
  }

  std::mt19937_64 random_;
  Now now_{Instant{1h}, v2x::samples::kNoon};
  std::uint32_t sequence_ = 0;
  std::uint64_t frames_ = 0;
  std::set<int> brought_to_;
  wire::Responder node_{NodeId{0}, samples::key(0), samples::authority().public_key(), samples::as_certified,
                        std::ref(random_)};
  const roster::GatewayKey key_{.secret = samples::key(9),
                                .key = samples::key(9).public_key(),
                                .seeds = {samples::contact(0)},
                                .members = {{"a", {}, true, {"a"}}}};
  const geonet::Signer root_ = geonet::Signer::root({now_.wall - 1h});
  const geonet::Signer pseudonym_ = root_.pseudonym({now_.wall - 1h});
  Commons commons_{1, 1, Instant{}};
  Shard shard_{key_, {std::vector{root_.certificate()}, {}}, commons_, *this, Instant{}};
};

TEST_F(ASigner, ThatDrivesOnUnflaggedCostsNoCourier) {
  is_answered(1, 1);
  is_answered(1, 2);
  is_answered(2, 2);
  EXPECT_EQ(shard_.tally().answered, 3);
  EXPECT_TRUE(brought_to_.empty());
}

TEST_F(ASigner, ThatIsFlaggedAsItLeavesLeavesItsMessagesBehind) {
  is_answered(1, 1);
  is_answered(1, 2, true);
  EXPECT_EQ(brought_to_, std::set{1});
}

TEST_F(ASigner, ThatJumpsToAnotherRegionLeavesThemUnasked) {
  is_answered(1, 1);
  is_answered(3, 3);
  EXPECT_EQ(brought_to_, std::set{1});
}

}  // namespace
}  // namespace harborline::gateway
