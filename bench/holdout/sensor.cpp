#include "holdout/sensor.h"

#include <algorithm>

namespace harborline::holdout {
namespace {

constexpr std::size_t kNearestListed = 40;
constexpr float kSharedGhostSeenChance = 0.25F;
constexpr float kHeadingMemoryS = 10;

// One step of a Gauss-Markov process of unit variance.
template <class Value>
Value wandered(Value value, Value shock, float memory_s) {
  const float kept = 1 - kTickS / memory_s;
  return value * kept + shock * std::sqrt(1 - kept * kept);
}

float rise(float value, float from, float to) { return std::clamp((value - from) / (to - from), 0.0F, 1.0F); }

ObjectClass mistaken_for(ObjectClass kind) {
  switch (kind) {
    case ObjectClass::kCar:
    case ObjectClass::kBus:
      return ObjectClass::kTruck;
    case ObjectClass::kTruck:
      return ObjectClass::kBus;
    case ObjectClass::kCyclist:
      return ObjectClass::kPedestrian;
    default:
      return ObjectClass::kCyclist;
  }
}

}  // namespace

Ghost Ghost::near(Vec2 place, float reach_m, const Spells& spells, Dice& dice) {
  constexpr std::array kKinds{ObjectClass::kPedestrian, ObjectClass::kPedestrian, ObjectClass::kCar,
                              ObjectClass::kCar,        ObjectClass::kCyclist,    ObjectClass::kUnknown};
  const ObjectClass kind = kKinds.at(dice.below(kKinds.size()));
  const Vec2 offset = direction_of(dice.between(0, 360)) * dice.between(reach_m / 12, reach_m);
  const float speed = dice.chance(0.6F) ? 0 : dice.between(0, 1.5F);
  return {{kind, typical_size(kind), place + offset, direction_of(dice.between(0, 360)), speed},
          spells.draw_length(dice)};
}

Sensor::Sensor(const Make& make, std::size_t body_count, Dice dice)
    : make_(make),
      dice_(dice),
      range_m_(dice_.chance(0.6F) ? 80 : std::round(dice_.between(55, 110))),
      fov_deg_(dice_.chance(0.9F) ? 360 : std::round(dice_.between(100, 240))),
      lists_nearest_only_(dice_.chance(0.15F)),
      frailty_(dice_.log_normal(1, 0.25F)),
      drift_(dice_.normal_2d()),
      heading_error_(dice_.normal()),
      tracks_(body_count) {}

Perception Sensor::perceive(std::span<const Body> bodies, int self, const Sight& sight,
                            std::span<const Ghost> shared) {
  ++frame_;
  drift_ = wandered(drift_, dice_.normal_2d(), make_.drift_memory_s);
  heading_error_ = wandered(heading_error_, dice_.normal(), kHeadingMemoryS);
  Perception seen;
  Report& report = seen.report;
  report.heading_deg = heading_of(misturned(bodies[self].facing));
  report.speed_mps = std::max(0.0F, bodies[self].speed_mps + 0.05F * dice_.normal());
  report.range_m = range_m_;
  report.fov_deg = fov_deg_;
  if (make_.sends.sigma) report.sigma_m = make_.drift_sigma_m;
  // The default height is a car's, so a taller vehicle has to say.
  if (make_.sends.own_size || bodies[self].kind != ObjectClass::kCar) report.size = bodies[self].size;

  for (const Sighting& sighting : sight.sightings()) {
    Track& track = tracks_[sighting.body];
    if (track.last_frame != frame_ - 1) start(track);
    track.last_frame = frame_;
    if (!follow(track, bodies[sighting.body].kind, sighting)) continue;
    const float confidence = 0.7F + 0.28F * sighting.visible - sighting.range_m / 500;
    report.objects.push_back(describe(bodies[sighting.body], sighting.offset, track, confidence));
    seen.sources.push_back(sighting.body);
  }
  add_ghosts(bodies[self].position, sight, shared, seen);
  if (lists_nearest_only_) keep_nearest(seen);
  return seen;
}

void Sensor::start(Track& track) {
  track = {.id = next_id_++,
           .luck = dice_.normal(),
           .error = dice_.normal_2d(),
           .error_scale = dice_.log_normal(1, make_.object_sigma_spread),
           .size_scale = dice_.log_normal(1, make_.size_sigma_share)};
}

bool Sensor::in_spell(int& frames_left, const Spells& spells) {
  if (frames_left == 0 && dice_.chance(spells.chance_per_frame * frailty_))
    frames_left = spells.draw_length(dice_);
  return frames_left > 0;
}

// Moves the track on by a frame, and says whether it is listed.
bool Sensor::follow(Track& track, ObjectClass kind, const Sighting& sighting) {
  const ClassErrors& errors = is_vulnerable(kind) ? make_.vulnerable : make_.vehicles;
  const float recall = rise(sighting.visible, make_.least_visible, kClearlyVisible) *
                       rise(sighting.range_m, errors.blind_from_m, errors.sure_to_m);
  if (recall > 0 && recall < 1) track.luck = wandered(track.luck, dice_.normal(), make_.luck_memory_s);
  const bool sensed = std::erfc(track.luck / std::numbers::sqrt2_v<float>) / 2 < recall;
  const bool confirmed = track.hits > make_.confirm_frames;
  if (sensed) {
    track.coasted = 0;
    if (!confirmed && ++track.hits <= make_.confirm_frames) return false;
  } else if (!confirmed || ++track.coasted > make_.coast_frames) {
    if (confirmed) track.id = next_id_++;
    track.hits = 0;
    return false;
  }
  track.error = wandered(track.error, dice_.normal_2d(), make_.object_memory_s);
  if (dice_.chance(make_.id_switch_chance)) track.id = next_id_++;
  track.confused_for = std::max(0, track.confused_for - 1);
  in_spell(track.confused_for, make_.confusions);
  track.missing_for = std::max(0, track.missing_for - 1);
  return !in_spell(track.missing_for, errors.blinks) && !in_spell(track.missing_for, errors.dropouts);
}

Vec2 Sensor::misturned(Vec2 true_vector) const {
  return true_vector + right_of(true_vector) * (heading_error_ * make_.heading_sigma_deg * kRadiansPerDegree);
}

Detection Sensor::describe(const Body& body, Vec2 offset, const Track& track, float confidence) {
  const float sigma = make_.object_sigma_m * (0.7F + norm(offset) / 100);
  Detection detection;
  detection.kind = track.confused_for > 0 ? mistaken_for(body.kind) : body.kind;
  detection.offset =
      misturned(offset) + (track.error * 0.9F + dice_.normal_2d() * 0.44F) * (sigma * track.error_scale);
  if (make_.sends.ids) detection.id = track.id;
  if (make_.sends.velocity)
    detection.velocity = misturned(body.velocity()) + dice_.normal_2d() * make_.velocity_sigma_mps;
  if (make_.sends.box) {
    const float wobble_deg = is_vulnerable(body.kind) && body.speed_mps == 0 ? 40 : 3;
    detection.heading_deg = std::fmod(heading_of(body.facing) + wobble_deg * dice_.normal() + 720, 360.0F);
    const float scale = track.size_scale * dice_.between(0.97F, 1.03F);
    detection.size = {body.size.length * scale, body.size.width * scale, body.size.height * std::sqrt(scale)};
  }
  if (make_.sends.sigma) detection.sigma_m = sigma;
  if (make_.sends.confidence) detection.confidence = std::min(1.0F, confidence + dice_.between(-0.1F, 0.1F));
  return detection;
}

Detection Sensor::invent(const Body& body, Vec2 offset, std::uint32_t id) {
  return describe(body, offset, {.id = id}, 0.9F);
}

void Sensor::add_ghosts(Vec2 eye, const Sight& sight, std::span<const Ghost> shared, Perception& seen) {
  const auto meet = [&](Ghost ghost) {
    ghost.id = next_id_++;
    if (sight.sighting_of(ghost.body).visible == 0) return false;
    ghosts_.push_back(ghost);
    return true;
  };
  for (const Spells& spells : {make_.flickers, make_.ghosts}) {
    for (int count = dice_.poisson(spells.chance_per_frame * frailty_); count > 0; --count) {
      int tries_left = 8;
      while (!meet(Ghost::near(eye, 50, spells, dice_)) && tries_left > 0) --tries_left;
    }
  }
  for (const Ghost& ghost : shared)
    if (norm(ghost.body.position - eye) < 50 && dice_.chance(kSharedGhostSeenChance)) meet(ghost);
  for (Ghost& ghost : ghosts_) {
    seen.report.objects.push_back(
        describe(ghost.body, sight.sighting_of(ghost.body).offset, {.id = ghost.id}, 0.65F));
    seen.sources.push_back(Perception::kNoBody);
    ghost.body.position = ghost.body.position_after(kTickS);
    --ghost.frames_left;
  }
  std::erase_if(ghosts_, [](const Ghost& ghost) { return ghost.frames_left == 0; });
}

// Lists the nearest objects alone, and owns up to the shorter range.
void Sensor::keep_nearest(Perception& seen) const {
  auto& objects = seen.report.objects;
  while (objects.size() > kNearestListed) {
    const auto by_range = [](const Detection& object) { return norm_squared(object.offset); };
    const auto farthest = std::ranges::max_element(objects, {}, by_range);
    seen.sources.erase(seen.sources.begin() + (farthest - objects.begin()));
    objects.erase(farthest);
    seen.report.range_m = std::min(range_m_, norm(std::ranges::max(objects, {}, by_range).offset));
  }
}

}  // namespace harborline::holdout
