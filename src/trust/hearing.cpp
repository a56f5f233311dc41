#include "trust/hearing.h"

#include <utility>

#include "trust/docket.h"

namespace harborline::trust {
namespace {

// A run's first look counts for this long however soon the next report follows, so a flood can't shorten a
// lie.
constexpr float kFirstLookS = 0.1F;
// A sighting that the others share takes at least this much a second off its pair.
constexpr float kVindicatedNatsPerS = 1.5F;
// The most of a run's unjudged time that is put by.
constexpr float kMostUnheardS = 0.8F;
// A new leader's first looks lack witnesses. Their time is put by if the view should have shown the object.
constexpr float kLikelySeenMissRate = 0.1F;
// The least that an open pair holds. A pair with nothing against it is over.
constexpr float kTraceNats = 0.001F;
constexpr float kLongestFlashS = 0.55F;
// A return lies this near the last flash, and this near the vehicle: far detections come and go by
// themselves.
constexpr float kReturnM = 1.3F;
constexpr float kFarthestReturnM = 50;
// The shares of a return's surprise that count, for the first return and for later ones. One may be chance.
constexpr float kFirstReturnShare = 0.4F;
constexpr float kLaterReturnShare = 1.5F;

// An object that vanishes from a steady view for once to twice this long adds to the slow sum, whatever its
// class and range. More catches hopping between targets sooner, and flags sensors that lapse often.
constexpr float kLongLapseS = 0.55F;
constexpr float kLongLapseNatsPerS = 7;
// The slow sum drains by this with each second of agreement on each object, and faster with coarse sensors.
constexpr float kSlowDrainNatsPerS = 0.008F;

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

class Hearing {
 public:
  Hearing(const Examination& examination, const Agreement& agreement, Dossier& dossier,
          std::vector<Conviction>& convictions)
      : examination_(examination),
        dossier_(dossier),
        convictions_(convictions),
        step_s_(step_of(examination)),
        health_(health_of(agreement)),
        docket_(examination, step_s_, dossier) {
    const float drain = kSlowDrainNatsPerS * fusion::square(examination.conditions.coarseness());
    dossier.slow_sum = std::max(dossier.slow_sum - drain * step_s_ * agreement.agreeing, 0.0F);
  }

  float run() {
    examination_.conditions.note_exposure(step_s_);
    for (Pair& pair : dossier_.pairs) docket_.follow(pair);
    for (const Look& look : examination_.looks) hear(look);
    // A new leader's first reports have no witnesses yet, and what the last had not committed is gone.
    for (Pair& pair : dossier_.pairs) {
      if (pair.inherited && pair.slot == fusion::kNoSlot) put_by(pair, step_s_);
    }
    std::erase_if(dossier_.pairs, [&](Pair& pair) { return docket_.settle(pair); });
    float worst = 1 - dossier_.slow_sum / (2 * kSlowConvictionNats);
    for (const Pair& pair : dossier_.pairs) {
      if (pair.tier == Tier::kSecond) worst = std::min(worst, pair.score());
    }
    return std::max(worst, kDownWeightedBelow);
  }

 private:
  void hear(const Look& look) {
    const auto known = std::ranges::find(dossier_.pairs, look.track, &Pair::track);
    Pair* pair = known == dossier_.pairs.end() ? nullptr : &*known;
    const Verdict verdict = verdict_of(look);
    if (verdict == Verdict::kDisagrees && look.clarity + look.clarity_after_jump > 0) {
      if (pair == nullptr) pair = docket_.pair_at(look);
      accuse(pair != nullptr ? *pair : docket_.open_pair(), look);
    } else if (pair == nullptr) {
      return;
    } else if (verdict == Verdict::kAgrees) {
      forgive(*pair, look);
    } else if (pair->kind == FlagKind::kPhantom && look.claim >= 0) {
      hear_undecided_phantom(*pair, look);
    } else if (pair->inherited && look.finding == Finding::kMissed && look.miss_rate < kLikelySeenMissRate &&
               pair->run_s > 0) {
      pair->quiet_s = 0;
      put_by(*pair, step_s_);
    }
  }

  // How long an error lasts is what tells against it, whoever looks. So time that can't be judged yet is put
  // by, and each look that counts draws on it for up to its own length.
  static void put_by(Pair& pair, float span_s) {
    pair.unheard_s = std::min(pair.unheard_s + span_s, kMostUnheardS);
  }

  float lengthen(Pair& pair, float clarity) const {
    const float drawn_s = std::min(pair.unheard_s, step_s_) * clarity;
    pair.unheard_s -= drawn_s;
    return (pair.run_s == 0 ? kFirstLookS : step_s_) * clarity + drawn_s;
  }

  static void end_run(Pair& pair) { pair.run_s = pair.unheard_s = 0; }

  void hear_undecided_phantom(Pair& pair, const Look& look) {
    const bool alone = look.others.seen == 0;
    if (!alone && look.others.missed < 2) return forgive(pair, look);
    if (pair.quiet_s < kReturnAfterS) {
      if (alone && pair.run_s > 0) put_by(pair, step_s_);
    } else if (alone && comes_back(pair, look)) {
      pair.returns += pair.returns < 255;
      end_run(pair);
    } else {
      return;
    }
    pair.quiet_s = 0;
    docket_.bind(pair, look);
  }

