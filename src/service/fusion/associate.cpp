#include "fusion/associate.h"

#include <bit>

#include "fusion/likeness.h"

namespace harborline::fusion {
namespace {

// A sighting excuses the miss of a small object this near. More forgives mix-ups in a crowd, and shelters a
// phantom there.
constexpr float kExcuseM = 1.0F;

// A sensor's error on an object lasts, so in a crowd a sighting keeps to the track of the vehicle's last one
// there. This is the most that it saves, in square metres. More keeps ids, and keeps mix-ups too.
constexpr float kContinuityCost = 0.5F;

// Two tracks this close, by family, are twins: one object, unless a report has listed both in so many rounds.
// More rounds keep apart two people whom few tell apart, and let a ghost split an object for longer.
constexpr std::array<float, kFamilyCount> kTwinM{0.6F, 0.8F, 1.7F, 2.3F};
constexpr std::uint8_t kRoundsApart = 10;
// Less lets fewer beliefs be lost to a twin at a takeover, and briefly mixes up more real neighbours.
constexpr float kClearlyMoreBelieved = 0.2F;

// A search is this much wider than its gates, which covers rounding far from the plane's origin.
constexpr float kRoundingM = 0.05F;

constexpr float kStripsPerM = 0.5F;
constexpr int kMiddleStrip = 64;

// Everything beyond the grid falls in its outermost strips.
inline std::uint8_t strip_of(float offset_m) {
  return static_cast<std::uint8_t>(static_cast<int>(
      std::min(std::max(offset_m * kStripsPerM + kMiddleStrip, 0.0F), 2 * kMiddleStrip - 1.0F)));
}

bool holds_a_spot(const Voter& voter, const Tracks& tracks) {
  const auto own =
      std::ranges::find(voter.votes, Stance::kIs, [](const Vote& vote) { return vote.claim.stance; });
  return own != voter.votes.end() && tracks.holds(own->slot, own->object) &&
         tracks[own->slot].occupant == voter.vehicle;
}

// Of two twins, the one that more witnesses see, or else more vehicles, or else the older.
bool outlives(const Track& one, const Track& other) {
  return one.tally.reporters > 0 && std::tie(one.tally.ballot.seen, one.tally.reporters, other.id) >
                                        std::tie(other.tally.ballot.seen, other.tally.reporters, one.id);
}

// A new leader has no votes to go by, nor has one whose vehicles have yet to regain their weight. So of two
// twins it keeps the one that was believed in.
bool is_heir(const Track& one, const Track& other) {
  const bool unheard = one.inherited || (one.tally.reporters > 0 && one.tally.ballot.seen == 0);
  return unheard && one.committed_existence > other.committed_existence + kClearlyMoreBelieved;
}

}  // namespace

Bounds Associator::mark(std::span<const Claim> batch, Vec2 standpoint, float slack_m) {
  static_assert(kStrips == 2 * kMiddleStrip);
  columns_.fill(0);
  rows_.fill(0);
  Bounds box;
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const Claim& claim = batch[index];
    const float reach =
        kGateM[raw(gate_family(claim))] + slack_m + (claim.has_velocity ? 0 : kUnknownMotionM);
    const Bounds gate = Bounds::around(claim.position - standpoint, reach);
    const std::uint64_t bit = std::uint64_t{1} << index;
    columns_[strip_of(gate.low.x)] ^= bit;
    columns_[strip_of(gate.high.x) + 1] ^= bit;
    rows_[strip_of(gate.low.y)] ^= bit;
    rows_[strip_of(gate.high.y) + 1] ^= bit;
    widest_gates_m_[index] = reach + kRoundingM;
    box.add(gate);
  }
  // Each claim's bit was flipped where its gate begins and ends, so a running sum sets it between.
  std::uint64_t column = 0;
  std::uint64_t row = 0;
  for (int strip = 0; strip < kStrips; ++strip) {
    columns_[strip] = column ^= columns_[strip];
    rows_[strip] = row ^= rows_[strip];
  }
  return box;
}

