#include "flatland/liar.h"

namespace harborline::flatland {
namespace {

constexpr int kLieFrames = 80;
constexpr int kRestFrames = 50;   // The least between two lies of a restless liar.
constexpr float kForesightS = 2;  // A target is chosen for where it will be this much later.
constexpr float kPhantomClearanceM = 3;

}  // namespace

Liar::Liar(const Script& script, VehicleId vehicle, int first_frame, int phantom, Dice dice, bool restless)
    : script_(script),
      vehicle_(vehicle),
      first_frame_(first_frame),
      phantom_(phantom),
      dice_(dice),
      burst_frames_(dice_.one_of({1, 5, 10})),
      shift_(direction_of(dice_.between(0, 360))),
      size_factor_(dice_.one_of({0.4F, 2.0F, 2.5F})),
      false_kind_(dice_.one_of({ObjectClass::kPedestrian, ObjectClass::kCyclist, ObjectClass::kTruck})),
      restless_(restless) {
  shift_ = shift_ * dice_.between(3, 6);
}

void Liar::vary(int frame) {
  using enum ObjectClass;
  target_ = kNothing;
  first_frame_ = frame + dice_.whole(kRestFrames, 2 * kRestFrames);
  const bool keeps_target = script_.kind == LieKind::kReclassified || dice_.chance(0.8F);
  script_.target = keeps_target ? usual_target_ : dice_.one_of({kCar, kTruck, kPedestrian});
  script_.within_m = clear_range_m(script_.target) * dice_.between(0.6F, 1);
  burst_frames_ = dice_.one_of({1, 3, 5, 10, 15});
  shift_ = direction_of(dice_.between(0, 360));
  shift_ = shift_ * dice_.between(2.5F, 6);
  size_factor_ = dice_.one_of({0.3F, 0.5F, 1.7F, 2.0F, 3.0F});
}

bool Liar::over(int frame) const { return target_ != kNothing && frame >= first_frame_ + kLieFrames; }

bool Liar::due(int frame) const {
  const int age = frame - first_frame_;
  if (script_.duty == Duty::kOnceASecond) return age % 10 == 0;
  return script_.duty == Duty::kAlways || age / burst_frames_ % 2 == 0;
}

void Liar::stage(const Body& self, std::span<Body> bodies, int frame) {
  if (script_.kind != LieKind::kPhantom || frame < first_frame_) return;
  Body& phantom = bodies[phantom_];
  if (over(frame)) {
    phantom.nature = Nature::kAbsent;
  } else if (target_ != kNothing) {
    phantom.position += phantom.velocity * kStepS;
  } else {
    Vec2 place =
        self.position + self.facing * dice_.between(10, 35) + right_of(self.facing) * dice_.between(-7, 7);
    if (restless_ && dice_.chance(0.5F)) {
      const Vec2 aside = direction_of(dice_.between(0, 360));
      place = self.position + aside * dice_.between(4, script_.within_m);
    }
    const Vec2 way = right_of(self.facing) * dice_.one_of({-1.0F, 1.0F});
    phantom = {Nature::kPhantom,
               script_.target,
               place,
               way * dice_.one_of({0.0F, 1.2F}),
               way,
               typical_size(script_.target)};
  }
}

bool Liar::suits(const Sensor& sensor, const Sighting& sighting, std::span<const Body> bodies, int witnesses,
                 int frame) const {
  const Body& body = bodies[sighting.body];
  if (body.kind != script_.target || witnesses < 2) return false;
  if (script_.kind == LieKind::kPhantom) {
    const auto crowds = [&](const Body& other) {
      return other.nature == Nature::kReal &&
             norm(other.position - body.position) < kPhantomClearanceM + other.size.length / 4;
    };
    return sighting.body == phantom_ && sensor.sees_clearly(sighting, body.kind) &&
           std::ranges::none_of(bodies, crowds);
  }
  const Track& track = sensor.track(sighting.body);
  const Vec2 later =
      body.position - sensor.self().position + (body.velocity - sensor.self().velocity) * kForesightS;
  if (body.nature != Nature::kReal || !track.listed() || norm(later) > script_.within_m) return false;
  if (script_.from_first_sight) return track.first_listed_at == frame;
  return sighting.distance_m <= script_.within_m && sensor.sees_clearly(sighting, body.kind);
}

// False if the list had nothing to falsify.
bool Liar::falsify(Sensor& sensor, const Body& target) {
  std::vector<Listed>& list = sensor.list();
  if (script_.kind == LieKind::kPhantom) {
    list.push_back({phantom_, sensor.invent(target)});
    return true;
  }
  const auto listed = std::ranges::find(list, target_, &Listed::body);
  if (listed == list.end()) return false;
  Detection& said = listed->detection;
  if (script_.kind == LieKind::kHidden) {
    list.erase(listed);
  } else if (script_.kind == LieKind::kMoved) {
    said.offset += shift_;
  } else if (script_.kind == LieKind::kResized) {
    const Size size = size_or_typical(said.size, target.kind);
    said.size = {size.length * size_factor_, size.width * size_factor_, size.height};
  } else {
    said.kind = false_kind_;
  }
  return true;
}

std::optional<Lie> Liar::tell(Sensor& sensor, std::span<const Body> bodies, std::span<const int> witnesses,
                              int frame, bool report_lost) {
  if (restless_ && over(frame)) vary(frame);
  if (frame < first_frame_ || over(frame)) return std::nullopt;
  if (target_ == kNothing) {
    const auto chosen = std::ranges::find_if(sensor.sightings(), [&](const Sighting& sighting) {
      return suits(sensor, sighting, bodies, witnesses[sighting.body], frame);
    });
    if (report_lost || chosen == sensor.sightings().end()) return std::nullopt;
    target_ = chosen->body;
    first_frame_ = frame;
  }
  const Body& target = bodies[target_];
  const Sighting* sighting = sensor.sighting_of(target_);
  const bool phantom = script_.kind == LieKind::kPhantom;
  bool in_reach =
      sighting != nullptr && (phantom ? sighting->occluder != kOutOfView : sensor.track(target_).listed());
  Lie lie{vehicle_, script_.kind, std::string(script_.name), target.kind, std::nullopt, target.position};
  if (!phantom) lie.object = target_;
  lie.active = in_reach && due(frame) && falsify(sensor, target) && !report_lost;
  if (script_.kind == LieKind::kHidden) {
    in_reach = sighting != nullptr && sensor.sees_clearly(*sighting, target.kind);
  }
  lie.witnessed = in_reach && witnesses[target_] >= 2;
  return lie;
}

}  // namespace harborline::flatland
