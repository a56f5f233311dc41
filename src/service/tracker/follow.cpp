#include "tracker/follow.h"

#include "base/contains.h"

namespace harborline::tracker {
namespace {

// A sender whose id has passed from one object to another numbers its list, and is not believed for so long.
constexpr Duration kIdsDistrusted = 10s;
// With more first sightings left behind than this, some three would line up by chance.
constexpr std::size_t kMostStrays = 24;

struct Step {
  View& view;
  Voter& voter;
  const Tracks& tracks;
  Associator& matches;
  float span_s = 0;

  // Whether the claim has yet to be found moving or standing, by its sender or by two others.
  bool is_new(const Claim& claim) const {
    return !claim.own_body &&
           (claim.slot == kNoSlot ||
            (!matches.was_listed(claim.slot) && !tracks[claim.slot].tally.shapers().bears_out(kVelocity)));
  }
  // Whether the sender saw it once, in its last report, in a place where nothing had been standing.
  bool is_left_behind(const SeenVote& last) const {
    const bool is_first = last.borrowed | (last.is_told & (last.course.watched_s == 0));
    if (!(is_first & (matches.claim_on(last.slot) < 0)) || last.claim.age_s > 0 ||
        matches.last_vote(last.slot) != &last)
      return false;
    return static_cast<float>(tracks[last.slot].rounds) * kReportS < 2 * span_s + kReportS / 2 ||
           norm(tracks.velocity(last.slot)) > kHeadingFromSpeedMps;
  }
  bool is_within_reach(const Claim& claim, const SeenVote& last) const {
    const bool walks = claim.kind == ObjectClass::kPedestrian;
    return (!walks || span_s > kShortestFollowedWalkS) &&
           family_of(claim.kind) == family_of(last.claim.kind) &&
           norm(claim.position - last.claim.position) <
               (walks ? kFastestFollowedWalkMps : kFastestFollowedMps) * span_s;
  }
  void join(std::size_t index, const SeenVote& last) const {
    Claim& claim = view.claims[index];
    const Vec2 made = (claim.position - last.claim.position) * (1 / span_s);
    if (claim.has_velocity && norm(made - claim.velocity) * span_s < 2 * kLinedUpM) return;
    claim.velocity = made;
    claim.has_velocity = claim.followed = true;
    if (claim.slot != kNoSlot || tracks[last.slot].tally.reporters > 0) return;
    claim.slot = last.slot;
    matches.assign(view, index);
  }
};

bool has_passed_an_id_on(const Step& step) {
  return std::ranges::any_of(step.view.claims, [&](const Claim& claim) {
    if (!claim.senders_id || claim.slot == kNoSlot) return false;
    static constexpr SeenVote kNone{.borrowed = true};
    const SeenVote& own = step.matches.last_vote_or(claim.slot, kNone);
    // People who stand close trade tracks, and so may vehicles whose speeds are not yet known.
    return !own.borrowed & !is_small(family_of(claim.kind)) &
               (own.claim.senders_id.value_or(~*claim.senders_id) != *claim.senders_id) &&
           contains(step.voter.sightings, claim.senders_id,
                    [](const SeenVote& last) { return last.claim.senders_id; });
  });
}

// An id that one object alone has in each of two lists names that object.
void follow_by_id(const Step& step) {
  const auto id_of = [](const SeenVote& last) { return last.claim.senders_id; };
  const std::span<const Claim> claims = step.view.claims;
  for (const SeenVote& last : step.voter.sightings) {
    if (!id_of(last) || !step.is_left_behind(last)) continue;
    const auto claim = std::ranges::find(claims, id_of(last), &Claim::senders_id);
    if (claim != claims.end() && step.is_new(*claim) && step.is_within_reach(*claim, last) &&
        std::ranges::count(step.voter.sightings, id_of(last), id_of) == 1 &&
        std::ranges::count(claims, id_of(last), &Claim::senders_id) == 1)
      step.join(claim - claims.begin(), last);
  }
}

// By their places alone, two cars of a row or a platoon pass for one that moved. It takes three first
// sightings at a steady pace along a line, none of which lines up in any other way.
void follow_by_line(const Step& step, std::span<const SeenVote* const> strays) {
  struct Line {
    const Vec2* first;
    const SeenVote* second;
    std::size_t third;
  };
  std::vector<Line> lines;
  const Trail& trail = step.voter.trail;
  for (std::size_t index = 0; index < step.view.claims.size(); ++index) {
    const Claim& claim = step.view.claims[index];
    if (claim.has_velocity || !step.is_new(claim) || claim.kind == ObjectClass::kPedestrian) continue;
    for (const SeenVote* second : strays) {
      if (!step.is_within_reach(claim, *second)) continue;
      const Vec2 way = claim.position - second->claim.position;
      if (claim.has_heading && std::abs(cross(way, kDirections[claim.heading])) > kCrossingSine * norm(way))
        continue;
      const Vec2 expected = second->claim.position - way * (trail.span_s / step.span_s);
      const float gate_m = kLinedUpM + step.span_s * trail.span_s * kLinedUpMps2;
      for (const Vec2& first : trail.places) {
        if (norm_squared(first - expected) < square(gate_m)) lines.push_back({&first, second, index});
      }
    }
    if (lines.size() > kMostStrays) return;
  }
  // Over long steps a platoon moves by most of its spacing, and lines up backwards. There the three must be
  // the only first sightings in their lane.
  const auto is_alone = [&](const Line& line) {
    const Vec2 origin = line.second->claim.position;
    const Vec2 way = step.view.claims[line.third].position - origin;
    const auto is_in_lane = [&](Vec2 place) {
      return std::abs(cross(place - origin, way)) < kLaneM * norm(way);
    };
    return std::ranges::count_if(trail.places, is_in_lane) == 1 &&
           std::ranges::count_if(strays,
                                 [&](const SeenVote* one) { return is_in_lane(one->claim.position); }) == 1 &&
           std::ranges::count_if(step.view.claims, [&](const Claim& one) {
             return !one.has_velocity && step.is_new(one) && is_in_lane(one.position);
           }) == 1;
  };
  const bool slow = std::max(step.span_s, trail.span_s) >= kLongestLinedUpS;
  for (const Line& line : lines) {
    if (slow && !is_alone(line)) continue;
    const auto shares = [&](const Line& other) {
      return other.first == line.first || other.second == line.second || other.third == line.third;
    };
    if (std::ranges::count_if(lines, shares) == 1) step.join(line.third, *line.second);
  }
}

}  // namespace

void follow_strays(View& view, Voter& voter, const Tracks& tracks, Associator& matches) {
  const Step step{view, voter, tracks, matches, in_seconds(view.instant() - voter.instant)};
  Trail& trail = voter.trail;
  std::vector<const SeenVote*> strays;
  if (step.span_s > 0 && step.span_s <= in_seconds(kLongestInterval)) {
    if (has_passed_an_id_on(step)) trail.ids_distrusted_until = view.measured + kIdsDistrusted;
    if (view.measured > trail.ids_distrusted_until) follow_by_id(step);
    for (const SeenVote& last : voter.sightings) {
      if (last.borrowed && step.is_left_behind(last) && last.claim.kind != ObjectClass::kPedestrian)
        strays.push_back(&last);
    }
    if (strays.size() > kMostStrays) strays.clear();
    if (!strays.empty() && !trail.places.empty() && trail.span_s > 0) follow_by_line(step, strays);
  }
  trail.span_s = step.span_s;
  trail.places.clear();
  for (const SeenVote* stray : strays) {
    if (matches.claim_on(stray->slot) < 0) trail.places.push_back(stray->claim.position);
  }
}

}  // namespace harborline::tracker
