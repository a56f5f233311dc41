#include "trust/pairs.h"

#include "base/ramp.h"
#include "trust/likeness.h"

namespace harborline::trust {
namespace {

// The lengths of run that count towards a make's rate of long ones.
constexpr float kLongRunS[]{0.5F, 1.5F};
constexpr float kOpenedS = 1e-3F;  // The length of a run that has begun, with nothing yet to count.
constexpr float kOverdueS = 1.5F * kReportS;  // A report or a listing that is this late has been left out.
constexpr float kSwerveShare =
    0.15F;  // Of the way that an object goes unseen, by which it may leave its course.
// A run that all the witnesses have upheld for this long goes on by the word of those that are left.
constexpr float kUpheldS = 0.5F;
constexpr float kMostProvisional = 0.75F;  // Of its limit, that a run gains once they are back and uphold it.
constexpr float kSecondedWithinS = 1.5F;   // The longest interval, a report's grace and a round trip.
// A pair's sum counts for so little clear disagreement that old lapses can't keep a new one out.
constexpr float kSumWorthS = 0.2F;
// An object's place is unknown after a longer absence than kLongestPauseS, or one whose length is unsure by
// this.
constexpr float kUnsureAbsenceS = 0.4F;
// Where no radio is known to fail, a disputed object that nobody speaks of is taken to have gone after this.
// Longer keeps down the trust of more honest vehicles that stand still.
constexpr float kLeftOpenS = 60;
constexpr float kDoubtLimits[]{1.5F,
                               3};  // Of a run's length, over which its findings lose the benefit of doubt.
constexpr float kJitterS = 0.02F;   // By which a steady sender's gaps differ.
constexpr float kIdleStrength = 0.8F;  // A weaker run seldom comes to convict.
constexpr float kSoughtForS = 1;       // Longer lets more of an honest vehicle's separate errors join up.
// A phantom person's limit is long only to spare one lasting ghost. Ghosts seldom flash or hop, so a person's
// flash counts for this long, and its run for so much more in the slow sum.
constexpr float kPersonFlashS = 0.7F;
constexpr float kPersonFolding = 1.08F;
constexpr ByFamily<float> kGateShares{0.6F, 0.75F, 1.2F, 2};

// So that a takeover changes nothing.
float as_stored(float evidence) { return std::round(evidence * kStepsPerUnit) / kStepsPerUnit; }

bool is_alteration(Lie lie) { return lie != Lie::kHidden && lie != Lie::kPhantom; }

bool is_lone(const Look& look) { return look.listing == Listing::kListed && look.others.seen == 0; }

// How many more votes it would take to level those on the object, the vehicle's own among them.
int majority_of(const Look& look) {
  return std::max(std::abs(look.others.seen - look.others.missed + (look.listing == Listing::kNone ? -1 : 1)),
                  1);
}

// Whether two witnesses give what a false account of the object would be compared with.
bool can_show(const Look& look, Lie lie) {
  const Figure& reference = look.reference;
  const bool sized = look.others.sized >= 2 && reference.size.length > 0;
  return is_witnessed(look.others) && (lie != Lie::kResized || sized) &&
         (lie != Lie::kTurned || (sized && reference.axis != Vec2{})) &&
         (lie != Lie::kVelocity || reference.has_velocity) &&
         (lie != Lie::kReclassified || reference.kind != ObjectClass::kUnknown);
}

// Whether a look that gave no finding shows that the lie was not told, or that witnesses don't call it one.
bool speaks_for_vehicle(const Look* look, Lie lie) {
  if (lie == Lie::kPhantom) return look == nullptr || !is_lone(*look) || look->others.missed >= 2;
  if (look == nullptr) return false;
  return lie == Lie::kHidden ? look->listing != Listing::kNone || is_witnessed(look->others)
                             : can_show(*look, lie);
}

// Whether a look that gave no finding repeats the disputed claim, and no majority bears that out.
bool is_unproved(const Look* look, Lie lie) {
  if (look == nullptr) return false;
  const Ballot& others = look->others;
  if (lie == Lie::kHidden) return look->miss_nats > 0 && others.missed + 1 <= others.seen;
  if (!claims(*look) && !lists(*look)) return false;
  if (lie != Lie::kPhantom) return !is_witnessed(others) || (look->unheard_seen > 0 && !can_show(*look, lie));
  return others.seen == 0 || others.seen + 1 <= others.missed + look->yet_to_speak;
}

// How far two accounts differ in what the lie alters. It is zero if either leaves that out.
float difference(Lie lie, const Figure& one, const Figure& other) {
  switch (lie) {
    case Lie::kResized:
      return one.size.length > 0 && other.size.length > 0 ? std::abs(size_error(one, other)) : 0;
    case Lie::kReclassified:
      return confusable(one, other) ? 0 : 1;
    case Lie::kVelocity:
      return one.has_velocity && other.has_velocity ? norm(one.velocity - other.velocity) : 0;
    case Lie::kTurned:
      return std::abs(cross(one.axis, other.axis));
    default:
      return norm(one.position - other.position);
  }
}

// How many witnesses that are not in the ballot sided with the vehicle in their last words.
int unheard_seconders(const Examination& examination, const Finding& finding) {
  if (const auto& dispute = finding.dispute) {
    return static_cast<int>(std::ranges::count_if(examination.unheard.accounts_of(dispute->claim.position),
                                                  [&](const Figure& own) {
                                                    return difference(finding.lie, own, dispute->claim) <
                                                           difference(finding.lie, own, dispute->reference);
                                                  }));
  }
  const auto look = std::ranges::find(examination.looks, finding.track, &Look::object);
  if (look == examination.looks.end()) return 0;
  return finding.lie == Lie::kPhantom ? look->unheard_seen : look->unheard_missed;
}

// Takes a run that is under way to have gone on while nobody could judge it.
void carry(Pair& pair, float span_s) {
  if (pair.length_s < kLongRunS[0] || pair.length_s > pair.limit_s) return;
  pair.length_s += span_s;
}

// Whether the pair's phantom was this object, which is new, and which slow witnesses have now seconded.
bool was_first_to_see(const Pair& pair, const Look& look) {
  return look.others.seen >= 2 && look.claim.kind == pair.object && pair.length_s <= kSecondedWithinS &&
         look.tracked_s <= pair.length_s + kSecondedWithinS;
}

// The run then leaves no evidence behind when it ends.
void annul(Pair& pair) { pair.strength = pair.piece = pair.length_s = 0; }

// The object that the run goes on with may be another, so one look must not convict.
void shorten(Pair& pair) {
  pair.length_s = std::min(pair.length_s, std::max(pair.limit_s - kUpheldS, kUpheldS));
}

void lengthen(Pair& pair, const Cues& look, float span_s, const Scales& scales) {
  pair.limit_s = scales.limit_s(pair.lie, pair.family);
  pair.lengthen(look, span_s);
  pair.strength = scales.strength_of(pair);
  pair.piece = as_stored(scales.piece_of(pair));
}

// Doubt slows a run, but does not stop one that witnesses keep refuting.
Cues cues_for(const Pair& pair, const Finding& finding) {
  Cues cues = finding.cues;
  cues[kEvidence] += finding.doubted * ramp(pair.limits(), kDoubtLimits[0], kDoubtLimits[1]);
  return cues;
}

// The object of a strong run may have braked, turned or turned back, and the vehicle's dates may have misled.
void cast_adrift(const Examination& examination, Pair& pair) {
  const float absent_s = std::max(std::abs(examination.moved_s), examination.elapsed_s);
  const float unsure_s = std::abs(examination.moved_s - examination.elapsed_s);
  if ((absent_s <= kLongestPauseS && unsure_s <= kUnsureAbsenceS) || pair.length_s < kUpheldS ||
      pair.strength < 1)
    return;
  const float speed_mps = norm(pair.velocity);
  pair.adrift_m += std::min(2 * speed_mps, kManoeuvreMps2 * absent_s / 2) * absent_s + speed_mps * unsure_s;
}

class Update {
 public:
  Update(const Examination& examination, const Scales& scales, Dossier& dossier)
      : examination_(examination),
        looks_(examination.looks),
        scales_(scales),
        dossier_(dossier),
        pairs_(dossier.pairs),
        moved_s_(examination.moved_s),
        returned_(examination.unheard_s > 0 ||
                  (examination.report.follows_loss && examination.elapsed_s > kOverdueS)),
        thinned_(examination.sender.thinned) {}

