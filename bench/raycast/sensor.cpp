#include "raycast/sensor.h"

#include <algorithm>

#include "raycast/town.h"

namespace harborline::raycast {
namespace {

using enum ObjectClass;

constexpr std::size_t kListLimit = 40;
constexpr int kLongAgo = -100'000;
constexpr float kForgetMarginM = 10;  // More than anything moves in a frame, so each track is closed.
constexpr float kGhostRangeM = 50;
constexpr float kEchoLastsS = 12;
constexpr float kOwnGhostShare = 0.82F;  // The rest are glints.

// Turns a vector as north would be turned to `north`.
Vec2 turned(Vec2 vector, Vec2 north) { return right_of(north) * vector.x + north * vector.y; }

ObjectClass mistaken_for(ObjectClass kind, Dice& dice) {
  switch (kind) {
    case kCar:
      return dice.among({kTruck, kTruck, kUnknown});
    case kTruck:
      return dice.among({kBus, kBus, kCar, kUnknown});
    case kBus:
      return dice.among({kTruck, kTruck, kUnknown});
    case kMotorcycle:
      return dice.among({kCyclist, kCyclist, kUnknown});
    case kCyclist:
      return dice.among({kPedestrian, kMotorcycle, kUnknown});
    default:
      return dice.among({kCyclist, kUnknown});
  }
}

}  // namespace

Ghost draw_ghost(Vec2 place, const Make& make, Dice& dice) {
  const ObjectClass kind =
      dice.among({kCar, kCar, kCar, kPedestrian, kPedestrian, kPedestrian, kCyclist, kUnknown});
  return {{kNothing, kind, place, dice.direction(), typical_size(kind)}, make.ghost_runs.draw(dice)};
}

Sensor::Sensor(const Make& make, std::uint32_t own, std::size_t object_count, Dice dice)
    : make_(make),
      own_(own),
      dice_(dice),
      faultiness_(dice_.factor(make.quality_spread)),
      noisiness_(dice_.factor(make.quality_spread / 2)),
      fov_deg_(dice_.chance(make.narrow_share) ? dice_.among({100.0F, 120.0F, 180.0F, 270.0F}) : 360),
      fov_cosine_(direction_of(fov_deg_ / 2).y),
      phase_s_(make.in_phase ? 0 : dice_.between(0, 0.099F)),
      clock_error_s_(dice_.bell() * make.clock_sigma_s),
      mounting_deg_(dice_.bell() * make.heading_sigma_deg * 0.7F),
      heading_drift_(dice_.bell()),
      pose_drift_(dice_.bell2()),
      tracks_(object_count, Track{.since = kLongAgo}) {}

bool Sensor::in_field_of_view(Vec2 place) const {
  const Vec2 offset = place - body_.centre;
  return fov_deg_ >= 360 || dot(offset, body_.axis) >= fov_cosine_ * norm(offset);
}

bool Sensor::covers(Vec2 place, float within_m) const {
  return norm(place - body_.centre) <= std::min(within_m, reach_m_) && in_field_of_view(place);
}

float Sensor::sigma_m(float range_m, float length_m) const {
  return make_.object_sigma_m * noisiness_ * (0.7F + range_m / 100) * (0.82F + length_m / 25);
}

Scan Sensor::scan(const Surroundings& around, const Plane& plane, Sight& sight) {
  const TrueObject& own = around.objects[own_];
  body_ = around.boxes[own_];
  eye_ = own.position + own.velocity * phase_s_;
  pose_drift_ = drifted(pose_drift_, dice_.bell2(), make_.pose_memory_s);
  heading_drift_ = drifted(heading_drift_, dice_.bell(), make_.pose_memory_s);
  skew_ = direction_of(heading_error_deg() - plane.north_heading_deg(eye_));
  sight.stand(body_, around.boxes);
  const Climate& climate = around.climate;
  if (climate.echoes && dice_.chance(kStepS / kEchoLastsS))
    echo_ = dice_.chance(0.25F) ? dice_.bell2() * 3 : Vec2{};
  if (climate.kind == Climate::kRain) wet_factor_ = 1 + 2 * climate.strength(around.frame);

  Scan scan{{.measured = around.time + from_seconds(phase_s_ + clock_error_s_),
             .position = plane.to_lat_lon(eye_ + pose_error()),
             .heading_deg = heading_of(turned(body_.axis, skew_)),
             .speed_mps = norm(own.velocity) * (1 + dice_.bell() * 0.01F),
             .sigma_m = make_.sends_sigma ? make_.pose_sigma_m : 0.5F,
             .size = make_.sends_own_size ? own.size : Size{},
             .range_m = make_.range_m,
             .fov_deg = fov_deg_}};
  scan.report.objects.reserve(2 * kListLimit);
  scan.sources.reserve(2 * kListLimit);
  was_listed_.clear();
  for (const Box& box : around.boxes) {
    const float range_m = norm(box.centre - body_.centre);
    if (box.id == own_ || range_m > make_.range_m + kForgetMarginM) continue;
    Track& track = tracks_[box.id];
    was_listed_.emplace_back(box.id, track.listed());
    const bool in_field = range_m <= make_.range_m && in_field_of_view(box.centre);
    track.view = in_field ? sight.view_of(box) : View{};
    const float transmission = climate.transmission(around.frame, make_, body_, box);
    track.clear = track.view.share * transmission >= kClearlyVisible && range_m <= clear_range_m(box.kind);
    if (in_field) {
      track.fate = follow(track, around.objects[box.id], range_m, transmission);
    } else {
      track.fate = range_m > make_.range_m ? Fate::kOutOfRange : Fate::kOutOfView;
      track.found_frames = 0;
    }
    if (!track.listed()) continue;
    const Size size{box.size.length * track.size_scale, box.size.width * (1 + track.size_scale) / 2,
                    box.size.height * (1 + track.size_scale) / 2};
    scan.report.objects.push_back(detection_of({box.id, track.kind, track.place, box.axis, size},
                                               track.velocity, track.number, track.view.share));
    scan.sources.push_back(box.id);
  }
  haunt(around, sight);
  for (const Ghost& ghost : ghosts_) {
    Box box = ghost.box;
    box.centre += dice_.bell2() * 0.15F;
    scan.report.objects.push_back(detection_of(box, dice_.bell2() * 0.4F, box.id, dice_.unit()));
    scan.sources.push_back(kNothing);
  }
  cut_to_nearest(scan);
  if (own_ % 2 == 0) {  // Half own to their troubles.
    scan.report.range_m = std::min(scan.report.range_m, climate.felt_range_m(around.frame, make_, eye_));
    scan.report.sigma_m = std::max(scan.report.sigma_m, norm(echo_) / 2);
  }
  for (const auto& [object, listed] : was_listed_) {
    Track& track = tracks_[object];
    if (track.clear) scan.clearly_seen.push_back(object);
    if (track.listed() == listed) continue;
    track.unlisted_before = around.frame - track.since;
    track.since = around.frame;
  }
  return scan;
}

Fate Sensor::follow(Track& track, const TrueObject& object, float range_m, float transmission) {
  if (track.luck == 0 || dice_.chance(kStepS / make_.luck_lasts_s)) track.luck = dice_.unit();
  if (track.luck >= transmission * chance_to_find(make_, object.kind, range_m, track.view.share)) {
    if (track.found_frames > make_.confirm_frames && ++track.lost_frames <= make_.coast_frames) {
      track.place += track.velocity * kStepS;
      return Fate::kCoasted;
    }
    track.found_frames = 0;
    return track.view.share < kClearlyVisible ? Fate::kOccluded : Fate::kFaint;
  }
  measure(track, object, range_m);
  track.lost_frames = 0;
  if (++track.found_frames <= make_.confirm_frames) return Fate::kUnconfirmed;
  const Dropouts& dropouts = is_person(object.kind) ? make_.people_dropouts : make_.vehicle_dropouts;
  if (track.listed() && dice_.chance(dropouts.start_chance * faultiness_ * wet_factor_))
    track.dropout_frames = dropouts.runs.draw(dice_);
  if (track.dropout_frames == 0) return Fate::kListed;
  --track.dropout_frames;
  return Fate::kDropout;
}

void Sensor::measure(Track& track, const TrueObject& object, float range_m) {
  const bool fresh = track.found_frames == 0;
  if (fresh) {
    track.bias = dice_.bell2();
    track.dropout_frames = 0;
  }
  if (fresh || dice_.chance(kStepS / make_.id_lasts_s)) {
    track.number = next_number_++;
    track.error_scale = dice_.factor(make_.object_spread);
    track.size_scale = dice_.factor(make_.size_spread);
  }
  const float hidden = 1 - track.view.share;
  if (fresh || dice_.chance(kStepS / make_.class_lasts_s)) {
    track.kind =
        dice_.chance(make_.confusion * (1 + 2 * hidden)) ? mistaken_for(object.kind, dice_) : object.kind;
  }
  track.bias = drifted(track.bias, dice_.bell2(), make_.bias_memory_s);
  const Vec2 noise =
      track.bias * std::sqrt(make_.bias_share) + dice_.bell2() * std::sqrt(1 - make_.bias_share);
  const float pull_m = 2 * hidden * make_.face_pull * object.size.length;
  track.place = object.position + object.velocity * phase_s_ +
                noise * (sigma_m(range_m, object.size.length) * track.error_scale) +
                (body_.centre - object.position) * (pull_m / std::max(range_m, 1.0F));
  // A radar is unsure of the bearing, and a camera of the range.
  if (make_.physics == Physics::kRadar) track.place += right_of(object.position - eye_) * (0.015F * noise.x);
  if (make_.physics == Physics::kCamera) track.place += (object.position - eye_) * (0.02F * noise.y);
  track.velocity = object.velocity + dice_.bell2() * make_.velocity_sigma_mps;
}

Detection Sensor::detection_of(const Box& box, Vec2 velocity, std::uint32_t number, float share) {
  Detection detection{.kind = box.kind, .offset = turned(box.centre - eye_, skew_)};
  const float range_m = norm(detection.offset);
  if (make_.sends_ids) detection.id = number;
  if (make_.sends_velocities) detection.velocity = turned(velocity, skew_);
  if (make_.sends_boxes) detection.size = box.size;
  if (make_.sends_headings)
    detection.heading_deg = heading_of(turned(box.axis, skew_) + dice_.bell2() * 0.04F);
  if (make_.sends_sigma) detection.sigma_m = sigma_m(range_m, box.size.length);
  if (make_.sends_confidence) {
    detection.confidence =
        std::clamp(0.62F + 0.36F * share - range_m / 400 + dice_.bell() * 0.05F, 0.1F, 1.0F);
  }
  return detection;
}

void Sensor::haunt(const Surroundings& around, const Sight& sight) {
  std::erase_if(ghosts_, [&](Ghost& ghost) {
    return ++ghost.age >= ghost.frames || !covers(ghost.box.centre, make_.range_m);
  });
  const auto admit = [&](Ghost ghost) {
    if (!covers(ghost.box.centre, kGhostRangeM) ||
        sight.view_of(ghost.box).share * around.climate.transmission(around.frame, make_, body_, ghost.box) <
            0.3F)
      return false;
    ghost.box.id = next_number_++;
    ghosts_.push_back(ghost);
    return true;
  };
  for (const Ghost& glint : around.glints) {
    if (dice_.chance(0.6F)) admit(glint);
  }
  const int births = static_cast<int>(make_.ghost_start_chance * kOwnGhostShare * faultiness_ + dice_.unit());
  for (int birth = 0; birth < births; ++birth) {
    for (int attempt = 0; attempt < 8; ++attempt) {
      const Vec2 direction = dice_.direction();
      if (admit(draw_ghost(eye_ + direction * dice_.between(5, kGhostRangeM), make_, dice_))) break;
    }
  }
}

void Sensor::cut_to_nearest(Scan& scan) {
  std::vector<Detection>& objects = scan.report.objects;
  const std::size_t limit = make_.cut == Cut::kNone ? kMaxDetections - 1 : kListLimit;
  reach_m_ = make_.range_m;
  if (objects.size() <= limit) return;
  std::vector<float> ranges_m(objects.size());
  std::ranges::transform(objects, ranges_m.begin(),
                         [](const Detection& object) { return norm(object.offset); });
  std::ranges::nth_element(ranges_m, ranges_m.begin() + static_cast<std::ptrdiff_t>(limit - 1));
  reach_m_ = ranges_m[limit - 1];
  if (make_.cut != Cut::kSilent) scan.report.range_m = reach_m_;
  std::size_t kept = 0;
  for (std::size_t index = 0; index < objects.size(); ++index) {
    const std::uint32_t source = scan.sources[index];
    if (norm(objects[index].offset) <= reach_m_) {
      objects[kept] = objects[index];
      scan.sources[kept++] = source;
    } else if (source != kNothing) {
      tracks_[source].fate = Fate::kCut;
      tracks_[source].clear = false;
    }
  }
  objects.resize(kept);
  scan.sources.resize(kept);
}

}  // namespace harborline::raycast
