#include "tracker/tracks.h"

#include <bit>

#include "base/vectorised.h"

namespace harborline::tracker {
namespace {

// A track's reach holds until the next round has ended.
constexpr Duration kReachHolds = 120ms;
// More than a leader gives between two commits.
constexpr std::uint32_t kIdsUnsaved = 4096;
// A vouch leaps a thousand epochs, and skipping for all would carry a large city's count half way round.
constexpr std::uint32_t kMostLeadersSkipped = 64;

void count_up(std::uint8_t& rounds) { rounds += rounds < UINT8_MAX; }
void count_down(std::uint8_t& rounds) { rounds -= rounds > 0; }

void age(Track& track, Instant now, const auto& may_be_outvoted) {
  // It is kept through an outage, but what turns up in its place may be another thing.
  const bool long_gone = now - track.seen > kTrackLifetime && !track.denied;
  // So it may where witnesses have seen a vehicle's place empty. That may be a lapse, so scenes still refute
  // nothing. People are lost by all too often for that to mean that they have gone.
  const Ballot& ballot = track.tally.ballot;
  const bool vacated = !is_small(track.family) && track.tally.reporters == 0 && ballot.covered >= 2 &&
                       now - track.seen > kVacatedAfter;
  // It has gone too if they have long outweighed the one vehicle that still lists it.
  const bool outlasted = track.tally.reporters == 1 && ballot.covered >= 2 &&
                         now - track.seen_by_two > kOutlastedAfter &&
                         track.belief.working.mean() < kRefutedBelow;
  if (long_gone || vacated || outlasted) track.seen_by_two = kLongAgo;
  if (long_gone) {
    track.seen_by_three = kLongAgo;
    track.rounds_unrefutable = 0;
  }
  const int seen = ballot.seen - track.seen_otherwise();
  if (seen >= 2) track.seen_by_two = now;
  track.unsettled &= seen < 2;
  count_down(track.rounds_unrefutable);
  const bool most_see_it = seen >= 3 && seen > ballot.covered;
  if (most_see_it) track.rounds_unrefutable = kCorroboration / kShortestInterval + 1;
  // Corroboration shields those who list it, so it begins only once no absent witnesses could level the
  // votes.
  if (most_see_it && ballot.agreeing[kPlace] >= 3 &&
      (track.rounds_corroborated > 0 || !may_be_outvoted(seen - ballot.covered))) {
    track.seen_by_three = now;
    count_up(track.rounds_corroborated);
  } else if (now - track.seen_by_three >= kCorroboration) {
    track.rounds_corroborated = 0;
  }
  count_up(track.rounds);
  track.confirmable |= track.rounds >= kRoundsToConfirm;
  if (track.rounds_examined > 0 || seen >= 2 || ballot.covered >= 2) count_up(track.rounds_examined);
  count_up(track.rounds_unwitnessed);
  if (ballot.seen > 0) track.rounds_unwitnessed = 0;
  count_up(track.rounds_unheaded);
  if (ballot.seen < 3 || ballot.headed > 0) track.rounds_unheaded = 0;
  track.rumoured_axis |=
      track.rounds_unheaded >= kRoundsUnheaded && track.has_heading && !track.axis_borne_out;
  count_down(track.rounds_to_show);
  count_down(track.rounds_apart);
  count_down(track.rounds_id_kept);
}

bool is_believed(const Track& track) { return track.belief.working.mean() > kVerifiedAbove; }
bool is_disputed(const Track& track) {
  const Existence& existence = track.belief.working;
  return existence.denied > 1 && !is_believed(track) && existence.mean() >= kRefutedBelow;
}

bool suits(Size size, ObjectClass kind) {
  const Size typical = typical_size(kind);
  const auto near = [](float one, float other) {
    return std::max(one, other) < kSizeSpread * std::min(one, other);
  };
  return kind == ObjectClass::kUnknown ||
         (near(size.length, typical.length) && near(size.width, typical.width) &&
          near(size.height, typical.height));
}

void update_heading(Track& track, Vec2 velocity) {
  const Tally& tally = track.tally;
  const Ballot& shapers = tally.shapers();
  const auto steps_to = [&](Heading heading) {
    return std::abs(static_cast<std::int8_t>(heading - track.heading));
  };
  const auto turn_to = [&](Heading heading, bool borne_out) {
    if (track.axis_borne_out && !borne_out && steps_to(heading) <= kSameHeadingSteps) return;
    track.heading = heading;
    track.has_heading = true;
    track.axis_borne_out = borne_out;
    track.rumoured_axis = tally.ballot.seen == 0;
  };
  const float doubt =
      track.has_heading ? square(kLoneSpeedErrorMps) / static_cast<float>(tally.reporters) : 0;
  const bool borne_out = shapers.bears_out(kHeading);
  const Floats terms = tally.mean_heading();
  if ((shapers.seen < 2 || shapers.bears_out(kVelocity)) &&
      norm_squared(velocity) >
          square(kHeadingFromSpeedMps) + std::max(doubt, 4 * track.covariance.velocity)) {
    // A box need not lie along its course, if two witnesses say so or its only one does.
    const Heading course = heading_along(velocity);
    const bool given = !is_small(track.family) && (borne_out || (shapers.seen == 1 && shapers.headed == 1));
    if (!given || dot(low_of(terms), kHeadingTerms[course][0]) >
                      kDirections[2 * kSameHeadingSteps].y * norm(low_of(terms)))
      return turn_to(course, shapers.bears_out(kVelocity));
  }
  // Nobody without weight turns what a witness sees, and no one vehicle turns what three others see.
  if (!tally.has(kHeading) || (shapers.seen > 0 && shapers.headed == 0) || (shapers.seen > 3 && !borne_out))
    return;
  // Detectors flip boxes end for end, so the axis comes first, and the direction only picks its end.
  const Heading axis = heading_from_turns(turns_of(terms[0], terms[1]) / 2);
  const float forwards = dot(kDirections[axis], high_of(terms) + track.axis() * 0.2F);
  const auto heading = static_cast<Heading>(forwards < 0 ? axis + 128 : axis);
  // The way that a standing pedestrian faces is mostly noise, and following it would only cost scenes bytes.
  const bool slight =
      track.has_heading && track.kind == ObjectClass::kPedestrian && !track.group && steps_to(heading) < 48;
  turn_to(slight ? track.heading : heading, borne_out);
}

}  // namespace

IdSource::IdSource(RegionId region, std::size_t regions)
    : step_(std::bit_ceil(regions)), last_(raw(region)) {}

ObjectId IdSource::next() {
  last_ = band_ | ((last_ + step_) & UINT32_MAX >> kBandBits);
  return last_ == 0 || last_ / step_ % shares_ != share_ ? next() : ObjectId{last_};
}

void IdSource::catch_up_with(ObjectId id) {
  awaited_ = limit_ && is_older(*limit_, id) ? std::optional(id) : std::nullopt;
  if (!awaited_ && is_older(ObjectId{last_}, id)) last_ = (raw(id) & ~(step_ - 1)) | (last_ & (step_ - 1));
}

void IdSource::committed() {
  if (proposed_) limit_ = ObjectId{raw(*proposed_) + kIdsUnsaved / 2 * step_};
  if (awaited_) catch_up_with(*awaited_);
}

void IdSource::resume_after(ObjectId saved) {
  last_ = (raw(saved) & ~(step_ - 1)) + kIdsUnsaved * step_ + (last_ & (step_ - 1));
}

void IdSource::skip_leaders(std::uint32_t leaders) {
  last_ += leaders % kMostLeadersSkipped * kIdsUnsaved * step_;
  // The takeover has committed its epoch, which stands for this count.
  awaited_.reset();
  proposed();
  committed();
}

Slot Tracks::find(ObjectId id) const {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? kNoSlot : found->second;
}

void Tracks::within(Vec2 centre, float radius_m, Instant time, std::vector<Slot>& out,
                    std::span<const Claim> but) const {
  list_within(forecast(time), centre, radius_m, out);
  std::array<bool, kMaxTracks + 1> wanted;
  std::fill_n(wanted.begin(), slots(), true);
  for (const Claim& claim : but) wanted[std::min<std::size_t>(claim.slot, kMaxTracks)] = false;
  keep_if(out, [&](Slot slot) { return wanted[slot]; });
}

void Tracks::update_shape(Slot slot, Instant now) {
  Track& track = tracks_[slot];
  const Tally& tally = track.tally;
  if (tally.reporters > 0) {
    ObjectClass kind =
        tally.names.namers > 0 || !track.named ? tally.names.likeliest(track.kind) : track.kind;
    // Nobody looks for clutter, so a lone sighting's class stands for its round, whatever is sent after it.
    if (kind == ObjectClass::kUnknown && tally.reporters == 1) kind = track.named_lately;
    track.named |= tally.names.namers > 0;
    track.stated_sigma = quantise<std::uint8_t>(
        std::sqrt(kStatedSteps / static_cast<float>(tally.stated_precision)), kStatedSigmaStepsPerM);
    // A box that no witness still gives stays, unless it was measured of something else.
    track.measured &= family_of(kind) == family_of(track.kind);
    if (tally.has(kSize) && (tally.ballot.sized > 0 || tally.ballot.seen == 0)) {
      track.size = size_of(tally.mean_size());
      track.measured = true;
      track.rumoured_box = tally.ballot.seen == 0;
    }
    track.measured &= !track.rumoured_box || tally.ballot.seen == 0;
    // Nor does a box that two don't give outweigh a class that three do, or outlast its giver against one.
    // The only box with a length outweighs all those with none, so it too is one vehicle's word.
    const bool lone_box = tally.ballot.sized < 2 || tally.ballot.with_length == 1;
    if (lone_box && (tally.ballot.seen >= 3 || !tally.has(kSize))) track.measured &= suits(track.size, kind);
    track.set_class(kind);
    update_heading(track, velocity(slot));
  }
  const Sort sort = track.named ? kSorts[raw(track.kind)] : kNoSort;
  track.other_sort = std::array{kSortCount, kPeople, kVehicles}[sort];
  track.group = track.measured && is_group(track.kind, track.size);
  const float gate_m = std::sqrt(squared_gate(track, velocity(slot), now + kReachHolds));
  // One vehicle's word makes no box that every other sighting near it must be priced against.
  const float half_m =
      track.is_long() && track.shared ? std::min(track.size.length, kLongestVehicleM) / 2 : 0;
  reaches_m_[slot] = std::max(gate_m, half_m);
}

void Tracks::enter(Slot slot, ObjectId id) {
  tracks_[slot].id = id;
  by_id_[id] = slot;
  const bool last = order_.empty() || tracks_[order_.back()].id < id;
  order_.insert(last
                    ? order_.end()
                    : std::ranges::lower_bound(order_, id, {}, [&](Slot other) { return tracks_[other].id; }),
                slot);
}

void Tracks::leave(Slot slot) {
  by_id_.erase(tracks_[slot].id);
  order_.erase(std::ranges::find(order_, slot));
}

void Tracks::release(Slot slot) {
  tracks_[slot] = {.generation = static_cast<std::uint16_t>(tracks_[slot].generation + 1)};
  place(slot, kNowhere, {}, epoch_);
  free_.push_back(slot);
}

Slot Tracks::spawn(const Claim& claim, Heading ahead, Instant time) {
  if (order_.empty()) epoch_ = time;
  if (free_.empty()) {
    if (slots() == kMaxTracks) return kNoSlot;
    free_.push_back(static_cast<Slot>(slots()));
    tracks_.emplace_back();
    if (slots() > motions_.size()) motions_.resize(motions_.size() + kMostLanes, lanes_of(kNowhere));
    reaches_m_.resize(motions_.size());
  }
  const Slot slot = free_.back();
  free_.pop_back();
  ObjectId id = claim.object;
  while (id == ObjectId{} || by_id_.contains(id)) id = ids_.next();
  enter(slot, id);

  Track& track = tracks_[slot];
  track.seen = time;
  track.size = claim.size;
  track.measured = claim.size.length > 0;
  track.named = !claim.own_body;
  track.stated_sigma = quantise<std::uint8_t>(kStatedSigmasM[claim.stated_error], kStatedSigmaStepsPerM);
  track.set_class(claim.kind);
  track.heading = claim.has_heading ? claim.heading : ahead;
  track.has_heading = claim.has_heading;
  track.covariance = {claim.variance,
                      square(claim.has_velocity ? kVelocitySigmaMps : track.parameters().speed_mps)};
  place(slot, claim.position, claim.velocity, time);
  update_shape(slot, time);
  track.shown_size = track.size;
  return slot;
}

bool Tracks::rename(Slot slot, ObjectId id) {
  const Track& track = tracks_[slot];
  // A region that has only a neighbour's sightings sends none back, so the neighbour can't learn its id.
  if ((track.rounds_id_kept > 0 && !IdSource::is_older(id, track.id)) || by_id_.contains(id)) return false;
  leave(slot);
  enter(slot, id);
  return true;
}

// The votes on the track that ends are void. Their vehicles' next reports bring them to the other.
void Tracks::merge(Slot one, Slot other) {
  const auto outlives = [](const Track& a, const Track& b) {
    // Twins split an object's sightings, and the one that loses a sighting may be counted as missed.
    if (is_disputed(a) != is_disputed(b) && (is_believed(a) || is_believed(b))) return is_believed(a);
    const float lead = a.belief.working.evidence() - b.belief.working.evidence();
    if (std::abs(lead) > kExistenceMemory / 4) return lead > 0;
    if (a.tally.ballot.seen != b.tally.ballot.seen) return a.tally.ballot.seen > b.tally.ballot.seen;
    return IdSource::is_older(a.id, b.id);
  };
  if (!outlives(tracks_[one], tracks_[other])) std::swap(one, other);
  Track& kept = tracks_[one];
  kept.seen = std::max(kept.seen, tracks_[other].seen);
  kept.rounds_to_show = std::max(kept.rounds_to_show, tracks_[other].rounds_to_show);
  leave(other);
  // In a crowd one round gives a newborn twin as much evidence as any track has, but no scene may use it yet.
  if (const Track& ended = tracks_[other]; ended.rounds_corroborated > 0 && is_believed(ended) &&
                                           ended.belief.committed > kVerifiedAbove &&
                                           kept.belief.committed <= kVerifiedAbove) {
    kept.belief = ended.belief;
    leave(one);
    enter(one, ended.id);
  }
  release(other);
}

void Tracks::retime(Duration later) {
  epoch_ += later;
  for (const Slot slot : order_) {
    Track& track = tracks_[slot];
    // Such a track's last sighting is on no time line, and a later one would bring it back into scenes.
    if (!track.restored || !track.withheld) track.seen += later;
    track.tally.retime(later);
  }
}

bool Tracks::has_ended(const Track& track, Instant now) const {
  if (track.tally.reporters > 0 || track.rounds_to_show > 0) return false;
  const Duration lifetime = track.denied          ? kDeniedLifetime
                            : now < outage_until_ ? kOutageLifetime
                                                  : kTrackLifetime;
  return track.surplus || (now - track.seen > lifetime && !(track.restored && now < spared_until_));
}

HARBORLINE_VECTORISED void Tracks::end_round(Instant now, const RollCall& roll) {
  const float step_s = in_seconds(now - epoch_);
  epoch_ = now;
  for (Floats& motion : motions_) motion = carried(motion, step_s);
  trains_.clear();
  std::size_t next = 8;  // Tracks are fetched this far ahead.
  std::erase_if(order_, [&](Slot slot) {
    hint(tracks_[order_[std::min(next++, order_.size() - 1)]]);
    Track& track = tracks_[slot];
    age(track, now, [&](int lead) {
      const int needed = lead - track.may_yet_deny();
      return needed <= 0 || roll.may_be_denied(position(slot, now), needed);
    });
    if (!has_ended(track, now)) {
      update_shape(slot, now);
      track.named_lately = ObjectClass::kUnknown;
      if (track.size.length > kLongestVehicleM) trains_.push_back(slot);
      return false;
    }
    by_id_.erase(track.id);
    release(slot);
    return true;
  });
}

}  // namespace harborline::tracker
