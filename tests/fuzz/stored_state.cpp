// One key's value, or a replica's header, replaced on the disk of a node that then starts and serves. This
// is damage that the store's checksums have missed.
#include "base/error.h"
#include "tests/fuzz/target.h"
#include "tests/fuzz/town.h"

namespace harborline::fuzz {
namespace {

// The liar is flagged, and half of the convoy has been handed over.
constexpr Duration kStoppedAt = Town::kCrossing + 1s;

const Disk& disk() {
  static const Disk stored = [] {
    Town town(1);
    town.drive(kStoppedAt);
    invariant(town.fresh_deliveries() > 100, "the town serves its vehicles");
    return town.disks().front();
  }();
  return stored;
}

Bytes seed_of(std::uint8_t replica, std::optional<Key> key, const Bytes& value) {
  Bytes seed = encode(std::tie(replica, key));
  seed.insert(seed.end(), value.begin(), value.end());
  return seed;
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (std::size_t replica = 0; replica < disk().size(); ++replica) {
    all.push_back(seed_of(replica, std::nullopt, disk()[replica].header));
    for (const auto& [key, value] : disk()[replica].state) all.push_back(seed_of(replica, key, value));
  }
  return all;
}

void run(ByteView input) {
  Reader reader(input);
  std::uint8_t replica = 0;
  std::optional<Key> key;
  reader(replica, key);
  if (!reader.ok()) return;
  Disk damaged = disk();
  replica::StoredReplica& stored = damaged[replica % damaged.size()];
  (key ? stored.state[*key] : stored.header).assign(reader.rest().begin(), reader.rest().end());
  Town(1, {damaged}, kStoppedAt).drive(400ms);
}

}  // namespace harborline::fuzz
