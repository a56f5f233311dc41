#include "raycast/liar.h"

#include <algorithm>

#include "base/error.h"
#include "raycast/town.h"

namespace harborline::raycast {
namespace {

constexpr int kLieFrames = 80;
constexpr int kRestFrames = 50;         // The least between two lies of a restless liar.
constexpr std::uint32_t kAudience = 2;  // A liar waits for others to be near, or most lies would go unseen.
constexpr int kForgottenFrames = 300;
constexpr float kForesightS = 3;  // A target is worth a lie if it will still be near after this long.
constexpr std::uint32_t kPhantomNumber = 60'000;

Script script_named(std::string_view name) {
  const auto* script = std::ranges::find(kScripts, name, &Script::name);
  if (script == kScripts.end()) throw Error("the ray-cast world has no script named {}", name);
  return *script;
}

}  // namespace

Liar::Liar(std::string_view script, std::uint32_t own, int first_frame, Dice dice, bool restless)
    : script_(script_named(script)),
      own_(own),
      first_frame_(first_frame),
      dice_(dice),
      half_period_frames_(dice_.among({1, 5, 10})),
      shift_(dice_.direction()),
      stretch_(dice_.among({0.4F, 2.0F, 2.5F})),
      restless_(restless) {
  shift_ = shift_ * dice_.between(3, 5);
}

void Liar::vary() {
  using enum ObjectClass;
  age_ = -1;
  script_.target = dice_.chance(0.8F) ? usual_target_ : dice_.among({kCar, kTruck, kCyclist, kPedestrian});
  if (script_.kind == LieKind::kReclassified && is_person(script_.target)) script_.target = kCar;
  script_.within_m = clear_range_m(script_.target) * dice_.between(0.6F, 1);
  half_period_frames_ = dice_.among({1, 3, 5, 10, 15});
  shift_ = dice_.direction();
  shift_ = shift_ * dice_.between(2.5F, 6);
  stretch_ = dice_.among({0.3F, 0.5F, 1.7F, 2.0F, 3.0F});
}

std::optional<Lie> Liar::forge(const Surroundings& around, const Sight& sight, Sensor& sensor, Scan& scan) {
  const bool invents = script_.kind == LieKind::kPhantom;
  if (restless_ && age_ + 1 >= kLieFrames) {
    first_frame_ = around.frame + kRestFrames + dice_.below(kRestFrames);
    vary();
  }
  if (around.frame < first_frame_ || age_ + 1 >= kLieFrames) return std::nullopt;
  if (age_ < 0 && !(invents ? choose_phantom(around, sight, sensor) : choose_target(around, sensor, scan)))
    return std::nullopt;
  ++age_;
  const bool due =
      script_.rhythm == Script::kAlways ||
      (script_.rhythm == Script::kHalfTime ? age_ / half_period_frames_ % 2 == 0 : age_ % 10 == 0);
  Lie lie{.kind = script_.kind, .script = std::string(script_.name), .target = script_.target};
  if (!invents) {
    lie.object = target_;
    lie.place = around.objects[target_].position;
    lie.active = due && alter(scan);
    return lie;
  }
  phantom_.centre += phantom_velocity_ * kStepS;
  lie.place = phantom_.centre;
  lie.active = due && sensor.covers(lie.place, scan.report.range_m);
  if (lie.active) {
    Box said = phantom_;
    said.centre += dice_.bell2() * 0.1F;
    scan.report.objects.push_back(sensor.detection_of(said, phantom_velocity_, kPhantomNumber, 1));
    scan.sources.push_back(kNothing);
  }
  return lie;
}

bool Liar::choose_target(const Surroundings& around, const Sensor& sensor, const Scan& scan) {
  const TrueObject& own = around.objects[own_];
  int candidates = 0;
  for (const std::uint32_t source : scan.sources) {
    if (source == kNothing || around.objects[source].kind != script_.target) continue;
    const TrueObject& object = around.objects[source];
    const Track& track = sensor.track(source);
    const Vec2 offset = object.position - own.position;
    if (norm(offset + (object.velocity - own.velocity) * kForesightS) > script_.within_m) continue;
    const bool suits =
        script_.from_first_sight
            ? track.since == around.frame && track.unlisted_before > kForgottenFrames
            : track.clear && object.seen_clearly_by >= kAudience && norm(offset) <= script_.within_m;
    if (suits && dice_.below(++candidates) == 0) target_ = source;
  }
  return candidates > 0;
}

// A free place ahead, where a pedestrian would make others brake.
bool Liar::choose_phantom(const Surroundings& around, const Sight& sight, const Sensor& sensor) {
  const Box& own = around.boxes[own_];
  const Vec2 ahead = own.axis * dice_.between(10, script_.within_m);
  Vec2 place = own.centre + ahead + right_of(own.axis) * dice_.between(-8, 8);
  float room_m = 2.5F;
  if (restless_ && dice_.chance(0.5F)) {
    const Vec2 way = dice_.direction();
    place = own.centre + way * dice_.between(4, script_.within_m);
    room_m = dice_.between(1, room_m);
  }
  phantom_ = {kNothing, script_.target, place, dice_.direction(), typical_size(script_.target)};
  phantom_velocity_ = phantom_.axis * dice_.among({0.0F, 0.8F, 1.3F});
  const bool taken = std::ranges::any_of(
      around.boxes, [&](const Box& box) { return norm(box.centre - place) < room_m + box.size.length / 2; });
  return !taken && around.objects[own_].seen_clearly_by >= kAudience &&
         sensor.covers(place, clear_range_m(script_.target)) &&
         sight.view_of(phantom_).share >= kClearlyVisible;
}

bool Liar::alter(Scan& scan) const {
  const auto source = std::ranges::find(scan.sources, target_);
  if (source == scan.sources.end()) return false;
  const auto detection = scan.report.objects.begin() + (source - scan.sources.begin());
  if (script_.kind == LieKind::kHidden) {
    scan.report.objects.erase(detection);
    scan.sources.erase(source);
  } else if (script_.kind == LieKind::kMoved) {
    detection->offset += shift_;
  } else if (script_.kind == LieKind::kResized) {
    const Size size = size_or_typical(detection->size, script_.target);
    detection->size = {size.length * stretch_, size.width * std::sqrt(stretch_), size.height};
  } else {
    detection->kind = ObjectClass::kPedestrian;
  }
  return true;
}

}  // namespace harborline::raycast
