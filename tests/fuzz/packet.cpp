// GeoNetworking from the air. Nothing verifies but what was signed.
#include "geonet/signer.h"
#include "geonet/verifier.h"
#include "tests/fuzz/target.h"

namespace harborline::fuzz {
namespace {

constexpr WallTime kNow{1799150000s};
const geonet::Terms kTerms{kNow - 1h};
const geonet::Signer kRoot = geonet::Signer::root(kTerms);
const Bytes kMessage{2, 14, 0, 0, 0, 1};

}  // namespace

std::vector<Bytes> seeds() {
  const Bytes broadcast = geonet::broadcast_of(kMessage, 1, {}, kNow);
  std::vector<Bytes> all{geonet::unsigned_packet(broadcast)};
  for (const geonet::Curve curve : {geonet::Curve::kNistP256, geonet::Curve::kBrainpoolP384}) {
    const geonet::Signer signer = kRoot.pseudonym({.start = kTerms.start, .curve = curve});
    for (const bool attaches : {true, false}) all.push_back(signer.signed_packet(broadcast, kNow, attaches));
  }
  return all;
}

void run(ByteView input) {
  static geonet::Verifier verifier(std::array{kRoot.certificate()}, {});
  geonet::Packet packet;
  try {
    packet = geonet::open_packet(input);
  } catch (const Error&) {
    return;
  }
  const bool is_valid = packet.seal && verifier.verify(*packet.seal, kNow) == geonet::Verdict::kValid;
  invariant(!is_valid || std::ranges::equal(packet.message, kMessage), "only the signed message verifies");
}

}  // namespace harborline::fuzz
