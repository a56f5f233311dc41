#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/state.h"
#include "base/time.h"

namespace harborline::custody {

RegionId home_of(VehicleId vehicle, std::size_t region_count);

struct Letter {
  RegionId to{};
  Bytes body;
};

// A dossier that this region now holds. The region must store it in the commit that takes the same changes.
struct Received {
  VehicleId vehicle{};
  Bytes dossier;  // Empty for a newcomer.
};

// Who holds each dossier, for one region under one leader. No I/O. Dossiers are opaque bytes, and the region
// stores those that it holds. Letters may be lost, delayed, repeated and reordered.
class Custody {
 public:
  // `committed` is the state that the leader took over. Custody reads its own tables, and keeps no reference.
  Custody(RegionId self, std::size_t region_count, const State& committed, Instant now);

  // Hands a held dossier to another region.
  void release(VehicleId vehicle, Bytes dossier, RegionId to, Instant now);
  // Sends a held dossier home to rest. The home may be this region.
  void park(VehicleId vehicle, Bytes dossier, Instant now);
  // At the vehicle's home, takes up its parked dossier or, with `create`, makes a newcomer's. Nothing if this
  // is not the home or the dossier is elsewhere.
  std::optional<Received> wake(VehicleId vehicle, bool create, Instant now);
  // Where to pass something meant for the holder of a dossier that is not held here. Nothing when this is the
  // home, and the dossier is parked or has never existed.
  std::optional<RegionId> towards_holder(VehicleId vehicle) const;

  std::optional<Received> receive(RegionId from, ByteView letter, Instant now);
  // Resends what is unacknowledged. Call it about every 100 ms.
  void tick(Instant now);

  // A vehicle is waiting for the next commit, so it is worth making before the round ends.
  bool urgent() const;
  // Appends all that changed since the last call. At most one commit is pending.
  void prepare_commit(Changes& out);
  void committed(Instant now);
  // Letters that are safe to send: all that they rest on is committed.
  std::vector<Letter> take_letters();
};

}  // namespace harborline::custody