  std::vector<Charge> run(const Findings& findings) {
    for (Pair& pair : pairs_)
      pair.interrupted |= pair.length_s > 0 && examination_.elapsed_s > kLongestPauseS;
    for (const Finding& finding : findings.against) {
      const int index = pair_for(finding);
      if (index >= 0) disagree(index, finding);
    }
    for (std::size_t index = 0; index < pairs_.size(); ++index) {
      if (!tracks_[index]) follow(pairs_[index]);
      if (!witnessed_[index]) hear_deniers(pairs_[index]);
    }
    const float agreeing = examination_.contestable ? 0 : findings.agreeing;
    dossier_.slow_sum = std::max(dossier_.slow_sum - kSlowDrain * agreeing * scales_.heard_s, 0.0F);
    for (const Rate rate : {kLongLapses, kLongGhosts, kLongErrors})
      dossier_.tallies[rate].add(long_s_[rate], agreeing > 0 ? scales_.step_s : 0, kRateTraits[rate].memory);
    if (!examination_.contestable)
      dossier_.tallies[kSlips].add(slips_, agreeing * scales_.step_s, kRateTraits[kSlips].memory);

    std::size_t kept = 0;
    for (std::size_t index = 0; index < pairs_.size(); ++index) {
      Pair& pair = pairs_[index];
      pair.uncontradicted_s = witnessed_[index] ? 0 : pair.uncontradicted_s + examination_.elapsed_s;
      if (pair.length_s > 0 && pair.second_tier()) pair.peak = std::max(pair.peak, as_stored(pair.guilt()));
      const bool spent = pair.serial != 0 ? pair.quiet_s > kFlaggedMemoryS
                                          : pair.length_s == 0 && pair.peak == 0 && pair.sum() <= 0;
      if (spent) continue;
      // Only a report that witnesses contradict convicts, so that every flag names them.
      const bool open = pair.serial == 0 && (witnessed_[index] || stands_refuted(pair));
      const bool adds_up = open && dossier_.slow_sum + folded(pair) > 1;
      if (adds_up) dossier_.slow_sum = 0;
      if (adds_up || (open && convicts(pair)))
        charges_.push_back({pair.lie, pair.object, pair.position, tracks_[index].value_or(ObjectId{}),
                            adds_up ? kHeldLieS / 2 : pair.length_s, kept});
      pairs_[kept++] = pair;
    }
    pairs_.resize(kept);
    return std::move(charges_);
  }

