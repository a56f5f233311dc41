#include "clearance/lookout.h"

#include "base/vectorised.h"
#include "clearance/parameters.h"

namespace harborline::clearance {
namespace {

using tracker::in_seconds;

// A sighting that is farther from its track has ground of its own.
constexpr float kApartM = 1.5F;

float faded_share(Duration span, float fade_s) {
  return fade_s / (fade_s + std::max(in_seconds(span), 0.0F));
}

// "List nothing" goes for what the scene refutes or puts elsewhere too.
HARBORLINE_VECTORISED void erase_own_sightings(const tracker::Voter& voter, const tracker::Tracks& tracks,
                                               const Lattice& lattice, Patch& patch) {
  const tracker::Forecast forecast = tracks.forecast(voter.instant);
  for (const tracker::SeenVote& vote : voter.sightings) {
    if (tracks.holds(vote.slot, vote.generation) && tracks[vote.slot].tally.ballot.refuting < 2 &&
        norm_squared(forecast[vote.slot] - vote.claim.position) < square(kApartM))
      continue;
    Footprint box = vote.claim.ground();
    if (box.axis == Vec2{}) box = {box.centre, {0, 1}, {box.size.length, box.size.length}};
    for_cells_under(lattice, box, kObjectMarginM, std::bind_front(&Patch::erase, &patch));
  }
}

}  // namespace

void Lookout::Shared::learn(const Keenness& newer, Instant now) {
  keenness.learn(newer, faded_share(now - std::exchange(faded, now), kSharedFadeS), kSharedMemoryS);
}

void Lookout::note(VehicleId vehicle, Gaze gaze, Instant now) {
  if (gaze.range_m == 0 && !witnesses_.contains(vehicle)) return;
  Witness& witness = witnesses_[vehicle];
  if (now - witness.noted > 2 * tracker::kLongestInterval) witness.began = now;
  witness.gaze = gaze;
  witness.noted = now;
}

void Lookout::note(const Scene& scene, const tracker::Tracks& tracks, Instant now) {
  thread_local std::vector<tracker::Slot> slots;
  std::erase_if(untracked_, [&](const Untracked& one) {
    return one.segment == scene.segment || now - one.shown > fusion::Rumours::kLongestLife;
  });
  for (const SceneObject& object : scene.objects) {
    if (object.witnesses > 0) continue;
    tracks.near(Bounds::around(object.position, kApartM), now, slots);
    if (std::ranges::none_of(slots, [&](tracker::Slot slot) { return tracks[slot].id == object.id; }))
      untracked_.push_back({scene.segment, now, ground_under(object), object.velocity});
  }
}

void Lookout::forget_before(Instant time) {
  absl::erase_if(witnesses_, [&](const auto& entry) { return entry.second.noted < time; });
  absl::erase_if(
      makes_, [&](const auto& entry) { return in_seconds(time - entry.second.faded) > 10 * kSharedFadeS; });
}

const Lookout::Outlook* Lookout::outlook_of(const tracker::Voter& voter, const tracker::Tracks& tracks,
                                            Instant now) {
  const auto found = witnesses_.find(voter.sender.vehicle);
  if (found == witnesses_.end() || found->second.gaze.range_m == 0) return nullptr;
  Witness& witness = found->second;
  const Gaze gaze = witness.gaze;
  const bool has_shrunk =
      gaze.range_m < std::min<std::uint64_t>(witness.looked_by.range_m, kFarthestM) * 3 / 4 ||
      gaze.half_field < witness.looked_by.half_field;
  if (has_shrunk || std::chrono::abs(voter.instant - witness.looked) >= kLookAgainAfter)
    look(witness, voter, tracks, now);
  const float doubt_m = gaze.sigma_m() + kWalkingMps * in_seconds(now - witness.looked);
  for (; static_cast<float>(witness.eroded + 1) * Lattice::kCellM <= doubt_m; ++witness.eroded)
    witness.outlook.patch.erode();
  return now - witness.began < kRoundsToConfirm * tracker::kShortestInterval ? nullptr : &witness.outlook;
}

void Lookout::look(Witness& witness, const tracker::Voter& voter, const tracker::Tracks& tracks,
                   Instant now) {
  const Gaze gaze = witness.looked_by = witness.gaze;
  const Duration since = voter.instant - std::exchange(witness.looked, voter.instant);
  const Vec2 way = kDirections[gaze.ahead];
  Outlook& outlook = witness.outlook;
  witness.eroded = 0;
  outlook.level = city_.levels().at(voter.standpoint, gaze.front_m > 0 ? std::optional(way) : std::nullopt);
  if (!outlook.level.is_one()) {
    outlook.patch = {};
    return;
  }

  const Heading ahead = heading_along(lattice_.turned_in(way));
  surroundings_.gather(city_, lattice_, voter, tracks, untracked_, outlook.level, now);
  Rays rays = surroundings_.rays_from({}, gaze, ahead);
  const Keenness evidence =
      surroundings_.evidence_in(rays, std::clamp(in_seconds(since), 0.0F, sight::kLongestStepS));
  Shared& make = makes_[std::uint64_t{gaze.make}];
  witness.keenness.learn(evidence, faded_share(since, kOwnFadeS), kOwnMemoryS);
  make.learn(evidence, now);
  all_.learn(evidence, now);
  rays.shorten(witness.keenness.ranges_m(make.keenness, all_.keenness));
  outlook.patch = rays.patch(lattice_.cells_at(voter.standpoint));
  // From the front of a long vehicle, other things are in the way.
  if (gaze.front_m >= kLongestCarM / 2) {
    const Vec2 front = way * gaze.front_m;
    outlook.patch.keep(surroundings_.rays_from(lattice_.turned_in(front), gaze, ahead)
                           .patch(lattice_.cells_at(voter.standpoint + front)));
  }
  erase_own_sightings(voter, tracks, lattice_, outlook.patch);
}

}  // namespace harborline::clearance
