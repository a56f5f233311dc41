#include "broadcast/topics.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <GeographicLib/Geohash.hpp>
#include <numbers>
#include <set>

#include "base/error.h"
#include "broadcast/road_places.h"
#include "mqtt/broker.h"

namespace harborline::broadcast {
namespace {

constexpr int kMostQuadkeyLevels = 22;
constexpr int kMostGeohashLevels = 9;
// No finished topic has it.
constexpr const char* kVehiclePlaceholder = "+";
// Where the square map of Web Mercator ends.
constexpr double kMercatorEdgeDeg = 85.05;

std::string quadkey_of(LatLon place, int levels) {
  const double lat = std::clamp(place.lat, -kMercatorEdgeDeg, kMercatorEdgeDeg) * std::numbers::pi / 180;
  const auto tile = [&](double share) { return static_cast<unsigned>(std::ldexp(share, levels)); };
  const unsigned column = tile(place.lon / 360 + 0.5);
  const unsigned row = tile(0.5 - std::asinh(std::tan(lat)) / (2 * std::numbers::pi));
  std::string digits;
  while (levels-- > 0) digits += static_cast<char>('0' + (column >> levels & 1) + 2 * (row >> levels & 1));
  return digits;
}

std::string value_of(std::string_view field, LatLon place, std::string_view segment) {
  if (field == "segment") return mqtt::topic_level(segment);
  if (field == "vehicle") return kVehiclePlaceholder;
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(std::string(field), absl::MaxSplits(':', 1));
  const auto& [kind, count] = parts;
  if (kind != "quadkey" && kind != "geohash")
    throw Error("{{{}}} is none of {{segment}}, {{vehicle}}, {{quadkey:N}} and {{geohash:N}}", field);
  const int most = kind == "quadkey" ? kMostQuadkeyLevels : kMostGeohashLevels;
  int levels = 0;
  if (!absl::SimpleAtoi(count, &levels) || levels < 1 || levels > most)
    throw Error("{{{}:N}} takes an N from 1 to {}", kind, most);
  std::string digits;
  if (kind == "quadkey") {
    digits = quadkey_of(place, levels);
  } else {
    GeographicLib::Geohash::Forward(place.lat, place.lon, levels, digits);
  }
  return fmt::format("{}", fmt::join(digits, "/"));
}

}  // namespace

TopicPattern::TopicPattern(std::string pattern) : pattern_(std::move(pattern)) {
  if (!mqtt::is_topic(pattern_)) throw Error("a topic for scenes can't be empty, or have + or #");
  topic_at({}, "");
}

std::string TopicPattern::topic_at(LatLon place, std::string_view segment) const {
  std::string topic;
  std::string_view left = pattern_;
  for (std::size_t open = 0; (open = left.find('{')) != std::string_view::npos;) {
    const std::size_t close = left.find('}', open);
    if (close == std::string_view::npos) throw Error("a {{ is not closed");
    const std::string_view field = left.substr(open + 1, close - open - 1);
    topic.append(left.substr(0, open)).append(value_of(field, place, segment));
    left.remove_prefix(close + 1);
  }
  return topic.append(left);
}

std::string TopicPattern::for_vehicle(std::string_view topic, std::string_view vehicle) {
  return absl::StrReplaceAll(std::string(topic), {{kVehiclePlaceholder, mqtt::topic_level(vehicle)}});
}

std::vector<std::string> TopicPattern::topics_of(const Segment& segment, const Plane& plane) const {
  std::set<std::string> topics;
  for (const Vec2 place : places_on(segment)) {
    topics.insert(topic_at(plane.to_lat_lon(place), segment.name));
    if (topics.size() > kMaxTopicsOfASegment)
      throw Error("the topic \"{}\" gives the segment {} over {} tiles. Use fewer levels", pattern_,
                  segment.name, kMaxTopicsOfASegment);
  }
  return {topics.begin(), topics.end()};
}

}  // namespace harborline::broadcast
