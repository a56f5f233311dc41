#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace harborline::check {

// One vehicle's state in each of the last few segments that it had to do with.
template <class State>
class RecentSegments {
 public:
  // The segment's state, which is `first` if it had none.
  State& in(SegmentId segment, const State& first) {
    const auto found = std::ranges::find(entries_, segment, &std::pair<SegmentId, State>::first);
    if (found != entries_.end()) {
      std::rotate(found, found + 1, entries_.end());
    } else {
      if (entries_.size() == kMaxSegments) entries_.erase(entries_.begin());
      entries_.emplace_back(segment, first);
    }
    return entries_.back().second;
  }

 private:
  static constexpr std::size_t kMaxSegments = 64;

  std::vector<std::pair<SegmentId, State>> entries_;  // The latest last.
};

}  // namespace harborline::check
