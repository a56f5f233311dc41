#include "check/claims.h"

#include "model/truth.h"

namespace harborline::check {

Claims::Claims(const RecordedReport& recorded, const Plane& plane)
    : vehicle(vehicle_id(recorded.vehicle)),
      group(group_id(recorded.group, recorded.vehicle)),
      measured(recorded.report.measured),
      arrives(recorded.arrives),
      position(plane.to_plane(recorded.report.position)),
      range_m(recorded.report.range_m),
      is_object(recorded.station == Station::kVehicle),
      thinned(recorded.thinned) {
  const Vec2 north = direction_of(plane.north_heading_deg(position));
  const Vec2 east{north.y, -north.x};
  objects.reserve(recorded.report.objects.size());
  classes.reserve(recorded.report.objects.size());
  for (const Detection& object : recorded.report.objects) {
    objects.push_back(position + east * object.offset.x + north * object.offset.y);
    farthest_m = std::max(farthest_m, norm(objects.back() - position));
    classes.push_back(object.kind);
  }
}

void Claims::allow_for_interval(Duration since_last_report) {
  constexpr Duration kSlowestInterval = 1s;
  const bool slow = since_last_report > kTruthStep * 3 / 2;
  unrepeated = (slow ? std::min(since_last_report, kSlowestInterval) : 0s) +
               (thinned ? thinned_interval(ObjectClass::kUnknown) : 0s);
}

}  // namespace harborline::check
