#include "intake/thinning.h"

#include "base/contains.h"
#include "sight/parameters.h"
#include "sight/pose.h"

namespace harborline::intake {
namespace {

using sight::Listing;
using sight::Look;
using tracker::Claim;
using tracker::in_seconds;
using tracker::kMaxClaims;
using tracker::SeenVote;
using tracker::View;

// The rules demand any object again once it has come so far. A sighting stands for the second farther, which
// allows for an interval and some error.
constexpr float kRelistedAfterM = 4;
constexpr float kTravelErrorM = 1.5F;
// A sender's own tracker may carry an object on for this long.
constexpr float kCoastS = 0.5F;

float relisted_s(ObjectClass kind) {
  return kind == ObjectClass::kPedestrian ? kRelistedPersonS : kRelistedS;
}

float stands_for_s(const Claim& claim) { return relisted_s(claim.kind) + in_seconds(kLate); }

// Whether the sender has just given the same object again, so far off that it went to another track.
bool is_superseded(const Claim& last, float step_s, std::span<const Claim> listed) {
  return last.senders_id && std::ranges::any_of(listed, [&](const Claim& claim) {
           return claim.senders_id == last.senders_id && claim.kind == last.kind &&
                  norm(claim.position - last.position - last.velocity * step_s) < sight::kFarthestMoveM;
         });
}

}  // namespace

Duration relisted_after(ObjectClass kind, Vec2 velocity) {
  return from_seconds(kRelistedAfterM / std::max(norm(velocity), kRelistedAfterM / relisted_s(kind)));
}

void add_standing_sightings(View& view, tracker::Tracker& tracker) {
  tracker::Associator& matches = tracker.matches();
  // It is below zero if a report that came again was dated a little earlier, or a clock's lead has grown.
  const float step_s = in_seconds(view.instant() - tracker.voter().instant);
  const std::size_t listed = view.claims.size();
  for (const SeenVote& vote : tracker.voter().sightings) {
    if (!is_omitted(vote, tracker) || vote.claim.own_body ||
        contains(view.misses, vote.slot, &tracker::Miss::slot))
      continue;
    const float age_s = vote.claim.age_s + step_s;
    if (age_s > stands_for_s(vote.claim) ||
        norm_squared(vote.claim.velocity * vote.claim.age_s) > square(kRelistedAfterM + kTravelErrorM) ||
        is_superseded(vote.claim, step_s, std::span(view.claims).first(listed)))
      continue;
    Claim& claim = view.claims.emplace_back(vote.claim);
    claim.object = {};
    claim.position += claim.velocity * step_s;
    claim.age_s = std::max(age_s, 0.01F);
  }
  // A view has no room for the farthest. They lose their votes, and stay in scenes until they are due.
  if (view.claims.size() > kMaxClaims) {
    std::ranges::nth_element(
        std::span(view.claims).subspan(listed), std::span(view.claims).subspan(kMaxClaims).begin(), {},
        [&](const Claim& claim) { return norm_squared(claim.position - view.standpoint); });
    for (const Claim& claim : std::span(view.claims).subspan(kMaxClaims))
      tracker.tracks()[claim.slot].show_for(stands_for_s(claim) - claim.age_s +
                                            in_seconds(tracker::kVoteGrace));
    view.claims.resize(kMaxClaims);
  }
  for (std::size_t index = listed; index < view.claims.size(); ++index) matches.assign(view, index);
}

void forget_what_has_passed(sight::Examination& examination, const View& view) {
  const Report& report = examination.report;
  const float least_cosine = direction_of(std::min(report.fov_deg / 2 + sight::kFieldMarginDeg, 180.0F)).y;
  const auto is_outside = [&](Vec2 offset, float slack_m) {
    const float range_m = norm(offset);
    return range_m > report.range_m + slack_m ||
           dot(offset, examination.ahead) + slack_m < least_cosine * range_m;
  };
  for (const Claim& claim : view.claims) {
    const Vec2 offset = claim.position - examination.position;
    if (claim.age_s == 0 || !is_outside(offset, 0)) continue;
    const Vec2 passing = claim.velocity - sight::velocity_of(examination).value_or(Vec2{});
    if (is_outside(offset - passing * (claim.age_s + kCoastS), kTravelErrorM) &&
        is_outside(offset - passing * claim.age_s, kTravelErrorM))
      continue;
    for (Look& look : examination.looks.claimed()) {
      if (look.listing == Listing::kExcused && look.claim.position == claim.position) look.claim = {};
    }
  }
}

void keep_shown(const View& view, tracker::Tracks& tracks) {
  if (!view.sender.thinned) return;
  for (const Claim& claim : view.claims) {
    if (claim.slot != tracker::kNoSlot && claim.age_s == 0)
      tracks[claim.slot].show_for(in_seconds(kSightingStands));
  }
}

void Thinning::note_overtaken(const View& view, const tracker::Tracks& tracks) {
  for (const Claim& claim : view.claims) {
    if (claim.slot != tracker::kNoSlot && !claim.own_body && overtaken_.size() < kMaxClaims)
      overtaken_.push_back({{claim.slot, tracks[claim.slot].generation}, claim, view.instant()});
  }
}

void Thinning::add_overtaken(View& view, tracker::Tracker& tracker) {
  for (const Overtaken& late : std::exchange(overtaken_, {})) {
    const float age_s = in_seconds(view.instant() - late.seen);
    if (age_s <= 0 || age_s > stands_for_s(late.claim) || !is_omitted(late, tracker) ||
        view.claims.size() >= kMaxClaims)
      continue;
    Claim& claim = view.claims.emplace_back(late.claim);
    claim.object = {};
    claim.position += claim.velocity * age_s;
    // Only a fresh claim is judged, and one that nobody seconds must be.
    claim.age_s = tracker.tracks()[late.slot].tally.reporters > 1 ? age_s : 0;
    tracker.matches().assign(view, view.claims.size() - 1);
  }
}

void Thinning::complete(View& view, tracker::Tracker& tracker) {
  if (std::exchange(voided_, false)) return;
  add_overtaken(view, tracker);
  add_standing_sightings(view, tracker);
}

bool Thinning::take_mending(bool needed, bool thinned, Duration gap) {
  astray_ = std::max(astray_ + (needed ? gap : -gap), {});
  voided_ = needed && (!thinned || astray_ > kSightingStands);
  if (voided_) astray_ = {};
  return voided_;
}

}  // namespace harborline::intake
