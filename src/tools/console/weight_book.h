#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "model/records.h"

namespace harborline::console {

struct Standing {
  VehicleId vehicle{};
  std::optional<float> trust;
  std::optional<Cause> cause;  // Nothing if it has weight.
  WallTime time;               // Of its last scene.
  Vec2 position;
};

// Says which vehicles have weight, by the feed's scenes. Any vehicle lacks it for a moment, as in a handoff,
// so null trust counts only if it fills most of the vehicle's last few seconds. No I/O.
class WeightBook {
 public:
  // A vehicle that has not reported for this long is forgotten.
  static constexpr Duration kLately = 60s;

  void hear(const SceneRecord& record, Instant now);
  std::vector<Standing> standings(Instant now);

  // A vehicle that was flagged and has stopped is in no scene, so its stamp must be asked for. That is due
  // again after a decision.
  void hear(const FlagRecord& flag, Instant now);
  void hear(const FlagEvent& event);
  std::vector<VehicleId> to_look_up(Instant now) const;
  void take_stamp(VehicleId vehicle, const Stamp& stamp);

 private:
  // More outlast a longer hiccup, and show a change later.
  using Tenths = std::bitset<50>;

  struct Entry {
    std::optional<Stamp> stamp;  // The newest.
    Instant stamped;
    Cause withheld{};  // When it last had no stamp.
    Instant heard;
    WallTime time;
    Vec2 position;
    // The tenths of a second before `heard` in which some scene listed it, and in which one gave its trust.
    Tenths listed;
    Tenths with_trust;
    bool is_outdated = false;  // By a flag or a decision that came after its last scene.
  };

  absl::flat_hash_map<VehicleId, Entry> entries_;
};

}  // namespace harborline::console