void Associator::gather(std::span<const Claim> batch, std::size_t first, const Forecast& forecast,
                        float slack_m) {
  const Bounds box = mark(batch, forecast.standpoint, slack_m);
  forecast.around(box.centre(), norm(box.extent()) / 2 + kRoundingM, near_);
  leads_.resize(near_.size());
  std::ranges::transform(near_, leads_.begin(), [&](Slot slot) {
    return Lead{columns_[strip_of(forecast.x[slot])] & rows_[strip_of(forecast.y[slot])], slot};
  });
  // Each pass takes one claim from every lead. A loop over each lead's own would mispredict its end.
  for (keep_if(leads_, [](Lead lead) { return lead.claims != 0; }); !leads_.empty();) {
    const std::size_t found = candidates_.size();
    candidates_.resize(found + leads_.size());
    Candidate* end = &candidates_[found];
    Lead* left = leads_.data();
    for (const auto [claims, slot] : leads_) {
      const int index = std::countr_zero(claims);
      const float squared_m =
          norm_squared(batch[index].position - (forecast.standpoint + forecast.offset(slot)));
      *end = {squared_m, slot, static_cast<std::int16_t>(first + index)};
      end += squared_m <= square(widest_gates_m_[index]);
      *left = {claims & (claims - 1), slot};
      left += left->claims != 0;
    }
    candidates_.resize(end - candidates_.data());
    leads_.resize(left - leads_.data());
  }
}

float Associator::continuity_cost(const Claim& claim, Slot slot, const Voter& voter, const Tracks& tracks,
                                  float since_vote_s) const {
  if (vote_on_[slot] >= voter.votes.size()) return kContinuityCost;
  const Vote& last = voter.votes[vote_on_[slot]];
  if (last.object != tracks[slot].id || !affirms(last.claim.stance)) return kContinuityCost;
  const Vec2 expected = last.claim.position + tracks.velocity(slot) * since_vote_s;
  return std::min(norm_squared(claim.position - expected), kContinuityCost);
}

void Associator::match(std::span<const Claim> claims, const Voter& voter, const Tracks& tracks,
                       const Forecast& forecast, float slack_m, Instant now) {
  candidates_.clear();
  for (std::size_t first = 0; first < claims.size(); first += 64)
    gather(claims.subspan(first, std::min<std::size_t>(64, claims.size() - first)), first, forecast, slack_m);
  choices_.assign(claims.size(), 0);
  for (const Candidate& candidate : candidates_) {
    tracks.prefetch({&candidate.slot, 1});
    ++choices_[candidate.claim];
  }
  price(claims, voter, tracks, forecast.since_epoch_s - tracks.since_epoch_s(voter.measured), slack_m, now);
  assign();
  settle_twins(claims, tracks, forecast);
}

void Associator::price(std::span<const Claim> claims, const Voter& voter, const Tracks& tracks,
                       float since_vote_s, float slack_m, Instant now) {
  slot_of_.assign(claims.size(), kNoSlot);
  claim_on_.assign(tracks.slots(), kUnclaimed);
  vote_on_.resize(std::max(vote_on_.size(), tracks.slots()));
  for (std::size_t index = 0; index < voter.slots.size(); ++index)
    vote_on_[voter.slots[index]] = static_cast<std::uint16_t>(index);
  Candidate* end = candidates_.data();
  for (const auto [squared_m, slot, index] : candidates_) {
    const Claim& claim = claims[index];
    const Track& track = tracks[slot];
    if (squared_m > square(gate_m(claim, track, voter.vehicle, now) + slack_m)) continue;
    const bool excuses =
        affirms(claim.stance) & (!is_small(family_of(track.kind)) | (squared_m < square(kExcuseM)));
    // If no claim takes the track, each of these took another.
    static_assert(kExcused == kUnclaimed - 1);
    claim_on_[slot] = std::min<std::int16_t>(claim_on_[slot], kUnclaimed - excuses);
    // A newcomer on a held spot takes that track, though it lists more vehicles there to make room for
    // itself.
    if (trespasses(claim, track, voter.vehicle, now) && squared_m < square(kSameSpotM) &&
        !holds_a_spot(voter, tracks)) {
      *end++ = {0, slot, index};
      continue;
    }
    const bool in_crowd = (choices_[index] > 1) & is_small(family_of(claim.kind));
    const float continuity = in_crowd ? continuity_cost(claim, slot, voter, tracks, since_vote_s) : 0;
    *end++ = {squared_m + mismatch_cost(claim, track, tracks.velocity(slot)) + continuity, slot, index};
  }
  candidates_.resize(end - candidates_.data());
}

