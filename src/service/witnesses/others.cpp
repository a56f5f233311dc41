#include "witnesses/others.h"

#include "base/contains.h"
#include "city/city.h"
#include "sight/parameters.h"

namespace harborline::witnesses {
namespace {

using tracker::Slot;
using tracker::Standing;
using tracker::Tracker;
using tracker::Vote;
using tracker::Voter;

// Of layouts. More lets more that share an error be outnumbered, and costs more.
constexpr std::size_t kMostGroups = 24;
// Few vehicles see farther, so the search for testimony skips those beyond.
constexpr float kFarthestWitnessM = 100;

std::vector<const Voter*> others_within(float radius_m, Vec2 place, const Tracker& tracker) {
  std::vector<const Voter*> others;
  for (const Voter& voter : tracker.voters().all()) {
    if (&voter != &tracker.voter() && norm_squared(voter.standpoint - place) <= square(radius_m))
      others.push_back(&voter);
  }
  return others;
}

bool is_independent(const Voter& voter, const tracker::Sender& of) {
  return voter.counted && voter.sender.group != of.group && (!voter.sender.on_trial || of.on_trial);
}

const Vote* vote_on(Slot slot, const Voter& voter, const tracker::Tracks& tracks) {
  const auto wanted = std::bit_cast<std::uint32_t>(tracker::Subject{slot, tracks[slot].generation});
  const auto is_it = [&](tracker::Subject subject) {
    return std::bit_cast<std::uint32_t>(subject) == wanted;
  };
  const std::size_t index =
      std::find_if(voter.subjects.begin(), voter.subjects.end(), is_it) - voter.subjects.begin();
  if (index == voter.subjects.size()) return nullptr;
  return index < voter.sightings.size() ? &voter.sightings[index]
                                        : &voter.misses[index - voter.sightings.size()];
}

bool is_sender_on_probation(Slot slot, Tracker& tracker) {
  const Voter* sender = tracker.voters().find(tracker.tracks()[slot].occupant);
  return sender != nullptr && sender->stamp.value_or(Stamp{}).on_probation;
}

}  // namespace

std::vector<sight::Lister> Others::listers_of(const sight::Look& look) const {
  const Instant instant = view_.instant();
  const tracker::Tracks& tracks = tracker_.tracks();
  const Slot slot = look.slot;
  std::vector<sight::Lister> listers;
  for (const Voter* voter : others_within(kTrackingMarginM, look.reference.position, tracker_)) {
    const Vote* vote = vote_on(slot, *voter, tracks);
    if (vote == nullptr || !vote->seen) continue;
    sight::Lister& lister = listers.emplace_back();
    lister.standpoint.place = voter->standpoint;
    lister.is_witness =
        is_independent(*voter, tracker_.voter().sender) && vote->standing >= Standing::kWitness;
    for (const tracker::SeenVote& other : voter->sightings) {
      const tracker::Claim& claim = other.claim;
      if (claim.own_body && claim.has_heading) lister.standpoint.direction = kDirections[claim.heading];
      if (!tracks.holds(other.slot, other.generation) || is_small(family_of(claim.kind))) continue;
      const Vec2 moved = tracks.position(other.slot, instant) - tracks.position(other.slot, voter->instant);
      if (claim.own_body) lister.standpoint.place += moved;
      if (!claim.own_body && other.slot != slot) lister.vehicles.push_back(claim.position + moved);
    }
  }
  return listers;
}

std::vector<sight::Layout> Others::layouts() const {
  std::vector<const Voter*> voters = others_within(2 * sight::kLookRangeM, view_.standpoint, tracker_);
  std::ranges::sort(voters, {},
                    [&](const Voter* one) { return norm_squared(one->standpoint - view_.standpoint); });
  std::vector<GroupId> groups;
  std::vector<sight::Layout> layouts;
  for (const Voter* voter : voters) {
    if (!is_independent(*voter, view_.sender) || contains(groups, voter->sender.group)) continue;
    groups.push_back(voter->sender.group);
    const float since_s = tracker::in_seconds(view_.instant() - voter->instant);
    sight::Layout& layout = layouts.emplace_back();
    const Vec2 mending = voter->alignment.is_mended() ? voter->alignment.shift : Vec2{};
    for (const tracker::SeenVote& vote : voter->sightings)
      layout.push_back(vote.claim.position - mending + vote.claim.velocity * since_s);
    if (layouts.size() == kMostGroups) break;
  }
  return layouts;
}

sight::Regard Others::regard_of(const sight::Look& look) const {
  const tracker::Track& track = tracker_.tracks()[look.slot];
  // One on probation excuses only those whom it can accuse.
  if (!track.is_occupied_by_another(view_.sender.vehicle, now_) &&
      !(view_.sender.on_trial && is_sender_on_probation(look.slot, tracker_)))
    return sight::Regard::kNone;
  const auto body = std::ranges::find_if(view_.claims, &tracker::Claim::own_body);
  const Voter* other = tracker_.voters().find(track.occupant);
  // One that gives only its own place is no witness.
  if (body == view_.claims.end() || body->slot == tracker::kNoSlot || other == nullptr ||
      other->sender.group == view_.sender.group || other->subjects.size() == 1)
    return sight::Regard::kNone;
  const Vote* vote = vote_on(body->slot, *other, tracker_.tracks());
  return vote == nullptr ? sight::Regard::kOmits : vote->seen ? sight::Regard::kNone : sight::Regard::kMisses;
}

std::optional<float> Others::owned_sigma_m(const sight::Look& look) const {
  const tracker::Tracks& tracks = tracker_.tracks();
  const tracker::Track& track = tracks[look.slot];
  // A sender with no weight holds no spot, and a slow one's track may outlast its vote.
  if (track.tally.names.namers > 0 || (track.named && track.tally.reporters == 0))
    return track.is_occupied_by_another(view_.sender.vehicle, now_) ? std::optional(0.0F) : std::nullopt;
  float sigma_m = std::min(static_cast<float>(track.stated_sigma) / tracker::kStatedSigmaStepsPerM,
                           sight::kMostOwnedSigmaM);
  const Voter* sender = tracker_.voters().find(track.occupant);
  if (sender == nullptr) return sigma_m;
  int shared = 0;
  for (const tracker::SeenVote& vote : sender->sightings) {
    sigma_m = std::max(sigma_m, vote.claim.own_body * std::sqrt(vote.claim.variance));
    shared += tracks[vote.slot].tally.ballot.seen > 2;
  }
  return shared < 2 ? sigma_m : 0;
}

std::vector<Testimony> testimonies(const Tracker& tracker, const sight::Look& look, FlagKind kind) {
  const Slot slot = look.slot;
  std::vector<Testimony> all;
  std::ptrdiff_t against = 0;
  for (const Voter* voter : others_within(kFarthestWitnessM, look.reference.position, tracker)) {
    if (against == kMaxTestimonies || !is_independent(*voter, tracker.voter().sender)) continue;
    const Vote* vote = vote_on(slot, *voter, tracker.tracks());
    if (vote == nullptr || vote->standing < Standing::kWitness || (!vote->seen && vote->nats == 0)) continue;
    all.insert(vote->seen == (kind != FlagKind::kPhantom) ? all.begin() + against++ : all.end(),
               {voter->sender.vehicle, voter->standpoint, vote->seen});
    if (all.size() > kMaxTestimonies) all.pop_back();
  }
  return all;
}

}  // namespace harborline::witnesses