 private:
  // Reports that only arrive in a bunch describe instants that are as far apart as ever.
  bool is_flood() const { return std::max(scales_.step_s, moved_s_) <= kFloodStepS; }

  // A witness that has yet to report says nothing against a run that witnesses upheld before the outage.
  bool awaits_witnesses(const Pair& pair) const {
    return examination_.resuming && pair.length_s > 0 && pair.length_s + pair.provisional_s >= kUpheldS &&
           pair.strength > kLoneRefusal;
  }

  // A phantom that witnesses have refuted does not wait for them to get another view of its place.
  bool stands_refuted(const Pair& pair) const {
    if (pair.lie != Lie::kPhantom || pair.uncontradicted_s > kRefutationStandsS || pair.run_guilt() < 1 ||
        examination_.contestable)
      return false;
    const Look* look = nearest_look(pair, 0);
    return look != nullptr && is_lone(*look) && look->since_witnessed_s >= kCorroboratedS;
  }

  bool convicts(const Pair& pair) const {
    return scales_.method == Method::kTwoTiers ? pair.guilt() >= 1 - 1e-4F
                                               : scales_.method == Method::kScreenAlone && pair.sum() >= 1;
  }

  float gate_m(const Pair& pair) const {
    return kPairGateM * kGateShares[pair.lie == Lie::kPhantom ? 1 : raw(pair.family)] +
           std::min(std::abs(moved_s_), 2.0F) * (1 + kSwerveShare * norm(pair.velocity));
  }

  // How far the place is from the pair's, as a share of its gate. A phantom need not move as it claims to.
  float distance(const Pair& pair, Vec2 place, float ago_s) const {
    float apart_m2 = norm_squared(pair.position + pair.velocity * (moved_s_ - ago_s) - place);
    if (pair.lie == Lie::kPhantom)
      apart_m2 = std::min(apart_m2, norm_squared(pair.position - pair.velocity * pair.quiet_s - place));
    return apart_m2 / square(gate_m(pair));
  }

  // A long vehicle's gate takes in the next lane, so a pair keeps to the object that is right in its place.
  bool is_of_another(const Pair& pair, const Finding& finding) const {
    const Vec2 place = pair.position + pair.velocity * moved_s_;
    const float nearer_m2 = std::min(norm_squared(finding.position - place), square(kCrowdM));
    return std::ranges::any_of(looks_.near(place, kCrowdM), [&](const Look& look) {
      return norm_squared(look.reference.position - place) < nearer_m2 && look.others.seen >= 2;
    });
  }

  // A run whose object is not where it should be goes on with a like one within its reach, if any.
  int adrift_pair_for(const Finding& finding) {
    for (std::size_t index = 0; index < pairs_.size(); ++index) {
      Pair& pair = pairs_[index];
      if (tracks_[index] || pair.lie != finding.lie || pair.object != finding.object ||
          pair.quiet_s > kSoughtForS ||
          norm(pair.position + pair.velocity * moved_s_ - finding.position) >= pair.adrift_m ||
          nearest_look(pair, moved_s_) != nullptr)
        continue;
      shorten(pair);
      return static_cast<int>(index);
    }
    return -1;
  }

