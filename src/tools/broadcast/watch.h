// When a gateway that stands by should take over the publishing. It has no I/O and no clock.
#pragma once

#include "base/time.h"

namespace harborline::broadcast {

class Watch {
 public:
  // While the publisher gets scenes, it says this often of how many roads.
  static constexpr Duration kBeat = 50ms;
  // Shorter ends a gap sooner, and unseats a publisher that is only busy. With an election's time it must
  // exceed the 250 ms for which a deposed leader may not know, or a frame could fall.
  static constexpr Duration kSilence = 200ms;
  // A road counts for this long after its last scene, and a publisher may lack roads for as long. Shorter
  // gets round a partial cut sooner, and lets a region's failover unseat the publisher.
  static constexpr Duration kLack = 1s;

  // Also when beats could not have been heard.
  void restart(Instant now) { heard_ = heard_as_many_ = now; }
  void hear(std::size_t its_roads, Instant now) {
    heard_ = now;
    if (its_roads >= own_roads_) heard_as_many_ = now;
  }
  bool should_take_over(std::size_t own_roads, Instant now) {
    own_roads_ = own_roads;
    return own_roads > 0 && (now - heard_ > kSilence || now - heard_as_many_ > kLack);
  }

 private:
  std::size_t own_roads_ = 0;
  Instant heard_, heard_as_many_;
};

}  // namespace harborline::broadcast
