// The MQTT topics on which a segment's scenes go out.
#pragma once

#include "city/plan.h"
#include "city/plane.h"

namespace harborline::broadcast {

// A topic with {segment} for the segment's name, and {quadkey:N} or {geohash:N} for each tile that its road
// touches. A tile takes N levels of one character, so that a wildcard can stand for a larger one. {vehicle}
// stands for each of the gateway's own that is on the segment.
class TopicPattern {
 public:
  // Each is a copy of every scene.
  static constexpr std::size_t kMaxTopicsOfASegment = 64;

  // Both throw Error, with only its cause.
  explicit TopicPattern(std::string pattern);
  std::vector<std::string> topics_of(const Segment& segment, const Plane& plane) const;

  // Fills in what topics_of left.
  static std::string for_vehicle(std::string_view topic, std::string_view vehicle);

  bool has_vehicle() const { return pattern_.find("{vehicle}") != std::string::npos; }
  const std::string& text() const { return pattern_; }

 private:
  std::string topic_at(LatLon place, std::string_view segment) const;

  std::string pattern_;
};

}  // namespace harborline::broadcast
