#include "tracker/saved_tracks.h"

#include <absl/container/flat_hash_set.h>

#include "base/codec.h"
#include "schema/message.h"
#include "tracker/disputes.h"
#include "tracker/saved_tracks.pb.h"

namespace harborline::tracker {
namespace {

// Well inside a restored track's variance. Finer steps add their noise to what every round writes.
constexpr float kStepsPerM = 10;
constexpr float kStepsPerMps = 5;
constexpr Duration kAgeStep = 10ms;
// A restored track's, since its votes are gone.
constexpr float kRestoredVariance = 0.1F;
// How far a restored object may be from its path, at once and for each second squared, and off its velocity.
constexpr float kOffPathM = 2.5F;
constexpr float kManoeuvreMps2 = 5;
constexpr float kLongestManoeuvreS = 3;
// How much longer a track may have gone unseen by the time that the next leader looks for it.
constexpr float kNextTakeoverS = 0.7F;
// After a takeover. The last leader had all the votes, and a few first sightings may draw one track onto
// another.
constexpr std::uint8_t kRoundsToMergeNone = kRoundsToBeHeard + 1;
constexpr std::uint8_t kRoundsShielded = kCorroboration / kShortestInterval + 1;
constexpr float kClearlyMore = 1.05F;
// The work is the product of these. A time that is judged by only one end of a queue may be a whole car out.
constexpr std::size_t kMostTimesTried = 192;
constexpr std::size_t kMostEstimates = 2048;

// Id and place are given from the row before.
struct Row {
  std::uint32_t id = 0;
  std::int64_t x = 0;
  std::int64_t y = 0;
  std::int16_t vx = 0;
  std::int16_t vy = 0;
  PackedSize size;
  Heading heading = 0;
  std::uint8_t traits = 0;  // From the low bit: class (3), has heading, measured, named, corroborated, apart.
  Existence::Packed existence{};
  std::uint8_t age = 0;
  std::uint8_t witnesses = 0;  // Stored apart. Zero if they were not counted, and then it has the most.

  void fields(auto& io) {
    io(Varint{id}, Varint{x}, Varint{y}, Varint{vx}, Varint{vy}, size.sides[0], size.sides[1], size.sides[2],
       heading, traits, existence, age);
  }
};

// Most believed tracks have a whole shield and most others none, so a save lists only those that differ.
std::uint8_t usual_shield(Existence::Packed existence) {
  return Existence::of(existence).mean() > kVerifiedAbove ? kRoundsShielded : 0;
}

void restore(const Row& row, Vec2 position, bool misdated, bool guessed, Duration age, Instant now,
             Tracks& tracks) {
  const auto trait = [&](int bit) { return (row.traits >> bit & 1) != 0; };
  const bool plausible = age.count() >= 0 && age <= kOutageLifetime;
  const Instant saved = plausible ? now - age : now;
  const Slot slot = tracks.spawn(
      {.position = position,
       .velocity = Vec2{static_cast<float>(row.vx), static_cast<float>(row.vy)} * (1 / kStepsPerMps),
       .size = trait(4) ? row.size.value() : Size{},
       .variance = plausible ? kRestoredVariance : kMostCoastingM2,
       .object = ObjectId{row.id},
       .kind = schema::enum_of<ObjectClass>(row.traits & 7),
       .heading = row.heading,
       .has_velocity = !guessed,
       .has_heading = trait(3),
       .own_body = !trait(5)},
      row.heading, saved);
  Track& track = tracks[slot];
  // What may be long out of date is not shown until it is seen again.
  track.seen = saved - row.age * kAgeStep - (plausible ? 0s : kBelievedLinger + kAgeStep);
  track.withheld = !plausible;
  track.restored = track.shared = track.unsettled = true;
  track.misdated = misdated || !plausible;
  track.rounds = kRoundsToBeHeard;
  track.inherited = track.confirmable = true;
  // Votes kept it in the scenes however late its sightings came, and they are not saved.
  if (plausible && age <= kTimeToReturn && row.age * kAgeStep <= kBelievedLinger)
    track.rounds_to_show = kRoundsToShow;
  track.rounds_apart = trait(7) ? kRoundsApart : kRoundsToMergeNone;
  if (trait(6)) {
    track.rounds_corroborated = kRoundsToBeHeard;
    // Its old witnesses speak for it only if it would have lasted until now with no outage.
    if (plausible && now - track.seen <= kTrackLifetime)
      track.seen_by_two = track.seen_by_three = now - kThirdMayLapse;
  }
  track.belief = {.working = Existence::of(row.existence),
                  .proposed = row.existence,
                  .witnesses = row.witnesses > 0 ? row.witnesses : std::uint8_t{UINT8_MAX}};
  track.belief.commit();
  track.rounds_unrefutable = usual_shield(row.existence);
  tracks.update_shape(slot, now);
}

// The rounds for which a track may not be refuted. An outage uses up none, since nobody is heard in it.
struct Reprieve {
  static constexpr int kConfirmBits = 4;
  static constexpr int kBits = 10;

