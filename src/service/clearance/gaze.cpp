#include "clearance/gaze.h"

#include "clearance/parameters.h"
#include "intake/thinning.h"
#include "sight/mounting.h"

namespace harborline::clearance {
namespace {

std::uint64_t in_bits(float value, int bits) {
  return static_cast<std::uint64_t>(std::clamp(value, 0.0F, static_cast<float>((1 << bits) - 1)));
}

// Whether the list has all that its sender detects.
bool is_whole(const intake::Arrival& arrival, const fusion::Engine& engine) {
  const tracker::View& view = engine.last_view();
  if (view.follows_loss || arrival.report.is_cut_short) return false;
  if (!view.sender.thinned) return true;
  const auto source = engine.intake().sources().find(view.sender.vehicle);
  return !view.lacks_listings && source != engine.intake().sources().end() &&
         view.measured - source->second.omissions().last_loss > intake::kSightingStands;
}

// Fog or a full list may end the view anywhere beyond the farthest object. The more there are, the nearer to
// that it ends.
float listed_range_m(const tracker::View& view) {
  float farthest = 0;
  float count = 0;
  for (const tracker::Claim& claim : view.claims) {
    farthest = std::max(farthest, norm_squared(claim.position - view.standpoint));
    count += claim.own_body ? 0 : 1;
  }
  return count < 2 * kListSpread ? INFINITY : std::sqrt(farthest) * (1 + kListSpread / count);
}

float blind_radius_m(const intake::Arrival& arrival, float height_m) {
  const float over_heads_m = (height_m - typical_size(ObjectClass::kPedestrian).height) / sight::kSureSlope;
  sight::Precedent none;
  const float under_m = arrival.sender.station == Station::kRoadside
                            ? std::min(over_heads_m, sight::blind_circle_of(height_m, {}, 0, none).other_m)
                            : over_heads_m;
  return std::max(under_m,
                  arrival.report.sector_is_partial ? Ground::beside_m(arrival.report.size.length) : 0);
}

}  // namespace

Gaze gaze_of(const intake::Arrival& arrival, const fusion::Engine& engine) {
  const Report& report = arrival.report;
  const bool sees_all_round = report.fov_deg >= 360;
  if (!is_whole(arrival, engine) || (!sees_all_round && !report.heading())) return {};
  const Size size = size_or_typical(report.size, ObjectClass::kCar);
  const float height_m = size.height + sight::kMastM;
  const bool has_a_front = arrival.sender.station != Station::kRoadside && report.heading();
  const float half_field_deg = sees_all_round ? 180 : report.fov_deg / 2 - sight::kFieldMarginDeg;
  return {.range_m = in_bits(std::min(report.range_m, listed_range_m(engine.last_view())), 7),
          .blind_m = in_bits(std::ceil(blind_radius_m(arrival, height_m)), 5),
          .ahead = engine.last_view().ahead,
          .half_field = in_bits(half_field_deg * kHeadingsPerTurn / 360, 8),
          .height = in_bits(height_m / Gaze::kHeightStepM, 6),
          .front_m = in_bits(has_a_front ? size.length / 2 : 0, 4),
          .sigma = in_bits(report.sigma_m / Gaze::kSigmaStepM + 0.5F, 5),
          .make = raw(arrival.sender.make) % (1U << 21)};
}

}  // namespace harborline::clearance
