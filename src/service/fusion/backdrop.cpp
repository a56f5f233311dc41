#include "fusion/backdrop.h"

#include <absl/container/flat_hash_set.h>

#include "base/vectorised.h"
#include "fusion/looks.h"
#include "sight/ballot.h"
#include "sight/occluders.h"

namespace harborline::fusion {
namespace {

// An audience reaches to the first of these rings that holds so many witnesses. Fewer is cheaper, and leaves
// a phantom fewer chances of a witness with a good view.
constexpr int kAudience = 24;
constexpr std::array<float, 4> kRingsM{16, 22, 30, 40};
// Nobody votes on what is settled, so that needs a look only from those that it may touch.
constexpr float kSettledM = 12;
constexpr float kSampledTimes = 2;
// Witnesses are counted once in so many rounds. More is later to notice that a crowd has gone.
constexpr std::uint32_t kCountEveryRounds = 4;

HARBORLINE_VECTORISED float crowd_m(std::span<const float> x, const float* y, Vec2 place) {
  std::array<int, kRingsM.size()> within{};
  for (std::size_t witness = 0; witness < x.size(); ++witness) {
    const float apart_m2 = norm_squared(Vec2{x[witness], y[witness]} - place);
    for (std::size_t ring = 0; ring < within.size(); ++ring)
      within[ring] += apart_m2 < square(kRingsM[ring]) ? 1 : 0;
  }
  const auto* full = std::ranges::lower_bound(within, kAudience);
  return full == within.end() ? INFINITY : kRingsM[full - within.begin()];
}

}  // namespace

// A group has one voice on an object, so those of its members that stand together count once.
void Backdrop::find_witnesses(const tracker::Voters& voters) {
  x_.clear();
  y_.clear();
  absl::flat_hash_set<std::tuple<GroupId, float, float>> seats;
  for (const tracker::Voter& voter : voters.all()) {
    const Vec2 cell = voter.standpoint * (1 / kRingsM.back());
    if (!voter.counted || voter.trust == 0 || voter.sender.on_trial ||
        (voter.grouped && !seats.emplace(voter.sender.group, std::floor(cell.x), std::floor(cell.y)).second))
      continue;
    x_.push_back(voter.standpoint.x);
    y_.push_back(voter.standpoint.y);
  }
}

void Backdrop::end_round(const tracker::Tracker& tracker, const LevelIndex& levels, Instant now) {
  has_props_ = false;
  const bool recounts = round_++ % kCountEveryRounds == 0;
  if (recounts) find_witnesses(tracker.voters());
  const tracker::Tracks& tracks = tracker.tracks();
  audiences_.resize(x_.size() < kAudience ? 0 : tracks.slots());
  for (std::size_t slot = 0; slot < audiences_.size(); ++slot) {
    Audience& audience = audiences_[slot];
    const ObjectId object = tracks[slot].id;
    // A track keeps its accounts only while its votes are much as they were, and then its prop stands too.
    if (object == audience.object && audience.usual_m == kSettledM && !recounts &&
        !tracker.accounts().are_new(slot)) {
      has_props_ = true;
      continue;
    }
    audience.usual_m = audience.sampled_m = INFINITY;
    if (object == ObjectId{}) continue;
    if (std::exchange(audience.object, object) != object || recounts) {
      const Vec2 place = tracks.position(slot, now);
      audience.crowd_m = crowd_m(x_, y_.data(), place);
      // Those that are near may be on other levels.
      if (audience.crowd_m < INFINITY && levels.any_near(place, sight::kLookRangeM))
        audience.crowd_m = INFINITY;
    }
    if (audience.crowd_m == INFINITY) continue;
    const sight::Look look = look_from_afar(tracker, slot, now);
    props_.resize(audiences_.size());
    if (sight::family_of(look.reference) == Family::kLarge || !sight::make_prop(look, props_[slot])) continue;
    has_props_ = true;
    audience.usual_m = sight::is_settled(look) ? kSettledM : audience.crowd_m;
    audience.sampled_m = kSampledTimes * audience.crowd_m;
  }
}

}  // namespace harborline::fusion
