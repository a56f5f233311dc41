#include "trust/hearing.h"

namespace harborline::trust {
namespace {

// A run's first look counts for this long however soon the next report follows, so a flood can't shorten a
// lie.
constexpr float kFirstLookS = 0.1F;
// A sighting that the others share takes at least this much a second off its pair.
constexpr float kVindicatedNatsPerS = 1.5F;
// A missed object that has left good view for this long takes this much a second off its pair. More keeps a
// view that is misjudged now and then from adding up, and slows the catch of a liar in broken view.
constexpr float kOutOfViewAfterS = 0.5F;
constexpr float kOutOfViewNatsPerS = 1.5F;
// The least that an open pair holds. A pair with nothing against it is over.
constexpr float kTraceNats = 0.001F;
// A pair's Beta fades by a share of each second's witnessed evidence: this many seconds fade it by about e.
constexpr float kPairMemoryS = 30;
// A second-tier pair with no more than this left against it goes back to screening.
constexpr float kDemotionNats = 2;

// A phantom that is gone this long and comes back has returned, and has not just flickered.
constexpr float kReturnAfterS = 0.45F;
constexpr float kLongestFlashS = 0.55F;
// A return lies this near the last flash, and this near the vehicle: far detections come and go by
// themselves.
constexpr float kReturnM = 1.3F;
constexpr float kFarthestReturnM = 50;
// The shares of a return's surprise that count, for the first return and for later ones. One may be chance.
constexpr float kFirstReturnShare = 0.4F;
constexpr float kLaterReturnShare = 1.3F;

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

// The slow sum takes what pairs gather beyond promotion, and what a dropped pair holds beyond kEverydayNats.
// It convicts at kSlowConvictionNats, and drains with each second of agreement on each object.
constexpr float kEverydayNats = 3;
constexpr float kSlowConvictionNats = 26;
constexpr float kSlowDrainNatsPerS = 0.02F;

// A vehicle that agrees on less than kHealthyShare of its other looks has a bad sensor or pose, which is tier
// 1's business. Its pairs count for less, down to kLeastHealth at kSickShare.
constexpr float kHealthyShare = 0.7F;
constexpr float kSickShare = 0.4F;
constexpr float kLeastHealth = 0.3F;

float health_of(const Agreement& agreement) {
  const float share =
      (agreement.agreeing + 1) / (agreement.agreeing + 1 + std::max(agreement.disagreeing - 1, 0.0F));
  const float level = std::clamp((share - kSickShare) / (kHealthyShare - kSickShare), 0.0F, 1.0F);
  return kLeastHealth + (1 - kLeastHealth) * level;
}

float search_radius_m(const Pair& pair) {
  const float drift_m = pair.adrift_s * (1 + kManoeuvreMps2 / 2 * pair.adrift_s);
  return kSamePlaceM + (fusion::is_small(fusion::family_of(pair.object))
                            ? pair.adrift_s
                            : std::min(drift_m, kFarthestAdriftM));
}

float net(const Pair& pair) { return pair.against - pair.credit; }

class Hearing {
 public:
  Hearing(const Examination& examination, const Agreement& agreement, Dossier& dossier,
          std::vector<Conviction>& convictions)
      : examination_(examination),
        dossier_(dossier),
        convictions_(convictions),
        step_s_(step_of(examination)),
        health_(health_of(agreement)) {
    dossier.slow_sum = std::max(dossier.slow_sum - kSlowDrainNatsPerS * step_s_ * agreement.agreeing, 0.0F);
  }

  float run() {
    examination_.conditions.note_exposure(step_s_);
    for (Pair& pair : dossier_.pairs) follow(pair);
    for (const Look& look : examination_.looks) hear(look);
    std::erase_if(dossier_.pairs, [&](Pair& pair) { return settle(pair); });
    float worst = 1 - dossier_.slow_sum / (2 * kSlowConvictionNats);
    for (const Pair& pair : dossier_.pairs) {
      if (pair.tier == Tier::kSecond) worst = std::min(worst, pair.score());
    }
    return std::max(worst, kDownWeightedBelow);
  }

 private:
  bool tracked(const Pair& pair) const { return examination_.tracks.holds(pair.slot, pair.track); }

  void bind(Pair& pair, const Look& look) const {
    pair.track = look.track;
    pair.slot = look.slot;
    pair.adrift_s = 0;
    pair.position = look.position;
    pair.velocity = fusion::PackedVec2::of(examination_.tracks.velocity(look.slot));
  }