  // The finding's own pair, or a new one, in place of the weakest if need be. Negative if it gets none.
  int pair_for(const Finding& finding) {
    int nearest = -1;
    float least = 1;
    for (std::size_t index = 0; index < pairs_.size(); ++index) {
      const Pair& pair = pairs_[index];
      if (pair.lie != finding.lie ||
          (pair.lie != Lie::kPhantom && is_small(pair.family) != is_small(finding.family)))
        continue;
      const float apart = distance(pair, finding.position, finding.ago_s);
      // Two sightings on one spot are one phantom.
      if (tracks_[index] && pair.lie == Lie::kPhantom && norm(pair.position - finding.position) < kCrowdM)
        return -1;
      // A phantom goes to a long run that it fits, so that two pairs never share its evidence.
      const float rank =
          pair.lie == Lie::kPhantom && apart < 1 && pair.length_s > pair.limit_s / 2 ? -pair.length_s : apart;
      if (!tracks_[index] && rank < least && (pair.lie == Lie::kPhantom || !is_of_another(pair, finding)))
        std::tie(nearest, least) = std::pair(static_cast<int>(index), rank);
    }
    // A sighting that was charged in its own report is not charged again.
    const float standing_s = std::max(finding.ago_s - kReportS / 2, 0.0F);
    if (nearest >= 0) {
      const Pair& pair = pairs_[nearest];
      return finding.ago_s > 0 && pair.quiet_s <= standing_s && !pair.relisted ? -1 : nearest;
    }
    if (const int adrift = adrift_pair_for(finding); adrift >= 0) return adrift;
    const float nats = finding.cues[kEvidence];  // With none, a vanishing is only being noted.
    if (finding.lie == Lie::kHidden && nats > 0 && nats < opening_nats(finding.family, finding.sudden))
      return -1;
    slips_ += finding.pace > 0 ? 1 : 0;
    if (pairs_.size() < kMaxPairs) {
      pairs_.push_back({.lie = finding.lie});
      return static_cast<int>(pairs_.size()) - 1;
    }
    const auto worth = [](const Pair& pair) {
      return (strength_of(pair.lie, pair.cues) - kDrift) * pair.length_s + kSumWorthS * pair.sum() +
             (pair.serial != 0 && pair.quiet_s < kLongestPauseS ? 1e3F : 0);
    };
    // However long it has lasted, a run that can't convict makes room for one that could.
    Pair opened{.lie = finding.lie, .family = finding.family, .sudden = finding.sudden};
    if (finding.pace > 0)
      lengthen(opened, finding.cues, kHorizon * scales_.limit_s(finding.lie, finding.family), scales_);
    const auto gives_way = [&](const Pair& pair) {
      return opened.strength >= 1 && pair.strength < kIdleStrength && pair.serial == 0 && pair.length_s > 0;
    };
    const auto weakest = std::ranges::min_element(
        pairs_, {}, [&](const Pair& pair) { return std::pair(!gives_way(pair), worth(pair)); });
    if (!gives_way(*weakest) && worth(*weakest) >= (finding.strength() - kDrift) * scales_.step_s * 2)
      return -1;
    end_run(*weakest);
    *weakest = {.lie = finding.lie};
    return static_cast<int>(weakest - pairs_.begin());
  }

  int majority_on(const Finding& finding) const {
    if (finding.dispute || (finding.lie == Lie::kHidden && finding.pace > 0)) return finding.margin;
    const auto look = std::ranges::find(looks_, finding.track, &Look::object);
    if (look == looks_.end()) return 1;
    // Any other lie is about an object that all of them see.
    return finding.lie == Lie::kHidden || finding.lie == Lie::kPhantom ? majority_of(*look)
                                                                       : std::max(look->others.seen - 1, 1);
  }

  // A run that was upheld goes on without those that have fallen silent, but not against those that are
  // heard.
  bool must_wait(const Pair& pair, const Finding& finding) const {
    const bool hidden = finding.lie == Lie::kHidden;
    // Every listing of the object since the run began may have been lost.
    if (hidden && examination_.broken_s > 0 && pair.length_s < kUpheldS) return true;
    const bool upheld = pair.length_s >= kUpheldS && pair.strength >= 1;
    const int late = unheard_seconders(examination_, finding);
    if (upheld && late == 0) return false;
    // A miss's margin allows for them already.
    int needed = majority_on(finding) - (hidden && finding.pace > 0 ? 0 : late);
    // The silent keep a majority that they had, but a tie ends as it would if one of them had driven off.
    if (needed == 0 && late > 0 && examination_.unheard.has_fallen_silent(finding.track, !hidden)) needed = 1;
    return examination_.unheard.could_side(hidden, finding.position, 0, needed);
  }

  // Its finding may have lain a little way off.
  bool is_contestable(const Pair& pair, const Look* nearest) const {
    return examination_.contestable &&
           examination_.unheard.could_side(pair.lie == Lie::kHidden, pair.position, kFarthestMoveM,
                                           nearest != nullptr ? majority_of(*nearest) : 1);
  }

  // Whether the report may repeat the claim, and goes uncontradicted only for want of votes that have lapsed.
  bool lacks_its_accusers(const Pair& pair, const Look* look) const {
    if (look == nullptr)
      return pair.lie != Lie::kPhantom && pair.peak > 0 &&
             examination_.unheard.accounts_of(pair.position).size() >= 2;
    if (pair.lie == Lie::kPhantom)
      return claims(*look) && look->unheard_missed > 0 && is_unproved(look, pair.lie) &&
             look->others.missed + look->unheard_missed >= 2;
    const bool repeats = pair.lie == Lie::kHidden ? look->listing == Listing::kNone : claims(*look);
    return repeats && look->unheard_seen > 0 && !can_show(*look, pair.lie);
  }

