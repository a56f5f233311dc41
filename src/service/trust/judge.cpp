#include "trust/judge.h"

#include "trust/flags.h"
#include "trust/pairs.h"
#include "trust/waiting.h"

namespace harborline::trust {
namespace {

// Whether it has dropped many objects from a plain view, each for as long as would convict it of one.
bool hides_in_bulk(std::span<const Pair> pairs) {
  const auto dropped = std::ranges::count_if(pairs, [](const Pair& pair) {
    return pair.lie == Lie::kHidden && pair.sudden && pair.limits() >= 1 && pair.quiet_s == 0 &&
           pair.cues[kEvidence] >= kOtherMissNats && pair.cues[kShownPlainly] >= kPlainShare[1];
  });
  return static_cast<float>(dropped) >= kGrossLooks;
}

// Returns the seconds of witnessed agreement that the report is worth. In doubt, it can only lose.
float update_broad(const Examination& examination, const Findings& findings, const Scales& scales,
                   Dossier& dossier) {
  BroadBeta& broad = dossier.broad;
  float disagreeing = 0;
  for (const Finding& finding : findings.against) {
    if (finding.margin <= 0 || finding.unproved ||
        (examination.contestable && may_be_seconded(examination, finding)))
      continue;
    // Many misses at once in views that could have one thing in the way are a blocked view.
    const float doubt =
        finding.lie == Lie::kHidden ? kBroadMiss * (1 + finding.cues[kShownPastDiscs]) / 2 : 1;
    disagreeing += std::min(finding.strength(), 1.0F) * doubt * scales.rarity(finding.lie, finding.family);
  }
  const float looks = findings.agreeing + disagreeing;
  if (looks <= 0) return 0;
  const float witnessed_s = std::min(looks / kFullReportLooks, 1.0F) * scales.heard_s;
  const float share = disagreeing / looks;
  const bool gross = disagreeing >= kGrossLooks && share >= kGrossShare;
  const float wrong = gross ? 1 : share;
  if (!examination.contestable || 1 - wrong < broad.mean()) broad.add(witnessed_s / kReportS, wrong);
  // Other misses excuse each of them in the second tier, so together they outweigh a good record here.
  if (gross && !examination.contestable && broad.mean() >= kDownWeightedBelow && hides_in_bulk(dossier.pairs))
    broad.add(kBroadMemory, 1);
  return share < kGrossShare && !examination.contestable ? witnessed_s : 0;
}

// A miss in the open teaches only once its run has ended with no flag, or hiders would excuse each other
// until they were caught. A vehicle that is losing many objects at once is heard all the same: its sensor is
// poor.
bool awaits_verdict(const Dossier& dossier) {
  const auto undecided = std::ranges::count_if(dossier.pairs, [](const Pair& pair) {
    return pair.lie == Lie::kHidden && pair.sudden && pair.cues[kEvidence] >= kCoveredNats &&
           pair.cues[kShownPlainly] >= kPlainShare[0];
  });
  return undecided > 0 && undecided <= kMostUndecided;
}

// Phantoms that wait add nothing to the slow sum. So together they take the weight sooner than one would
// convict, or one that hops would cost nothing.
bool keeps_listing_the_unproved(const Findings& findings, std::span<const Pair> pairs) {
  constexpr float kMostUnprovedS = 0.8F;
  float waited_s = 0;
  for (const Pair& pair : pairs) {
    if (pair.lie == Lie::kPhantom && pair.cues[kEvidence] >= 1) waited_s += pair.provisional_s;
  }
  return waited_s >= kMostUnprovedS && std::ranges::any_of(findings.against, &Finding::unproved);
}

// The error in a standing object's velocity must not take its pair away during a long absence.
void limit_creep(float moved_s, std::span<Pair> pairs) {
  if (moved_s <= kLongestCreepS) return;
  for (Pair& pair : pairs) {
    if (norm(pair.velocity) < kCreepMps) pair.velocity = pair.velocity * (kLongestCreepS / moved_s);
  }
}

// Trust falls at once. It rises only here, with witnessed agreement, and while no dispute is open.
void update_trust(float agreed_s, Method method, Dossier& dossier) {
  float most = dossier.broad.mean();
  if (dossier.slow_sum >= kPromotion) most = std::min(most, 1 / (1 + dossier.slow_sum));
  for (const Pair& pair : dossier.pairs) {
    if (method == Method::kTwoTiers && pair.second_tier())
      most = std::min(most, std::max(pair.score(), kDownWeightedBelow));
  }
  if (!dossier.open_flags.empty()) most = std::min(most, kFlaggedTrust);
  const bool disputed = std::ranges::any_of(dossier.pairs, [](const Pair& pair) {
    return pair.is_open() || (pair.uncontradicted_s == 0 && pair.length_s >= kUpheldS);
  });
  dossier.trust = std::min(most, dossier.trust + (disputed ? 0 : kTrustRisePerS * agreed_s));
}

}  // namespace

bool is_due_a_sample(const Dossier& dossier, float more_s) {
  const bool newcomer = dossier.broad.agreed + dossier.broad.disagreed < kNewcomerReports;
  return !dossier.bearings.lost() &&
         dossier.unsampled_s + more_s >= (newcomer ? kNewcomerSampleS : kSampleEveryS) - 0.01F;
}

Judge::Judge(const City& city, const SensorModel& model, std::unique_ptr<Observer> observer)
    : model_(model), observer_(std::move(observer)), finder_(city, observer_.get()) {}

Verdict Judge::judge(const Examination& examination, Dossier& dossier) {
  const Identity& sender = examination.sender;
  const MakeModel& model = model_.of(sender.make);
  const Rates rates = census_.rates_for(sender, model, dossier);
  const float longest_s = std::clamp(examination.interval_s, kLongestStepS, kSlowestStepS);
  const float step_s = std::min(examination.elapsed_s, longest_s);
  Scales scales{step_s,
                model,
                rates,
                model_.method,
                dossier.make_rates,
                is_flawless(dossier.make_rates, dossier.tallies),
                std::min(step_s, examination.elapsed_s - examination.unheard_s),
                is_spotless(rates, dossier.tallies),
                lists_people(dossier.tallies)};
  Verdict verdict;
  dossier.amend([&] {
    hold_flags_by_rule(sender.vehicle, examination.elapsed_s, model_.hold_all_flags, dossier, verdict.events);
    limit_creep(examination.moved_s, dossier.pairs);
    dossier.unsampled_s += scales.step_s;
    const bool sampled = !examination.contestable && is_due_a_sample(dossier);
    if (sampled) dossier.unsampled_s = 0;
    const Findings& findings = finder_.find(examination, model, rates, sampled, dossier);
    scales.record_holds = finder_.survey().record_holds();
    scales.slips = is_apt_to_slip(dossier.make_rates, dossier.tallies);
    // A thinned list's short lapse may be a lost listing.
    scales.proved = scales.record_holds && !sender.thinned && is_proved(dossier.tallies);
    verdict.mending = update_bearings(examination, findings.against, scales, dossier);
    finder_.survey().weigh_votes(examination);  // Last, since that is about its say against others alone.
    verdict.lost = dossier.bearings.lost();
    if (verdict.lost) return carry_pairs(examination, scales, dossier);
    // A vehicle that answers for no miss has no say and earns nothing, though its claims are judged.
    verdict.lost = finder_.survey().blinded() || dossier.bearings.has_leapt;
    verdict.reach = finder_.survey().reach();
    verdict.pairs_in_view = finder_.survey().in_view();

    const bool was_pending = examination.absence == Absence::kLasts;
    const std::vector<Charge> charges = update_pairs(examination, findings, scales, dossier);
    if (sampled && dossier.stamp().down_weighted()) {
      census_.note(sender, {});
    } else if (sampled) {
      census_.note(sender, dossier.tallies, awaits_verdict(dossier));
    }
    const float witnessed_s = update_broad(examination, findings, scales, dossier);
    if (observer_ != nullptr) return observer_->judged(examination, scales, dossier);
    verdict.in_doubt = keeps_listing_the_unproved(findings, dossier.pairs) ||
                       std::ranges::any_of(dossier.pairs, [&](const Pair& pair) {
                         return pair.pending || is_overdue(pair, scales);
                       });
    if (const auto pair = std::ranges::find_if(dossier.pairs, &Pair::pending);
        pair != dossier.pairs.end() && !was_pending)
      verdict.pending.emplace(pair->position, pair->length_s + pair->provisional_s);
    const float agreed_s = verdict.lost || verdict.in_doubt ? 0 : witnessed_s;
    const bool lying = std::ranges::any_of(dossier.pairs, [](const Pair& pair) {
      return pair.serial != 0 && (pair.length_s > 0 || pair.is_open());
    });
    work_off(sender.vehicle, lying ? 0 : agreed_s, dossier, verdict.events);
    for (const Charge& charge : charges) {
      const OpenFlag* flag =
          raise_flag(flag_kind_of(charge.lie), charge.lied_s, model_.hold_all_flags, dossier);
      dossier.pairs[charge.pair].serial = dossier.flags_raised;
      if (flag != nullptr)
        verdict.convictions.push_back(
            {flag->serial, flag->kind, flag->hold, charge.object, charge.position, charge.track});
    }
    update_trust(agreed_s, model_.method, dossier);
  });
  return verdict;
}

}  // namespace harborline::trust
