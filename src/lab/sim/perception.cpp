#include "sim/perception.h"

namespace harborline::sim {
namespace {

float wrapped(float heading_deg) { return heading_deg - 360 * std::floor(heading_deg / 360); }

}  // namespace

void Perception::remove(std::size_t index) {
  report.objects.erase(report.objects.begin() + static_cast<std::ptrdiff_t>(index));
  sources.erase(sources.begin() + static_cast<std::ptrdiff_t>(index));
}

void Perception::keep_nearest(std::size_t count) {
  if (report.objects.size() <= count) return;
  std::vector<float> distances_m;
  distances_m.reserve(report.objects.size());
  for (const Detection& object : report.objects) distances_m.push_back(norm(object.offset));
  std::ranges::nth_element(distances_m, distances_m.begin() + static_cast<std::ptrdiff_t>(count));
  report.range_m = distances_m[count];
  for (std::size_t index = report.objects.size(); index-- > 0;) {
    if (norm(report.objects[index].offset) >= report.range_m) remove(index);
  }
}

Report Perception::to_report(const Plane& plane) const {
  const float turn_deg = heading_error_deg - plane.north_heading_deg(position);
  const Vec2 turn = direction_of(turn_deg);
  const auto turned = [&](Vec2 value) { return value * turn.y + right_of(value) * turn.x; };
  Report result = report;
  result.position = plane.to_lat_lon(position);
  result.heading_deg = wrapped(report.heading_deg + turn_deg);
  for (Detection& object : result.objects) {
    object.offset = turned(object.offset);
    if (object.velocity) object.velocity = turned(*object.velocity);
    if (object.heading_deg) object.heading_deg = wrapped(*object.heading_deg + turn_deg);
  }
  return result;
}

}  // namespace harborline::sim
