// Vehicles with a library up to 0.5.0 speak the first version, which the other tests' clients don't.
#include <gtest/gtest.h>

#include <numeric>

#include "tests/wire/drive.h"
#include "wire/reassembler.h"

namespace harborline::wire {
namespace {

class FirstVersion : public testing::Test {
 protected:
  static std::vector<Bytes> backwards(ByteView all) {
    std::vector<Bytes> datagrams;
    for_each_datagram(all,
                      [&](ByteView one) { datagrams.emplace(datagrams.begin(), one.begin(), one.end()); });
    return datagrams;
  }
  std::vector<Bytes> request(std::size_t objects) {
    Bytes all;
    seal_message(
        CertifiedHeader{.certificate = old.certificate}, samples::request_of(samples::report(objects)),
        keys.send, counter, [] { return 4; }, all, {}, Version::kFirst);
    return backwards(all);
  }
  const Request* open(ByteView datagram) {
    const Responder::Opened opened = node.open(datagram, {}, now += 100ms);
    return std::holds_alternative<const Request*>(opened) ? std::get<const Request*>(opened) : nullptr;
  }

  const Credentials old = samples::credentials("old");
  const SharedKeys keys =
      agree_as_vehicle(old.key, old.certificate.key, old.seeds[0].key).value_or(SharedKeys{});
  Responder node{NodeId{}, samples::key(0), samples::authority().public_key(), samples::as_certified,
                 [] { return 9; }};
  std::uint32_t counter = 0;
  Instant now;
};

TEST_F(FirstVersion, NoChangedByteAndNoReplayIsAccepted) {
  const Bytes datagram = request(3).at(0);
  for (std::size_t index = 0; index < datagram.size(); ++index) {
    // The second turns the first byte into the other version's.
    for (const std::uint8_t flipped : {0x01, 0x30}) {
      Bytes changed = datagram;
      changed[index] ^= flipped;
      EXPECT_EQ(open(changed), nullptr) << index;
    }
  }
  EXPECT_NE(open(datagram), nullptr);
  EXPECT_EQ(open(datagram), nullptr);
}

TEST_F(FirstVersion, ALongReportAndItsLongAnswerAreJoinedOutOfOrderWithNoSpares) {
  const std::vector<Bytes> pieces = request(200);
  ASSERT_GT(pieces.size(), 2);
  const Request* joined = nullptr;
  for (const Bytes& piece : pieces) joined = open(piece);
  ASSERT_NE(joined, nullptr);
  EXPECT_EQ(samples::request_of(joined->report), samples::request_of(samples::report(200)));

  Bytes scene(5000);
  std::iota(scene.begin(), scene.end(), 0);
  Bytes all;
  node.seal(vehicle_id("old"), {.scene = scene}, all);
  Reassembler reassembler;
  Bytes answer;
  for (const Bytes& datagram : backwards(all)) {
    const Sealed sealed = parse_datagram(datagram).value();
    EXPECT_EQ(sealed.version, Version::kFirst);
    OpenBuffer buffer;
    const Piece piece = open_piece(sealed, keys.receive, buffer).value();
    EXPECT_LT(piece.index, piece.count);
    reassembler.add(0, piece, answer);
  }
  ASSERT_GT(answer.size(), scene.size());
  EXPECT_TRUE(std::ranges::equal(ByteView(answer).last(scene.size()), scene));
}

}  // namespace
}  // namespace harborline::wire
