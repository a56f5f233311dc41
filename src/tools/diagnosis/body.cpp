#include "diagnosis/body.h"

#include <fmt/format.h>

#include <algorithm>

namespace harborline::diagnosis {
namespace {

constexpr int kToleranceSteps = 7;
constexpr float kLeastVotes = 12;
// An honest position drifts by less.
constexpr float kLeastErrorM = 1.5F;
constexpr float kLeastTurningSigmas = 3;
constexpr int kLeastTurnDeg = 20;
constexpr float kMovingMps = 4;
constexpr float kAtRestMps = 1;
// A neighbour this near, which the sender sees, should see the sender.
constexpr float kNearM = 35;

bool lists(const Report& report, Vec2 place, float within_m) {
  return std::ranges::any_of(
      report.objects, [&](const Detection& object) { return is_within(within_m, object.offset, place); });
}

}  // namespace

void BodyCheck::add(const Sender& sender, std::span<const Reference> references, ClockCheck& clock) {
  if (sender.station == Station::kRoadside) return;
  const Report& report = sender.latest().report;
  length_m_ = size_or_typical(report.size, ObjectClass::kCar).length;
  sigma_m_ = report.sigma_m;
  const float speed_mps = norm(sender.velocity);
  const Vec2 forward = direction_of(sender.course_deg.value_or(0));
  int near_neighbours = 0;
  bool is_seen = false;
  bool is_misplaced = false;
  for (const Reference& reference : references) {
    const Detection& seen = reference.object;
    near_neighbours +=
        reference.body_of != 0 && norm(seen.offset) < kNearM && lists(report, seen.offset, 2 * kSamePlaceM)
            ? 1
            : 0;
    if (reference.body_of != 0 || !is_road_vehicle(seen)) continue;
    is_seen |= is_within(std::max(length_m_, 3.0F), seen.offset, {});
    if (speed_mps < kAtRestMps && report.heading() && seen.heading_deg &&
        is_within(kSamePlaceM, seen.offset, {}))
      turns_deg_.add(2 * (report.heading_deg - *seen.heading_deg));
    // What it lists itself is the vehicle before or behind it.
    if (!sender.course_deg || std::abs(cross(forward, seen.offset)) > kSamePlaceM ||
        lists(report, seen.offset, 2 * kSamePlaceM))
      continue;
    const float ahead_m = -dot(forward, seen.offset);
    for (int vote = 0; vote < reference.support(); ++vote) {
      if (speed_mps >= kMovingMps) clock.add_sighting(-ahead_m / speed_mps);
      if (std::abs(ahead_m) >= length_m_) continue;
      ahead_m_.add_if_in_range(ahead_m);
      if (std::abs(ahead_m) < kLeastErrorM) continue;
      is_misplaced = true;
      ++large_errors_;
      error_directions_ += forward * std::copysign(1.0F, ahead_m);
    }
  }
  looks_misplaced_ += is_misplaced ? 1 : 0;
  if (speed_mps >= kMovingMps) clock.add_look(speed_mps, sigma_m_);
  if (near_neighbours < 2) return;
  ++looks_;
  unseen_ += !is_seen && speed_mps < kAtRestMps ? 1 : 0;
}

// A drift keeps its direction over the ground, and a wrong reference point turns with the vehicle.
float BodyCheck::steadiness() const { return norm(error_directions_) / std::max(large_errors_, 1.0F); }

std::optional<float> BodyCheck::misplaced_by_m() const {
  const std::optional<float> ahead_m = ahead_m_.agreed(kToleranceSteps, kLeastVotes);
  const float sigmas = std::max(kLeastTurningSigmas, kLeastSigmas * steadiness());
  const bool is_large = ahead_m && std::abs(*ahead_m) >= std::max(kLeastErrorM, sigmas * sigma_m_);
  return is_large && ahead_m_.near(0, kToleranceSteps) < ahead_m_.total() / 8 ? ahead_m : std::nullopt;
}

bool BodyCheck::is_at_a_bumper() const {
  return std::abs(std::abs(misplaced_by_m().value_or(0)) / (length_m_ / 2) - 1) < 0.25F;
}

Verdict BodyCheck::reference_point() const {
  const std::optional<float> ahead_m = misplaced_by_m();
  if (!ahead_m) return ahead_m_.total() < kLeastVotes ? Verdict::unknown() : Verdict::sound();
  if (steadiness() > kLeastTurningSigmas / kLeastSigmas &&
      may_be_a_drift(*ahead_m, sigma_m_, looks_misplaced_))
    return Verdict::doubtful();
  const char* bumper = *ahead_m > 0 ? ", at its front bumper" : ", at its rear bumper";
  return Verdict::faulty(
      fmt::format("its position is {:.1f} m {} where others see its centre{}. Send the centre",
                  std::abs(*ahead_m), *ahead_m > 0 ? "ahead of" : "behind", is_at_a_bumper() ? bumper : ""),
      Fault::kOutOfPlace);
}

Verdict BodyCheck::heading_at_rest() const {
  if (turns_deg_.total() < kLeastVotes) return Verdict::unknown();
  return turns_deg_.near(0, 2 * kLeastTurnDeg) >= turns_deg_.total() / 2
             ? Verdict::sound()
             : Verdict::faulty(
                   "at a standstill it is not the way that others see it pointing. Send 3601 when it is "
                   "unknown");
}

Verdict BodyCheck::station() const {
  if (looks_ < kLeastVotes) return Verdict::unknown();
  return unseen_ < 0.95F * looks_ ? Verdict::sound()
                                  : Verdict::faulty(
                                        "it never moves, and those that it sees find no vehicle there. A "
                                        "fixed sensor is enrolled as roadside");
}

}  // namespace harborline::diagnosis
