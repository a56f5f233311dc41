#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::broadcast {

// Which segment each of a gateway's own vehicles is on, by the answers to its reports. It serves any thread.
class Riders {
 public:
  // Twice a thinned sender's longest silence.
  static constexpr Duration kGoneAfter = 2s;

  explicit Riders(std::size_t members) : places_(members) {}

  void note(std::size_t member, SegmentId segment, Instant now) {
    places_[member].segment = segment;
    places_[member].until = now + kGoneAfter;
  }
  std::map<SegmentId, std::vector<std::size_t>> by_segment(Instant now) const {
    std::map<SegmentId, std::vector<std::size_t>> members;
    for (std::size_t member = 0; member < places_.size(); ++member) {
      if (now < places_[member].until.load()) members[places_[member].segment].push_back(member);
    }
    return members;
  }

 private:
  struct Place {
    std::atomic<SegmentId> segment;
    std::atomic<Instant> until;
  };

  std::vector<Place> places_;
};

}  // namespace harborline::broadcast
