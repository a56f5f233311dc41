#include "sim/sensor.h"

namespace harborline::sim {
namespace {

// Two real cars' disagreement about an object has a correlation of about 0.75 after a second.
const Drift kObjectDrift(3.5F);
const Drift kVelocityDrift(0.7F);
const Drift kHeadingDrift(15);
const Drift kCanyonDrift(20);

constexpr float kJitterShare = 0.25F;        // Of an object's error, which is new in each frame.
constexpr float kMostMissesStarted = 0.25F;  // For each frame detected. Worse odds make runs longer instead.
constexpr float kHardObjectShare = 0.06F;    // Dark or odd ones, which every vehicle misses more.
constexpr float kHardObjectOdds = 5;
constexpr std::size_t kShortList = 40;
// A tracker remembers a hidden object for this long, and then meets it as a new one.
constexpr int kRememberedFrames = 5;

// Ghosts that several vehicles share come and go at a few fixed spots in each square: poles and shrubs.
constexpr float kSharedGhostSquareM = 40;
constexpr int kSharedGhostSpots = 8;
constexpr float kSharedGhostsPerFrame = 0.003F;  // In each square.
constexpr float kSharedGhostSeenShare = 0.55F;

// In the wet, a fast vehicle throws up plumes that follow it, and that many sensors take for an object.
constexpr float kSprayFromMps = 7;
constexpr float kPlumesPerFrameAndM = 0.0015F;                       // For each metre of its length.
constexpr std::array<float, 3> kPlumeSeenShare{0.7F, 0.05F, 0.25F};  // By a lidar, a radar and a camera.
constexpr std::array<float, 3> kRainFactors{3, 1.3F, 2.5F};
const RunLength kPlumeRun(2, 0.7F);

// Objects are placed worse when they are far, long or partly hidden. About 1 on average.
float error_growth(const Sighting& sighting) {
  return (0.6F + sighting.distance_m / 120) * (0.9F + sighting.body->size.length / 40) *
         (1.15F - 0.25F * sighting.visible);
}

ObjectClass confused_with(ObjectClass kind, Random& random) {
  using enum ObjectClass;
  constexpr std::array<std::array<ObjectClass, 2>, kObjectClassCount> kLookalikes{{{kCar, kPedestrian},
                                                                                   {kTruck, kUnknown},
                                                                                   {kBus, kCar},
                                                                                   {kTruck, kTruck},
                                                                                   {kCyclist, kUnknown},
                                                                                   {kPedestrian, kMotorcycle},
                                                                                   {kCyclist, kUnknown}}};
  return kLookalikes[raw(kind)][random.below(2)];
}

ObjectClass ghost_class(Random& random) {
  using enum ObjectClass;
  return std::array{
      kPedestrian, kPedestrian, kPedestrian, kCar, kCar, kCar, kCyclist, kUnknown}[random.below(8)];
}

}  // namespace

Sensor::Sensor(const Rig& rig, Random random)
    : rig_(rig),
      random_(random),
      position_drift_(random_.uniform(10, 60)),
      position_error_(random_.noise_2d()),
      heading_error_(random_.noise()) {
  if (rig.family->log) logged_.emplace(rig, Random(random_.bits()));
}

std::span<const Sighting> Sensor::perceive(const Moment& moment, const Body& self, Duration delay,
                                           Workspace& workspace) {
  const auto delay_s = static_cast<float>(seconds(delay));
  Perception& perception = workspace.perception;
  perception.report.measured = moment.time + delay + rig_.clock_offset;
  locate(self, delay_s, perception);
  const SensorKind kind = rig_.make->kind;
  rain_factor_ = std::lerp(1.0F, kRainFactors[raw(kind)], moment.sky.wetness());
  const std::span<const Sighting> sightings = survey(moment, self, workspace.sight);
  if (logged_) {
    logged_->perceive(moment.step, self, delay_s, sightings, workspace.sight, perception);
  } else {
    detect_all(moment, self, delay_s, sightings, workspace);
  }
  perception.keep_nearest(rig_.nearest_40 ? kShortList : kMaxDetections - 2);
  float& range_m = perception.report.range_m;
  if (rig_.candid) range_m = std::min(range_m, rig_.keenness * moment.sky.own_range_m(kind, self.position));
  return sightings;
}

std::span<const Sighting> Sensor::survey(const Moment& moment, const Body& self, Sight& sight) {
  surveyed_ = moment.step == 0 || (moment.step + self.id) % rig_.survey_every == 0;
  if (surveyed_) return sight.survey(moment.snapshot, self, rig_.family->range_m);
  recalled_.clear();
  for (const Track& track : tracks_) {
    const Body* body = moment.snapshot.find(track.body);
    const float distance_m = body != nullptr ? norm(body->position - self.position) : INFINITY;
    if (distance_m <= rig_.family->range_m) recalled_.push_back({body, distance_m, track.visible});
  }
  return recalled_;
}

void Sensor::strip(Perception& perception) const {
  if (rig_.family->gives_boxes) return;
  for (Detection& object : perception.report.objects) {
    object.size = {};
    object.heading_deg.reset();
  }
}

void Sensor::detect_all(const Moment& moment, const Body& self, float delay_s,
                        std::span<const Sighting> sightings, Workspace& workspace) {
  Perception& perception = workspace.perception;
  std::vector<std::uint16_t>& slot_of = workspace.slot_of;
  slot_of.resize(std::max(slot_of.size(), moment.snapshot.id_limit()));
  for (std::size_t index = 0; index < tracks_.size(); ++index) slot_of[tracks_[index].body] = index + 1;

  for (const Sighting& sighting : sightings) {
    const Body& body = *sighting.body;
    const bool faced = rig_.faces(self, body.position - self.position, sighting.distance_m);
    if (slot_of[body.id] == 0 && (!faced || sighting.visible < 0.05F)) continue;
    const float dimness = rig_.dimness(moment.sky, self, body);
    if (slot_of[body.id] == 0) {
      if (dimness > 1 + kDimnessSpread) continue;
      tracks_.push_back(start_track(moment, sighting));
      slot_of[body.id] = tracks_.size();
    }
    Track& track = tracks_[slot_of[body.id] - 1];
    track.visible = sighting.visible;
    if (faced && sighting.visible >= track.hidden_below && dimness <= track.dimmest)
      track.in_view = moment.step;
    if (moment.step - track.in_view > rig_.family->coast_frames || misses(track, sighting)) continue;
    perception.add(detect(track, sighting, body.position_after(delay_s) - self.position_after(delay_s)),
                   body.id);
  }
  for (const Track& track : tracks_) slot_of[track.body] = 0;
  std::erase_if(tracks_, [&](const Track& track) { return moment.step - track.in_view > kRememberedFrames; });

  raise_ghosts(moment, self);
  if (moment.sky.wetness() > 0) raise_spray(moment, sightings);
  report_ghosts(moment, self, delay_s, workspace);
}

void Sensor::locate(const Body& self, float delay_s, Perception& perception) {
  const SensorFamily& family = *rig_.family;
  position_error_ = position_drift_.next(position_error_, random_);
  heading_error_ = kHeadingDrift.next(heading_error_, random_);
  if (jump_frames_ > 0 && --jump_frames_ == 0) jump_ = {};
  if (random_.chance(family.position_jumps_per_frame)) {
    jump_ = random_.direction() * random_.uniform(1.5F, 5);
    jump_frames_ = 5 + static_cast<int>(random_.below(25));
  }
  perception.position = self.position_after(delay_s) + position_error_ * family.position_sigma_m + jump_;
  perception.heading_error_deg = rig_.mounting_error_deg + heading_error_ * family.heading_sigma_deg;
  perception.sources.clear();
  float canyon_sigma_m = 0;
  if (rig_.make->canyon_error_m > 0 && !is_roadside(self)) {
    // Neighbours hear the same echoes, so a part of the error is the place's.
    canyon_error_ = kCanyonDrift.next(canyon_error_, random_);
    canyon_sigma_m = rig_.make->canyon_error_m * canyon_depth(self.position);
    perception.position +=
        (canyon_error_ * 0.85F + direction_of(self.position.x + self.position.y) * 0.75F) * canyon_sigma_m;
  }

  if (is_roadside(self)) {  // It was surveyed.
    perception.position = self.position;
    perception.heading_error_deg = 0;
  }

  // At a standstill the heading that a vehicle states wanders, though its objects stay put.
  Report& report = perception.report;
  const float speed_mps = norm(self.velocity);
  report.heading_deg = self.heading_deg + (speed_mps < 0.5F ? 2 * random_.noise() : 0);
  report.speed_mps = std::max(0.0F, speed_mps + 0.05F * random_.noise());
  if (is_roadside(self)) report.heading_deg = report.speed_mps = 0;
  report.sigma_m = std::max(family.position_sigma_m, rig_.candid ? canyon_sigma_m : 0);
  report.size = self.size;
  report.range_m = family.range_m;
  report.fov_deg = rig_.fov_deg;
  report.objects.clear();
}

Sensor::Track Sensor::start_track(const Moment& moment, const Sighting& sighting) {
  const SensorFamily& family = *rig_.family;
  const bool hard = Random(moment.seed, Stream::kDifficulty, sighting.body->id).chance(kHardObjectShare);
  Track track{.body = sighting.body->id,
              .id = new_track_id(),
              .error = random_.noise_2d(),
              .velocity_error = random_.noise_2d(),
              .error_scale = random_.lognormal(0.3F),
              .size_scale = std::max(0.5F, 1 + random_.noise() * family.size_sigma),
              .difficulty = rig_.wear * (hard ? kHardObjectOdds : 1),
              .hidden_below = random_.uniform(0.05F, 0.35F),
              .miss_frames = moment.step > 0 ? static_cast<float>(family.confirm_frames) : 0,
              .in_view = moment.step - family.coast_frames - 1,
              .shown = sighting.body->kind};
  Random luck(moment.seed, Stream::kDifficulty, track.body, rig_.phase.count());
  track.dimmest = 1 + luck.uniform(-kDimnessSpread, kDimnessSpread);
  track.unclassed = luck.chance(family.unclassed_share);
  const float odds = miss_odds(track, sighting);
  if (random_.chance(odds / (1 + odds)))
    track.miss_frames += family.miss_run(sighting.body->kind).draw(random_);
  return track;
}

float Sensor::miss_odds(const Track& track, const Sighting& sighting) const {
  const float hidden = std::max(0.0F, kClearlyVisible - sighting.visible);
  const Body& body = *sighting.body;
  const bool stands = body.kind == ObjectClass::kPedestrian && body.velocity == Vec2{};
  return rig_.family->miss_odds(body.kind, sighting.distance_m) * track.difficulty *
         (1 + 60 * hidden * hidden) * rain_factor_ * (stands ? rig_.family->standing_person_odds : 1);
}

// Runs of misses alternate with runs of detections, at rates that give the odds.
bool Sensor::misses(Track& track, const Sighting& sighting) {
  const RunLength& run = rig_.family->miss_run(sighting.body->kind);
  const float starts = miss_odds(track, sighting) / run.mean();
  if (track.miss_frames <= 0) {
    if (random_.chance(std::min(starts, kMostMissesStarted))) track.miss_frames = run.draw(random_);
    return false;
  }
  track.miss_frames -= std::min(1.0F, kMostMissesStarted / starts);
  return true;
}

Detection Sensor::detect(Track& track, const Sighting& sighting, Vec2 offset) {
  const SensorFamily& family = *rig_.family;
  const Body& body = *sighting.body;
  track.error = kObjectDrift.next(track.error, random_);
  track.velocity_error = kVelocityDrift.next(track.velocity_error, random_);
  if (track.confused_frames > 0 && --track.confused_frames == 0) track.shown = body.kind;
  const float mishap = random_.uniform();
  if (mishap < family.id_switches_per_frame) {
    track.id = new_track_id();
  } else if (1 - mishap < family.confusions_per_frame * (2 - sighting.visible)) {
    track.shown = confused_with(body.kind, random_);
    track.confused_frames = static_cast<std::int16_t>(std::min(1 + 6 * random_.lognormal(0.9F), 600.0F));
  }

  const float sigma_m = family.object_sigma_m * error_growth(sighting);
  const bool aimless = SensorFamily::is_small(body.kind) && norm_squared(body.velocity) < 0.25F;
  const float doubt = 0.5F - 0.25F * sighting.visible + sighting.distance_m / 300 - 0.2F;
  const Vec2 jitter = random_.noise_2d();
  const Vec2 error = track.error + jitter * kJitterShare;
  const Vec2 by_range =
      right_of(offset) * (error.x * family.sigma_per_m.x) + offset * (error.y * family.sigma_per_m.y);
  const float by_range_sigma_m = norm(family.sigma_per_m) * sighting.distance_m;
  return {.id = track.id,
          .kind = track.unclassed ? ObjectClass::kUnknown : track.shown,
          .offset = offset + error * (sigma_m * track.error_scale) + by_range,
          .velocity = body.velocity + track.velocity_error * family.velocity_sigma_mps,
          .heading_deg = body.heading_deg + track.velocity_error.x * (aimless ? 50.0F : 3.0F),
          .size = {body.size.length * track.size_scale, body.size.width * (1 + track.size_scale) / 2,
                   body.size.height * (1 + track.size_scale) / 2},
          .sigma_m = std::max(sigma_m, by_range_sigma_m),
          .confidence = std::clamp(1 - doubt * track.error_scale + 0.04F * jitter.x, 0.2F, 1.0F)};
}

void Sensor::raise_ghosts(const Moment& moment, const Body& self) {
  const SensorFamily& family = *rig_.family;
  const float births = family.ghosts_per_frame * rig_.wear * rain_factor_ / family.ghost_run.mean();
  for (int left = static_cast<int>(births + random_.uniform()); left > 0; --left) {
    // Most are beside the road. Some are reflections, which keep pace with the vehicle.
    const Vec2 offset = direction_of(self.heading_deg + random_.uniform(-0.5F, 0.5F) * rig_.fov_deg) *
                        random_.uniform(5, 0.8F * family.range_m);
    const Vec2 sideways = right_of(self.facing) * dot(offset, right_of(self.facing));
    const ObjectClass kind = ghost_class(random_);
    const bool reflection = kind == ObjectClass::kCar && random_.chance(0.3F);
    raise_ghost(kind, self.position + offset - sideways * 0.6F, reflection ? self.velocity : Vec2{},
                family.ghost_run.draw(random_));
  }

  const Vec2 square{std::floor(self.position.x / kSharedGhostSquareM),
                    std::floor(self.position.y / kSharedGhostSquareM)};
  for (int near = 0; near < 9; ++near) {
    const auto column = static_cast<std::int64_t>(square.x) + near % 3 - 1;
    const auto row = static_cast<std::int64_t>(square.y) + near / 3 - 1;
    Random episode(moment.seed, Stream::kSharedGhost, column, row, moment.step);
    if (!episode.chance(kSharedGhostsPerFrame) ||
        !random_.chance(kSharedGhostSeenShare * family.shared_ghosts))
      continue;
    Random spot(moment.seed, Stream::kSharedGhost, column, row,
                -1 - static_cast<int>(episode.below(kSharedGhostSpots)));
    const Vec2 place{static_cast<float>(column) + spot.uniform(), static_cast<float>(row) + spot.uniform()};
    raise_ghost(ghost_class(spot), place * kSharedGhostSquareM, {}, family.ghost_run.draw(episode));
  }
}

void Sensor::raise_spray(const Moment& moment, std::span<const Sighting> sightings) {
  for (const Sighting& sighting : sightings) {
    const Body& body = *sighting.body;
    if (sighting.visible < 0.3F || norm(body.velocity) < kSprayFromMps) continue;
    Random plume(moment.seed, Stream::kSpray, body.id, moment.step);
    if (!plume.chance(kPlumesPerFrameAndM * body.size.length * moment.sky.wetness()) ||
        !random_.chance(kPlumeSeenShare[raw(rig_.make->kind)]))
      continue;
    const Vec2 place = body.position - body.facing * (body.size.length / 2 + plume.uniform(2, 8));
    const ObjectClass kind = plume.chance(0.5F) ? ObjectClass::kUnknown : ghost_class(plume);
    const float frames = kPlumeRun.draw(plume);
    raise_ghost(kind, place, body.velocity * plume.uniform(0.3F, 1), frames);
  }
}

void Sensor::raise_ghost(ObjectClass kind, Vec2 place, Vec2 velocity, float frames) {
  Ghost& ghost = ghosts_.emplace_back(Ghost{.body = {.position = place,
                                                     .velocity = velocity,
                                                     .size = typical_size(kind),
                                                     .id = new_track_id(),
                                                     .kind = kind},
                                            .frames = frames,
                                            .confidence = random_.uniform(0.3F, 0.9F),
                                            .error = random_.noise_2d()});
  ghost.body.face(random_.direction());
}

void Sensor::report_ghosts(const Moment& moment, const Body& self, float delay_s, Workspace& workspace) {
  const SensorFamily& family = *rig_.family;
  for (Ghost& ghost : ghosts_) {
    Body& body = ghost.body;
    ghost.error = kVelocityDrift.next(ghost.error, random_);
    const Vec2 offset =
        body.position_after(delay_s) - self.position_after(delay_s) + ghost.error * family.object_sigma_m;
    const float distance_m = norm(offset);
    if (surveyed_) ghost.behind_wall = workspace.sight.behind_wall(offset);
    if (distance_m < family.range_m && rig_.faces(self, offset, distance_m) && !ghost.behind_wall &&
        rig_.dimness(moment.sky, self, body) < 1) {
      workspace.perception.add(
          {body.id, body.kind, offset, body.velocity + ghost.error * family.velocity_sigma_mps,
           body.heading_deg, body.size, family.object_sigma_m, ghost.confidence},
          kNoBody);
    }
    body.position = body.position_after(kStepS);
    ghost.frames -= 1;
  }
  std::erase_if(ghosts_, [](const Ghost& ghost) { return ghost.frames <= 0; });
}

}  // namespace harborline::sim
