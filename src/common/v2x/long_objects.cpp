#include "v2x/long_objects.h"

#include "base/compass.h"
#include "v2x/outlook.h"
#include "v2x/places.h"

namespace harborline::v2x {
namespace {

// More allows for more of a train, and lets a hider's excuse stand further from those who could refute it.
constexpr float kLongestM = 120;
constexpr Duration kRelistedWithin = 1150ms;
constexpr std::size_t kMostRemembered = 32;

bool may_be_longer(Format format, const Detection& object) {
  const auto is_about = [&](float length_m) { return std::abs(object.size.length - length_m) < 0.005F; };
  if (format != Format::kSdsm) return is_about(25.5F);
  return is_about(40.95F) || is_about(102.3F);  // A vehicle's, and an obstacle's.
}

// From the sender, square to the object's side.
Vec2 away_by(const Detection& object) {
  const Vec2 moves = object.velocity.value_or(Vec2{});
  if (!object.heading_deg && norm(moves) < 1) return direction_of(heading_of(object.offset));
  const Vec2 across = direction_of(object.heading_deg.value_or(heading_of(moves)) + 90);
  return dot(across, object.offset) < 0 ? across * -1 : across;
}

// It may go on either way, up to the first line of sight on which its sender lists something beyond it.
void take_away_shadow(const Detection& object, std::span<const Detection> listed, Outlook& outlook) {
  const Vec2 away = away_by(object);
  // One that follows in its lane sees past it on both sides, and its box hides what its length would.
  if (dot(away, object.offset) <= object.size.width / 2) return;
  const Vec2 middle = object.offset + away * (object.size.width / 2);
  const Vec2 along{away.y, -away.x};
  float back_m = -kLongestM / 2;
  float front_m = kLongestM / 2;
  for (const Detection& other : listed) {
    if (dot(away, other.offset) <= dot(away, middle)) continue;
    const float crossed_m = dot(along, other.offset * (dot(away, middle) / dot(away, other.offset)) - middle);
    if (crossed_m > object.size.length / 2) front_m = std::min(front_m, crossed_m);
    if (crossed_m < -object.size.length / 2) back_m = std::max(back_m, crossed_m);
  }
  outlook.take_away_behind(middle + along * back_m, middle + along * front_m);
}

}  // namespace

void LongObjects::remember(Format format, const Report& report) {
  std::erase_if(remembered_, [&](const Remembered& one) {
    return std::chrono::abs(report.measured - one.listed) > kRelistedWithin ||
           std::ranges::any_of(report.objects, [&](const Detection& object) {
             return object.id == one.object.id && object.kind == one.object.kind;
           });
  });
  for (const Detection& object : report.objects) {
    if (may_be_longer(format, object) && remembered_.size() < kMostRemembered)
      remembered_.push_back({object, displaced(report.position, object.offset), report.measured});
  }
}

void LongObjects::allow_for(Format format, Report& report) {
  remember(format, report);
  if (remembered_.empty()) return;
  const float heading_deg = report.heading().value_or(0);
  Outlook outlook({});
  outlook.add({}, {report.range_m, report.fov_deg, heading_deg});
  for (auto [object, place, listed] : remembered_) {
    object.offset = step_between(report.position, place) +
                    object.velocity.value_or(Vec2{}) * static_cast<float>(seconds(report.measured - listed));
    take_away_shadow(object, report.objects, outlook);
  }
  Vista vista = outlook.vista_from({}, report.size.length, heading_deg);
  if (report.ground.is_given()) {
    vista.cover_only(report.ground.swaths);
  } else if (!report.heading() && report.fov_deg < 360) {
    vista.forget_bearings();
  }
  report.range_m = vista.sector.range_m;
  report.fov_deg = std::min(report.fov_deg, vista.sector.fov_deg);
  report.sector_is_partial = true;
  report.ground.swaths = vista.swaths(0);
  if (!report.ground.is_given()) report.ground = {};
}

}  // namespace harborline::v2x
