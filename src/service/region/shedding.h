#pragma once

#include <absl/container/btree_map.h>

#include "region/panel.h"

namespace harborline::region {

// One report says what its vehicle could see for this long. Longer opens fewer in overload, and marks scenes
// further off.
inline constexpr Duration kLocatedFor = 1500ms;

// What a region saves while its vehicles miss turns, and which of other regions' scenes may lack something
// for it. Most dropped reports are never opened, so it goes by the last one of each vehicle that was.
class Shedding {
 public:
  Shedding(const City& city, RegionId self, Instant now)
      : city_(city), self_(self), knows_all_from_(now + kLocatedFor) {}

  void locate(const Report& report, Instant now);
  // Any neighbour may lack the report of a vehicle that was not located.
  void note_drop(bool located) { (located ? has_dropped_ : has_dropped_blindly_) = true; }
  // Tells the engines of the drops since the last call.
  void heed_drops(Panel& panel, Instant now);
  // How much longer than usual a vehicle may go unjudged, that has waited so long for this turn.
  Duration respite(Duration waited, Instant now) const;
  // Whether a report that is only shown is kept from the neighbours, as if it had been dropped.
  bool withholds(const Report& report, Instant now);
  // Valid until the next call.
  std::span<const SegmentId> lacking(Instant now);

 private:
  const City& city_;
  RegionId self_;
  Instant knows_all_from_;  // Until then a vehicle may have been located only for an earlier leader.
  bool has_dropped_ = false;
  bool has_dropped_blindly_ = false;
  Instant on_until_ = Instant::min();
  Instant lacks_until_ = Instant::min();
  absl::btree_map<SegmentId, Instant> last_in_sight_;
  std::vector<RegionId> near_;
  std::vector<SegmentId> lacking_;
};

}  // namespace harborline::region
