#include "evaluate/results.h"

namespace harborline::evaluate {
namespace {

using check::Json;

// The mean over runs, and half the width of its 95% interval.
Json mean_of(const std::vector<RunFigures>& runs, double RunFigures::*figure) {
  const auto count = static_cast<double>(runs.size());
  double mean = 0;
  for (const RunFigures& run : runs) mean += run.*figure / count;
  double squares = 0;
  for (const RunFigures& run : runs) squares += std::pow(run.*figure - mean, 2);
  return {{"mean", mean}, {"margin", 1.96 * std::sqrt(squares / (count - 1) / count)}};
}

Json breaches_of(const Outcome& outcome, bool with_instances) {
  Json breaches = Json::object();
  for (std::size_t kind = 0; kind < check::kBreachKinds.size(); ++kind) {
    const check::Breaches::Tally& tally = outcome.breaches[static_cast<check::Breach>(kind)];
    if (tally.count == 0) continue;
    Json& breach = breaches[std::string(check::kBreachKinds.at(kind).name)] = {{"count", tally.count}};
    if (!with_instances) continue;
    for (const check::Instance& instance : tally.instances)
      breach["instances"].push_back({{"t", unix_seconds(instance.time)}, {"detail", instance.detail}});
  }
  return breaches;
}

Json json_of(const variants::Contender& contender, const Outcome& outcome, bool open) {
  Json detection = check::json_of(outcome.score);
  if (!open) detection.erase("falsely_flagged");
  std::map<std::string, int> causes;
  for (const check::FalseFlag& flag : outcome.score.false_flags) ++causes[flag.cause];
  detection["false_flag_causes"] = causes;
  check::Catches all_lies;
  for (const auto& [script, catches] : outcome.score.by_script) all_lies.merge(catches);
  return {{"method", contender.name()},
          {"setting", std::round(100.0 * contender.setting) / 100},
          {"runs", outcome.runs.size()},
          {"reports", outcome.reports},
          {"detection", detection},
          {"all_lies", check::json_of(all_lies)},
          {"breaches", breaches_of(outcome, open)},
          {"accuracy", check::json_of(outcome.accuracy)},
          {"load", check::json_of(outcome.load)},
          {"cpu_us", mean_of(outcome.runs, &RunFigures::cpu_us)},
          {"judging_us", mean_of(outcome.runs, &RunFigures::judging_us)},
          {"dossier_bytes", mean_of(outcome.runs, &RunFigures::dossier_bytes)},
          {"largest_dossier_bytes", outcome.largest_dossier_bytes},
          {"fused_error_m", mean_of(outcome.runs, &RunFigures::fused_error_m)},
          {"single_error_m", mean_of(outcome.runs, &RunFigures::single_error_m)}};
}

}  // namespace

Json results_of(const Study& study, const std::vector<Outcome>& outcomes) {
  Json contenders;
  for (std::size_t index = 0; index < outcomes.size(); ++index)
    contenders.push_back(
        json_of(study.contenders[index], outcomes[index], study.first.source == Source::kSimulator));
  return {{"study", study.name}, {"first_seed", study.first.seed}, {"contenders", contenders}};
}

}  // namespace harborline::evaluate
