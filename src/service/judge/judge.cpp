#include "judge/judge.h"

#include "judge/factors.h"
#include "judge/flags.h"
#include "judge/pairs.h"
#include "judge/waiting.h"

namespace harborline::judge {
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
  float waited_s = 0;
  for (const Pair& pair : pairs) {
    if (pair.lie == Lie::kPhantom && pair.cues[kEvidence] >= 1) waited_s += pair.provisional_s;
  }
  return waited_s >= kMostUnprovedS && std::ranges::any_of(findings.against, &Finding::unproved);
}

// Trust falls at once. It rises only here, with witnessed agreement, and while no dispute is open.
void update_trust(float agreed_s, Method method, Dossier& dossier) {
  float most = dossier.broad.mean();
  if (dossier.slow_sum >= kPromotion) most = std::min(most, 1 / (1 + dossier.slow_sum));
  most = std::min(most, 1 / (1 + dossier.probation_sum));
  for (const Pair& pair : dossier.pairs) {
    if (method == Method::kTwoTiers && pair.second_tier())
      most = std::min(most, std::max(pair.score(), kDownWeightedBelow));
  }
  if (!dossier.open_flags.empty()) most = std::min(most, kFlaggedTrust);
  const bool disputed = std::ranges::any_of(dossier.pairs, [](const Pair& pair) {
    return pair.is_open() || (pair.was_just_contradicted() && pair.length_s >= kUpheldS);
  });
  const float earned_s = disputed ? 0 : agreed_s;
  if (dossier.owed_s > 0) {
    dossier.owed_s = std::max(dossier.owed_s - earned_s, 0.0F);
    dossier.on_probation |= most >= kDownWeightedBelow;
    most = std::min(most, kFlaggedTrust);
  }
  dossier.trust = std::min(most, dossier.trust + kTrustRisePerS * earned_s);
  dossier.on_probation &= dossier.trust < kDownWeightedBelow;
  dossier.note_suspicion();
}

// What the stages before have learnt of the vehicle, and what its absence has done.
void bring_up_to_date(const Evidence& evidence, Dossier& dossier) {
  const Scales& scales = evidence.scales;
  dossier.make_rates = scales.learnt;
  dossier.precedent = evidence.sight.precedent;
  dossier.tallies = evidence.findings.tallies;
  dossier.unsampled_s = scales.sampled ? 0 : dossier.unsampled_s + scales.step_s;
  for (Pair& pair : dossier.pairs) pair.velocity = pair.velocity_through(evidence.examination.moved_s);
}

Teaching teaching_of(const Dossier& dossier) {
  if (dossier.stamp().down_weighted()) return Teaching::kNothingAtAll;
  return awaits_verdict(dossier) ? Teaching::kAllButOpenMisses : Teaching::kAll;
}

void note_doubt(const Evidence& evidence, std::span<const Pair> pairs, Verdict& verdict) {
  const auto is_in_doubt = [&](const Pair& pair) {
    return pair.is_pending() || is_overdue(pair, evidence.scales);
  };
  if (!verdict.cause &&
      (keeps_listing_the_unproved(evidence.findings, pairs) || std::ranges::any_of(pairs, is_in_doubt)))
    verdict.cause = Cause::kInDoubt;
  if (const auto pair = std::ranges::find_if(pairs, &Pair::is_pending);
      pair != pairs.end() && evidence.examination.absence != Absence::kLasts)
    verdict.pending.emplace(pair->position, pair->length_s + pair->provisional_s);
}

void convict(std::span<const Charge> charges, const Scales& scales, Terms terms, Dossier& dossier,
             Verdict& verdict) {
  for (const Charge& charge : charges) {
    const OpenFlag* flag = raise_flag(flag_kind_of(charge.lie), charge.lied_s, terms.hold_all_flags, dossier);
    Pair& pair = dossier.pairs[charge.pair];
    pair.undergo(PairEvent::kConvicted, [&] { pair.serial = dossier.flags_raised; });
    if (flag != nullptr)
      verdict.convictions.push_back({flag->serial, flag->kind, flag->hold, charge.object, charge.position,
                                     charge.track, factors_of(pair, scales)});
  }
}

}  // namespace

Verdict judge(const Evidence& evidence, Terms terms, Dossier& dossier) {
  const Examination& examination = evidence.examination;
  const Scales& scales = evidence.scales;
  const VehicleId vehicle = examination.sender.vehicle;
  Verdict verdict;
  dossier.amend([&] {
    hold_flags_by_rule(vehicle, examination.elapsed_s, terms.hold_all_flags, dossier, verdict.events);
    bring_up_to_date(evidence, dossier);
    verdict.mending = update_bearings(examination, evidence.placement, scales, dossier);
    if (dossier.bearings.lost() || dossier.bearings.has_leapt) verdict.cause = Cause::kLostPosition;
    if (dossier.bearings.lost()) return carry_pairs(examination, scales, dossier);
    // A vehicle that answers for no miss has no say and earns nothing, though its claims are judged.
    if (evidence.sight.blinded) verdict.cause = verdict.cause.value_or(Cause::kBlinded);
    verdict.reach = evidence.sight.reach;
    verdict.pairs_in_view = evidence.sight.in_view;

    const std::vector<Charge> charges =
        update_pairs(examination, evidence.sight, evidence.findings, scales, dossier);
    if (scales.sampled) verdict.teaching = teaching_of(dossier);
    const float witnessed_s = update_broad(examination, evidence.findings, scales, dossier);
    if (!terms.blames) return;
    note_doubt(evidence, dossier.pairs, verdict);
    const float agreed_s = verdict.cause ? 0 : witnessed_s;
    const bool lying = std::ranges::any_of(dossier.pairs, [](const Pair& pair) {
      return pair.is_flagged() && (pair.has_run() || pair.is_open());
    });
    work_off(vehicle, lying ? 0 : agreed_s, dossier, verdict.events);
    convict(charges, scales, terms, dossier, verdict);
    update_trust(agreed_s, scales.method, dossier);
  });
  return verdict;
}

}  // namespace harborline::judge