  // A run's first look counts in full, so a flood can't shorten it. But a slow sender's error may have begun
  // at any time in its interval.
  float first_span_s(const Finding& finding) const {
    const float step_s = std::max(scales_.step_s, kReportS);
    const float own_s = std::min(step_s, std::max(kLongestStepS, examination_.relisted_s[raw(Family::kCar)]));
    if (finding.lie != Lie::kPhantom || finding.ago_s > 0) return own_s;
    // A ghost is as old as its first sighting.
    const bool seldom = finding.listed_before && own_s < step_s && (scales_.flawless || scales_.spotless);
    return std::max(seldom ? std::min(own_s, examination_.least_interval_s) + step_s : own_s + kReportS,
                    finding.unanswered_s);
  }

  void disagree(int index, const Finding& finding) {
    Pair& pair = pairs_[index];
    tracks_[index] = finding.track;
    pair.adrift_m = 0;
    pair.relisted = false;
    const bool begins = pair.length_s == 0;
    witnessed_[index] = finding.pace > 0 && (pair.lie == Lie::kHidden || finding.strength() > kLoneRefusal);
    float span_s = begins ? first_span_s(finding) : scales_.step_s;
    // A thinned list may have given the object in any report that was not heard.
    if (pair.lie == Lie::kHidden && thinned_ && returned_) span_s = scales_.heard_s;
    // The true reports that a flood puts between false ones count too, and the first after a takeover.
    const bool resumes = finding.sudden || (examination_.recalled && pair.lie == Lie::kHidden);
    if (pair.lie != Lie::kPhantom && !begins && resumes) span_s += std::min(pair.quiet_s, kLongestBlipS);
    if (pair.lie == Lie::kPhantom && !begins) {
      // Ghosts at random places seldom come back so exactly.
      const bool flashes = pair.length_s <= 2 * kReportS && pair.quiet_s > kFlashS &&
                           !pair.came_back_elsewhere &&
                           distance(pair, finding.position, finding.ago_s) < square(kFlashGateShare);
      const float pause_s = std::min(pair.quiet_s - finding.ago_s, kLongestPauseS - kLongestBlipS);
      const float flash_s = finding.family == Family::kPedestrian ? kPersonFlashS : kFlashS;
      span_s +=
          std::lerp(std::min(pause_s, kLongestBlipS), pause_s + (flashes ? flash_s : 0), finding.isolation);
    }
    pair.came_back_elsewhere = false;
    pair.object = finding.object;
    pair.family = finding.family;
    pair.position = finding.position + finding.velocity * finding.ago_s;
    pair.velocity = finding.velocity;
    if (begins) pair.sudden = finding.sudden;
    pair.flooded = (pair.flooded && !begins) || is_flood();
    if (begins && pair.lie == Lie::kMoved && finding.strength() >= 1) span_s += missed_for_s(finding);
    // A pair that is adrift may be given a sighting from before its pause.
    span_s = std::max(span_s, 0.0F) * finding.pace;
    if (pair.lie == Lie::kHidden && !begins && finding.pace > 0 && !resumes)
      pair.cues[kUncountedS] = std::min(pair.cues[kUncountedS] + pair.quiet_s, kMostUncountedS);
    if (finding.stands || must_wait(pair, finding)) {
      witnessed_[index] = false;
      pair.provisional_s += span_s;
      if (begins) lengthen(pair, finding.cues, kOpenedS, scales_);
    } else if (pair.lie == Lie::kPhantom && !witnessed_[index] && awaits_witnesses(pair)) {
      carry(pair, span_s);
    } else {
      if (witnessed_[index])
        span_s += std::min(std::exchange(pair.provisional_s, 0), kMostProvisional * pair.limit_s);
      lengthen(pair, cues_for(pair, finding), std::max(span_s, kOpenedS), scales_);
    }
    pair.quiet_s = finding.pace > 0 || begins ? finding.ago_s : pair.quiet_s + scales_.heard_s;
    pair.counted_s = begins ? first_span_s(finding) : scales_.step_s;
    // A thinned list's lie stands between its listings.
    if (pair.serial != 0 && witnessed_[index] && pair.strength >= 1)
      dossier_.lied_s += std::max(thinned_ ? span_s : 0, scales_.step_s);
  }

  // A moved sighting may have lain on a neighbour at first, so that its object only seemed to vanish.
  float missed_for_s(const Finding& moved) const {
    for (const Pair& pair : pairs_) {
      if (pair.lie == Lie::kHidden && pair.sudden && pair.cues[kEvidence] >= kMovedMissNats &&
          distance(pair, moved.position, 0) < 1)
        return std::min(pair.length_s, kMostMissedMoveS);
    }
    return 0;
  }

