#include "trust/pairs.h"

#include "base/ramp.h"
#include "trust/likeness.h"
#include "trust/waiting.h"

namespace harborline::trust {
namespace {

// The lengths of run that count towards a make's rate of long ones.
constexpr float kLongRunS[]{0.5F, 1.5F};
constexpr float kOpenedS = 1e-3F;  // The length of a run that has begun, with nothing yet to count.
constexpr float kSwerveShare =
    0.15F;  // Of the way that an object goes unseen, by which it may leave its course.
constexpr float kMostProvisional = 0.75F;  // Of its limit, that a run gains once they are back and uphold it.
constexpr float kSecondedWithinS = 1.5F;   // The longest interval, a report's grace and a round trip.
// A pair's sum counts for so little clear disagreement that old lapses can't keep a new one out.
constexpr float kSumWorthS = 0.2F;
// An object's place is unknown after a longer absence than kLongestPauseS, or one whose length is unsure by
// this.
constexpr float kUnsureAbsenceS = 0.4F;
constexpr float kDoubtLimits[]{1.5F,
                               3};  // Of a run's length, over which its findings lose the benefit of doubt.
constexpr float kJitterS = 0.02F;   // By which a steady sender's gaps differ.
constexpr float kIdleStrength = 0.8F;  // A weaker run seldom comes to convict.
constexpr float kSoughtForS = 1;       // Longer lets more of an honest vehicle's separate errors join up.
// A phantom person's limit is long only to spare one lasting ghost. Ghosts seldom flash or hop, so a person's
// flash counts for this long, and its run for so much more in the slow sum.
constexpr float kPersonFlashS = 0.7F;
constexpr float kPersonFolding = 1.08F;
// Of a run's share of the slow sum, for a sensor that slips. Its honest runs come in bunches.
constexpr float kSlipperyFolding = 0.7F;
constexpr ByFamily<float> kGateShares{0.6F, 0.75F, 1.2F, 2};

// So that a takeover changes nothing.
float as_stored(float evidence) { return std::round(evidence * kStepsPerUnit) / kStepsPerUnit; }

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
  pair.limit_s = scales.limit_s(pair);
  pair.lengthen(look, span_s);
  pair.strength = scales.strength_of(pair);
  pair.piece = as_stored(scales.piece_of(pair));
}

// For a run that reached its limit in doubt, whatever true reports have taken back since.
void count_in_full(Pair& pair, const Scales& scales) {
  const float span_s =
      std::max(std::exchange(pair.provisional_s, 0), kHorizon * pair.limit_s - pair.length_s);
  lengthen(pair, Cues(pair.cues), span_s, scales);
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
        waiting_(examination, scales),
        thinned_(examination.sender.thinned) {}

  std::vector<Charge> run(const Findings& findings) {
    for (Pair& pair : pairs_) {
      pair.interrupted |= pair.length_s > 0 && examination_.elapsed_s > kLongestPauseS;
      pair.pending &= examination_.absence != Absence::kUnexplained && pair.serial == 0;
    }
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
      const bool decided = pair.pending && examination_.absence == Absence::kOfNobody;
      if (decided) count_in_full(pair, scales_);
      pair.pending &= pair.provisional_s > 0;
      const bool open = pair.serial == 0 && (witnessed_[index] || decided || stands_refuted(pair));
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
      return (strength_of(pair.lie, pair.cues) - kDrift) * (pair.length_s + pair.provisional_s) +
             kSumWorthS * pair.sum() + (pair.serial != 0 && pair.quiet_s < kLongestPauseS ? 1e3F : 0);
    };
    // However long it has lasted, a run that can't convict makes room for one that could.
    Pair opened{.lie = finding.lie, .family = finding.family, .sudden = finding.sudden};
    if (finding.pace > 0)
      lengthen(opened, finding.cues, kHorizon * scales_.limit_s(finding.lie, finding.family), scales_);
    const auto gives_way = [&](const Pair& pair) {
      return opened.strength >= 1 && pair.strength < kIdleStrength && pair.serial == 0 &&
             pair.length_s > pair.provisional_s;
    };
    // Trust may rise once an open dispute has gone, so those keep half of the room.
    const bool keeps_disputes = 2 * std::ranges::count_if(pairs_, &Pair::is_open) <= std::ssize(pairs_);
    const auto stays = [&](const Pair& pair) {
      if (keeps_disputes && pair.is_open()) return true;
      if (pair.strength >= 1 && opened.strength < kIdleStrength) return true;
      return !gives_way(pair) && worth(pair) >= (finding.strength() - kDrift) * scales_.step_s * 2;
    };
    const auto weakest = std::ranges::min_element(
        pairs_, {}, [&](const Pair& pair) { return std::tuple(stays(pair), !gives_way(pair), worth(pair)); });
    if (stays(*weakest)) return -1;
    end_run(*weakest);
    *weakest = {.lie = finding.lie};
    return static_cast<int>(weakest - pairs_.begin());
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
    pair.relisted = pair.orphaned = false;
    const bool begins = pair.length_s == 0;
    witnessed_[index] = finding.pace > 0 && (pair.lie == Lie::kHidden || finding.strength() > kLoneRefusal);
    float span_s = begins ? first_span_s(finding) : scales_.step_s;
    // A thinned list may have given the object in any report that was not heard.
    if (pair.lie == Lie::kHidden && thinned_ && waiting_.has_returned()) span_s = scales_.heard_s;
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
    if (finding.stands || finding.unproved || waiting_.must_wait(pair, finding)) {
      pair.provisional_s += span_s;
      if (std::exchange(witnessed_[index], false) && !begins) {
        pair.note_cues(finding.cues, span_s, pair.provisional_s);
        pair.pending |= pair.serial == 0 && is_overdue(pair, scales_) &&
                        waiting_.waits_only_for_absentees(finding) &&
                        std::ranges::none_of(pairs_, &Pair::pending);
      }
      if (begins) lengthen(pair, finding.cues, kOpenedS, scales_);
    } else if (pair.lie == Lie::kPhantom && !witnessed_[index] &&
               waiting_.awaits_witnesses(pair, nearest_look(pair, 0))) {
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

  void keep_to(const Look& look, Pair& pair) const {
    const bool phantom = pair.lie == Lie::kPhantom;
    // A track that only this vehicle lists has coasted since its last report.
    const Figure& figure = is_lone(look) ? look.claim : look.reference;
    if (!phantom) pair.adrift_m = 0;
    pair.came_back_elsewhere |=
        phantom && distance(pair, figure.position, moved_s_) >= square(kFlashGateShare);
    pair.position = figure.position;
    pair.velocity = figure.has_velocity ? figure.velocity : look.reference.velocity;
  }

  // For a pair against which this report has nothing.
  void follow(Pair& pair) {
    const Look* nearest = nearest_look(pair, moved_s_);
    const bool phantom = pair.lie == Lie::kPhantom;
    pair.position += pair.velocity * moved_s_;
    if (pair.pending && !(phantom && nearest != nullptr && nearest->others.seen > 0 && pair.quiet_s == 0)) {
      pair.quiet_s += scales_.heard_s;
      pair.provisional_s = std::max(pair.provisional_s - scales_.heard_s, kOpenedS);
      return;
    }
    if (nearest != nullptr) keep_to(*nearest, pair);
    if (waiting_.waits(pair, nearest)) return;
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
    const bool left_open = waiting_.is_left_open(pair, nearest);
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
    if ((!over || pair.lie == Lie::kMoved) && waiting_.is_still_at_issue(pair) &&
        examination_.unheard.loses_reports_near(pair.position))
      return;
    // A noisy sensor's false place comes within its error now and then, so that agreement must last.
    const bool forgotten = pair.quiet_s > kPairMemoryS;
    if (!examination_.resuming && (over ? forgotten || pair.lie != Lie::kMoved
                                        : forgotten && !left_open && examination_.broken_s == 0 &&
                                              !waiting_.still_lacks(pair, nearest)))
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
               : std::clamp(share - kFreeShare, 0.0F, kMostFolded) * (scales_.slips ? kSlipperyFolding : 1);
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
  Waiting waiting_;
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
  if (pair.provisional_s < kUpheldS || pair.length_s + pair.provisional_s < pair.limit_s ||
      pair.quiet_s > kLongestPauseS)
    return false;
  Pair counted = pair;
  lengthen(counted, pair.cues, pair.provisional_s, scales);
  return counted.run_guilt() >= 1;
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
