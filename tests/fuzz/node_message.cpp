// A region's number and a message for it, handed to three nodes that have just restarted and are serving.
#include <map>

#include "base/error.h"
#include "schema/message.h"
#include "tests/fuzz/target.h"
#include "tests/fuzz/town.h"

namespace harborline::fuzz {
namespace {

constexpr std::size_t kNodes = 3;
constexpr Duration kRestartAt = Town::kCrossing - 1s;

const std::vector<Disk>& disks() {
  static const std::vector<Disk> stored = [] {
    Town town(kNodes);
    town.drive(kRestartAt);
    return town.disks();
  }();
  return stored;
}

}  // namespace

std::vector<Bytes> seeds() {
  std::map<std::size_t, Bytes> by_size;
  for (const bool restarted : {false, true}) {
    Town town(kNodes, restarted ? disks() : std::vector<Disk>{}, restarted ? kRestartAt : 0s);
    town.on_message = [&](RegionId region, ByteView message) {
      Bytes& seed = by_size[message.size()] = encode(region);
      seed.insert(seed.end(), message.begin(), message.end());
    };
    town.drive(Town::kCrossing);
    invariant(town.fresh_deliveries() > 100, "the town serves its vehicles");
  }
  std::vector<Bytes> all(by_size.size());
  std::ranges::transform(by_size, all.begin(), [](const auto& entry) { return entry.second; });
  return all;
}

void run(ByteView input) {
  Reader reader(input);
  RegionId region{};
  reader(region);
  // Starting a town is slow, and a host goes no further with such a message either.
  if (!schema::parse<peer::Message>(reader.rest())) return;
  Town town(kNodes, disks(), kRestartAt);
  town.drive(170ms);
  town.inject(region, reader.rest());
  town.drive(200ms);
}

}  // namespace harborline::fuzz