  static bool comes_back(const Pair& pair, const Look& look) {
    return look.object == pair.object && look.object != ObjectClass::kUnknown && !pair.lingered &&
           look.range_m < kFarthestReturnM &&
           squared_distance_m(pair, look.position) < fusion::square(kReturnM);
  }

  float return_nats(Pair& pair, const Look& look, const Weighed& weighed) const {
    if (weighed.kind != FlagKind::kPhantom || pair.kind != weighed.kind || pair.quiet_s <= kReturnAfterS)
      return 0;
    end_run(pair);
    if (weighed.grace_s > 0 || !comes_back(pair, look)) return 0;
    pair.returns += pair.returns < 255;
    // Where ghosts last longer they are also more, and chance puts more of them in one place.
    return std::min(kTimelyLimitS / weighed.limit_s, 1.0F) * examination_.conditions.ghost_return_nats() *
           (pair.returns == 1 ? kFirstReturnShare : kLaterReturnShare);
  }

  Weighed weigh_in_conditions(const Look& look) const {
    Weighed weighed = weigh(look, examination_.model);
    if (weighed.kind == FlagKind::kPhantom)
      weighed.limit_s =
          std::max(weighed.limit_s, examination_.model.of(fusion::family_of(look.object)).ghost_limit_s *
                                        examination_.conditions.ghost_stretch());
    if (weighed.kind == FlagKind::kHidden)
      weighed.limit_s = std::max(weighed.limit_s, examination_.conditions.least_miss_limit_s());
    weighed.limit_s *= examination_.conditions.stretch();
    return weighed;
  }

  void accuse(Pair& pair, const Look& look) {
    Weighed weighed = weigh_in_conditions(look);
    pair.jumped |= look.jumped;
    const bool proven = pair.jumped || (pair.inherited && look.finding == Finding::kMissed);
    float clarity = proven ? std::max(look.clarity, look.clarity_after_jump) : look.clarity;
    // A real object that others can't see lasts for ever, so a weak refutation must not add up.
    if (weighed.kind == FlagKind::kPhantom) {
      clarity *= std::exchange(weighed.reference, 1.0F);
      if (look.others.seen == 0) put_by(pair, step_s_ * (1 - clarity));
    } else if (weighed.kind == FlagKind::kHidden) {
      if (clarity == 0 && fusion::family_of(look.object) == fusion::Family::kLarge)
        put_by(pair, step_s_ * look.clarity_after_jump);
      // One curve serves a whole run, or a view that changes could skip its steep part, or climb it twice.
      if (pair.run_s == 0 || !pair.grace_s) pair.grace_s = weighed.grace_s;
      weighed.grace_s = *pair.grace_s;
    }
    float nats = return_nats(pair, look, weighed) * clarity;
    const float run_s = pair.run_s + lengthen(pair, clarity);
    nats += (run_surprise(run_s, weighed) - run_surprise(pair.run_s, weighed)) * clarity;
    // An error that honest drift could give is itself a sign of honesty.
    if (look.finding == Finding::kMoved || look.finding == Finding::kResized)
      nats -= (1 - clarity) * weighed.leniency * step_s_;
    docket_.bind(pair, look);
    pair.kind = weighed.kind;
    pair.object = look.object;
    pair.run_s = run_s;
    pair.lasted |= examination_.conditions.is_long_ghost(run_s);
    pair.lingered |= run_s > kLongestFlashS;
    pair.leniency = weighed.leniency;
    pair.quiet_s = 0;
    if (pair.tier == Tier::kFlagged) return;
    if (pair.kind == FlagKind::kHidden && pair.jumped && look.steady && pair.run_s > kLongLapseS &&
        pair.run_s < 2 * kLongLapseS)
      dossier_.slow_sum +=
          kLongLapseNatsPerS * step_s_ * clarity / fusion::square(examination_.conditions.coarseness());
    charge(pair, nats, weighed.reference * health_);
  }

  // Screening is generous. Only the second tier weighs how firm the reference and how sound the vehicle is.
  void charge(Pair& pair, float nats, float weight) {
    if (pair.tier == Tier::kScreened) {
      if (pair.against + nats < kPromotionNats) {
        pair.against = std::max(pair.against + nats, kTraceNats);
        return;
      }
      docket_.make_room(false, kMaxSecondTier);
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
    end_run(pair);
    pair.jumped = pair.inherited = false;
    const float nats =
        step_s_ * std::max(pair.leniency, look.finding == Finding::kSaw && pair.kind == FlagKind::kPhantom
                                              ? kVindicatedNatsPerS
                                              : 0);
    // What the others now see too was no ghost, and its later sightings are no returns.
    if (pair.kind == FlagKind::kPhantom && look.finding == Finding::kSaw) pair.kind = FlagKind::kHidden;
    if (pair.tier == Tier::kScreened) {
      if (pair.against <= nats) return docket_.drop(pair);
      pair.against -= nats;
      return;
    }
    fade(pair);
    pair.credit += nats;
    if (net(pair) > kDemotionNats) return;
    docket_.make_room(true, kMaxSums);
    pair.tier = Tier::kScreened;
    pair.against = net(pair);
    pair.credit = 0;
  }

  const Examination& examination_;
  Dossier& dossier_;
  std::vector<Conviction>& convictions_;
  float step_s_;
  float health_;
  Docket docket_;
};

}  // namespace

float hear_pairs(const Examination& examination, const Agreement& agreement, Dossier& dossier,
                 std::vector<Conviction>& convictions) {
  return Hearing(examination, agreement, dossier, convictions).run();
}

}  // namespace harborline::trust
