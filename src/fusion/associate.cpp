#include "fusion/associate.h"

#include <bit>
#include <numeric>

#include "fusion/vectorised.h"

namespace harborline::fusion {
namespace {

// How far a sighting may lie from its track, by family. Wider gates make fewer duplicate tracks, and let a
// scene show an object farther from where it was reported.
constexpr std::array<float, kFamilyCount> kGateM{1.5F, 1.6F, 2.1F, 2.5F};
// The gate between classes that no detector confuses: only a track on the very spot is the same object.
constexpr float kUnlikeGateM = 1.0F;
// Unless its length is within this share of the track's.
constexpr float kSameBoxShare = 0.3F;
// Two vehicles that claim spots this close claim the same one.
constexpr float kSameSpotM = 1.2F;
// A new track with no velocity may have moved this far beyond the gate.
constexpr float kUnknownMotionM = 1.2F;
// A sighting excuses the miss of a small object this near. More forgives mix-ups in a crowd, and shelters a
// phantom there.
constexpr float kExcuseM = 1.0F;

// Costs are in square metres, and add to the squared distance.
constexpr float kOtherFamilyCost = 0.6F;
constexpr float kUnlikeCost = 5;
constexpr float kCostPerSquaredMps = 0.1F;
constexpr float kMostVelocityCost = 2;
// By the count of witnesses that see the track. Preferring the well-supported one lets duplicates die.
constexpr std::array<float, 4> kThinSupportCost{4, 0.8F, 0.2F, 0};

constexpr float kStripsPerM = 0.5F;
constexpr int kMiddleStrip = 64;

// Everything beyond the grid falls in its outermost strips.
inline std::uint8_t strip_of(float offset_m) {
  return static_cast<std::uint8_t>(static_cast<int>(
      std::min(std::max(offset_m * kStripsPerM + kMiddleStrip, 0.0F), 2 * kMiddleStrip - 1.0F)));
}

HARBORLINE_VECTORISED void strips_of(const float* __restrict offsets, std::uint8_t* __restrict strips,
                                     std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) strips[index] = strip_of(offsets[index]);
}

// A report doesn't name its sender's class, so any that could carry a sensor will do.
bool alike(const Claim& claim, const Track& track) {
  if (claim.stance == Stance::kIs) return track.kind != ObjectClass::kPedestrian;
  return confusable(claim.kind, track.kind) || (!track.named && claim.kind != ObjectClass::kPedestrian);
}

float gate_m(const Claim& claim, const Track& track, VehicleId vehicle, Instant now) {
  if (claim.stance == Stance::kIs && track.occupied(now) && track.occupant != vehicle) return kSameSpotM;
  if (!alike(claim, track)) {
    const bool same_box =
        std::abs(claim.size.value().length - track.size.length) < kSameBoxShare * track.size.length;
    if (!same_box) return kUnlikeGateM;
  }
  const float gate = kGateM[raw(family_of(claim.kind))];
  const bool unknown_motion = !claim.has_velocity && track.strides < 2 && track.tally.velocities == 0 &&
                              !is_small(family_of(claim.kind));
  return unknown_motion ? gate + kUnknownMotionM : gate;
}

float mismatch_cost(const Claim& claim, const Track& track, Vec2 velocity) {
  float cost = kThinSupportCost[std::min<int>(track.tally.ballot.seen, 3)];
  if (family_of(claim.kind) != family_of(track.kind)) {
    cost += alike(claim, track) ? kOtherFamilyCost : kUnlikeCost;
  }
  if (claim.has_velocity) {
    cost += std::min(norm_squared(claim.velocity - velocity) * kCostPerSquaredMps, kMostVelocityCost);
  }
  return cost;
}

}  // namespace

