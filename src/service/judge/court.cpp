#include "judge/court.h"

#include <absl/container/inlined_vector.h>

#include "ratio/model.h"

namespace harborline::judge {
namespace {

using Watches = absl::InlinedVector<Watch, kMaxPairs>;

Watches watches_of(std::span<const Pair> pairs) {
  Watches watches;
  for (const Pair& pair : pairs) {
    watches.push_back({.position = pair.position,
                       .length_s = pair.length_s,
                       .is_miss = pair.lie == Lie::kHidden,
                       .is_large = pair.family == Family::kLarge,
                       .vanished = pair.sudden,
                       .began_in_view = pair.cues[kFirstShown] > 0});
  }
  return watches;
}

Scales scales_for(const Examination& examination, const MakeModel& model, Method method,
                  const MakeRates& make, const Dossier& dossier) {
  const float longest_s = std::clamp(examination.interval_s, kLongestStepS, kSlowestStepS);
  const float step_s = std::min(examination.elapsed_s, longest_s);
  return {.step_s = step_s,
          .model = model,
          .rates = make.rates,
          .method = method,
          .learnt = make.learnt,
          .flawless = is_flawless(make.learnt, dossier.tallies),
          .heard_s = std::min(step_s, examination.elapsed_s - examination.unheard_s),
          .spotless = is_spotless(make.rates, dossier.tallies),
          .lists_people = lists_people(dossier.tallies),
          .sampled = !examination.contestable && is_due_a_sample(dossier, step_s)};
}

// For a vehicle whose own says only that it doesn't err. What it has counted besides is stored too coarsely
// to be weighed.
Tallies usual_record(const Rates& rates) {
  Tallies tallies;
  std::ranges::transform(rates, tallies.begin(), [](float rate) {
    return Tally{rate * kProvedAfterS, kProvedAfterS};
  });
  return tallies;
}

Viewer viewer_of(const Dossier& dossier, const Scales& scales, std::span<const Watch> watches,
                 bool keeps_views) {
  const MakeModel& common = built_in_model();
  return {.forest = scales.model.forest,
          .truck_forest = scales.model.truck_forest,
          .common_forest = &scales.model == &common ? nullptr : &common.forest,
          .rates = scales.rates,
          .learnt = scales.learnt,
          .precedent = dossier.precedent,
          .watches = watches,
          .spotless = scales.spotless,
          .spotless_as_learnt = is_spotless(scales.learnt, dossier.tallies),
          .exact = is_exact(scales.rates, dossier.tallies),
          .down_weighted = dossier.stamp().say() == 0,
          .sampled = scales.sampled,
          .keeps_views = keeps_views};
}

}  // namespace

bool is_due_a_sample(const Dossier& dossier, float more_s) {
  const bool newcomer = dossier.broad.agreed + dossier.broad.disagreed < kNewcomerReports;
  return !dossier.bearings.lost() &&
         dossier.unsampled_s + more_s >= (newcomer ? kNewcomerSampleS : kSampleEveryS) - 0.01F;
}

Court::Court(const City& city, const SensorModel& model, std::unique_ptr<Observer> observer)
    : model_(model), observer_(std::move(observer)), survey_(city) {
  ratio::built_in_model();  // So that no report waits for it to be read.
}

Verdict Court::try_report(const Examination& examination, const Others& others, Recollection& recollection,
                          Dossier& dossier) {
  const Identity& sender = examination.sender;
  const MakeModel& model = model_.of(sender.make);
  const MakeRates make = lore_.census.rates_for(sender, model, dossier);
  Scales scales = scales_for(examination, model, model_.method, make, dossier);

  const bool blames = observer_ == nullptr || observer_->blames();
  const Watches watches = watches_of(dossier.pairs);
  const Viewer viewer = viewer_of(dossier, scales, watches, !blames);
  const Sight& sight = survey_.run(examination, others, viewer, lore_.visibility, recollection.sight);
  const Findings& findings = finder_.find(examination, survey_, scales, dossier, recollection.unanswered);
  scales.record_holds = sight.record_holds;
  scales.slips = is_apt_to_slip(make.learnt, findings.tallies);
  // A thinned list's short lapse may be a lost listing.
  scales.proved = sight.record_holds && !sender.thinned && is_proved(findings.tallies);
  scales.errs = is_apt_to_err(make.rates, make.is_heard, findings.tallies);
  scales.thinned = sender.thinned;
  scales.own = scales.errs ? findings.tallies : usual_record(make.rates);
  const Evidence evidence{examination, sight, findings,
                          placement_of(examination, others, sight, findings.against, scales, dossier),
                          scales};

  Verdict verdict = judge(evidence, {model_.hold_all_flags, blames}, dossier);

  recollection.unanswered = findings.unanswered;
  lore_.visibility.learn(survey_.horizon().lesson());
  if (verdict.teaching == Teaching::kNothingAtAll) {
    lore_.census.note(sender, {});
  } else if (verdict.teaching != Teaching::kNothingNew) {
    lore_.census.note(sender, dossier.tallies, verdict.teaching == Teaching::kAllButOpenMisses);
  }
  if (observer_ != nullptr) observe(evidence, dossier);
  return verdict;
}

void Court::observe(const Evidence& evidence, const Dossier& dossier) {
  for (const auto& [look, view, close] : evidence.sight.views)
    observer_->sample(evidence.examination, *look, view, close ? &*close : nullptr);
  if (!dossier.bearings.lost()) observer_->judged(evidence.examination, evidence.scales, dossier);
}

void Court::hear(const Court& other) {
  lore_.census.hear(other.lore_.census);
  lore_.visibility.hear(other.lore_.visibility);
}

void Court::end_round() {
  lore_.census.end_round();
  lore_.visibility.end_round();
}

}  // namespace harborline::judge