  // The pair's place is as of `ago_s` before this report.
  const Look* nearest_look(const Pair& pair, float ago_s) const {
    const Look* nearest = nullptr;
    float least = 2;
    const bool phantom = pair.lie == Lie::kPhantom;
    const auto consider = [&](const Look& look) {
      // A far sighting of a long vehicle may lie well off its track.
      const bool as_listed = phantom && look.listing == Listing::kListed;
      const float apart = std::min(distance(pair, look.reference.position, moved_s_ - ago_s),
                                   as_listed ? distance(pair, look.claim.position, moved_s_ - ago_s) : 1);
      if (apart >= 1 || (phantom ? look.listing == Listing::kNone : look.others.seen == 0)) return;
      // After an absence, any real object may be where a phantom would have been.
      if (phantom && pair.adrift_m > kPairGateM && look.others.seen > 0) return;
      // After an outage the gate is wide, and a phantom's own sighting comes before all else in it.
      const float rank = apart + (phantom && !is_lone(look) ? 1.0F : 0.0F);
      if (rank < least) std::tie(nearest, least) = std::pair(&look, rank);
    };
    if (phantom) {
      for (const Look& look : looks_) {
        if (look.listing != Listing::kNone) consider(look);
      }
    } else {
      std::ranges::for_each(looks_.reaching(pair.position + pair.velocity * ago_s, gate_m(pair)), consider);
    }
    return nearest;
  }

  // A thinned list need not have repeated the false sighting by now, so its reports are no pause.
  bool still_stands(const Pair& pair, const Look* nearest) const {
    if (pair.length_s == 0) return false;
    if (pair.lie == Lie::kPhantom)
      return thinned_ && pair.quiet_s + scales_.heard_s < period_s(pair) + kOverdueS;
    return is_alteration(pair.lie) && pair.quiet_s == 0 && nearest != nullptr &&
           nearest->listing == Listing::kExcused;
  }

  float period_s(const Pair& pair) const { return examination_.relisted_s[raw(pair.family)]; }

  // A phantom's sighting that stands grows older in an outage. If it fell due there, or the outage took the
  // witnesses' answer to it, no pause has begun. Nobody then knows when it is next due.
  void bridge_outage(Pair& pair) const {
    if (std::exchange(pair.relisted, false) || pair.provisional_s > 0 ||
        pair.quiet_s + examination_.elapsed_s > period_s(pair))
      pair.provisional_s += std::exchange(pair.quiet_s, 0);
    else
      pair.quiet_s += examination_.unheard_s;
  }

  // Whether something that is not heard may be why the report has nothing against the pair. If so, the pair
  // is kept as far as that allows.
  bool waits(Pair& pair, const Look* nearest) const {
    const bool phantom = pair.lie == Lie::kPhantom;
    const bool stands = still_stands(pair, nearest);
    const bool unanswered = !speaks_for_vehicle(nearest, pair.lie);
    // A false account stands until it is given again, and a phantom that is given again waits for the
    // witnesses to return. That time counts if they then contradict it.
    if (stands && (!phantom || (unanswered && examination_.resuming))) {
      pair.provisional_s += scales_.heard_s + std::exchange(pair.quiet_s, 0);
      pair.relisted = phantom;
      return true;
    }
    // In doubt, a pair keeps to its object and waits.
    if (is_contestable(pair, nearest)) {
      pair.interrupted |= pair.length_s > 0;
      // Just after a gap, a report may go uncontradicted only because the witnesses have yet to be heard.
      const bool after_gap = examination_.resuming || examination_.elapsed_s > 2 * kReportS;
      const bool blip = after_gap && unanswered && pair.lie == Lie::kHidden && examination_.recalled &&
                        pair.quiet_s < kLongestBlipS;
      if (stands || blip)
        pair.quiet_s += scales_.heard_s;
      else if (!after_gap || !unanswered)
        pair.provisional_s = std::max(pair.provisional_s - scales_.heard_s, 0.0F);
      else if (phantom && pair.length_s > 0 && pair.quiet_s == 0)
        pair.provisional_s += scales_.heard_s;
      return true;
    }
    // So it does while those that contradicted it are not heard. The time counts if they then still do.
    if (!awaits_witnesses(pair) && lacks_its_accusers(pair, nearest)) {
      if (nearest == nullptr || pair.length_s == 0) return true;
      pair.provisional_s += scales_.heard_s + (phantom ? std::exchange(pair.quiet_s, 0) : 0);
      return true;
    }
    if (nearest != nullptr && awaits_witnesses(pair) &&
        (phantom ? is_lone(*nearest)
                 : pair.lie != Lie::kHidden && (nearest->may_stand || !can_show(*nearest, pair.lie)))) {
      carry(pair, scales_.step_s);
      pair.quiet_s = 0;
      return true;
    }
    // The object may have been listed in a report that the node dropped, so the run neither grows nor ends.
    if (nearest != nullptr && nearest->may_stand && pair.lie == Lie::kHidden && pair.length_s > 0)
      return true;
    return nearest == nullptr && awaits_witnesses(pair) && is_alteration(pair.lie);
  }

  bool is_still_at_issue(const Pair& pair) const {
    return pair.peak > 0 && norm(pair.position - examination_.position) <= kJudgedRangeM;
  }