void Associator::mark(std::span<const Claim> batch, Vec2 standpoint, float slack_m) {
  static_assert(kStrips == 2 * kMiddleStrip);
  columns_.fill(0);
  rows_.fill(0);
  std::uint64_t bit = 1;
  for (const Claim& claim : batch) {
    const Vec2 offset = claim.position - standpoint;
    const float reach =
        kGateM[raw(family_of(claim.kind))] + slack_m + (claim.has_velocity ? 0 : kUnknownMotionM);
    columns_[strip_of(offset.x - reach)] ^= bit;
    columns_[strip_of(offset.x + reach) + 1] ^= bit;
    rows_[strip_of(offset.y - reach)] ^= bit;
    rows_[strip_of(offset.y + reach) + 1] ^= bit;
    bit <<= 1;
  }
  // Each claim's bit was flipped where its gate begins and ends, so a running sum sets it between.
  for (Strips* strips : {&columns_, &rows_})
    std::partial_sum(strips->begin(), strips->end(), strips->begin(), std::bit_xor{});
}

void Associator::match(std::span<const Claim> claims, VehicleId vehicle, const Tracks& tracks,
                       const Forecast& forecast, float slack_m, Instant now) {
  const std::size_t slots = tracks.slots();
  column_of_.resize(slots);
  row_of_.resize(slots);
  strips_of(forecast.x.data(), column_of_.data(), slots);
  strips_of(forecast.y.data(), row_of_.data(), slots);
  candidates_.clear();
  for (std::size_t first = 0; first < claims.size(); first += 64) {
    mark(claims.subspan(first, std::min<std::size_t>(64, claims.size() - first)), forecast.standpoint,
         slack_m);
    const auto claims_near = [&](Slot slot) { return columns_[column_of_[slot]] & rows_[row_of_[slot]]; };
    const auto has_any = [&](Slot slot) { return claims_near(slot) != 0; };
    tracks.select(has_any, near_);
    for (const Slot slot : near_) {
      const Track& track = tracks[slot];
      const Vec2 place = forecast.standpoint + forecast.offset(slot);
      for (std::uint64_t bits = claims_near(slot); bits != 0; bits &= bits - 1) {
        const std::size_t index = first + std::countr_zero(bits);
        const Claim& claim = claims[index];
        const float squared_m = norm_squared(claim.position - place);
        if (squared_m > square(gate_m(claim, track, vehicle, now) + slack_m)) continue;
        const bool excuses =
            affirms(claim.stance) && (!is_small(family_of(track.kind)) || squared_m < square(kExcuseM));
        candidates_.push_back({squared_m + mismatch_cost(claim, track, tracks.velocity(slot)), slot,
                               static_cast<std::int16_t>(index), excuses});
      }
    }
  }
  slot_of_.assign(claims.size(), kNoSlot);
  claim_on_.assign(slots, kUnclaimed);
  assign();
}

// Cheapest first. Most candidates have no rival, and are taken without sorting.
void Associator::assign() {
  rivals_for_claim_.assign(slot_of_.size(), 0);
  rivals_for_slot_.assign(claim_on_.size(), 0);
  for (const Candidate& candidate : candidates_) {
    ++rivals_for_claim_[candidate.claim];
    ++rivals_for_slot_[candidate.slot];
  }
  const auto take = [&](const Candidate& candidate) {
    slot_of_[candidate.claim] = candidate.slot;
    claim_on_[candidate.slot] = candidate.claim;
  };
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    const bool unrivalled = rivals_for_claim_[candidate.claim] + rivals_for_slot_[candidate.slot] == 2;
    if (unrivalled) take(candidate);
    return unrivalled;
  });
  std::ranges::sort(candidates_, {}, [](const Candidate& candidate) { return candidate.rank(); });
  for (const Candidate& candidate : candidates_) {
    if (claim_on_[candidate.slot] >= 0) continue;
    if (slot_of_[candidate.claim] == kNoSlot) {
      take(candidate);
    } else if (candidate.excuses) {
      claim_on_[candidate.slot] = kExcused;
    }
  }
}

bool Associator::start_tracks(std::span<const Claim> claims, Instant measured, Tracks& tracks,
                              Forecast& forecast) {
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
