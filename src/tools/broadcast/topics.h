// The MQTT topics on which a segment's scenes go out.
#pragma once

#include "city/plan.h"
#include "city/plane.h"

namespace harborline::broadcast {

// A topic with {segment} for the segment's name, and {quadkey:N} or {geohash:N} for each tile that its road
// touches. A tile takes N levels of one character, so that a wildcard can stand for a larger one.
class TopicPattern {
 public:
  // Each is a copy of every scene.
  static constexpr std::size_t kMaxTopicsOfASegment = 64;

  // Both throw Error, with only its cause.
  explicit TopicPattern(std::string pattern);
  std::vector<std::string> topics_of(const Segment& segment, const Plane& plane) const;

  const std::string& text() const { return pattern_; }

 private:
  std::string topic_at(LatLon place, std::string_view segment) const;

  std::string pattern_;
};

}  // namespace harborline::broadcast
