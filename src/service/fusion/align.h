// Estimates a vehicle's errors of position, heading and clock against the other vehicles.
#pragma once

#include "fusion/associate.h"
#include "model/report.h"

namespace harborline::fusion {

// A vehicle that needs more than these has lost its position. Wider bounds keep more vehicles in use, and
// let a scene show an object farther from where it was reported.
inline constexpr float kMostShiftM = 2.2F;
inline constexpr float kMostTurnRad = 2.5F * kRadiansPerDegree;
inline constexpr float kMostLeadS = 0.3F;
// For a clock that is behind. It covers the oldest report that a region accepts.
inline constexpr float kMostLagS = 0.55F;

// What to add to a vehicle's claims.
struct Alignment {
  Vec2 shift;
  float turn_rad = 0;  // Clockwise.
  float lead_s = 0;    // How far to carry each object along its velocity.

  // False only for damaged state, since a fit keeps well inside this.
  bool is_possible() const {
    return norm(shift) < 2 * kMostShiftM && std::abs(turn_rad) < 2 * kMostTurnRad &&
           std::abs(lead_s) < 2 * kMostLagS;
  }
  void fields(auto& io) { io(shift, turn_rad, lead_s); }
};

// Fills the view with the vehicle's own position and then its detections, unaligned. `north_deg` is the
// plane's heading of true north.
void place_report(const Report& report, const SensorProfile& profile, Vec2 position, float north_deg,
                  View& view);

// Moves a view that has the alignment `from` so that it has `to`.
void realign(const Alignment& from, const Alignment& to, View& view);

// Where a claim of a view with this alignment was reported to be.
inline Vec2 as_reported(const Claim& claim, const Alignment& alignment, Vec2 standpoint) {
  const Vec2 offset = claim.position - standpoint;
  return claim.position - alignment.shift - Vec2{offset.y, -offset.x} * alignment.turn_rad -
         claim.velocity * alignment.lead_s;
}

// One robust least-squares step from `current`, which the view has, towards the tracks that witnesses see.
// Matches much farther off than `tolerance_m` count for little, so one lie moves nothing.
Alignment refit(const Alignment& current, const View& view, const Associator& matches, const Tracks& tracks,
                const Forecast& forecast, float tolerance_m);

// The witnesses that see a track within a tolerance of each of a view's claims.
struct Support {
  int total = 0;
  int greatest = 0;  // For any one claim.
};

Support support_for(const View& view, const Associator& matches, const Tracks& tracks,
                    const Forecast& forecast, float tolerance_m);

}  // namespace harborline::fusion
