#include "diagnosis/examination.h"

#include <fmt/format.h>

#include <algorithm>

#include "city/plane.h"

namespace harborline::diagnosis {
namespace {

// Longer averages out more noise, and blurs more of a turn.
constexpr Duration kStretch = 500ms;
// Reports farther apart than this say nothing of each other.
constexpr Duration kLongestGap = 350ms;
// Slower than this, a direction of travel is mostly noise.
constexpr float kMovingMps = 4;
// Nearer, an error of position is a large angle. Farther, detections thin out.
constexpr float kNearestNeighbourM = 12;
constexpr float kFarthestNeighbourM = 60;
// Two honest vehicles place one object within this.
constexpr float kSamePlaceM = 1.2F;
// How far an object with no id may move between reports, and still be taken for the same.
constexpr float kSameObjectM = 3;
// Ratios are voted on in steps of this.
constexpr float kRatioStep = 0.05F;
constexpr float kLeastRatios = 4;

const Detection* same_object(const Detection& object, const Report& earlier) {
  const auto distance = [&](const Detection& other) {
    if (object.id && other.id == object.id) return 0.0F;
    return object.id || other.kind != object.kind ? kSameObjectM : norm(other.offset - object.offset);
  };
  const auto nearest = std::ranges::min_element(earlier.objects, {}, distance);
  return nearest != earlier.objects.end() && distance(*nearest) < kSameObjectM ? &*nearest : nullptr;
}

float median_of(std::vector<float>& values) {
  const auto middle = values.begin() + static_cast<std::ptrdiff_t>(values.size() / 2);
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

void vote_on_ratio(float ratio, Votes& votes) { votes.add(std::min(ratio / kRatioStep, 170.0F)); }

// Nothing unless most votes agree.
std::optional<float> agreed_ratio(const Votes& votes) {
  const Votes::Peak peak = votes.peak(4);
  return peak.votes >= std::max(kLeastRatios, votes.total() / 2) ? std::optional(peak.value * kRatioStep)
                                                                 : std::nullopt;
}

bool is_road_vehicle(const Detection& object) {
  return object.kind != ObjectClass::kPedestrian && object.kind != ObjectClass::kCyclist;
}

}  // namespace

bool Examination::add(const RecordedReport& recorded, Vec2 position, float north_deg) {
  const Report& report = recorded.report;
  if (recorded.arrives != report.measured) clock_.add_delay(recorded.arrives - report.measured);
  const Duration gap = report.measured - fix_.time;
  if (stretch_ && gap <= 0s && gap > -kLongestGap) return false;

  const bool continues = stretch_ && gap > 0s && gap <= kLongestGap;
  if (continues) follow_objects(report);
  fix_ = {report.measured, position, continues ? fix_.velocity : Vec2{}, north_deg};
  latest_ = report;
  const bool closes = continues && fix_.time - stretch_->start.time >= kStretch;
  if (closes) close_stretch();
  if (!continues || closes) stretch_ = Stretch{fix_};
  return closes;
}

// An object's velocity over the ground, less the change in its offset, is the vehicle's own velocity in
// whatever axes it uses for objects.
void Examination::follow_objects(const Report& next) {
  const auto span_s = static_cast<float>(seconds(next.measured - latest_.measured));
  std::vector<float> east;
  std::vector<float> north;
  for (const Detection& object : next.objects) {
    const Detection* before = object.velocity ? same_object(object, latest_) : nullptr;
    if (before == nullptr) continue;
    const Vec2 moved = object.velocity.value_or(Vec2{}) * span_s - (object.offset - before->offset);
    east.push_back(moved.x);
    north.push_back(moved.y);
  }
  if (east.empty() || !stretch_) return;
  stretch_->seen_motion += {median_of(east), median_of(north)};
  stretch_->seen_s += span_s;
}

void Examination::close_stretch() {
  for (const Detection& object : latest_.objects) {
    if (object.heading_deg && object.velocity && norm(*object.velocity) > kMovingMps) {
      object_headings_.add(*object.heading_deg, heading_of(*object.velocity));
    }
  }
  const Stretch stretch = stretch_.value_or(Stretch{});
  fix_.velocity = (fix_.position - stretch.start.position) *
                  static_cast<float>(1 / seconds(fix_.time - stretch.start.time));
  const float speed_mps = norm(fix_.velocity);
  if (speed_mps < kMovingMps) {
    course_deg_ = latest_.heading_deg;
    return;
  }
  course_deg_ = heading_of(fix_.velocity) - fix_.north_deg;
  heading_.add(latest_.heading_deg, course_deg_);
  vote_on_ratio(std::abs(latest_.speed_mps) / speed_mps, speed_ratios_);
  if (stretch.seen_s == 0) return;
  const float seen_ratio = norm(stretch.seen_motion) / stretch.seen_s / speed_mps;
  vote_on_ratio(seen_ratio, seen_speed_ratios_);
  if (seen_ratio > 0.5F) axes_by_motion_.add(heading_of(stretch.seen_motion), course_deg_, course_deg_);
}

void Examination::compare_with(const Examination& neighbour) {
  const Fix& other = neighbour.fix_;
  if (abs(fix_.time - other.time) > kLongestGap) return;
  const auto since_s = static_cast<float>(seconds(fix_.time - other.time));
  const Vec2 towards = other.position + other.velocity * since_s - fix_.position;
  const float range_m = norm(towards);
  if (range_m > kFarthestNeighbourM) return;

  // No turn or mirroring changes a range, so what it reports at the neighbour's range may be the neighbour.
  for (const Detection& object : latest_.objects) {
    if (range_m >= kNearestNeighbourM && is_road_vehicle(object) &&
        std::abs(norm(object.offset) - range_m) < kSamePlaceM) {
      axes_by_neighbours_.add(heading_of(object.offset), heading_of(towards) - fix_.north_deg, course_deg_);
    }
  }
  const float speed_mps = norm(fix_.velocity);
  if (speed_mps < kMovingMps) return;
  for (const Detection& object : neighbour.latest_.objects) {
    const Vec2 ahead = other.position + turned_clockwise(object.offset, other.north_deg) - fix_.position;
    if (is_road_vehicle(object) && std::abs(cross(fix_.velocity, ahead)) < kSamePlaceM * speed_mps) {
      clock_.add_sighting(dot(fix_.velocity, ahead) / (speed_mps * speed_mps) + since_s);
    }
  }
}

Verdict Examination::speed() const {
  const std::optional<float> ratio = agreed_ratio(speed_ratios_);
  if (!ratio) return Verdict::unknown();
  const auto is_near = [&](float known) { return std::abs(*ratio / known - 1) < 0.1F; };
  if (*ratio > 0.7F && *ratio < 1.4F) return Verdict::sound();
  return Verdict::faulty(fmt::format("it is {:.1f} times what the positions show{}. Send metres a second",
                                     *ratio,
                                     is_near(3.6F)    ? ", as in km/h"
                                     : is_near(2.24F) ? ", as in mph"
                                                      : ""));
}

Verdict Examination::object_velocities() const {
  const std::optional<float> ratio = agreed_ratio(seen_speed_ratios_);
  if (!ratio) return Verdict::unknown();
  return *ratio < 0.3F ? Verdict::faulty("they are relative to the vehicle. Send them over the ground")
                       : Verdict::sound();
}

std::vector<Check> Examination::checks() const {
  const Verdict clock = clock_.verdict();
  // Neighbours tell more mistakes apart than its own motion does, but not where its clock misplaces them.
  const Verdict by_motion = axes_by_motion_.verdict();
  const Verdict by_neighbours = clock.fault.empty() ? axes_by_neighbours_.verdict() : Verdict::unknown();
  const Verdict axes = by_neighbours.checked ? by_neighbours : by_motion;
  return {{"axes", axes},
          {"heading", heading_.verdict()},
          {"clock", clock},
          {"speed", speed()},
          {"object headings", axes.fault.empty() ? object_headings_.verdict() : Verdict::unknown()},
          {"object velocities", object_velocities()}};
}

}  // namespace harborline::diagnosis