  // A phantom stays where it was last claimed, since the motion claimed for it may be false too.
  void follow(Pair& pair) const {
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
  void doubt_view(Pair& pair) const {
    if (pair.tier == Tier::kFlagged || pair.run_s == 0 ||
        !affirmed(examination_.tracks[pair.slot].tally.ballot))
      return;
    const float nats = std::min(kOutOfViewNatsPerS * step_s_, net(pair) - kDemotionNats);
    if (nats <= 0) return;
    pair.run_s *= 1 - nats / net(pair);
    pair.against -= nats;
  }

  // The pair came from another region or leader. It takes only an object that is surely the same, since
  // agreeing about another would forgive it. A disagreement finds it from farther off.
  void adopt_track(Pair& pair) const {
    const auto same = std::ranges::find_if(examination_.looks, [&](const Look& look) {
      return look.others.seen > 0 && look.object == pair.object &&
             norm_squared(look.position - pair.position) < fusion::square(kSamePlaceM);
    });
    if (same != examination_.looks.end() && pair.adrift_s < kReturnAfterS) bind(pair, *same);
  }

  bool in_hand(const Pair& pair) const {
    return std::ranges::any_of(examination_.looks, [&](const Look& look) {
      return look.track == pair.track && (pair.kind != FlagKind::kPhantom || look.claim >= 0);
    });
  }

  // A new track at an old place is the old pair, so a liar gains nothing by making tracks churn.
  Pair* pair_at(const Look& look) {
    Pair* nearest = nullptr;
    float least = fusion::square(kSamePlaceM + kFarthestAdriftM);
    for (Pair& pair : dossier_.pairs) {
      const float squared_m = squared_distance_m(pair, look.position);
      if (squared_m < least && squared_m < fusion::square(search_radius_m(pair)) &&
          (pair.adrift_s == 0 || look.object == pair.object) &&
          fusion::confusable(look.object, pair.object) && !in_hand(pair)) {
        least = squared_m;
        nearest = &pair;
      }
    }
    return nearest;
  }

  void hear(const Look& look) {
    const auto known = std::ranges::find(dossier_.pairs, look.track, &Pair::track);
    Pair* pair = known == dossier_.pairs.end() ? nullptr : &*known;
    const Verdict verdict = verdict_of(look);
    if (verdict == Verdict::kDisagrees && look.clarity + look.clarity_after_jump > 0) {
      if (pair == nullptr) pair = pair_at(look);
      accuse(pair != nullptr ? *pair : open_pair(), look);
    } else if (pair != nullptr && verdict == Verdict::kAgrees) {
      forgive(*pair, look);
    } else if (pair != nullptr && pair->kind == FlagKind::kPhantom && look.claim >= 0 &&
               pair->quiet_s < kReturnAfterS) {
      // The run goes on unwitnessed.
      pair->quiet_s = 0;
      bind(*pair, look);
    }
  }

  // Makes room by dropping the weakest pair of a tier.
  void make_room(bool screened, std::size_t most) {
    Pair* weakest = nullptr;
    std::size_t count = 0;
    for (Pair& pair : dossier_.pairs) {
      if ((pair.tier == Tier::kScreened) != screened || pair.against <= 0) continue;
      ++count;
      if (weakest == nullptr || net(pair) < net(*weakest)) weakest = &pair;
    }
    if (count >= most) drop(*weakest);
  }

  Pair& open_pair() {
    make_room(true, kMaxSums);
    const auto spent =
        std::ranges::find_if(dossier_.pairs, [](const Pair& pair) { return pair.against <= 0; });
    return spent == dossier_.pairs.end() ? dossier_.pairs.emplace_back() : *spent = {};
  }

  // Empties a pair, which settle() then removes.
  void drop(Pair& pair) {
    if (pair.tier != Tier::kFlagged) {
      dossier_.slow_sum += std::max(std::min(net(pair), kPromotionNats) - kEverydayNats, 0.0F);
      if (pair.kind == FlagKind::kPhantom && pair.against > 0)
        examination_.conditions.note_ghost(pair.returns > 0,
                                           pair.lasted && dossier_.slow_sum < kSlowConvictionNats / 2);
    }
    pair = {};
  }

  // From the pair's place. A phantom may also have gone where its claimed motion would take it.
  static float squared_distance_m(const Pair& pair, Vec2 place) {
    const Vec2 carried =
        pair.position + pair.velocity.value() * (pair.kind == FlagKind::kPhantom ? pair.quiet_s : 0);
    return std::min(norm_squared(place - pair.position), norm_squared(place - carried));
  }

  static bool comes_back(const Pair& pair, const Look& look) {
    return look.object == pair.object && look.object != ObjectClass::kUnknown && !pair.lingered &&
           look.range_m < kFarthestReturnM &&
           squared_distance_m(pair, look.position) < fusion::square(kReturnM);
  }

  float return_nats(Pair& pair, const Look& look, const Weighed& weighed) const {
    if (weighed.kind != FlagKind::kPhantom || pair.kind != weighed.kind || pair.quiet_s <= kReturnAfterS)
      return 0;
    pair.run_s = 0;
    if (weighed.grace_s > 0 || !comes_back(pair, look)) return 0;
    pair.returns += pair.returns < 255;
    // Where ghosts last longer they are also more, and chance puts more of them in one place.
    return std::min(kTimelyLimitS / weighed.limit_s, 1.0F) * examination_.conditions.ghost_return_nats() *
           (pair.returns == 1 ? kFirstReturnShare : kLaterReturnShare);
  }

  void accuse(Pair& pair, const Look& look) {
    Weighed weighed = weigh(look, examination_.model);
    if (weighed.kind == FlagKind::kPhantom) weighed.limit_s *= examination_.conditions.ghost_stretch();
    if (weighed.kind == FlagKind::kHidden)
      weighed.limit_s = std::max(weighed.limit_s, examination_.conditions.least_miss_limit_s());
    pair.jumped |= look.jumped;
    const float clarity = pair.jumped ? std::max(look.clarity, look.clarity_after_jump) : look.clarity;
    float nats = return_nats(pair, look, weighed) * clarity;
    const float run_s = pair.run_s + (pair.run_s > 0 ? step_s_ : kFirstLookS) * clarity;
    nats += (run_surprise(run_s, weighed) - run_surprise(pair.run_s, weighed)) * clarity;
    // An error that honest drift could give is itself a sign of honesty.
    if (look.finding == Finding::kMoved || look.finding == Finding::kResized)
      nats -= (1 - clarity) * weighed.leniency * step_s_;
    bind(pair, look);
    pair.kind = weighed.kind;
    pair.object = look.object;
    pair.run_s = run_s;
    pair.lasted |= examination_.conditions.is_long_ghost(run_s);
    pair.lingered |= run_s > kLongestFlashS;
    pair.leniency = weighed.leniency;
    pair.quiet_s = 0;
    if (pair.tier == Tier::kFlagged) return;
    // Screening is generous. Only the second tier asks how firm the reference and how sound the vehicle is.
    const float weight = weighed.reference * health_;
    if (pair.tier == Tier::kScreened) {
      if (pair.against + nats < kPromotionNats) {
        pair.against = std::max(pair.against + nats, kTraceNats);
        return;
      }
      make_room(false, kMaxSecondTier);
      pair.tier = Tier::kSecond;
      pair.against = std::max(pair.against * weight, kTraceNats);
      pair.run_s *= health_;  // A run earns most at its start, which a passing sickness must not use up.
    }
    const float before = std::max(net(pair), kPromotionNats);
    fade(pair);
    (nats > 0 ? pair.against : pair.credit) += std::abs(nats) * weight;
    dossier_.slow_sum += std::max(net(pair) - before, 0.0F);
    if (net(pair) >= kConvictionNats || dossier_.slow_sum >= kSlowConvictionNats) convict(pair);
  }

  void fade(Pair& pair) const {
    const float faded = std::min(pair.against, pair.credit) * step_s_ / kPairMemoryS;
    pair.against -= faded;
    pair.credit -= faded;
  }

  void convict(Pair& pair) {
    pair.tier = Tier::kFlagged;
    pair.against = kConvictionNats;
    pair.credit = 0;
    dossier_.slow_sum = 0;
    convictions_.push_back({pair.kind, pair.object, pair.position, pair.track, pair.slot});
  }

  void forgive(Pair& pair, const Look& look) {
    // A phantom that moves on leaves its last track behind, and not claiming that is no agreement.
    if (pair.tier == Tier::kFlagged || pair.quiet_s == 0) return;
    pair.run_s = 0;
    pair.jumped = false;
    const float nats =
        step_s_ * std::max(pair.leniency, look.finding == Finding::kSaw ? kVindicatedNatsPerS : 0);
    // What the others now see too was no ghost, and its later sightings are no returns.
    if (pair.kind == FlagKind::kPhantom && look.finding == Finding::kSaw) pair.kind = FlagKind::kHidden;
    if (pair.tier == Tier::kScreened) {
      if (pair.against <= nats) return drop(pair);
      pair.against -= nats;
      return;
    }
    fade(pair);
    pair.credit += nats;
    if (net(pair) > kDemotionNats) return;
    make_room(true, kMaxSums);
    pair.tier = Tier::kScreened;
    pair.against = net(pair);
    pair.credit = 0;
  }

  // True if the pair is over.
  bool settle(Pair& pair) {
    const bool lasting = tracked(pair) && pair.kind != FlagKind::kPhantom;
    if (pair.quiet_s > (lasting ? kPatienceS
                        : pair.tier == Tier::kSecond && pair.kind != FlagKind::kPhantom
                            ? kSecondTierPatienceS
                            : kTracklessPatienceS))
      drop(pair);
    return pair.against <= 0;
  }

  const Examination& examination_;
  Dossier& dossier_;
  std::vector<Conviction>& convictions_;
  float step_s_;
  float health_;
};

}  // namespace

float hear_pairs(const Examination& examination, const Agreement& agreement, Dossier& dossier,
                 std::vector<Conviction>& convictions) {
  return Hearing(examination, agreement, dossier, convictions).run();
}

}  // namespace harborline::trust
