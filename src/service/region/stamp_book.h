#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "model/records.h"

namespace harborline::region {

// Whether a vehicle at `newer` must no longer be given the weight of `older`.
inline bool discredits(const Stamp& newer, const Stamp& older) {
  return newer.flags > older.flags || (newer.down_weighted() && !older.down_weighted());
}

// The highest stamp seen for each vehicle in or near the region. Each was synced by its holder. Only one that
// is committed here too is used, so a vehicle's version never goes down in frame order, whoever leads next.
class StampBook {
 public:
  // Notes a stamp, and returns the one to weigh the vehicle by: the committed one, unless that is
  // discredited, or was overtaken while the region heard nothing of the vehicle.
  std::optional<Stamp> see(VehicleId vehicle, const Stamp& stamp, Instant now);
  void expect(VehicleId vehicle) const { hint_entry(entries_, vehicle); }
  std::optional<Stamp> usable(VehicleId vehicle) const;
  std::optional<Stamp> highest(VehicleId vehicle) const;
  // The stamp is in this region's own record, so it needs no commit of the book.
  void adopt(VehicleId vehicle, const Stamp& stamp, Instant now);

  // Sets the highest stamps aside for the next commit. True if they have changed, and must be saved with it.
  // Those in the record are not saved: a leader may be left with this round, and without the sync beside it.
  bool prepare_commit(Instant now, const std::function<bool(VehicleId)>& is_in_record);
  Bytes save() const;
  // Returns the stamps that have changed. A vote may stand for over a second, and must not keep the old one.
  std::vector<std::pair<VehicleId, Stamp>> committed();
  void restore(ByteView saved, Instant now);

 private:
  struct Entry {
    Stamp highest;
    std::optional<Stamp> proposed;
    std::optional<Stamp> committed;
    Instant seen;
    bool restored = false;  // From an earlier leader, and not seen since.
    bool saved = false;     // By this leader.

    std::optional<Stamp> usable() const;
  };

  absl::flat_hash_map<VehicleId, Entry> entries_;
};

}  // namespace harborline::region
