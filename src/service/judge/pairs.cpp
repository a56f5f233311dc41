#include "judge/pairs.h"

#include "base/ramp.h"
#include "judge/gates.h"
#include "judge/waiting.h"
#include "ratio/details.h"
#include "sight/likeness.h"

namespace harborline::judge {
namespace {

// The lengths of run that count towards a make's rate of long ones.
constexpr float kLongRunS[]{0.5F, 1.5F};
constexpr float kDoubtLimits[]{1.5F,
                               3};  // Of a run's length, over which its findings lose the benefit of doubt.
// A phantom person's limit is long only to spare one lasting ghost. Ghosts seldom flash or hop, so a person's
// flash counts for this long, and its run for so much more in the slow sum.
constexpr float kPersonFlashS = 0.7F;
constexpr float kPersonFolding = 1.08F;
// Of a run's share of the slow sum, for a sensor that slips. Its honest runs come in bunches.
constexpr float kSlipperyFolding = 0.7F;

// The same lengths for a habit, and the strength from which a run is one.
constexpr float kLongHabitS[]{0.35F, 2};
constexpr float kHabitStrength = 0.6F;

std::optional<Rate> habit_of(const Pair& pair) {
  if (pair.lie == Lie::kPhantom) return is_small(pair.family) ? kSmallGhosts : kVehicleGhosts;
  if (pair.lie == Lie::kMoved) return kMoves;
  return std::nullopt;
}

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
  scales.weigh(pair, span_s);
  pair.strength = scales.strength_of(pair);
  pair.piece = as_stored(scales.piece_of(pair));
}

// For a run that reached its limit in doubt, whatever true reports have taken back since.
void decide(Pair& pair, const Scales& scales) {
  pair.undergo(PairEvent::kDecided, [&] {
    const float span_s =
        std::max(std::exchange(pair.provisional_s, 0), kHorizon * pair.limit_s - pair.length_s);
    lengthen(pair, Cues(pair.cues), span_s, scales);
    pair.unsaved.pending = false;
  });
}

void release(Pair& pair) {
  pair.undergo(PairEvent::kReleased, [&] { pair.unsaved.pending = false; });
}

bool is_spent(const Pair& pair) {
  return pair.is_flagged() ? pair.quiet_s > kFlaggedMemoryS
                           : !pair.has_run() && pair.peak == 0 && pair.sum() <= 0;
}

// Of a run that goes on as it is, from the worst to the best.
enum class Prospect : std::uint8_t { kTooWeak, kWaits, kConvicts };

Prospect prospect_of(float strength, bool waits) {
  if (strength < 1) return Prospect::kTooWeak;
  return waits ? Prospect::kWaits : Prospect::kConvicts;
}

// Of reports that say nothing against a run, after which it ends.
float patience_s(const Pair& pair, bool listed) {
  // A phantom that is adrift may by now have begun another run.
  if (pair.lie == Lie::kPhantom)
    return listed ? 0 : pair.adrift_m > kPairGateM ? kPairMemoryS : kLongestPauseS;
  if (!listed) return kPairMemoryS;
  return pair.flooded ? kLongestPauseS : pair.lie == Lie::kHidden ? 0 : kLongestBlipS;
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
  Update(const Examination& examination, const Sight& sight, const Scales& scales, Dossier& dossier)
      : examination_(examination),
        looks_(examination.looks),
        sight_(sight),
        scales_(scales),
        dossier_(dossier),
        pairs_(dossier.pairs),
        moved_s_(examination.moved_s),
        gates_(examination),
        waiting_(examination, scales),
        thinned_(examination.sender.thinned) {}

  std::vector<Charge> run(const Findings& findings) {
    for (Pair& pair : pairs_) {
      pair.interrupted |= pair.has_run() && examination_.elapsed_s > kLongestPauseS;
      if (pair.is_pending() && (examination_.absence == Absence::kUnexplained || pair.is_flagged()))
        release(pair);
    }
    for (const Finding& finding : findings.against) {
      const int index = pair_for(finding);
      if (index >= 0) disagree(index, finding);
    }
    for (std::size_t index = 0; index < pairs_.size(); ++index) {
      if (!tracks_[index]) follow(pairs_[index]);
      if (!witnessed_[index]) hear_deniers(pairs_[index]);
    }
    count_agreement(examination_.contestable ? 0 : findings.agreeing);
    return charge();
  }

 private:
  void count_agreement(float agreeing) {
    for (float* sum : {&dossier_.slow_sum, &dossier_.probation_sum, &dossier_.lost_sum})
      *sum = std::max(*sum - kSlowDrain * agreeing * scales_.heard_s, 0.0F);
    for (const Rate rate : {kLongLapses, kLongGhosts, kLongErrors})
      dossier_.tallies[rate].add(long_s_[rate], agreeing > 0 ? scales_.step_s : 0, kRateTraits[rate].memory);
    for (std::size_t rate = kFirstHabit; rate < kRateCount; ++rate)
      dossier_.tallies[rate].add(long_s_[rate], agreeing > 0 ? scales_.step_s : 0, kHabitTraits.memory);
    if (!examination_.contestable)
      dossier_.tallies[kSlips].add(slips_, agreeing * scales_.step_s, kRateTraits[kSlips].memory);
  }

  // Drops the pairs that are spent, too.
  std::vector<Charge> charge() {
    std::vector<Charge> charges;
    std::size_t kept = 0;
    for (std::size_t index = 0; index < pairs_.size(); ++index) {
      Pair& pair = pairs_[index];
      float& uncontradicted_s = pair.unsaved.uncontradicted_s;
      uncontradicted_s = witnessed_[index] ? 0 : uncontradicted_s + examination_.elapsed_s;
      if (pair.has_run() && pair.second_tier()) pair.peak = std::max(pair.peak, as_stored(pair.guilt()));
      if (is_spent(pair)) continue;
      const bool decided = pair.is_pending() && examination_.absence == Absence::kOfNobody;
      if (decided) decide(pair, scales_);
      if (pair.is_pending() && pair.provisional_s <= 0) release(pair);
      // Only a report that witnesses contradict convicts, so that every flag names them.
      const bool open = !pair.is_flagged() && (witnessed_[index] || decided || stands_refuted(pair));
      const bool adds_up = open && dossier_.slow_sum + folded(pair) > 1;
      if (adds_up) dossier_.slow_sum = 0;
      // A lost copy may have been flagged here. That accuses nobody, but it is worked off like a flag.
      if (open && dossier_.lost_sum + folded(pair) > 1) dossier_.owed_s = kWorkOffS;
      if (adds_up || (open && convicts(pair)))
        charges.push_back({pair.lie, pair.object, pair.position, tracks_[index].value_or(ObjectId{}),
                           adds_up ? kHeldLieS / 2 : pair.length_s, kept});
      pairs_[kept++] = pair;
    }
    pairs_.resize(kept);
    return charges;
  }

  // Reports that only arrive in a bunch describe instants that are as far apart as ever.
  bool is_flood() const { return std::max(scales_.step_s, moved_s_) <= kFloodStepS; }

  // A phantom that witnesses have refuted does not wait for them to get another view of its place.
  bool stands_refuted(const Pair& pair) const {
    if (pair.lie != Lie::kPhantom || pair.unsaved.uncontradicted_s > kRefutationStandsS ||
        pair.run_guilt() < 1 || examination_.contestable)
      return false;
    const Look* look = gates_.nearest_look(pair, 0);
    return look != nullptr && is_lone(*look) && look->since_witnessed_s >= kCorroboratedS;
  }

  bool convicts(const Pair& pair) const {
    return scales_.method == Method::kTwoTiers ? pair.guilt() >= kConvicting
                                               : scales_.method == Method::kScreenAlone && pair.sum() >= 1;
  }

  // A run whose object is not where it should be goes on with a like one within its reach, if any.
  int adrift_pair_for(const Finding& finding) {
    for (std::size_t index = 0; index < pairs_.size(); ++index) {
      Pair& pair = pairs_[index];
      if (tracks_[index] || pair.lie != finding.lie || pair.object != finding.object ||
          pair.quiet_s > kSoughtForS ||
          norm(pair.position + pair.velocity * moved_s_ - finding.position) >= pair.adrift_m ||
          gates_.nearest_look(pair, moved_s_) != nullptr)
        continue;
      shorten(pair);
      return static_cast<int>(index);
    }
    return -1;
  }

  bool must_wait(const Pair& pair, const Finding& finding) const {
    return finding.stands || finding.unproved || waiting_.must_wait(pair, finding);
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
      const float apart = gates_.distance(pair, finding.position, finding.ago_s);
      // Two sightings on one spot are one phantom.
      if (tracks_[index] && pair.lie == Lie::kPhantom && norm(pair.position - finding.position) < kCrowdM)
        return -1;
      // A phantom goes to a long run that it fits, so that two pairs never share its evidence.
      const float rank =
          pair.lie == Lie::kPhantom && apart < 1 && pair.length_s > pair.limit_s / 2 ? -pair.length_s : apart;
      if (!tracks_[index] && rank < least &&
          (pair.lie == Lie::kPhantom || !gates_.is_of_another(pair, finding.position)))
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
    slips_ += finding.pace > 0 && !finding.unproved ? 1 : 0;
    if (pairs_.size() < kMaxPairs) {
      pairs_.push_back({.lie = finding.lie});
      return static_cast<int>(pairs_.size()) - 1;
    }
    const auto worth = [](const Pair& pair) {
      return (strength_of(pair.lie, pair.cues) - kDrift) * (pair.length_s + pair.provisional_s) +
             kSumWorthS * pair.sum() + (pair.is_flagged() && pair.quiet_s < kLongestPauseS ? 1e3F : 0);
    };
    // However long it has lasted, a run makes room for one with a better prospect, and never for a worse.
    Pair opened{.lie = finding.lie, .family = finding.family, .sudden = finding.sudden};
    const bool would_wait = must_wait(opened, finding);
    if (finding.pace > 0)
      lengthen(opened, finding.cues, kHorizon * scales_.limit_s(finding.lie, finding.family), scales_);
    const Prospect offered = prospect_of(opened.strength, would_wait);
    const auto prospect = [](const Pair& pair) {
      return prospect_of(pair.strength, pair.provisional_s >= pair.length_s);
    };
    const auto gives_way = [&](const Pair& pair) {
      return prospect(pair) < offered && pair.has_run() && !pair.is_flagged();
    };
    // Trust may rise once an open dispute has gone, so those keep half of the room.
    const bool keeps_disputes = 2 * std::ranges::count_if(pairs_, &Pair::is_open) <= std::ssize(pairs_);
    const auto stays = [&](const Pair& pair) {
      if (keeps_disputes && pair.is_open()) return true;
      if (prospect(pair) > offered) return true;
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

  // The time that a finding stands for, in a run that is under way. It asks where the pair was.
  float next_span_s(const Pair& pair, const Finding& finding, float span_s) const {
    if (pair.lie != Lie::kPhantom)
      return resumes(pair, finding) ? span_s + std::min(pair.quiet_s, kLongestBlipS) : span_s;
    // Ghosts at random places seldom come back so exactly.
    const bool flashes = pair.length_s <= 2 * kReportS && pair.quiet_s > kFlashS &&
                         !pair.came_back_elsewhere &&
                         gates_.distance(pair, finding.position, finding.ago_s) < square(kFlashGateShare);
    const float pause_s = std::min(pair.quiet_s - finding.ago_s, kLongestPauseS - kLongestBlipS);
    const float flash_s = finding.family == Family::kPedestrian ? kPersonFlashS : kFlashS;
    return span_s +
           std::lerp(std::min(pause_s, kLongestBlipS), pause_s + (flashes ? flash_s : 0), finding.isolation);
  }

  // The true reports that a flood puts between false ones count too, and the first after a takeover.
  bool resumes(const Pair& pair, const Finding& finding) const {
    return finding.sudden || (examination_.recalled && pair.lie == Lie::kHidden);
  }

  // Puts the pair on the finding's object. Returns the time that the finding adds to its run.
  float take_up(Pair& pair, const Finding& finding, float own_s) const {
    const bool begins = !pair.has_run();
    pair.adrift_m = 0;
    pair.relisted = pair.orphaned = false;
    // A thinned list may have given the object in any report that was not heard.
    float span_s = pair.lie == Lie::kHidden && thinned_ && waiting_.has_returned() ? scales_.heard_s : own_s;
    if (!begins) {
      span_s = next_span_s(pair, finding, span_s);
      pair.flashes |= pair.quiet_s - finding.ago_s > kFlashS + waiting_.period_s(pair);
    }
    pair.came_back_elsewhere = false;
    pair.object = finding.object;
    pair.family = finding.family;
    pair.position = finding.position + finding.velocity * finding.ago_s;
    pair.velocity = finding.velocity;
    if (begins) {
      pair.sudden = finding.sudden;
      pair.flooded = false;
      if (pair.lie == Lie::kMoved && finding.strength() >= 1) span_s += missed_for_s(finding);
    } else if (pair.lie == Lie::kHidden && finding.pace > 0 && !resumes(pair, finding)) {
      pair.cues[kUncountedS] = std::min(pair.cues[kUncountedS] + pair.quiet_s, kMostUncountedS);
    }
    pair.flooded |= is_flood();
    // A pair that is adrift may be given a sighting from before its pause.
    return std::max(span_s, 0.0F) * finding.pace;
  }

  void defer(Pair& pair, const Finding& finding, float span_s, bool witnessed) {
    const bool begins = !pair.has_run();
    const Pair before = pair;
    pair.undergo(PairEvent::kDeferred, [&] {
      pair.provisional_s += span_s;
      if (begins) lengthen(pair, finding.cues, kOpenedS, scales_);
    });
    if (begins || !witnessed) return;
    pair.note_cues(finding.cues, span_s, pair.provisional_s);
    // A flag would have ended the matter, so what has matured does not wear off while it waits.
    if (is_overdue(before, scales_) && !is_overdue(pair, scales_)) pair = before;
    if (pair.state() == PairState::kWaiting && is_overdue(pair, scales_) &&
        waiting_.waits_only_for_absentees(finding) && std::ranges::none_of(pairs_, &Pair::is_pending))
      pair.undergo(PairEvent::kSuspended, [&] { pair.unsaved.pending = true; });
  }

  void disagree(int index, const Finding& finding) {
    Pair& pair = pairs_[index];
    tracks_[index] = finding.track;
    if (waiting_.pause_s(pair, pair.quiet_s > 0) - finding.ago_s > kLongestPauseS) end_run(pair);
    const bool begins = !pair.has_run();
    const float own_s = begins ? first_span_s(finding) : scales_.step_s;
    float span_s = take_up(pair, finding, own_s);
    bool& witnessed = witnessed_[index];
    witnessed = finding.pace > 0 && (pair.lie == Lie::kHidden || finding.strength() > kLoneRefusal);
    const bool waits = must_wait(pair, finding);
    if (begins) pair.run = {};
    const float uncounted_s = waits ? 0 : std::max((begins ? 0 : pair.quiet_s) + own_s - span_s, 0.0F);
    if (finding.look != nullptr && scales_.weighs(pair))
      ratio::add({examination_, sight_, pair.lie, pair.family, *finding.look, *finding.listed, finding.cues,
                  finding.pace, finding.doubted, finding.margin, waits, pair.length_s + pair.provisional_s,
                  span_s, uncounted_s},
                 pair.run);
    if (waits) {
      defer(pair, finding, span_s, std::exchange(witnessed, false));
    } else if (pair.lie == Lie::kPhantom && !witnessed &&
               waiting_.awaits_witnesses(pair, gates_.nearest_look(pair, 0))) {
      carry(pair, span_s);
    } else {
      pair.undergo(PairEvent::kCounted, [&] {
        if (witnessed)
          span_s += std::min(std::exchange(pair.provisional_s, 0), kMostProvisional * pair.limit_s);
        lengthen(pair, cues_for(pair, finding), std::max(span_s, kOpenedS), scales_);
      });
    }
    pair.quiet_s = finding.pace > 0 || begins ? finding.ago_s : pair.quiet_s + scales_.heard_s;
    pair.unsaved.counted_s = own_s;
    // A thinned list's lie stands between its listings.
    if (pair.is_flagged() && witnessed && pair.strength >= 1)
      dossier_.lied_s += std::max(thinned_ ? span_s : 0, scales_.step_s);
  }

  // A moved sighting may have lain on a neighbour at first, so that its object only seemed to vanish.
  float missed_for_s(const Finding& moved) const {
    for (const Pair& pair : pairs_) {
      if (pair.lie == Lie::kHidden && pair.sudden && pair.cues[kEvidence] >= kMovedMissNats &&
          gates_.distance(pair, moved.position, 0) < 1)
        return std::min(pair.length_s, kMostMissedMoveS);
    }
    return 0;
  }

  // What a report that has nothing against a pair says of its object.
  struct Silence {
    const Look* nearest;
    bool listed;
    bool unproved;  // It repeats the disputed claim, and no majority bears that out.
  };

  // For such a pair.
  void follow(Pair& pair) {
    const Look* nearest = gates_.nearest_look(pair, moved_s_);
    const bool phantom = pair.lie == Lie::kPhantom;
    pair.position += pair.velocity * moved_s_;
    if (pair.is_pending() &&
        !(phantom && nearest != nullptr && nearest->others.seen > 0 && pair.quiet_s == 0)) {
      pair.quiet_s += scales_.heard_s;
      pair.provisional_s = std::max(pair.provisional_s - scales_.heard_s, kOpenedS);
      return;
    }
    const float pause_s = waiting_.pause_s(pair, pair.quiet_s > 0 || nearest == nullptr);
    pair.quiet_s = std::max(pair.quiet_s, pause_s);
    if (pause_s > kLongestPauseS) end_run(pair);
    if (nearest != nullptr) gates_.keep_to(*nearest, pair);
    if (waiting_.waits(pair, nearest)) return;
    // An earlier sighting that still stands says nothing new of a phantom.
    const Silence silence{
        nearest,
        nearest != nullptr && nearest->listing != Listing::kNone &&
            (!phantom || nearest->listing != Listing::kExcused),
        nearest != nullptr &&
            is_unproved(*nearest, sight_.glances[looks_.index_of(*nearest)].vote, pair.lie)};
    const float owed_s = pause(pair, silence.listed);
    // One seconder does not end a run in the moment for which those that refuted it lose their view.
    const int seconders = pair.unsaved.uncontradicted_s <= kRefutationStandsS ? 1 : 0;
    if (silence.listed && phantom && (silence.unproved || nearest->others.seen <= seconders) &&
        pair.has_run()) {
      go_on_unanswered(pair, *nearest, scales_.heard_s - owed_s);
      return;
    }
    // An object that is gone may be one that only the missing witnesses see.
    if (nearest == nullptr && examination_.contestable && examination_.unheard.could_see(pair.position, 0, 1))
      return;
    const bool left_open = waiting_.is_left_open(pair, nearest);
    if (pair.quiet_s > patience_s(pair, silence.listed)) give_up_run(pair, silence, left_open);
    if (!pair.has_run() && !silence.unproved) rest(pair, silence, left_open);
  }

  // Returns the time that is owed to the run all the same.
  float pause(Pair& pair, bool listed) const {
    pair.quiet_s += scales_.heard_s;
    pair.flooded |= is_flood();
    // A report counts for the gap before it. If it has now stood for longer than that, so has its lie.
    const float stood_s =
        pair.was_just_contradicted() && pair.has_run() && pair.lie != (listed ? Lie::kHidden : Lie::kPhantom)
            ? scales_.heard_s - pair.unsaved.counted_s
            : 0;
    const float owed_s = stood_s > kJitterS ? stood_s : 0;
    pair.provisional_s += owed_s;
    pair.quiet_s -= owed_s;
    // An outage may have taken the last of its evidence, and the tracks that would renew it.
    if (!listed && pair.lie == Lie::kHidden && examination_.recalled &&
        examination_.elapsed_s > kSlowestStepS)
      carry(pair, kLongestBlipS);
    return owed_s;
  }

  // Witnesses have yet to answer a new sighting of a phantom. If it was claimed before, none of them can
  // look.
  void go_on_unanswered(Pair& pair, const Look& sighting, float span_s) {
    pair.relisted = sighting.before == Before::kUnlisted;
    if (pair.relisted) return;
    lengthen(pair, {}, span_s, scales_);
    pair.quiet_s = 0;
    if (pair.strength <= kDrift) end_run(pair);
  }

  void give_up_run(Pair& pair, const Silence& silence, bool left_open) {
    const bool phantom = pair.lie == Lie::kPhantom;
    // A miss that was never seen to end may be a matter of sight.
    if (!silence.listed && !phantom) pair.piece = 0;
    if (silence.listed && phantom && was_first_to_see(pair, *silence.nearest)) annul(pair);
    if (left_open && pair.strength >= 1) {
      shorten(pair);
    } else {
      end_run(pair);
    }
  }

  void rest(Pair& pair, const Silence& silence, bool left_open) const {
    const Look* nearest = silence.nearest;
    const bool phantom = pair.lie == Lie::kPhantom;
    // Trust waits for a report that shows the lie to be over, which one that a fault has cut short may not.
    const bool over =
        nearest != nullptr && claims(*nearest) ? speaks_for_vehicle(nearest, pair.lie) : phantom && !thinned_;
    // While listings are being lost, time shows nothing, and a false place may draw the reference after it.
    if ((!over || pair.lie == Lie::kMoved) && waiting_.is_still_at_issue(pair) &&
        examination_.unheard.loses_reports_near(pair.position))
      return;
    // A noisy sensor's false place comes within its error now and then, so that agreement must last.
    const bool forgotten = pair.quiet_s > kPairMemoryS;
    // Handoffs can keep a vehicle resuming for ever, so that only delays a dispute that is shown to be over.
    if (over ? forgotten || (!examination_.resuming && pair.lie != Lie::kMoved)
             : forgotten && !examination_.resuming && !left_open && examination_.broken_s == 0 &&
                   !waiting_.still_lacks(pair, nearest))
      pair.peak = 0;
    pair.agreed_s += scales_.heard_s * (silence.listed || phantom ? 1 : kUnseenAgreement);
    if (pair.sum() <= 0) pair.kept = pair.agreed_s = 0;
  }

  // Those that miss the object too may be heard after those that list it. Once they level the votes, the time
  // that waited for them is void. If they win, so is the run, unless the vehicle had listed the object
  // itself.
  void hear_deniers(Pair& pair) {
    if (pair.lie != Lie::kHidden || !pair.has_run() || pair.is_flagged()) return;
    const Look* look = gates_.nearest_look(pair, moved_s_);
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
    // The ratio knows little of short runs, so it says only how good a view was.
    const float strength = pair.lie == Lie::kHidden ? pair.strength : scales_.plain_strength(pair);
    const float share =
        ramp(strength, counted[0], counted[1]) *
            (scales_.errs ? pair.length_s / scales_.limit_s(pair.lie, pair.family) : pair.limits()) *
            (person
                 ? kPersonFolding / std::sqrt(std::max(ghosts * scales_.rarity(pair.lie, pair.family), 1.0F))
                 : 1) -
        (usual ? kUnknownFreeShare : 0);
    return pair.is_flagged() || scales_.method == Method::kBroadAlone
               ? 0
               : std::clamp(share - kFreeShare, 0.0F, kMostFolded) * (scales_.slips ? kSlipperyFolding : 1);
  }

  void end_run(Pair& pair) {
    dossier_.slow_sum = std::min(dossier_.slow_sum + folded(pair), 1.0F);
    for (float* sum : {&dossier_.probation_sum, &dossier_.lost_sum}) {
      if (*sum > 0) *sum = std::min(*sum + folded(pair), 1.0F);
    }
    // A run teaches only if it was seen to end, and raised no flag.
    if (strength_of(pair.lie, pair.cues) >= 1 && (pair.sudden || pair.lie != Lie::kHidden) &&
        !pair.is_flagged() && !pair.interrupted)
      long_s_[long_runs_of(pair.lie)] += std::clamp(pair.length_s, kLongRunS[0], kLongRunS[1]) - kLongRunS[0];
    if (const auto habit = habit_of(pair); habit && strength_of(pair.lie, pair.cues) >= kHabitStrength &&
                                           !pair.is_flagged() && !pair.interrupted) {
      long_s_[*habit] += 1;
      long_s_[*habit + 1] += std::clamp(pair.length_s, kLongHabitS[0], kLongHabitS[1]) - kLongHabitS[0];
    }
    pair.undergo(PairEvent::kEnded, [&] {
      pair.cues = {};
      pair.run = {};
      pair.interrupted = pair.flashes = false;
      pair.kept += pair.piece;
      pair.strength = pair.piece = pair.length_s = pair.provisional_s = pair.adrift_m = 0;
    });
  }

  const Examination& examination_;
  const LookList& looks_;
  const Sight& sight_;
  const Scales& scales_;
  Dossier& dossier_;
  std::vector<Pair>& pairs_;
  float moved_s_;
  Gates gates_;
  Waiting waiting_;
  bool thinned_;
  std::array<std::optional<ObjectId>, kMaxPairs>
      tracks_{};  // Of the pairs that this report has a finding for.
  std::array<bool, kMaxPairs> witnessed_{};
  Rates long_s_{};
  float slips_ = 0;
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

std::vector<Charge> update_pairs(const Examination& examination, const Sight& sight, const Findings& findings,
                                 const Scales& scales, Dossier& dossier) {
  for (Pair& pair : dossier.pairs) cast_adrift(examination, pair);
  return Update(examination, sight, scales, dossier).run(findings);
}

}  // namespace harborline::judge
