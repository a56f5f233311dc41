// A sensor's account of one place, for whoever asks why a vehicle said what it did.
#include <fmt/format.h>

#include "flatland/sensor.h"

namespace harborline::flatland {
namespace {

constexpr float kExplainedM = 6;
constexpr std::array kOutcomes{"detected",
                               "coasting",
                               "too little visible",
                               "partly hidden, lost by chance",
                               "miss run",
                               "past the range for its class",
                               "awaiting confirmation",
                               "cut from the list"};

std::string occluder_name(std::span<const Body> bodies, int occluder) {
  if (occluder == kNothing) return "nothing";
  if (occluder == kBuilding) return "a building";
  if (occluder == kOutOfView) return "the field of view";
  const Body& body = bodies[occluder];
  return fmt::format("{} #{} at ({:.1f}, {:.1f})", name_of(body.kind), occluder, body.position.x,
                     body.position.y);
}

}  // namespace

std::string Sensor::explain_body(std::span<const Body> bodies, int index) const {
  constexpr std::array kNatures{"", "true", "shared ghost", "phantom"};
  const Body& body = bodies[index];
  std::string text = fmt::format(
      "\n  {} {} #{} at ({:.1f}, {:.1f}) {:.1f}x{:.1f}x{:.1f} m heading {:.0f} speed {:.1f} range {:.1f}: ",
      kNatures.at(static_cast<std::size_t>(body.nature)), name_of(body.kind), index, body.position.x,
      body.position.y, body.size.length, body.size.width, body.size.height, heading_of(body.facing),
      norm(body.velocity), norm(body.position - self_.position));
  const Sighting* sighting = sighting_of(index);
  if (sighting == nullptr) return text + (index == body_ ? "the vehicle itself" : "out of range");
  text += fmt::format("visible {:.2f}, occluded by {}", sighting->share,
                      occluder_name(bodies, sighting->occluder));
  const Track& state = tracks_[index];
  if (state.in_range_at == frame_) {
    text += fmt::format("; {} for {:.1f} s", kOutcomes.at(static_cast<std::size_t>(state.outcome)),
                        (frame_ - state.since + 1) * kStepS);
    if (state.detected_at >= 0)
      text += fmt::format(", last detected {:.1f} s ago", (frame_ - state.detected_at) * kStepS);
  }
  const auto listed = std::ranges::find(list_, index, &Listed::body);
  if (listed == list_.end()) return text + "; NOT REPORTED";
  const Detection& said = listed->detection;
  const Vec2 error =
      said.offset + self_.position - body.position - (body.velocity - self_.velocity) * phase_s_;
  return text +
         fmt::format("; REPORTED as {} of length {:.1f}, off by ({:.2f}, {:.2f}) before the pose error",
                     name_of(said.kind), said.size.length, error.x, error.y);
}

std::string Sensor::explain(std::span<const Body> bodies, Vec2 place) const {
  std::string text = fmt::format(
      "{} #{} at ({:.1f}, {:.1f}) heading {:.0f} speed {:.1f} fov {} reach {:.1f} lists {}; pose error "
      "({:.2f}, {:.2f}) m "
      "{:.2f} deg, clock error {:.0f} ms, error rates x{:.2f}",
      name_of(self_.kind), body_, self_.position.x, self_.position.y, heading_of(self_.facing),
      norm(self_.velocity), fov_deg_, reach_m_, list_.size(), pose_error_.x, pose_error_.y,
      heading_error_deg_, clock_error_s_ * 1000, quality_);
  for (int i = 0; i < std::ssize(bodies); ++i) {
    if (bodies[i].nature != Nature::kAbsent && norm(bodies[i].position - place) <= kExplainedM)
      text += explain_body(bodies, i);
  }
  for (const Ghost& ghost : ghosts_) {
    const Vec2 at = ghost.body.position;
    if (norm(at - place) > kExplainedM) continue;
    text += fmt::format("\n  own ghost {} at ({:.1f}, {:.1f}) range {:.1f}: for {:.1f} s of {:.1f}",
                        name_of(ghost.body.kind), at.x, at.y, norm(at - self_.position), ghost.age * kStepS,
                        ghost.frames * kStepS);
  }
  return text;
}

}  // namespace harborline::flatland
