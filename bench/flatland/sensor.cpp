#include "flatland/sensor.h"

namespace harborline::flatland {
namespace {

constexpr std::size_t kListLength = 40;
constexpr int kForgetFrames = 10;  // A track undetected for longer starts again, with a new id.

ObjectClass mistaken_for(ObjectClass kind, Dice& dice) {
  using enum ObjectClass;
  if (dice.chance(0.3F)) return kUnknown;
  switch (kind) {
    case kTruck:
      return dice.one_of({kBus, kCar});
    case kPedestrian:
      return kCyclist;
    case kCyclist:
      return dice.one_of({kPedestrian, kMotorcycle});
    default:
      return kTruck;
  }
}

}  // namespace

Body draw_ghost(const Body& viewer, float fov_deg, Dice& dice) {
  using enum ObjectClass;
  const ObjectClass kind = dice.one_of({kCar, kCar, kCar, kPedestrian, kPedestrian, kCyclist, kUnknown});
  const Vec2 way = turned_clockwise(viewer.facing, dice.between(-0.5F, 0.5F) * fov_deg);
  return {Nature::kSharedGhost,
          kind,
          viewer.position + way * dice.between(5, 50),
          {},
          direction_of(dice.between(0, 360)),
          typical_size(kind)};
}

Sensor::Sensor(const Make& make, int body, std::size_t body_count, Dice dice)
    : make_(make),
      dice_(dice),
      body_(body),
      quality_(std::exp(dice_.normal() * make.quality_spread)),
      fov_deg_(dice_.chance(make.narrow_share) ? dice_.one_of({90.0F, 120.0F, 180.0F}) : 360),
      phase_s_(make.phased ? dice_.between(0, 0.99F * kStepS) : 0),
      clock_error_s_(dice_.normal() * make.clock_sigma_s),
      mean_miss_frames_{make.vehicle_misses.mean(), make.pedestrian_misses.mean()},
      bias_kept_(std::exp(-kStepS / make.bias_memory_s)),
      pose_error_(dice_.scatter(make.pose_sigma_m)),
      heading_error_deg_(dice_.normal() * make.heading_sigma_deg),
      tracks_(body_count) {}

void Sensor::drift() {
  const float kept = std::exp(-kStepS / make_.pose_memory_s);
  const float fresh = std::sqrt(1 - kept * kept);
  pose_error_ = pose_error_ * kept + dice_.scatter(fresh * make_.pose_sigma_m);
  heading_error_deg_ = heading_error_deg_ * kept + dice_.normal() * fresh * make_.heading_sigma_deg;
  heading_error_ = direction_of(heading_error_deg_);
}

void Sensor::begin(Track& track, const Body& body) {
  track.id = ++last_id_;
  track.kind =
      make_.confusion_sticks && dice_.chance(make_.confusion) ? mistaken_for(body.kind, dice_) : body.kind;
  track.bias = dice_.scatter(1);
  track.error_scale = std::exp(make_.error_spread * (dice_.normal() - make_.error_spread));  // Mean square 1.
  track.size_scale = 1 + dice_.normal() * make_.size_sigma;
}

Outcome Sensor::detect(const Sighting& sighting, const Body& body, Track& track) {
  if (sighting.share < make_.needed_share) {
    if (frame_ - track.detected_at > kForgetFrames) track.frames_in_view = 0;
    track.miss_frames_left = 0;
    return Outcome::kOccluded;
  }
  const float miss = make_.miss_share(body.kind, sighting.distance_m, quality_);
  if (miss >= 1) return Outcome::kTooFar;
  if (++track.frames_in_view <= make_.confirm_frames) return Outcome::kUnconfirmed;
  // Runs start at the rate that makes them fill the share `miss` of frames.
  const bool pedestrian = body.kind == ObjectClass::kPedestrian;
  if (track.miss_frames_left == 0 &&
      dice_.chance(miss / (miss + mean_miss_frames_[pedestrian] * (1 - miss)))) {
    track.miss_frames_left = (pedestrian ? make_.pedestrian_misses : make_.vehicle_misses).draw(dice_);
  }
  if (track.miss_frames_left > 0) {
    --track.miss_frames_left;
    return Outcome::kMissRun;
  }
  const float chance = (sighting.share - make_.needed_share) / (kClearlyVisible - make_.needed_share);
  return make_.graded_chance && !dice_.chance(chance) ? Outcome::kPartlyHidden : Outcome::kDetected;
}

Detection Sensor::measure(const Body& body, Track& track, bool ghost) {
  const Vec2 offset = body.position - self_.position + (body.velocity - self_.velocity) * phase_s_;
  const float sigma_m = make_.object_sigma_m * (make_.error_grows ? 0.6F + norm(offset) / 60 : 1);
  track.bias = track.bias * bias_kept_ + dice_.scatter(std::sqrt(1 - bias_kept_ * bias_kept_));
  const Vec2 error =
      track.bias * std::sqrt(make_.bias_share) + dice_.scatter(std::sqrt(1 - make_.bias_share));
  if (dice_.chance(make_.id_switch)) track.id = ++last_id_;
  Detection detection{.kind = track.kind,
                      .offset = offset * heading_error_.y + right_of(offset) * heading_error_.x +
                                error * (sigma_m * track.error_scale)};
  if (!make_.confusion_sticks && dice_.chance(make_.confusion))
    detection.kind = mistaken_for(body.kind, dice_);
  if (make_.sends_ids) detection.id = track.id;
  if (make_.sends_velocities) detection.velocity = body.velocity + dice_.scatter(make_.velocity_sigma_mps);
  if (make_.sends_headings) {
    const float degrees =
        heading_of(body.facing + right_of(body.facing) * (0.04F * dice_.normal() + heading_error_.x));
    detection.heading_deg = degrees < 360 ? degrees : 0;
  }
  if (make_.sends_boxes) {
    const float scale = std::max(0.5F, track.size_scale + dice_.normal() * make_.size_sigma / 2);
    detection.size = {body.size.length * scale, body.size.width * scale, body.size.height * scale};
  }
  if (make_.sends_sigma) detection.sigma_m = sigma_m;
  if (make_.sends_confidence)
    detection.confidence = ghost ? dice_.between(0.3F, 0.9F) : dice_.between(0.65F, 1);
  return detection;
}

void Sensor::follow(const Sighting& sighting, const Body& body) {
  Track& track = tracks_[sighting.body];
  if (track.in_range_at != frame_ - 1) {
    track.frames_in_view = track.miss_frames_left = track.clear_misses = 0;
    track.detected_at = -100;
    track.since = frame_;
  }
  track.in_range_at = frame_;
  Outcome outcome = detect(sighting, body, track);
  const bool ghost = body.nature == Nature::kSharedGhost;
  const int unseen_frames = frame_ - track.detected_at;
  if (outcome == Outcome::kDetected) {
    if (unseen_frames > kForgetFrames) begin(track, body);
    track.detected_at = frame_;
    track.position = body.position;
    track.velocity = body.velocity;
    list_.push_back({sighting.body, measure(body, track, ghost)});
  } else if (outcome <= Outcome::kPartlyHidden && unseen_frames <= make_.coast_frames) {
    outcome = Outcome::kCoasting;
    Body guess = body;
    guess.position = track.position + track.velocity * (unseen_frames * kStepS);
    guess.velocity = track.velocity;
    list_.push_back({sighting.body, measure(guess, track, ghost)});
  }
  if (outcome != track.outcome && !(track.outcome == Outcome::kCut && outcome == Outcome::kDetected))
    track.since = frame_;
  track.outcome = outcome;
}

Detection Sensor::invent(const Body& body) {
  // No sensor sights its own body, so that track is free.
  Track& track = tracks_[body_];
  if (track.id == 0) begin(track, body);
  return measure(body, track, false);
}

void Sensor::add_ghosts() {
  std::erase_if(ghosts_, [](const Ghost& ghost) { return ghost.age >= ghost.frames; });
  const float births = make_.ghosts_per_s * kStepS * quality_ * (1 - make_.shared_ghost_share);
  for (float wait = -std::log(1 - dice_.unit()); wait < births; wait -= std::log(1 - dice_.unit())) {
    ghosts_.push_back({draw_ghost(self_, fov_deg_, dice_), ++last_id_, 0, make_.ghost_runs.draw(dice_)});
  }
  for (Ghost& ghost : ghosts_) {
    Track track{.kind = ghost.body.kind, .id = ghost.id};
    tally_.longest_ghost = std::max(tally_.longest_ghost, ++ghost.age);
    if (norm(ghost.body.position - self_.position) < make_.range_m)
      list_.push_back({kNothing, measure(ghost.body, track, true)});
  }
}

void Sensor::cut_list() {
  reach_m_ = make_.range_m;
  const std::size_t length = make_.nearest_forty ? kListLength : kMaxDetections - 1;
  if (list_.size() <= length) return;
  std::ranges::stable_sort(list_, {},
                           [](const Listed& listed) { return norm_squared(listed.detection.offset); });
  reach_m_ = std::min(reach_m_, norm(list_[length - 1].detection.offset));
  for (const Listed& listed : std::span(list_).subspan(length)) {
    if (listed.body != kNothing) tracks_[listed.body].outcome = Outcome::kCut;
  }
  list_.resize(length);
}

void Sensor::count(std::span<const Body> bodies) {
  ++tally_.reports;
  tally_.pose_error_m2 += norm_squared(pose_error_);
  for (const Sighting& sighting : sightings_) {
    const Body& body = bodies[sighting.body];
    Track& track = tracks_[sighting.body];
    const bool clear = body.nature == Nature::kReal && sees_clearly(sighting, body.kind);
    track.clear_misses = clear && !track.listed() ? track.clear_misses + 1 : 0;
    tally_.frames[body.kind == ObjectClass::kPedestrian] += clear;
    tally_.misses[body.kind == ObjectClass::kPedestrian] += track.clear_misses > 0;
    tally_.longest_miss = std::max(tally_.longest_miss, track.clear_misses);
  }
  for (const auto& [index, detection] : list_) {
    if (index == kNothing || bodies[index].nature != Nature::kReal) {
      ++tally_.ghost_frames;
      continue;
    }
    if (tracks_[index].first_listed_at < 0) tracks_[index].first_listed_at = frame_;
    const Vec2 offset =
        bodies[index].position - self_.position + (bodies[index].velocity - self_.velocity) * phase_s_;
    ++tally_.listed;
    tally_.object_error_m2 += norm_squared(detection.offset - offset);
  }
}

void Sensor::sense(std::span<const Body> bodies, Sight& sight, int frame) {
  frame_ = frame;
  self_ = bodies[body_];
  drift();
  sight.look(bodies, body_, fov_deg_, sightings_);
  list_.clear();
  for (const Sighting& sighting : sightings_) {
    const Body& body = bodies[sighting.body];
    // A shared ghost fools about half of those who see its place, and always the same ones.
    const bool fools =
        body.nature == Nature::kSharedGhost && Dice(std::llround(body.position.x * 100), body_).chance(0.5F);
    if (body.nature == Nature::kReal || fools) follow(sighting, body);
  }
  add_ghosts();
  cut_list();
  count(bodies);
}

bool Sensor::sees_clearly(const Sighting& sighting, ObjectClass kind) const {
  return sighting.share >= kClearlyVisible && sighting.distance_m <= std::min(reach_m_, clear_range_m(kind));
}

const Sighting* Sensor::sighting_of(int body) const {
  const auto found = std::ranges::find(sightings_, body, &Sighting::body);
  return found == sightings_.end() ? nullptr : &*found;
}

Report Sensor::report(const Plane& plane, WallTime frame_time) const {
  Report report{.measured = frame_time + from_seconds(phase_s_ + clock_error_s_),
                .position = plane.to_lat_lon(self_.position + self_.velocity * phase_s_ + pose_error_),
                .heading_deg = std::fmod(heading_of(self_.facing) + heading_error_deg_ + 360, 360.0F),
                .speed_mps = norm(self_.velocity),
                .range_m = make_.cuts_range ? reach_m_ : make_.range_m,
                .fov_deg = fov_deg_};
  if (make_.sends_sigma) report.sigma_m = make_.pose_sigma_m;
  if (make_.sends_own_size) report.size = self_.size;
  report.objects.reserve(list_.size());
  for (const Listed& listed : list_) report.objects.push_back(listed.detection);
  return report;
}

}  // namespace harborline::flatland
