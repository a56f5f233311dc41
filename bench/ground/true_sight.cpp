#include "ground/true_sight.h"

#include "evaluate/conditions.h"

namespace harborline::ground {
namespace {

constexpr Duration kHeardWithin = 1100ms;
// The generators cut some lists to so many.
constexpr std::size_t kShortList = 40;

sim::SensorKind kind_of(std::string_view make) {
  return make == "radar"    ? sim::SensorKind::kRadar
         : make == "camera" ? sim::SensorKind::kCamera
                            : sim::SensorKind::kLidar;
}

}  // namespace

void TrueSight::advance(const TruthFrame& truth, std::span<const RecordedReport> reports) {
  time_ = truth.time;
  ++step_;
  for (const TrueVehicle& vehicle : truth.joined) senders_[vehicle_id(vehicle.name)].is_liar = vehicle.liar;
  for (const RecordedReport& recorded : reports) {
    const Report& report = recorded.report;
    Sender& sender = senders_[vehicle_id(recorded.vehicle)];
    sender.group = identity_of(recorded).group;
    sender.kind = kind_of(recorded.make);
    sender.range_m = report.range_m;
    sender.fov_deg = report.fov_deg;
    sender.heard = time_;
    if (report.objects.size() == kShortList) {
      sender.range_m = norm(
          std::ranges::max(report.objects, {}, [](const Detection& one) { return norm(one.offset); }).offset);
    }
    if (recorded.station == Station::kRoadside) {
      sender.body = {.position = city_.plane().to_plane(report.position), .size = report.size};
      sender.body.face(direction_of(report.heading_deg));
    }
  }
  bodies_.clear();
  for (const TrueObject& object : truth.objects.value()) {
    bodies_.push_back({object.position, object.velocity, direction_of(object.heading_deg), object.heading_deg,
                       object.size, object.id, object.kind});
    if (object.vehicle) senders_[*object.vehicle].body = bodies_.back();
  }
  std::vector<sim::Body> bodies = bodies_;
  snapshot_.assign(bodies);
}

void TrueSight::note(std::span<const Contributor> vehicles) {
  for (const Contributor& one : vehicles) senders_[one.vehicle].has_weight = !one.cause();
}

bool TrueSight::is_taken(const Lattice& lattice, Vec2 place) const {
  const sim::Body cell{
      .position = place, .facing = lattice.north, .size = {Lattice::kCellM, Lattice::kCellM}};
  const auto reach_m = [](const sim::Body& box, Vec2 way) {
    return (std::abs(dot(box.facing, way)) * box.size.length +
            std::abs(cross(box.facing, way)) * box.size.width) /
           2;
  };
  return std::ranges::any_of(bodies_, [&](const sim::Body& body) {
    const std::array ways{cell.facing, sim::right_of(cell.facing), body.facing, sim::right_of(body.facing)};
    return std::ranges::all_of(ways, [&](Vec2 way) {
      return std::abs(dot(body.position - place, way)) < reach_m(cell, way) + reach_m(body, way);
    });
  });
}

bool TrueSight::is_lit(const Sender& sender, const sim::Body& person) const {
  const auto spell = evaluate::spell_of(order_.conditions, order_.seed, order_.duration_s);
  if (!spell) return true;
  if (order_.source == evaluate::Source::kRaycast && sender.body.id != sim::kNoBody) {
    const raycast::Make make{.physics = static_cast<raycast::Physics>(sender.kind)};
    return evaluate::climate_of(*spell).transmission(step_, make, {.centre = sender.body.position},
                                                     {.kind = person.kind, .centre = person.position}) >=
           kClearlyVisible;
  }
  const sim::Sky sky({*spell}, static_cast<float>(step_) * sim::kStepS);
  return sky.dimness(sender.kind, sender.body, person) <= 1 - sim::kDimnessSpread;
}

bool TrueSight::is_seen_well(Vec2 place) {
  const sim::Body person{.position = place,
                         .size = typical_size(ObjectClass::kPedestrian),
                         .id = sim::kFirstRoadside - 1,
                         .kind = ObjectClass::kPedestrian};
  std::optional<GroupId> first;
  for (const auto& [vehicle, sender] : senders_) {
    const Vec2 offset = place - sender.body.position;
    if (sender.is_liar || !sender.has_weight || time_ - sender.heard > kHeardWithin ||
        sender.group == first || norm(offset) > std::min(sender.range_m, clear_range_m(person.kind)) ||
        dot(offset, sender.body.facing) < norm(offset) * direction_of(sender.fov_deg / 2).y ||
        !is_lit(sender, person) || sight_.visible_share(snapshot_, sender.body, person) < kClearlyVisible)
      continue;
    if (first) return true;
    first = sender.group;
  }
  return false;
}

}  // namespace harborline::ground
