#include "trust/lone_runs.h"

#include <utility>

#include "base/ramp.h"
#include "trust/weighing.h"

namespace harborline::trust {
namespace {

// A run waits this long for its next sighting, which outlasts the loss of one flash a second.
constexpr float kPatienceS = 2.4F;
// A run goes on, on a new track, this near its last place.
constexpr float kSamePlaceM = 2;

constexpr float kLongestFlashS = 0.35F;
// A return lies this near the last flash, and this near the vehicle: far detections come and go by
// themselves. A pedestrian with no velocity may also have walked, for so long.
constexpr float kReturnM = 1.3F;
constexpr float kFarthestReturnM = 50;
constexpr float kWalkMps = 0.7F;
constexpr float kLongestWalkS = 1.5F;

// Witnesses refute a sighting by how surprising their misses of a real object would be, beyond these nats,
// by family. Real vehicles that only one sees are common.
constexpr std::array<float, fusion::kFamilyCount> kLeastRefutationNats{4, 5.4F, 6.8F, 6.8F};
// It takes this much more beside a like object, and for each other vehicle that has lately reported it.
constexpr float kCrowdNats = 1.5F;
constexpr float kSupporterNats = 3.2F;
constexpr float kSupportFadePerS = 0.06F;
// A track this old when the run began has had another reporter.
constexpr int kSupportedRounds = 20;
// What each further nat adds to the sureness in a second, for so many nats. More catches liars whom few
// witness, and flags more vehicles that see what others can't.
constexpr float kSurenessPerNatS = 1;
constexpr float kMostNats = 3;
constexpr float kMostSureness = 1.4F;
// What it loses in a second, and where the sighting may be of a neighbour that the others see.
constexpr float kSurenessFadePerS = 0.15F;
constexpr float kMistakenFadePerS = 0.6F;
// What goes unrefuted for long is more likely real. From the first time to the second, the sureness slows by
// up to this share.
constexpr float kYoungS = 1.2F;
constexpr float kOldS = 3;
constexpr float kMostSlowing = 0.75F;
// A flash is refuted between its sightings too, for at most this long.
constexpr float kLongestHearingS = 0.4F;
// A sure refutation stands this long after its second witness has lost sight of the place.
constexpr float kRefutationStandsS = 0.8F;

}  // namespace

// The motion claimed for a phantom may be false too.
float LoneRuns::Run::distance_m(const fusion::Claim& claim) const {
  const Vec2 step = claim.position - place;
  const bool may_walk = !claim.has_velocity && object == ObjectClass::kPedestrian;
  return std::min(norm(step), norm(step - velocity * quiet_s)) -
         (may_walk ? kWalkMps * std::min(quiet_s, kLongestWalkS) : 0);
}

void LoneRuns::take_up(std::span<const Pair> pairs, float elapsed_s) {
  for (const Pair& pair : pairs) {
    if (pair.kind != FlagKind::kPhantom) continue;
    const bool running = pair.quiet_s < kReturnAfterS;
    runs_.push_back({.object = pair.object,
                     .returns = pair.returns,
                     .lingered = pair.lingered,
                     .place = pair.position + pair.velocity.value() * (running ? elapsed_s : 0),
                     .velocity = pair.velocity.value(),
                     .lasted_s = pair.run_s,
                     .unbroken_s = pair.lingered ? pair.run_s : kFirstLookS,
                     .quiet_s = pair.quiet_s,
                     .since_refuted_s = pair.quiet_s,
                     .sureness = pair.proven ? kMostSureness : pair.net() / kConvictionNats});
  }
}

void LoneRuns::step(float step_s) {
  step_s_ = step_s;
  std::erase_if(runs_, [&](Run& run) {
    run.quiet_s += step_s;
    run.unheard_s += step_s;
    run.since_refuted_s += step_s;
    return run.quiet_s > (run.sureness > 0 || !run.lingered ? kPatienceS : kReturnAfterS);
  });
}

LoneRuns::Run& LoneRuns::run_of(const fusion::Claim& claim, const fusion::Track& track, const Look& look) {
  const auto same = std::ranges::find(runs_, look.track, &Run::track);
  if (same != runs_.end()) return *same;
  Run* nearest = nullptr;
  float least_m = kSamePlaceM;
  for (Run& run : runs_) {
    if (run.quiet_s == 0 || run.object != look.object) continue;
    const float distance_m = run.distance_m(claim);
    if (distance_m >= least_m) continue;
    least_m = distance_m;
    nearest = &run;
  }
  if (nearest != nullptr) return *nearest;
  return runs_.emplace_back(Run{.unheard_s = step_s_, .support = track.rounds > kSupportedRounds ? 1.0F : 0});
}

// A pause counts for as long as the sightings before it, so that lying half the time gains nothing.
void LoneRuns::lengthen(const fusion::Claim& claim, const Look& look, Run& run) const {
  const float pause_s = run.quiet_s - step_s_;
  if (run.lasted_s > 0 && pause_s <= 0) {
    run.lasted_s += step_s_;
    run.unbroken_s += step_s_;
  } else {
    const bool same = look.object == run.object && run.distance_m(claim) < kReturnM;
    const bool gone = run.quiet_s > kReturnAfterS;
    const bool returned = gone && same && !run.lingered && look.object != ObjectClass::kUnknown &&
                          look.range_m < kFarthestReturnM && run.support < 0.5F && look.others.seen == 0;
    // A real object at the edge of sight returns too, so only one return goes unrefuted.
    run.returns += returned && run.returns < (run.sureness > 0 ? UINT8_MAX : 1);
    const bool goes_on = run.lasted_s > 0 && run.quiet_s < kLongestPauseS && (same || !gone);
    run.lasted_s = kFirstLookS + (goes_on ? run.lasted_s + std::min(pause_s, run.unbroken_s) : 0);
    run.unbroken_s = kFirstLookS;
  }
  run.lingered |= run.unbroken_s > kLongestFlashS;
  run.object = look.object;
  run.place = claim.position;
  run.velocity = claim.velocity;
  run.quiet_s = 0;
}

void LoneRuns::hear_witnesses(const Look& look, Run& run) const {
  const fusion::Ballot& others = look.others;
  const float heard_s = std::min(std::exchange(run.unheard_s, 0.0F), kLongestHearingS);
  run.support = std::max(run.support - kSupportFadePerS * heard_s, static_cast<float>(others.seen));
  const bool refuted = verdict_of(look) == Verdict::kDisagrees && look.clarity > 0;
  const float nats = static_cast<float>(others.surprise) / fusion::kStrengthPerNat -
                     kLeastRefutationNats[raw(fusion::family_of(look.object))] -
                     kSupporterNats * run.support - (look.crowded ? kCrowdNats : 0);
  const float gain = refuted ? kSurenessPerNatS * std::clamp(nats, 0.0F, kMostNats) : 0;
  const float fade = look.clarity > 0 ? kSurenessFadePerS : kMistakenFadePerS;
  if (gain == 0) run.unrefuted_s += std::min(heard_s, step_s_);
  const float haste = 1 - kMostSlowing * ramp(run.unrefuted_s, kYoungS, kOldS);
  run.sureness = std::clamp(run.sureness + heard_s * haste * (gain - fade), 0.0F, kMostSureness);
  if (refuted) run.since_refuted_s = 0;
  if (vindicated(others)) run.since_refuted_s = kRefutationStandsS;
}

void LoneRuns::follow(const fusion::Claim& claim, const fusion::Track& track, Look& look) {
  Run& run = run_of(claim, track, look);
  run.track = look.track;
  if (look.claim >= 0) lengthen(claim, look, run);
  // Nobody has looked at a new track yet. Its look comes again with the next report.
  if (look.others.doubted > 0 || run.lasted_s > kFirstLookS) hear_witnesses(look, run);
  look.lasted_s = run.lasted_s;
  look.sureness = std::min(run.sureness, 1.0F);
  look.returns = run.returns;
  look.lingered = run.lingered;
  look.lately_refuted = run.sureness >= 1 && run.since_refuted_s < kRefutationStandsS;
}

}  // namespace harborline::trust
