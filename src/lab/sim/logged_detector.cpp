#include "sim/logged_detector.h"

namespace harborline::sim {
namespace {

constexpr int kConfirmingHits = 3;
constexpr int kCoastFrames = 5;
constexpr float kAccelerationMps2 = 3;  // Standard deviations, as the tracker assumes them.
constexpr float kUnknownSpeedMps = 10;
constexpr float kLeastSigmaM = 0.1F;

Vec2 turned(Vec2 value, Vec2 ahead) { return right_of(ahead) * value.x + ahead * value.y; }

}  // namespace

void LoggedDetector::Filter::predict() {
  constexpr float kNoise = kAccelerationMps2 * kAccelerationMps2 * kStepS * kStepS;
  position += velocity * kStepS;
  position_variance += kStepS * (2 * covariance + kStepS * (velocity_variance + kNoise / 4));
  covariance += kStepS * (velocity_variance + kNoise / 2);
  velocity_variance += kNoise;
}

void LoggedDetector::Filter::update(Vec2 measured, float variance) {
  const Vec2 innovation = measured - position;
  const float position_gain = position_variance / (position_variance + variance);
  const float velocity_gain = covariance / (position_variance + variance);
  position += innovation * position_gain;
  velocity += innovation * velocity_gain;
  velocity_variance -= velocity_gain * covariance;
  covariance *= 1 - position_gain;
  position_variance *= 1 - position_gain;
}

// A ghost stands still on the ground, at its logged range, in any sector as wide as the labelled one.
void LoggedDetector::raise_ghosts(std::int64_t step, const Body& self) {
  const DetectorLog& log = *rig_.family->log;
  const float births = log.ghosts_per_frame() * rig_.fov_deg / DetectorLog::kLabelledFovDeg;
  for (int left = static_cast<int>(births + random_.uniform()); left > 0; --left) {
    const LoggedGhost& logged = log.ghosts()[random_.below(log.ghosts().size())];
    const float spare_deg = rig_.fov_deg >= 360 ? 360 : rig_.fov_deg - DetectorLog::kLabelledFovDeg;
    const float sector_deg = self.heading_deg + random_.uniform(-0.5F, 0.5F) * spare_deg;
    Body body{.position = self.position + turned(logged.position, direction_of(sector_deg)),
              .size = logged.size,
              .id = next_ghost_++,
              .kind = logged.kind};
    body.face(direction_of(sector_deg + logged.heading_deg));
    ghosts_.push_back({&logged, body, step});
  }
}

void LoggedDetector::detect(std::int64_t step, const Body& body, Vec2 eye, float delay_s,
                            const LoggedLook& look) {
  const Vec2 place = body.position_after(delay_s);
  const Vec2 measured = place + turned(look.error, (place - eye) * (1 / std::max(norm(place - eye), 0.1F)));
  const float sigma_m = std::max(rig_.family->log->sigma_m(), kLeastSigmaM);
  // What is in view as the recording starts has been tracked before.
  const bool known = step == 0 && body.id < kFirstGhost;
  const auto [entry, is_new] = index_of_.try_emplace(body.id, tracks_.size());
  if (is_new) {
    tracks_.emplace_back(
        body.id, Track{.filter = {measured, {}, sigma_m * sigma_m, 0, kUnknownSpeedMps * kUnknownSpeedMps},
                       .latest = {.id = next_track_id_++},
                       .hits = known ? kConfirmingHits : 0});
    if (known) tracks_.back().second.filter.velocity = body.velocity;
  }
  Track& track = tracks_[entry->second].second;
  if (!is_new) track.filter.update(measured, sigma_m * sigma_m);
  ++track.hits;
  track.detected = step;
  track.latest = {.id = track.latest.id,
                  .kind = look.confused ? look.shown : body.kind,
                  .heading_deg = body.heading_deg + look.heading_error_deg,
                  .size = {body.size.length * look.scale.length, body.size.width * look.scale.width,
                           body.size.height * look.scale.height},
                  .sigma_m = sigma_m,
                  .confidence = look.confidence};
}

void LoggedDetector::advance(std::int64_t step, const Body& self, float delay_s,
                             std::span<const Sighting> views, const Sight& sight) {
  const int coast_frames = rig_.family->tracked ? kCoastFrames : 0;
  if (!rig_.family->tracked) tracks_.clear();
  index_of_.clear();
  for (std::size_t index = 0; index < tracks_.size(); ++index) {
    tracks_[index].second.filter.predict();
    index_of_[tracks_[index].first] = index;
  }
  const Vec2 eye = self.position_after(delay_s);
  for (const Sighting& view : views) {
    const Body& body = *view.body;
    const std::span<const LoggedLook> looks =
        rig_.family->log->looks(body.kind, view.distance_m, view.visible);
    if (looks.empty() || !rig_.faces(self, body.position - self.position, view.distance_m)) continue;
    const std::size_t first = Random(salt_ + body.id).below(looks.size());
    const LoggedLook& look = looks[(first + static_cast<std::size_t>(step)) % looks.size()];
    if (look.detected) detect(step, body, eye, delay_s, look);
  }
  raise_ghosts(step, self);
  std::erase_if(ghosts_,
                [&](const Ghost& ghost) { return step - ghost.began >= std::ssize(ghost.logged->looks); });
  for (const Ghost& ghost : ghosts_) {
    const LoggedLook& look = ghost.logged->looks[step - ghost.began];
    const Vec2 offset = ghost.body.position - self.position;
    if (look.detected && rig_.faces(self, offset, norm(offset)) && !sight.behind_wall(offset))
      detect(step, ghost.body, eye, delay_s, look);
  }
  std::erase_if(tracks_, [&](const auto& entry) { return step - entry.second.detected > coast_frames; });
}

void LoggedDetector::perceive(std::int64_t step, const Body& self, float delay_s,
                              std::span<const Sighting> views, const Sight& sight, Perception& perception) {
  const std::int64_t last_step = std::exchange(step_, step);
  if (last_step + 1 < step) tracks_.clear();
  if (last_step != step) advance(step, self, delay_s, views, sight);
  const float since_scan_s = delay_s - static_cast<float>(seconds(rig_.phase));
  for (const auto& [body, track] : tracks_) {
    Detection object = track.latest;
    object.offset =
        track.filter.position + track.filter.velocity * since_scan_s - self.position_after(delay_s);
    if (rig_.family->tracked) {
      if (track.hits < kConfirmingHits) continue;
      object.velocity = track.filter.velocity;
    } else {
      object.id.reset();
    }
    if (norm(object.offset) <= rig_.family->range_m)
      perception.add(object, body < kFirstGhost ? body : kNoBody);
  }
}

}  // namespace harborline::sim
