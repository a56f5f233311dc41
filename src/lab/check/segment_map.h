#pragma once

#include <absl/container/flat_hash_map.h>

#include "city/city.h"

namespace harborline::check {

// City::segment_at, remembered for each small square whose corners and centre all belong to one segment.
class SegmentMap {
 public:
  explicit SegmentMap(const City& city) : city_(city) {}

  std::optional<SegmentId> at(Vec2 place);

 private:
  const City& city_;
  absl::flat_hash_map<std::pair<int, int>, std::optional<SegmentId>> squares_;  // Empty where they differ.
};

}  // namespace harborline::check