// Each of two tracks of one object is the nearer for some vehicles, so costs alone would keep both for ever.
void Associator::settle_twins(std::span<const Claim> claims, const Tracks& tracks, const Forecast& forecast) {
  twins_.clear();
  keep_if(candidates_, [&](const Candidate& candidate) {
    return (claim_on_[candidate.slot] != candidate.claim) & (slot_of_[candidate.claim] != kNoSlot);
  });
  for (const auto [cost, other, index] : candidates_) {
    const Slot taken = slot_of_[index];
    const float twin_m = kTwinM[raw(family_of(tracks[other].kind))];
    if (norm_squared(forecast.offset(other) - forecast.offset(taken)) > square(twin_m) ||
        !affirms(claims[index].stance) || !alike(claims[index], tracks[other]))
      continue;
    if (claim_on_[other] >= 0) {
      if (affirms(claims[claim_on_[other]].stance)) twins_.push_back({other, true});
    } else if (const bool heir = is_heir(tracks[other], tracks[taken]);
               heir || tracks[other].rounds_apart == 0 || tracks[taken].rounds_apart == 0) {
      const bool moves = heir || outlives(tracks[other], tracks[taken]);
      twins_.push_back({moves ? taken : other, false});
      if (!moves) continue;
      slot_of_[index] = other;
      claim_on_[other] = index;
      claim_on_[taken] = kExcused;
    }
  }
}

// Cheapest first. Most candidates are the best for both their claim and their track, and need no sorting.
void Associator::assign() {
  constexpr std::uint64_t kWorst = UINT64_MAX;
  best_for_claim_.assign(slot_of_.size(), kWorst);
  best_for_slot_.resize(std::max(best_for_slot_.size(), claim_on_.size()));
  for (const Candidate& candidate : candidates_) best_for_slot_[candidate.slot] = kWorst;
  for (const Candidate& candidate : candidates_) {
    for (std::uint64_t* best : {&best_for_claim_[candidate.claim], &best_for_slot_[candidate.slot]})
      *best = std::min(*best, candidate.rank());
  }
  const auto take = [&](const Candidate& candidate) {
    slot_of_[candidate.claim] = candidate.slot;
    claim_on_[candidate.slot] = candidate.claim;
  };
  const auto is_open = [&](const Candidate& candidate) {
    return (slot_of_[candidate.claim] == kNoSlot) & (claim_on_[candidate.slot] < 0);
  };
  for (std::size_t claim = 0; claim < slot_of_.size(); ++claim) {
    const std::uint64_t best = best_for_claim_[claim];
    const auto slot = static_cast<Slot>(best >> 16);
    if (best != kWorst && best_for_slot_[slot] == best) take({0, slot, static_cast<std::int16_t>(claim)});
  }
  open_ = candidates_;
  keep_if(open_, is_open);
  std::ranges::sort(open_, {}, &Candidate::rank);
  for (const Candidate& candidate : open_) {
    if (is_open(candidate)) take(candidate);
  }
}

bool Associator::start_tracks(std::span<const Claim> claims, Instant measured, Tracks& tracks,
                              Forecast& forecast) {
  for (const auto [slot, apart] : twins_) {
    tracks[slot].superseded = !apart;
    if (apart) tracks[slot].rounds_apart = kRoundsApart;
  }
  bool started = false;
  bool room = true;
  for (std::size_t index = 0; index < claims.size() && room; ++index) {
    if (slot_of_[index] != kNoSlot || !affirms(claims[index].stance)) continue;
    slot_of_[index] = tracks.start(claims[index], measured);
    room = slot_of_[index] != kNoSlot;
    if (!room) break;
    claim_on_.resize(tracks.slots(), kUnclaimed);
    claim_on_[slot_of_[index]] = static_cast<std::int16_t>(index);
    started = true;
  }
  if (started) tracks.forecast(forecast.standpoint, measured, forecast);
  return room;
}

}  // namespace harborline::fusion
