#include "trust/hearing.h"

#include "trust/charges.h"
#include "trust/docket.h"

namespace harborline::trust {
namespace {

// A sighting that the others share takes at least this much a second off its pair.
constexpr float kVindicatedNatsPerS = 1.5F;
// A car or anything smaller may be a hard object that lapses again and again. Seeing it leaves no more than
// this on its pair, and the slow sum judges whether that happens too often.
constexpr float kMostCarriedNats = 2;
// The least that an open pair holds. A pair with nothing against it is over.
constexpr float kTraceNats = 0.001F;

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
    if (verdict == Verdict::kDisagrees && is_blamed(look)) {
      if (pair == nullptr) pair = docket_.pair_at(look);
      accuse(pair != nullptr ? *pair : docket_.open_pair(), look);
    } else if (pair == nullptr) {
      return;
    } else if (verdict == Verdict::kAgrees) {
      forgive(*pair, look);
    } else if (pair->kind == FlagKind::kPhantom && look.claim >= 0) {
      hear_undecided_phantom(*pair, look);
    } else if (pair->kind == FlagKind::kHidden && look.claim >= 0) {
      end_run(*pair);
    }
  }

  void end_run(Pair& pair) const {
    pair.lasted |= examination_.conditions.is_long_ghost(pair.run_s);
    pair.run_s = 0;
    pair.proven = pair.inherited = false;
  }

  void hear_undecided_phantom(Pair& pair, const Look& look) {
    if (vindicated(look.others)) return forgive(pair, look);
    pair.quiet_s = 0;
    docket_.bind(pair, look);
  }

  Weighed weigh_in_conditions(const Look& look) const {
    Weighed weighed = weigh(look, examination_.model);
    if (weighed.kind == FlagKind::kPhantom)
      weighed.limit_s =
          std::max(weighed.limit_s, examination_.model.of(fusion::family_of(look.object)).ghost_limit_s *
                                        examination_.conditions.ghost_stretch());
    if (weighed.kind == FlagKind::kHidden)
      weighed.limit_s = std::max(weighed.limit_s,
                                 examination_.conditions.least_miss_limit_s(fusion::family_of(look.object)));
    weighed.limit_s *= examination_.conditions.stretch();
    return weighed;
  }

  void accuse(Pair& pair, const Look& look) {
    const Weighed weighed = weigh_in_conditions(look);
    if (weighed.kind == FlagKind::kHidden && pair.kind == FlagKind::kAltered && pair.run_s > 0 &&
        pair.quiet_s < kLongestStrayS)
      return;
    const float before_s = pair.run_s;
    const float nats = lengthen_run(look, weighed, step_s_, examination_.conditions, pair);
    docket_.bind(pair, look);
    pair.kind = weighed.kind;
    pair.object = look.object;
    pair.lasted |= examination_.conditions.is_long_ghost(pair.run_s);
    pair.leniency = weighed.leniency;
    pair.quiet_s = 0;
    if (pair.tier == Tier::kFlagged) return;
    if (pair.kind == FlagKind::kHidden && look.jumped && look.steady && look.sureness == 1) {
      const float long_s = std::min(pair.run_s, 2 * kLongLapseS) - std::max(before_s, kLongLapseS);
      dossier_.slow_sum +=
          kLongLapseNatsPerS * std::max(long_s, 0.0F) / fusion::square(examination_.conditions.coarseness());
    }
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
    const float before = std::max(pair.net(), kPromotionNats);
    fade(pair);
    (nats > 0 ? pair.against : pair.credit) += std::abs(nats) * weight;
    dossier_.slow_sum += std::max(pair.net() - before, 0.0F);
    if (pair.net() >= kConvictionNats || dossier_.slow_sum >= kSlowConvictionNats) convict(pair);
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
    if (pair.tier == Tier::kFlagged || pair.quiet_s == 0) return;
    // A phantom may pause, or move on and leave its last track behind, and not claiming that is no agreement.
    if (pair.kind == FlagKind::kPhantom && look.finding == Finding::kMissed && pair.quiet_s < kLongestPauseS)
      return;
    end_run(pair);
    const bool shared = look.finding == Finding::kSaw && pair.kind == FlagKind::kPhantom;
    float nats = step_s_ * std::max(pair.leniency, shared ? kVindicatedNatsPerS : 0);
    if (pair.kind == FlagKind::kHidden && fusion::family_of(pair.object) != fusion::Family::kLarge)
      nats = std::max(nats, pair.net() - kMostCarriedNats);
    // What the others now see too was no ghost, and its later sightings are no returns.
    if (shared) pair.kind = FlagKind::kHidden;
    if (pair.tier == Tier::kScreened) {
      if (pair.against <= nats) return docket_.drop(pair);
      pair.against -= nats;
      return;
    }
    fade(pair);
    pair.credit += nats;
    if (pair.net() > kDemotionNats) return;
    docket_.make_room(true, kMaxSums);
    pair.tier = Tier::kScreened;
    pair.against = pair.net();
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