  std::uint32_t shielded = 0;  // Exclusive-or its usual shield.
  std::uint32_t to_confirm = 0;

  static Reprieve of(const Track& track, std::uint32_t usual) {
    // Under a new leader two can only renew a shield at first, so a believed track has one for that long.
    const auto least = std::min<std::uint32_t>(usual, kRoundsToConfirm - kRoundsToBeHeard);
    return {std::clamp<std::uint32_t>(track.rounds_unrefutable, least, kRoundsShielded) ^ usual,
            track.confirmable ? 0U : std::uint32_t{kRoundsToConfirm} - track.rounds};
  }
  static Reprieve of(std::uint32_t packed) {
    return {packed % (1 << kBits) >> kConfirmBits, packed % (1 << kConfirmBits)};
  }
  std::uint32_t packed() const { return shielded << kConfirmBits | to_confirm; }

  void give_to(Track& track) const {
    track.rounds_unrefutable ^= shielded;
    track.confirmable = to_confirm == 0;
    if (!track.confirmable) track.rounds = std::max(kRoundsToConfirm - static_cast<int>(to_confirm), 0);
  }
};

static_assert(kRoundsToConfirm < 1 << Reprieve::kConfirmBits);
static_assert(kRoundsShielded < 1 << (Reprieve::kBits - Reprieve::kConfirmBits));

// One claim's word on how much longer the tracks should have been carried.
struct Estimate {
  float more_s = 0;
  float speed_mps = 0;
  float likeness = 0;
  std::size_t claim = 0;
};

bool is_restored_and_moving(Slot slot, const Tracks& tracks) {
  return tracks[slot].restored && norm_squared(tracks.velocity(slot)) > square(kVelocitySigmaMps);
}

// Whoever found it first may have a slow clock, and have put it where its object has yet to come.
bool may_be_misplaced(Slot slot, const Tracks& tracks) {
  const Track& track = tracks[slot];
  return track.unsettled && track.tally.reporters > 0 && track.tally.ballot.seen < 2 &&
         track.belief.committed > kVerifiedAbove &&
         norm_squared(tracks.velocity(slot)) > square(kVelocitySigmaMps);
}

std::optional<Estimate> estimate(const Claim& claim, Instant instant, float misdated_s, Slot slot,
                                 const Tracks& tracks) {
  const Vec2 velocity = tracks.velocity(slot);
  const Vec2 offset = claim.position - tracks.position(slot, instant);
  const float more_s = dot(offset, velocity) / norm_squared(velocity);
  const bool alike = claim.kind == ObjectClass::kUnknown || family_of(claim.kind) == tracks[slot].family;
  // It may have braked or sped up, and one that has braked to a stop has gone half as far.
  const float lost_s = std::max(in_seconds(instant - tracks[slot].seen), 0.0F);
  const float leeway_s = (tracks[slot].needs_dating() ? kMostMisdatedS : misdated_s) +
                         lost_s / 2 * std::min(kManoeuvreMps2 * lost_s / norm(velocity), 1.0F);
  if (std::abs(more_s) > std::min(leeway_s, kMostMisdatedS) || !alike) return {};
  // One that lags may have braked for all of that time.
  const float unseen_s = std::min(
      std::max(std::abs(in_seconds(instant - tracks[slot].seen) + more_s), lost_s), kLongestManoeuvreS);
  const float swerve_mps = is_small(tracks[slot].family) ? 0 : kManoeuvreMps2 * unseen_s;
  const float off_path_m = norm(offset - velocity * more_s);
  const float off_course_mps = claim.has_velocity ? norm(claim.velocity - velocity) : 0;
  if (off_path_m > kOffPathM + swerve_mps * unseen_s / 2 || off_course_mps > kLoneSpeedErrorMps + swerve_mps)
    return {};
  const float misfit = square(off_path_m / kOffPathM) + square(off_course_mps / kLoneSpeedErrorMps) +
                       static_cast<float>(family_of(claim.kind) != tracks[slot].family);
  // A doubted echo behind an object must not fit as well as the object's own track.
  const float believed = std::min(tracks[slot].belief.committed / kVerifiedAbove, 1.0F);
  return Estimate{more_s, norm(velocity), believed / (1 + misfit)};
}

// Each claim counts once, and the estimates are in order of claim.
float support_for(float more_s, std::span<const Estimate> estimates) {
  float total = 0;
  float best = 0;
  for (std::size_t index = 0; index < estimates.size(); ++index) {
    const Estimate& one = estimates[index];
    best = std::max(best, one.likeness * (1 - square((more_s - one.more_s) * one.speed_mps / kOffPathM)));
    if (index + 1 == estimates.size() || estimates[index + 1].claim != one.claim)
      total += std::exchange(best, 0);
  }
  // Of two times that fit as well, the nearer to the guess is the likelier.
  return total / (1 + 0.05F * std::abs(more_s));
}

}  // namespace

void save_tracks(const Tracks& tracks, Instant now, Bytes& out) {
  pb::SavedTracks saved;
  Bytes rows;
  Writer writer(rows);
  Row last;
  std::uint32_t last_guessed = 0;
  std::uint32_t rows_since_spared = 0;
  for (const Slot slot : tracks.in_id_order()) {
    const Track& track = tracks[slot];
    const Existence::Packed existence = track.belief.working.packed();
    // A track with no evidence starts again as it is, and one that has left the scenes is of little use.
    const bool gone = track.tally.reporters == 0 &&
                      Existence::of(track.belief.proposed).mean() <= kVerifiedAbove && !track.restored &&
                      now - track.seen > kUnbelievedLinger;
    if (existence == Existence::Packed{} || track.surplus || gone) continue;
    const Vec2 position = tracks.position(slot, now) * kStepsPerM;
    const Row row{raw(track.id), std::llround(position.x), std::llround(position.y)};
    const PackedSize size = PackedSize::of(track.size);
    if (size.coarse != 0) saved.add_coarse(std::uint64_t{row.id} << 8 | size.coarse);
    writer(Row{row.id - last.id, row.x - last.x, row.y - last.y,
               quantise<std::int16_t>(tracks.velocity(slot).x, kStepsPerMps),
               quantise<std::int16_t>(tracks.velocity(slot).y, kStepsPerMps), size, track.heading,
               static_cast<std::uint8_t>(raw(track.kind) | track.has_heading << 3 | track.measured << 4 |
                                         track.named << 5 | (track.rounds_corroborated > 0) << 6 |
                                         (track.rounds_apart > kRoundsToMergeNone) << 7),
               existence,
               static_cast<std::uint8_t>(std::clamp<std::int64_t>((now - track.seen) / kAgeStep, 0, 255))});
    saved.mutable_witnesses()->push_back(static_cast<char>(track.belief.witnesses));
    if (track.needs_dating()) saved.add_misdated(row.id);
    if (track.rests_on_outvoted) saved.add_outvoted(row.id);
    if (track.covariance.velocity > square(kUnknownVelocityMps) && !track.tally.ballot.bears_out(kVelocity))
      saved.add_guessed(row.id - std::exchange(last_guessed, row.id));
    if (const auto reprieve = Reprieve::of(track, usual_shield(existence)).packed())
      saved.add_spared(std::exchange(rows_since_spared, 0) << Reprieve::kBits | reprieve);
    ++rows_since_spared;
    last = row;
  }
  saved.set_last_id(raw(tracks.ids().last()));
  saved.set_tracks(rows.data(), rows.size());
  const Bytes bytes = schema::serialize(saved);
  out.insert(out.end(), bytes.begin(), bytes.end());
}

bool restore_tracks(ByteView saved, Duration age, Instant now, Tracks& tracks) {
  const auto message = schema::parse<pb::SavedTracks>(saved);
  if (!message) return false;
  tracks.ids().resume_after(ObjectId{message->last_id()});
  tracks.prune_none_before(now + kOutageLifetime);
  const absl::flat_hash_set<std::uint32_t> misdated(message->misdated().begin(), message->misdated().end());
  auto coarse = message->coarse().begin();
  auto guessed = message->guessed().begin();
  std::uint32_t last_guessed = 0;
  Reader reader(schema::bytes_in(message->tracks()));
  constexpr auto kFarthest = static_cast<std::int64_t>(kMaxCoordinateM * kStepsPerM);
  const auto is_near = [](const Row& row) {
    return std::max(row.x, row.y) < kFarthest && std::min(row.x, row.y) > -kFarthest;
  };
  for (Row last; !reader.rest().empty();) {
    Row row;
    reader(row);
    if (!reader.ok() || !is_near(row) || tracks.slots() == kMaxTracks) return false;
    row.id += last.id;
    row.x += last.x;
    row.y += last.y;
    if (!is_near(row)) return false;
    if (coarse != message->coarse().end() && *coarse >> 8 == row.id)
      row.size.coarse = static_cast<std::uint8_t>(*coarse++);
    const bool is_guessed = guessed != message->guessed().end() && last_guessed + *guessed == row.id;
    if (is_guessed) last_guessed += *guessed++;
    if (const ByteView witnesses = schema::bytes_in(message->witnesses()); tracks.slots() < witnesses.size())
      row.witnesses = witnesses[tracks.slots()];
    restore(row, Vec2{static_cast<float>(row.x), static_cast<float>(row.y)} * (1 / kStepsPerM),
            misdated.contains(row.id), is_guessed, age, now, tracks);
    last = row;
  }
  std::size_t spared = 0;
  for (const std::uint32_t packed : message->spared()) {
    spared += packed >> Reprieve::kBits;
    if (spared >= tracks.slots()) return false;
    Reprieve::of(packed).give_to(tracks[spared]);
  }
  for (const std::uint32_t id : message->outvoted()) {
    const Slot slot = tracks.find(ObjectId{id});
    if (slot == kNoSlot) continue;
    tracks[slot].rests_on_outvoted = true;
    tracks[slot].rounds_outvoted = kRoundsOutvoted;
    // The time in which to count who lost runs from here, however old it is.
    tracks[slot].rounds = std::min(tracks[slot].rounds, kRoundsToBeHeard);
  }
  return true;
}

Bytes without_tracks(ByteView saved) {
  pb::SavedTracks empty;
  empty.set_last_id(schema::parse<pb::SavedTracks>(saved).value_or(empty).last_id());
  return schema::serialize(empty);
}

float date_restored_tracks(const View& view, Tracks& tracks, Instant now) {
  const Instant instant = view.instant();
  std::vector<Slot> moving;
  std::ranges::copy_if(tracks.in_id_order(), std::back_inserter(moving), [&](Slot slot) {
    return tracks[slot].misdated && is_restored_and_moving(slot, tracks);
  });
  if (moving.empty()) return 0;
  std::vector<Vec2> found_again;
  for (const Slot slot : tracks.in_id_order()) {
    if (!tracks[slot].needs_dating() && tracks[slot].belief.committed > kVerifiedAbove)
      found_again.push_back(tracks.position(slot, instant));
  }
  std::vector<Estimate> estimates;
  for (std::size_t index = 0; index < view.claims.size() && estimates.size() < kMostEstimates; ++index) {
    // A claim that has its track says nothing of the rest, which it would drag onto itself.
    const Vec2 place = view.claims[index].position;
    const auto is_there = [&](Vec2 other) { return norm_squared(other - place) < square(kOffPathM); };
    if (std::ranges::any_of(found_again, is_there)) continue;
    for (const Slot slot : moving) {
      if (const auto found = estimate(view.claims[index], instant, kMostMisdatedS, slot, tracks))
        estimates.emplace_back(*found).claim = index;
    }
  }
  float best_s = 0;
  float most = support_for(0, estimates);
  for (const Estimate& one : std::span(estimates).first(std::min(estimates.size(), kMostTimesTried))) {
    if (const float support = support_for(one.more_s, estimates); support > kClearlyMore * most)
      std::tie(best_s, most) = std::pair(one.more_s, support);
  }
  if (best_s == 0) return most;
  for (const Slot slot : moving) {
    Track& track = tracks[slot];
    tracks.place(slot, tracks.position(slot, now + from_seconds(best_s)), tracks.velocity(slot), now);
    track.seen -= from_seconds(std::max(best_s, 0.0F));
    tracks.update_shape(slot, now);
  }
  return most;
}

Slot find_restored_track(const Claim& claim, Instant instant, float misdated_s, const Associator& matches,
                         Tracks& tracks) {
  Slot best = kNoSlot;
  float most = 0;
  float more_s = 0;
  for (const Slot slot : tracks.in_id_order()) {
    const bool contested = may_be_misplaced(slot, tracks);
    if ((!contested && !is_restored_and_moving(slot, tracks)) || matches.claim_on(slot) >= 0) continue;
    const std::optional<Estimate> found =
        estimate(claim, instant, contested ? kMostLagS : misdated_s, slot, tracks);
    // Of a track and its duplicate, the one with the evidence matters.
    const float worth =
        found ? found->likeness * (1 + tracks[slot].belief.working.evidence()) / (1 + std::abs(found->more_s))
              : 0;
    if (worth > most) std::tie(best, most, more_s) = std::tuple(slot, worth, found->more_s);
  }
  if (best == kNoSlot || !tracks[best].restored) return best;
  tracks[best].seen -= from_seconds(std::max(more_s, 0.0F));
  tracks.place(best, claim.position, claim.has_velocity ? claim.velocity : tracks.velocity(best), instant);
  return best;
}

void RestoredPlaces::note(const Tracks& tracks, Instant now) {
  places_.clear();
  noted_ = now;
  for (const Slot slot : tracks.in_id_order()) {
    if (tracks[slot].belief.committed > kVerifiedAbove && !tracks[slot].withheld)
      places_.push_back({{slot, tracks[slot].generation}, tracks.position(slot, now), tracks.velocity(slot)});
  }
}

Slot RestoredPlaces::find(const Claim& claim, Instant instant, const Associator& matches,
                          const Tracks& tracks) const {
  const Family family = claim.family();
  const float since_s = in_seconds(instant - noted_);
  Slot nearest = kNoSlot;
  float least_m2 = square(kByFamily[raw(family)].gate_m);
  for (const Place& place : places_) {
    const float apart_m2 = norm_squared(place.position + place.velocity * since_s - claim.position);
    if (apart_m2 >= least_m2 || !tracks.holds(place.slot, place.generation)) continue;
    const Track& track = tracks[place.slot];
    if (track.unsettled && track.tally.ballot.seen < 2 && track.family == family && !claim.stacked &&
        matches.claim_on(place.slot) < 0)
      std::tie(nearest, least_m2) = std::pair(place.slot, apart_m2);
  }
  return nearest;
}

bool was_hard_to_find(Slot slot, const Tracks& tracks, Instant now) {
  return is_restored_and_moving(slot, tracks) && tracks[slot].belief.committed > kVerifiedAbove &&
         in_seconds(now - tracks[slot].seen) > kLongestManoeuvreS - kNextTakeoverS;
}

}  // namespace harborline::tracker
