#include "trust/docket.h"

#include "trust/hearing.h"
#include "trust/weighing.h"

namespace harborline::trust {
namespace {

// A missed object that has left good view for this long takes this much a second off its pair. More keeps a
// view that is misjudged now and then from adding up, and slows the catch of a liar in broken view.
constexpr float kOutOfViewAfterS = 0.5F;
constexpr float kOutOfViewNatsPerS = 1.5F;

// A pair is found again by an object this near its place. More survives a handoff of a swerving object, and
// joins unrelated ghosts.
constexpr float kSamePlaceM = 2;
// With no track to follow, the object may have turned or braked at this rate.
constexpr float kManoeuvreMps2 = 4;
constexpr float kFarthestAdriftM = 25;
// How long a pair waits for its next disagreement, while its track lasts and once it has none.
constexpr float kPatienceS = 30;
constexpr float kSecondTierPatienceS = 6;
constexpr float kTracklessPatienceS = 2.5F;

// What a dropped pair holds beyond this goes to the slow sum.
constexpr float kEverydayNats = 3;

float search_radius_m(const Pair& pair) { return kSamePlaceM + drift_m(pair.object, pair.adrift_s); }

// From the pair's place. A phantom may also have gone where its claimed motion would take it.
float squared_distance_m(const Pair& pair, Vec2 place) {
  const Vec2 carried =
      pair.position + pair.velocity.value() * (pair.kind == FlagKind::kPhantom ? pair.quiet_s : 0);
  return std::min(norm_squared(place - pair.position), norm_squared(place - carried));
}

}  // namespace

float drift_m(ObjectClass object, float unseen_s) {
  return fusion::is_small(fusion::family_of(object))
             ? unseen_s
             : std::min(unseen_s * (1 + kManoeuvreMps2 / 2 * unseen_s), kFarthestAdriftM);
}

bool Docket::tracked(const Pair& pair) const { return examination_.tracks.holds(pair.slot, pair.track); }

void Docket::bind(Pair& pair, const Look& look) const {
  pair.track = look.track;
  pair.slot = look.slot;
  pair.adrift_s = 0;
  pair.position = look.position;
  pair.velocity = fusion::PackedVec2::of(examination_.tracks.velocity(look.slot));
}

// A phantom stays where it was last claimed, since the motion claimed for it may be false too.
void Docket::follow(Pair& pair) const {
  pair.quiet_s += step_s_;
  if (pair.kind == FlagKind::kPhantom) {
    // The time in which no report was judged is no absence of the phantom.
    const float unjudged_s = pair.quiet_s - step_s_ < kReturnAfterS ? examination_.elapsed_s - step_s_ : 0;
    pair.position += pair.velocity.value() * unjudged_s;
    pair.adrift_s += unjudged_s;
    return;
  }
  if (tracked(pair)) {
    if (pair.kind == FlagKind::kHidden && pair.quiet_s > kOutOfViewAfterS) doubt_view(pair);
    pair.position = examination_.tracks.position(pair.slot, examination_.since_epoch_s);
    pair.velocity = fusion::PackedVec2::of(examination_.tracks.velocity(pair.slot));
  } else {
    pair.position += pair.velocity.value() * examination_.elapsed_s;
    pair.adrift_s += examination_.elapsed_s;
  }
  if (pair.slot == fusion::kNoSlot) adopt_track(pair);
}

// Only while others still see the object, so that driving off alone forgives nothing.
void Docket::doubt_view(Pair& pair) const {
  if (pair.tier == Tier::kFlagged || pair.run_s == 0 ||
      !affirmed(examination_.tracks[pair.slot].tally.ballot))
    return;
  pair.proven = pair.inherited = false;
  const float nats = std::min(kOutOfViewNatsPerS * step_s_, pair.net() - kDemotionNats);
  if (nats <= 0) return;
  pair.run_s *= 1 - nats / pair.net();
  pair.run_nats.reset();
  pair.against -= nats;
}

// The pair came from another region or leader. It takes only an object that is surely the same, since
// agreeing about another would forgive it. A disagreement finds it from farther off.
void Docket::adopt_track(Pair& pair) const {
  const auto same = std::ranges::find_if(examination_.looks, [&](const Look& look) {
    return look.others.seen > 0 && look.object == pair.object &&
           norm_squared(look.position - pair.position) < fusion::square(kSamePlaceM);
  });
  if (same != examination_.looks.end() && pair.adrift_s < kReturnAfterS) bind(pair, *same);
}

bool Docket::in_hand(const Pair& pair) const {
  return std::ranges::any_of(examination_.looks, [&](const Look& look) {
    return look.track == pair.track && (pair.kind != FlagKind::kPhantom || look.claim >= 0);
  });
}

Pair* Docket::pair_at(const Look& look) {
  Pair* nearest = nullptr;
  float least = fusion::square(kSamePlaceM + kFarthestAdriftM);
  for (Pair& pair : dossier_.pairs) {
    const float squared_m = squared_distance_m(pair, look.position);
    if (squared_m < least && squared_m < fusion::square(search_radius_m(pair)) &&
        (pair.adrift_s == 0 || look.object == pair.object) && fusion::confusable(look.object, pair.object) &&
        !in_hand(pair)) {
      least = squared_m;
      nearest = &pair;
    }
  }
  return nearest;
}

void Docket::make_room(bool screened, std::size_t most) {
  Pair* weakest = nullptr;
  std::size_t count = 0;
  for (Pair& pair : dossier_.pairs) {
    if ((pair.tier == Tier::kScreened) != screened || pair.against <= 0) continue;
    ++count;
    if (weakest == nullptr || pair.net() < weakest->net()) weakest = &pair;
  }
  if (count >= most) drop(*weakest);
}

Pair& Docket::open_pair() {
  make_room(true, kMaxSums);
  const auto spent = std::ranges::find_if(dossier_.pairs, [](const Pair& pair) { return pair.against <= 0; });
  return spent == dossier_.pairs.end() ? dossier_.pairs.emplace_back() : *spent = {};
}

// Empties a pair, which settle() then removes.
void Docket::drop(Pair& pair) {
  if (pair.tier != Tier::kFlagged) {
    dossier_.slow_sum += std::max(std::min(pair.net(), kPromotionNats) - kEverydayNats, 0.0F);
    // Another leader or holder may have seen the run.
    const bool lasted = pair.lasted || examination_.conditions.is_long_ghost(pair.run_s);
    if (pair.kind == FlagKind::kPhantom && pair.against > 0)
      examination_.conditions.note_ghost(pair.returns > 0,
                                         lasted && dossier_.slow_sum < kSlowConvictionNats / 2);
  }
  pair = {};
}

bool Docket::settle(Pair& pair) {
  const bool lasting = tracked(pair) && pair.kind != FlagKind::kPhantom;
  if (pair.quiet_s > (lasting                                                         ? kPatienceS
                      : pair.tier == Tier::kSecond && pair.kind != FlagKind::kPhantom ? kSecondTierPatienceS
                                                                                      : kTracklessPatienceS))
    drop(pair);
  return pair.against <= 0;
}

}  // namespace harborline::trust
