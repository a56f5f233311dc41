#include "tracker/associate.h"

#include <bit>

#include "base/contains.h"
#include "base/vectorised.h"
#include "model/footprint.h"

namespace harborline::tracker {
namespace {

float length_of(const Claim& claim) {
  return choose(mask_if(claim.size.length > 0), claim.size.length, typical_size(claim.kind).length);
}

// What a claim adds to a track's reach. `long_ones` counts the long boxes of its report.
float reach_m(const Claim& claim, int& long_ones) {
  const float length_m = std::min(length_of(claim), kLongestVehicleM);
  const bool is_long = claim.own_body | (length_m >= kLongestCarM);
  long_ones += is_long;
  // A gate is at least a metre, so this bounds what the claim's variance adds to it.
  const float reach = std::min(kGateVariances * claim.variance / 2, 1.5F);
  return reach + length_m / 2 * static_cast<float>(is_long & (long_ones <= kMostLongBoxes));
}

// Whether a sender gives its own size, and is far too small to be the vehicle that is tracked.
bool is_dwarfed(const Claim& body, const Track& track) {
  constexpr float kNarrowestCarM = 1.2F;
  return body.size.length > 0 && !is_small(track.family) &&
         track.size.length > kOtherObjectLengths * body.size.length &&
         (track.measured || track.is_long() || body.size.width < kNarrowestCarM);
}

// A sender's own class may be a guess from its size, so any that could be of that size will do.
bool alike(const Claim& claim, const Track& track) {
  if (claim.own_body)
    return !is_dwarfed(claim, track) && (is_small(claim.family()) ? confusable(claim.kind, track.kind)
                                                                  : track.kind != ObjectClass::kPedestrian);
  return confusable(claim.kind, track.kind) || (!track.named && claim.kind != ObjectClass::kPedestrian);
}

// Where one way passes over another, what is of another sort or size, or lies across a vehicle, is on the
// other level.
bool is_above_or_below(const Claim& claim, const Track& track) {
  if (!claim.stacked) return false;
  const bool crosses = claim.has_heading && track.has_heading && !is_small(track.family) &&
                       std::abs(cross(kDirections[claim.heading], track.axis())) > kCrossingSine;
  return crosses || !alike(claim, track) || is_unlike(claim, track);
}

// The square of how far an offset goes beyond `slack_m` each way along the axis.
float squared_overhang(Vec2 offset, Vec2 axis, float slack_m) {
  return square(std::max(std::abs(dot(offset, axis)) - slack_m, 0.0F)) + square(cross(offset, axis));
}

// How far apart the centres of two boxes of one vehicle may lie along it. Of a train, each sees another
// stretch.
float play_m(float one_m, float other_m) {
  const float shorter_m = std::min(one_m, other_m);
  return std::abs(one_m - other_m) / 2 + (shorter_m > kLongestVehicleM ? (1 - kPartShare) * shorter_m : 0);
}

// A train and its wagons keep separate tracks, since the wagons pass through the stretch that is listed.
bool is_train_and_wagon(float one_m, float other_m) {
  return std::min(one_m, other_m) < kLongestVehicleM && std::max(one_m, other_m) > 1.5F * kLongestVehicleM;
}

// How far the shorter of two vehicles' boxes sticks out of the longer, squared. A sender may measure itself
// from either end, and a box that was not measured may be of any part.
std::optional<float> squared_overhang(const Claim& claim, const Track& track, Vec2 offset) {
  const float length_m = length_of(claim);
  const float longer_m = std::max(length_m, track.size.length);
  const bool claim_is_small = is_small(family_of(apparent_class(claim.kind, length_m)));
  if ((longer_m < kLongestCarM && !claim.own_body) || is_small(track.family) || claim_is_small) return {};
  const bool claim_leads =
      claim.has_heading && (!track.has_heading || (length_m == longer_m && !claim.own_body));
  if (!claim_leads && !track.has_heading) return {};
  float slack_m = play_m(length_m, track.size.length);
  if (claim.size.length == 0) slack_m = std::max(slack_m, longer_m * (1 - kPartShare));
  if (claim.own_body) slack_m = longer_m / 2;
  return squared_overhang(offset, claim_leads ? kDirections[claim.heading] : track.axis(), slack_m);
}

// Whether a report may list the track more than once, with this claim as one of the parts.
bool is_part(const Claim& claim, const Track& track, Vec2 velocity) {
  const Ballot& ballot = track.tally.ballot;
  const bool mostly_whole =
      ballot.seen > 2 * ballot.in_parts || (ballot.seen == 0 && track.tally.reporters > 0);
  return track.is_long() && mostly_whole && claim.size.length < kPartShare * track.size.length &&
         !is_small(family_of(apparent_class(claim.kind, length_of(claim)))) &&
         (!claim.has_velocity || move_alike(claim.velocity, velocity, track.covariance.velocity));
}

// Makes `whole` the box, along this axis, that holds both.
void join(Claim& whole, const Claim& part, Vec2 axis) {
  const float along_m = dot(part.position - whole.position, axis);
  const float low = std::min(-length_of(whole) / 2, along_m - length_of(part) / 2);
  const float high = std::max(length_of(whole) / 2, along_m + length_of(part) / 2);
  whole.position += axis * ((low + high) / 2);
  if (whole.size.length > 0) {
    whole.size = {high - low, std::max(whole.size.width, part.size.width),
                  std::max(whole.size.height, part.size.height)};
  }
  if (family_of(part.kind) > family_of(whole.kind)) whole.kind = part.kind;
  whole.own_body |= part.own_body;
  whole.sure |= part.sure;
  whole.confidence = std::max(whole.confidence, part.confidence);
  whole.in_parts = true;
}

Footprint footprint_of(const Tracks& tracks, Slot slot, Instant time) {
  const Track& track = tracks[slot];
  return {tracks.position(slot, time), track.has_heading ? track.axis() : Vec2{}, track.size};
}

// Whether a sighting that went to one track may stand for another too. Only what other vehicles say of the
// two decides, since the sighting's own place and sigma are its sender's word.
bool may_be_one(const Tracks& tracks, Slot taken, Slot missed, Instant time) {
  Footprint listed = footprint_of(tracks, taken, time);
  const Footprint other = footprint_of(tracks, missed, time);
  const int witnesses = tracks[taken].tally.seen_with_trials();
  if (tracks[missed].tally.seen_with_trials() < 2) {
    const Track& track = tracks[taken];
    if (!track.measured && (track.family == Family::kLarge || track.kind == ObjectClass::kUnknown))
      listed.size.length = kLongestVehicleM;
    return witnesses == 0 || !tracks[missed].measured || !other.outreaches(listed);
  }
  if (is_small(tracks[missed].family)) return true;
  return witnesses >= 2 &&
         (are_duplicates(tracks, taken, missed, time) ||
          std::min(other.distance_to(listed.centre), listed.distance_to(other.centre)) < kOverlapWithinM);
}

// Whether ETSI's rules would have a thinned list give an object again that it gave so long ago.
bool could_be_due(const Claim& claim, const Claim& last, float since_s) {
  constexpr float kDueS = 0.9F;
  constexpr float kDueM = 3.5F;
  constexpr float kDueMps = 0.4F;
  return claim.kind == ObjectClass::kPedestrian || since_s > kDueS || norm(last.velocity) * since_s > kDueM ||
         (claim.has_velocity && norm(claim.velocity - last.velocity) > kDueMps);
}

// Only the engine that judges a sender follows its sightings, so here the track may still have no velocity.
bool has_come_from(const Claim& claim, Vec2 place, const Track& track, Instant instant) {
  return track.covariance.velocity > square(kUnknownVelocityMps) && !claim.stacked &&
         norm_squared(claim.position - claim.velocity * in_seconds(instant - track.seen) - place) <
             square(kUnlikeGateM);
}

}  // namespace

void Associator::begin(const Voter& voter, Instant now) {
  voter_ = &voter;
  now_ = now;
  holds_a_spot_ = false;
  lone_movers_.clear();
  lone_places_.clear();
  last_vote_on_.assign(tracks_.slots(), -1);
  const float since_s = in_seconds(now - voter.instant);
  const Track* const tracks = tracks_.data();
  std::int16_t* const last_vote_on = last_vote_on_.data();
  std::int16_t index = -1;
  for (const SeenVote& vote : voter.sightings) {
    const Track& track = tracks[vote.slot];
    ++index;
    if (track.generation != vote.generation) continue;
    last_vote_on[vote.slot] = index;
    if (vote.claim.own_body) holds_a_spot_ |= track.occupant == voter.sender.vehicle;
    const Vec2 velocity = vote.borrowed ? tracks_.velocity(vote.slot) : vote.claim.velocity;
    const bool unproved =
        (track.tally.reporters == 0) | (vote.borrowed & !track.tally.ballot.bears_out(kVelocity));
    if (choose(mask_if(unproved), norm_squared(velocity * since_s), 0.0F) > square(kBeliedAfterM)) {
      lone_movers_.push_back(vote.slot);
      lone_places_.push_back(lanes_of(vote.claim.position));
    }
  }
  lone_places_.resize((lone_places_.size() + kMostLanes - 1) / kMostLanes * kMostLanes, lanes_of(kNowhere));
  lone_reaches_m_.resize(lone_places_.size(), kUnlikeGateM);
}

// Class, velocity and support only choose between tracks. None of them shuts a gate, so a false one still
// lands on its track, where it is judged.
float Associator::preference(const Claim& claim, Slot slot) const {
  const Track& track = tracks_[slot];
  const bool small = is_small(track.family);
  // A new leader has no votes to go by, nor has one whose vehicles have yet to regain their weight.
  const bool vouched = (track.restored | (track.tally.reporters > 0)) & (track.tally.ballot.seen == 0) &
                       (track.rounds_corroborated > 0);
  const int others = track.tally.seen_with_trials() + 3 * vouched;
  float cost = kThinSupportCost[!small][std::min(others, 3)];
  // Its belief stands in for those who missed it too.
  if (track.restored && track.belief.committed < kRefutedBelow) cost += kThinSupportCost[!small][0];
  if (family_of(claim.kind) != family_of(track.kind))
    cost += alike(claim, track) ? kOtherFamilyCost : kUnlikeCost;
  if (claim.has_velocity) {
    const float surprise = norm_squared(claim.velocity - tracks_.velocity(slot)) - track.covariance.velocity;
    cost += std::min(std::max(surprise, 0.0F) * kCostPerSquaredMps, kMostVelocityCost);
  }
  if (!small) return cost;
  const SeenVote* last = last_vote(slot);
  if (last == nullptr) return cost + kContinuityCost;
  const Vec2 expected =
      last->claim.position + tracks_.velocity(slot) * in_seconds(instant_ - voter_->instant);
  return cost + std::min(norm_squared(claim.position - expected), kContinuityCost);
}

// A thinned list leaves out what it has lately given. So a sighting under another id, some way from that, is
// of a neighbour. With no ids, so is one that was not due, and that no honest error could put there.
bool Associator::is_listed_apart(const Claim& claim, Slot slot, const View& view) const {
  const SeenVote* last = last_vote(slot);
  if (last == nullptr || claim.own_body || last->claim.own_body) return false;
  const float since_s = in_seconds(instant_ - voter_->instant);
  const Vec2 offset = claim.position - last->claim.position - last->claim.velocity * since_s;
  constexpr float kHonestVariances = 4;
  const bool may_be_the_same =
      claim.senders_id && last->claim.senders_id
          ? view.measured <= voter_->trail.ids_distrusted_until ||
                contains(view.claims, last->claim.senders_id, &Claim::senders_id)
          : could_be_due(claim, last->claim, since_s + last->claim.age_s) ||
                norm_squared(offset) < kHonestVariances * (claim.variance + last->claim.variance);
  if (may_be_the_same) return false;
  // Neighbours have room for each other, where a new id and an error of place seldom leave any.
  const Track& track = tracks_[slot];
  const Size size = size_or_typical(claim.size, claim.kind);
  const float width_m = std::min(size.width, track.size.width);
  const float length_m = track.has_heading ? std::min(size.length, track.size.length) : width_m;
  return std::ranges::none_of(
      std::array{offset, claim.position - tracks_.position(slot, instant_)}, [&](Vec2 apart) {
        // The parts of a long vehicle have ids of their own.
        return squared_overhang(claim, track, apart).value_or(norm_squared(apart)) <= square(kUnlikeGateM) ||
               box_holds({2 * length_m, 2 * width_m}, track.axis(), apart, kOverlapWithinM);
      });
}

Associator::Option Associator::price(const View& view, std::int16_t index, Slot slot, Vec2 position) const {
  const Claim& claim = view.claims[index];
  const Track& track = tracks_[slot];
  const Vec2 offset = claim.position - position;
  const float squared_m = norm_squared(offset);
  Option option{.slot = slot, .claim = index};
  if (is_above_or_below(claim, track) || is_train_and_wagon(length_of(claim), track.size.length))
    return option;
  if (claim.own_body && track.is_occupied_by_another(view.sender.vehicle, now_)) {
    // A newcomer on a held spot takes that track, though it lists more vehicles there to make room.
    if (squared_m < square(kSameSpotM)) option.cost = holds_a_spot_ ? kUnlikeCost + kExtentCost : 0;
    return option;
  }
  if (view.sender.thinned && is_listed_apart(claim, slot, view)) return option;
  const bool is_alike = alike(claim, track);
  const bool same_box = std::abs(claim.size.length - track.size.length) < kSameBoxShare * track.size.length;
  // A restored track's wide gate takes in other vehicles, so there the family must agree too.
  const bool may_have_turned =
      track.restored && family_of(apparent_class(claim.kind, claim.size.length)) == track.family;
  float gate = (is_alike | same_box)
                   ? squared_gate(track, may_have_turned ? tracks_.velocity(slot) : Vec2{}, instant_) +
                         kGateVariances * claim.variance
                   : square(kUnlikeGateM);
  if (slack_m_ > 0) gate = square(std::sqrt(gate) + slack_m_);
  float cost = squared_m < gate ? squared_m : kNoFit;
  option.excuses = (squared_m < gate) & is_alike & ((squared_m < square(kExcuseM)) | !is_small(track.family));
  if ((squared_m > kExtentCost) & !is_small(track.family)) {
    const std::optional<float> overhang = squared_overhang(claim, track, offset);
    option.by_extent = overhang && *overhang < square(kExtentGateM) && *overhang + kExtentCost < cost;
    // A box that holds two tracks keeps to one.
    if (option.by_extent) cost = *overhang + kExtentCost + (was_listed(slot) ? 0 : kContinuityCost);
    // Of a tractor and its trailer, it keeps to the one that fills more of it.
    if (option.by_extent && track.measured && !claim.own_body && claim.size.length > track.size.length)
      cost += kExtentCost * (1 - track.size.length / claim.size.length);
    // A long box that is a lane out holds the cars there.
    if (option.by_extent && claim.size.length > track.size.length && is_unlike(claim, track))
      cost += kUnlikeCost;
  }
  if (cost < kNoFit) option.cost = cost + preference(claim, slot);
  return option;
}

void Associator::gather() {
  pair_up(tracks_.forecast(instant_), unmatched_, candidates_);
  if (lone_movers_.empty()) return;
  // Only one vehicle says that they move, so they may still be where they were.
  thread_local std::vector<Candidate> stayed;
  stayed.clear();
  pair_up({nullptr, lone_places_.data(), lone_reaches_m_, 0}, unmatched_, stayed);
  for (const auto [squared_m, mover, claim] : stayed) {
    if (squared_m < square(kUnlikeGateM)) candidates_.push_back({kWhereItWas, lone_movers_[mover], claim});
  }
}

// Most claims are right on one track, with no other claim or track close to either, and need no price.
HARBORLINE_VECTORISED void Associator::price_contested(View& view) {
  suitors_.assign(tracks_.slots(), 0);
  choices_.assign(view.claims.size(), {});
  const Track* const tracks = tracks_.data();
  Claim* const claims = view.claims.data();
  std::uint16_t* const suitors = suitors_.data();
  Choices* const choices = choices_.data();
  std::int16_t* const claim_on = claim_on_.data();
  for (const auto [squared_m, slot, index] : candidates_) {
    const bool close = squared_m < square(kRivalM);
    tracks[slot].hint_standing();
    suitors[slot] += close;
    ++choices[index].all;
    choices[index].close += close;
    choices[index].nearest_m2 = std::min(choices[index].nearest_m2, squared_m);
  }
  keep_if(candidates_, [=](const Candidate& candidate) {
    const auto [squared_m, slot, index] = candidate;
    const bool alone =
        ((suitors[slot] ^ 1) | (choices[index].close ^ 1) | (claim_on[slot] ^ kUnclaimed)) == 0;
    const Mask sure = mask_if((squared_m < square(kUnlikeGateM)) & alone & !claims[index].stacked &
                              ((choices[index].all == 1) | (tracks[slot].tally.ballot.seen >= 2)));
    // Both start one below zero.
    claims[index].slot += sure & (slot + 1);
    claim_on[slot] += sure & (index + 1);
    return sure + 1;
  });
  // A sure claim may still excuse a miss.
  keep_if(candidates_, [=](const Candidate& candidate) {
    const auto [squared_m, slot, index] = candidate;
    const bool crowded_out = (choices[index].all > kMostChoices) &
                             (squared_m > choices[index].nearest_m2 + kCrowdedM2) &
                             (tracks[slot].tally.ballot.seen < 2);
    return ((claims[index].slot == kNoSlot) |
            ((claim_on[slot] < 0) & (squared_m < square(kByFamily.back().merge_m)))) &
           !crowded_out;
  });
  options_.resize(candidates_.size());
  Option* end = options_.data();
  for (const auto [squared_m, slot, index] : candidates_) {
    const bool stayed = squared_m == kWhereItWas;
    *end =
        price(view, index, slot, stayed ? last_vote(slot)->claim.position : tracks_.position(slot, instant_));
    end->cost += stayed ? kExtentCost : 0;
    end += end->cost < kNoFit;
  }
  options_.resize(end - options_.data());
}

void Associator::take(View& view, const Option& option) {
  Claim& claim = view.claims[option.claim];
  claim.slot = option.slot;
  claim.by_extent = option.by_extent;
  if (claim_on_[option.slot] < 0) claim_on_[option.slot] = option.claim;
}

// Most options are the cheapest for both their claim and their track, and need no sorting.
void Associator::assign_cheapest_first(View& view) {
  least_for_track_.resize(tracks_.slots());
  least_for_claim_.assign(view.claims.size(), kNoFit);
  for (const Option& option : options_) least_for_track_[option.slot] = kNoFit;
  for (const Option& option : options_) {
    for (float* least : {&least_for_track_[option.slot], &least_for_claim_[option.claim]})
      *least = std::min(*least, option.cost);
  }
  contested_ = options_;
  keep_if(contested_, [&](const Option& option) {
    return (option.cost == least_for_claim_[option.claim]) & (option.cost == least_for_track_[option.slot]);
  });
  for (const Option& option : contested_) {
    if (view.claims[option.claim].slot == kNoSlot && claim_on_[option.slot] < 0) take(view, option);
  }
  contested_ = options_;
  keep_if(contested_, [&](const Option& option) { return view.claims[option.claim].slot == kNoSlot; });
  // No cost is negative, so their bits are in order.
  std::ranges::sort(contested_, {}, [](const Option& option) {
    return std::uint64_t{std::bit_cast<std::uint32_t>(option.cost)} << 32 | option.claim << 16 | option.slot;
  });
  for (const Option& option : contested_) {
    const Claim& claim = view.claims[option.claim];
    if (claim.slot != kNoSlot) continue;
    if (const int first = claim_on_[option.slot]; first >= 0) {
      const Track& track = tracks_[option.slot];
      const Vec2 velocity = tracks_.velocity(option.slot);
      const auto fits = [&](const Claim& part) {
        const Vec2 offset = part.position - tracks_.position(option.slot, instant_);
        return is_part(part, track, velocity) &&
               squared_overhang(part, track, offset).value_or(kNoFit) < square(kExtentGateM);
      };
      if (!fits(claim) && !(fits(view.claims[first]) && family_of(claim.kind) == Family::kLarge)) continue;
      has_parts_ = true;
    }
    take(view, option);
  }
}

// Two vehicles have no room on one spot. One report that lists both keeps their tracks from merging, and each
// would be the nearer for half of the rest. So a report with only one gives it to the track that more see.
void Associator::leave_twins(View& view) {
  for (const Option& option : options_) {
    const Claim& claim = view.claims[option.claim];
    if ((claim_on_[option.slot] >= 0) | (claim.slot == kNoSlot) | claim.stacked) continue;
    const Track& taken = tracks_[claim.slot];
    const Track& other = tracks_[option.slot];
    if (is_small(taken.family) || other.tally.ballot.seen <= std::max<int>(taken.tally.ballot.seen, 1) ||
        norm(tracks_.position(claim.slot, instant_) - tracks_.position(option.slot, instant_)) >=
            std::min(taken.parameters().merge_m, other.parameters().merge_m) ||
        !are_duplicates(tracks_, claim.slot, option.slot, instant_) || is_unlike(claim, other) ||
        (claim.own_body && other.is_occupied_by_another(view.sender.vehicle, now_)))
      continue;
    claim_on_[claim.slot] = kUnclaimed;
    take(view, option);
  }
}

void Associator::match(View& view, float slack_m) {
  instant_ = view.instant();
  slack_m_ = slack_m;
  has_parts_ = false;
  claim_on_.assign(tracks_.slots(), kUnclaimed);
  unmatched_.clear();
  candidates_.clear();
  options_.clear();
  for (Claim& claim : view.claims) {
    claim.slot = claim.object == ObjectId{} ? kNoSlot : tracks_.find(claim.object);
    claim.by_extent = false;
    if (claim.slot != kNoSlot) tracks_[claim.slot].hint_sums();
  }
  const auto claims = static_cast<std::int16_t>(view.claims.size());
  int long_ones = 0;
  for (std::int16_t index = 0; index < claims; ++index) {
    Claim& claim = view.claims[index];
    if (const Slot known = std::exchange(claim.slot, kNoSlot); known != kNoSlot && claim_on_[known] < 0) {
      const Vec2 position = tracks_.position(known, instant_);
      const bool sure = norm_squared(claim.position - position) < square(kUnlikeGateM) && !claim.stacked;
      const Option option = sure || has_come_from(claim, position, tracks_[known], instant_)
                                ? Option{.cost = 0, .slot = known, .claim = index}
                                : price(view, index, known, position);
      if (option.cost < kNoFit) take(view, option);
    }
    if (claim.slot == kNoSlot)
      unmatched_.push_back({claim.position, reach_m(claim, long_ones) + slack_m, index});
  }
  if (unmatched_.empty()) return;
  gather();
  price_contested(view);
  assign_cheapest_first(view);
  if (!has_parts_) leave_twins(view);
  for (const Claim& claim : view.claims) {
    if (claim.slot != kNoSlot) tracks_[claim.slot].hint_sums();
  }
  for (const Option& option : options_) {
    if (!(option.excuses & (claim_on_[option.slot] == kUnclaimed))) continue;
    const Slot taken = view.claims[option.claim].slot;
    if (taken != kNoSlot && may_be_one(tracks_, taken, option.slot, instant_)) excuse(option.slot);
  }
}

void Associator::join_parts(View& view) {
  if (!has_parts_) return;
  for (std::size_t index = view.claims.size(); index-- > 0;) {
    const Slot slot = view.claims[index].slot;
    if (slot == kNoSlot || claim_on_[slot] == static_cast<int>(index)) continue;
    join(view.claims[claim_on_[slot]], view.claims[index], tracks_[slot].axis());
    view.claims[index] = view.claims.back();
    view.claims.pop_back();
    if (index < view.claims.size()) assign(view, index);
  }
}

void Associator::assign(const View& view, std::size_t index) {
  claim_on_.resize(tracks_.slots(), kUnclaimed);
  last_vote_on_.resize(tracks_.slots(), -1);
  if (view.claims[index].slot != kNoSlot)
    claim_on_[view.claims[index].slot] = static_cast<std::int16_t>(index);
}

void Associator::rivals(const View& view, std::vector<Rivals>& out) const {
  out.resize(options_.size());
  std::ranges::transform(options_, out.begin(), [&](const Option& option) {
    return Rivals{view.claims[option.claim].slot, option.slot};
  });
  keep_if(out, [](Rivals rivals) { return (rivals.taken != rivals.other) & (rivals.taken != kNoSlot); });
}

bool is_unlike(const Claim& claim, const Track& track) {
  const float length_m = length_of(claim);
  if (claim.own_body || claim.family() == track.family ||
      (track.kind == ObjectClass::kUnknown && !track.measured))
    return false;
  // A wrong class alone is common, and a short box with no class may be any part of an object.
  if (!claim.by_extent && (claim.size.length == 0 || !track.measured)) return false;
  return length_m > kOtherObjectLengths * track.size.length ||
         (claim.kind != ObjectClass::kUnknown && track.size.length > kOtherObjectLengths * length_m);
}

bool are_duplicates(const Tracks& tracks, Slot one, Slot other, Instant time) {
  if (tracks[one].size.length < tracks[other].size.length) std::swap(one, other);
  const Track& longer = tracks[one];
  const Track& shorter = tracks[other];
  const Vec2 offset = tracks.position(other, time) - tracks.position(one, time);
  const bool on_one_spot = norm_squared(offset) < square(shorter.parameters().merge_m);
  const bool inside =
      longer.is_long() && longer.has_heading &&
      squared_overhang(offset, longer.axis(), play_m(longer.size.length, shorter.size.length)) <
          square(kExtentGateM);
  return (on_one_spot || inside) && is_small(longer.family) == is_small(shorter.family) &&
         move_alike(tracks.velocity(one), tracks.velocity(other),
                    longer.covariance.velocity + shorter.covariance.velocity);
}

}  // namespace harborline::tracker
