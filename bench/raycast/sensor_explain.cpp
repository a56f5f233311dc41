// A sensor's account of a place, for whoever must find the cause of a flag.
#include <fmt/format.h>

#include "raycast/sensor.h"

namespace harborline::raycast {
namespace {

constexpr float kExplainedM = 6;
constexpr std::array kFateNames{"out of range",
                                "out of the field of view",
                                "occluded",
                                "too faint at this range",
                                "not yet confirmed",
                                "dropout",
                                "cut from the list",
                                "coasted",
                                "listed"};

std::string name_object(const TrueObject& object, Vec2 eye) {
  return fmt::format("{} #{} {:.1f}x{:.1f}x{:.1f} m, {:.1f} m/s, range {:.1f} m", name_of(object.kind),
                     object.id, object.size.length, object.size.width, object.size.height,
                     norm(object.velocity), norm(object.position - eye));
}

}  // namespace

std::string Sensor::explain(const Surroundings& around, Vec2 place) const {
  std::string text = fmt::format(
      "own {}; sensor {:.2f} m up, fov {}, reach {:.0f} m; pose off ({:.2f}, {:.2f}) m, {:.2f} deg, clock "
      "{:.0f} ms; "
      "faultiness {:.2f}, noisiness {:.2f}; the place is at {:.1f} m\n",
      name_object(around.objects[own_], body_.centre), body_.size.height + make_.optics.mast_m, fov_deg_,
      reach_m_, pose_error().x, pose_error().y, heading_error_deg(), clock_error_s_ * 1000, faultiness_,
      noisiness_, norm(place - eye_));
  for (const TrueObject& object : around.objects) {
    if (object.id == own_ || norm(object.position - place) > kExplainedM) continue;
    const Track& track = tracks_[object.id];
    text +=
        fmt::format("  {:.1f} m off: {}{}, visible {:.2f}", norm(object.position - place),
                    object.vehicle ? "connected " : "", name_object(object, body_.centre), track.view.share);
    if (track.view.occluder == kBuilding) text += " behind a building";
    if (track.view.occluder < kBuilding)
      text += fmt::format(" behind [{}]", name_object(around.objects[track.view.occluder], body_.centre));
    text += fmt::format(": {}; {} the list for {:.1f} s", kFateNames.at(raw(track.fate)),
                        track.listed() ? "on" : "off",
                        static_cast<float>(around.frame - std::max(0, track.since) + 1) * kStepS);
    if (track.listed()) {
      text += fmt::format(", as {} {}, off by {:.2f} m, length x{:.2f}", name_of(track.kind), track.number,
                          norm(track.place - object.position - object.velocity * phase_s_), track.size_scale);
    }
    text += '\n';
  }
  for (const Ghost& ghost : ghosts_) {
    if (norm(ghost.box.centre - place) > kExplainedM) continue;
    text +=
        fmt::format("  {:.1f} m off: {} ghost {}, frame {} of {}\n", norm(ghost.box.centre - place),
                    ghost.shared ? "shared" : "own", name_of(ghost.box.kind), ghost.age + 1, ghost.frames);
  }
  return text;
}

}  // namespace harborline::raycast
