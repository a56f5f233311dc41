#include "evaluate/facets.h"

namespace harborline::evaluate {
namespace {

constexpr std::uint64_t kStepsViewed = 30;

// Whether the line from one place to the other crosses the box, seen from above.
bool crosses(Vec2 from, Vec2 to, const TrueObject& box) {
  const Vec2 axis = direction_of(box.heading_deg);
  const auto in_frame = [&](Vec2 way) { return Vec2{dot(way, axis), cross(way, axis)}; };
  const Vec2 middle = in_frame((from + to) * 0.5F - box.position);
  const Vec2 half = in_frame((to - from) * 0.5F);
  const Vec2 extent{box.size.length / 2, box.size.width / 2};
  return std::abs(middle.x) <= extent.x + std::abs(half.x) &&
         std::abs(middle.y) <= extent.y + std::abs(half.y) &&
         std::abs(cross(middle, half)) <= extent.x * std::abs(half.y) + extent.y * std::abs(half.x);
}

}  // namespace

void Facets::add(const TruthFrame& truth) {
  ++steps_;
  if (!truth.objects) return;
  const std::vector<TrueObject>& objects = *truth.objects;
  for (const Lie& lie : truth.lies) {
    check::Share& obstructed = senders_[lie.liar].obstructed;
    if (lie.kind != LieKind::kHidden || !lie.witnessed || obstructed.total == kStepsViewed) continue;
    const auto liar = std::ranges::find(objects, lie.liar, &TrueObject::vehicle);
    const auto target = std::ranges::find(objects, lie.object, &TrueObject::id);
    if (liar == objects.end() || target == objects.end()) continue;
    obstructed.add(std::ranges::any_of(objects, [&](const TrueObject& other) {
      return other.kind < ObjectClass::kMotorcycle && other.id != liar->id && other.id != target->id &&
             crosses(liar->position, target->position, other);
    }));
  }
}

void Facets::add(const RecordedReport& recorded) {
  Sender& sender = senders_[vehicle_id(recorded.vehicle)];
  if (sender.reports++ > 0) return;
  sender.make = recorded.make;
  sender.thinned = recorded.thinned;
  sender.roadside = recorded.station == Station::kRoadside;
}

std::string Facets::cadence_of(VehicleId vehicle) {
  const Sender& sender = senders_[vehicle];
  return std::string(sender.thinned ? "thinned" : "whole") + (sender.reports < 0.6 * steps_ ? " slow" : "") +
         (sender.roadside ? " roadside" : "");
}

std::string Facets::view_of(VehicleId liar) {
  const check::Share obstructed = senders_[liar].obstructed;
  return obstructed.total == 0 ? "" : obstructed.value() > 0.5 ? "obstructed" : "clear";
}

}  // namespace harborline::evaluate