  // Whether the votes on a disputed object have lapsed, and the vehicle is still there. The object may have
  // gone, but failing radios look the same.
  bool is_left_open(const Pair& pair, const Look* nearest) const {
    if (pair.lie == Lie::kPhantom || !is_still_at_issue(pair)) return false;
    if (nearest != nullptr && (speaks_for_vehicle(nearest, pair.lie) || nearest->others.sure >= 2))
      return false;
    return pair.quiet_s < kLeftOpenS || examination_.unheard.loses_reports_near(pair.position);
  }

  // For a pair against which this report has nothing.
  void follow(Pair& pair) {
    const Look* nearest = nearest_look(pair, moved_s_);
    const bool phantom = pair.lie == Lie::kPhantom;
    pair.position += pair.velocity * moved_s_;
    if (nearest != nullptr) {
      // A track that only this vehicle lists has coasted since its last report.
      const Figure& figure = is_lone(*nearest) ? nearest->claim : nearest->reference;
      if (!phantom) pair.adrift_m = 0;
      pair.came_back_elsewhere |=
          phantom && distance(pair, figure.position, moved_s_) >= square(kFlashGateShare);
      pair.position = figure.position;
      pair.velocity = figure.has_velocity ? figure.velocity : nearest->reference.velocity;
    }
    if (phantom && returned_ && (pair.relisted || still_stands(pair, nearest))) bridge_outage(pair);
    pair.relisted = pair.relisted && still_stands(pair, nearest);
    if (waits(pair, nearest)) return;
    // An earlier sighting that still stands says nothing new of a phantom.
    const bool listed = nearest != nullptr && nearest->listing != Listing::kNone &&
                        (pair.lie != Lie::kPhantom || nearest->listing != Listing::kExcused);
    pair.quiet_s += scales_.heard_s;
    pair.flooded |= is_flood();
    // A report counts for the gap before it. If it has now stood for longer than that, so has its lie.
    const float stood_s =
        pair.uncontradicted_s == 0 && pair.length_s > 0 && (listed ? pair.lie != Lie::kHidden : !phantom)
            ? scales_.heard_s - pair.counted_s
            : 0;
    const float owed_s = stood_s > kJitterS ? stood_s : 0;
    pair.provisional_s += owed_s;
    pair.quiet_s -= owed_s;
    // An outage may have taken the last of its evidence, and the tracks that would renew it.
    if (!listed && pair.lie == Lie::kHidden && examination_.recalled &&
        examination_.elapsed_s > kSlowestStepS)
      carry(pair, kLongestBlipS);
    // One seconder does not end a run in the moment for which those that refuted it lose their view.
    const int seconders = pair.uncontradicted_s <= kRefutationStandsS ? 1 : 0;
    const bool unproved = is_unproved(nearest, pair.lie);
    if (listed && phantom && (unproved || nearest->others.seen <= seconders) && pair.length_s > 0) {
      // Witnesses have yet to answer a new sighting. If it was claimed before, none of them can look.
      pair.relisted = nearest->before == Before::kUnlisted;
      if (pair.relisted) return;
      lengthen(pair, {}, scales_.heard_s - owed_s, scales_);
      pair.quiet_s = 0;
      if (pair.strength <= kDrift) end_run(pair);
      return;
    }
    // An object that is gone may be one that only the missing witnesses see.
    if (nearest == nullptr && examination_.contestable && examination_.unheard.could_see(pair.position, 0, 1))
      return;
    // A phantom that is adrift may by now have begun another run.
    const float pause_s = pair.adrift_m > kPairGateM ? kPairMemoryS : kLongestPauseS;
    const float patience_s = pair.lie == Lie::kPhantom  ? (listed ? 0 : pause_s)
                             : !listed                  ? kPairMemoryS
                             : pair.flooded             ? kLongestPauseS
                             : pair.lie == Lie::kHidden ? 0
                                                        : kLongestBlipS;
    const bool left_open = is_left_open(pair, nearest);
    if (pair.quiet_s > patience_s) {
      // A miss that was never seen to end may be a matter of sight.
      if (!listed && !phantom) pair.piece = 0;
      if (listed && phantom && was_first_to_see(pair, *nearest)) annul(pair);
      if (left_open && pair.strength >= 1) {
        shorten(pair);
      } else {
        end_run(pair);
      }
    }
    if (pair.length_s > 0 || unproved) return;
    // Trust waits for a report that shows the lie to be over, which one that a fault has cut short may not.
    const bool over =
        nearest != nullptr && claims(*nearest) ? speaks_for_vehicle(nearest, pair.lie) : phantom && !thinned_;
    // While listings are being lost, time shows nothing, and a false place may draw the reference after it.
    if ((!over || pair.lie == Lie::kMoved) && is_still_at_issue(pair) &&
        examination_.unheard.loses_reports_near(pair.position))
      return;
    if (!examination_.resuming &&
        (over || (pair.quiet_s > kPairMemoryS && !left_open && examination_.broken_s == 0)))
      pair.peak = 0;
    pair.agreed_s += scales_.heard_s * (listed || phantom ? 1 : kUnseenAgreement);
    if (pair.sum() <= 0) pair.kept = pair.agreed_s = 0;
  }

  // Those that miss the object too may be heard after those that list it. Once they level the votes, the time
  // that waited for them is void. If they win, so is the run, unless the vehicle had listed the object
  // itself.
  void hear_deniers(Pair& pair) {
    if (pair.lie != Lie::kHidden || pair.length_s == 0 || pair.serial != 0) return;
    const Look* look = nearest_look(pair, moved_s_);
    if (look == nullptr || look->listing != Listing::kNone) return;
    const Ballot& others = look->others;
    if (others.seen < 2 || others.missed + 1 < others.seen) return;
    pair.provisional_s = 0;
    const bool denied = others.missed >= others.seen && others.miss_nats >= kCoveredNats * others.seen;
    if (!denied || (pair.sudden && pair.length_s >= kReportS / 2)) return;
    annul(pair);
    end_run(pair);
    pair.peak = 0;
  }

  // What a run leaves goes to the vehicle's slow sum, which catches hopping from object to object.
  float folded(const Pair& pair) const {
    const float* counted = kCountedStrength[pair.lie == Lie::kHidden && !is_small(pair.family) ? 0 : 1];
    // Real detectors invent vehicles for a second at a time, so more of those is free until the make is
    // known.
    const bool usual =
        pair.lie == Lie::kPhantom && !is_small(pair.family) && scales_.learnt[kLongGhosts] == 0;
    const bool person = pair.lie == Lie::kPhantom && pair.family == Family::kPedestrian;
    // A person's limit hardly grows with her make's ghosts of about a second, which are what adds up here.
    const float ghosts = scales_.rates[kLongGhosts] / scales_.model.least[kLongGhosts];
    const float share =
        ramp(pair.strength, counted[0], counted[1]) * pair.limits() *
            (person
                 ? kPersonFolding / std::sqrt(std::max(ghosts * scales_.rarity(pair.lie, pair.family), 1.0F))
                 : 1) -
        (usual ? kUnknownFreeShare : 0);
    return pair.serial != 0 || scales_.method == Method::kBroadAlone
               ? 0
               : std::clamp(share - kFreeShare, 0.0F, kMostFolded);
  }

  void end_run(Pair& pair) {
    dossier_.slow_sum = std::min(dossier_.slow_sum + folded(pair), 1.0F);
    // A run teaches only if it was seen to end, and raised no flag.
    if (strength_of(pair.lie, pair.cues) >= 1 && (pair.sudden || pair.lie != Lie::kHidden) &&
        pair.serial == 0 && !pair.interrupted)
      long_s_[long_runs_of(pair.lie)] += std::clamp(pair.length_s, kLongRunS[0], kLongRunS[1]) - kLongRunS[0];
    pair.cues = {};
    pair.interrupted = false;
    pair.kept += pair.piece;
    pair.strength = pair.piece = pair.length_s = pair.provisional_s = pair.adrift_m = 0;
  }

  const Examination& examination_;
  const LookList& looks_;
  const Scales& scales_;
  Dossier& dossier_;
  std::vector<Pair>& pairs_;
  float moved_s_;
  bool returned_;  // This is its first judged report after an outage or a silence.
  bool thinned_;
  std::array<std::optional<ObjectId>, kMaxPairs>
      tracks_{};  // Of the pairs that this report has a finding for.
  std::array<bool, kMaxPairs> witnessed_{};
  Rates long_s_{};
  float slips_ = 0;
  std::vector<Charge> charges_;
};

}  // namespace

bool is_overdue(const Pair& pair, const Scales& scales) {
  if (pair.lie != Lie::kHidden || pair.provisional_s < kUpheldS ||
      pair.length_s + pair.provisional_s < pair.limit_s || pair.quiet_s > kLongestPauseS)
    return false;
  Pair counted = pair;
  lengthen(counted, pair.cues, pair.provisional_s, scales);
  return counted.run_guilt() >= 1;
}

bool may_be_seconded(const Examination& examination, const Finding& finding) {
  return (finding.lie == Lie::kHidden && examination.broken_s > 0) ||
         examination.unheard.could_side(finding.lie == Lie::kHidden, finding.position, 0, 1) ||
         unheard_seconders(examination, finding) > 0;
}

void carry_pairs(const Examination& examination, const Scales& scales, Dossier& dossier) {
  for (Pair& pair : dossier.pairs) {
    cast_adrift(examination, pair);
    pair.position += pair.velocity * examination.moved_s;
    carry(pair, scales.step_s);
  }
}

std::vector<Charge> update_pairs(const Examination& examination, const Findings& findings,
                                 const Scales& scales, Dossier& dossier) {
  for (Pair& pair : dossier.pairs) cast_adrift(examination, pair);
  return Update(examination, scales, dossier).run(findings);
}

}  // namespace harborline::trust
