#include "evaluate/results.h"

#include <fmt/format.h>

namespace harborline::evaluate {
namespace {

using check::Json;

double cpu_us(const Outcome& outcome) { return 1e6 * outcome.cpu_s / static_cast<double>(outcome.reports); }

// At the rate at which vehicles are first accused, so that drives of any length can be compared.
double accused_in_ten_minutes(const check::Score& score) {
  return 1 - std::exp(-score.false_flags_per_hour() / 6);
}

std::map<std::string, int> count_by(const Outcome& outcome, std::string Accusation::*field) {
  std::map<std::string, int> counts;
  for (const Accusation& accusation : outcome.accusations) ++counts[accusation.*field];
  return counts;
}

std::map<std::string, int> breaches_in(const Outcome& outcome) {
  std::map<std::string, int> counts;
  for (std::size_t kind = 0; kind < check::kBreachKinds.size(); ++kind) {
    if (const auto count = outcome.breaches[static_cast<check::Breach>(kind)].count; count > 0)
      counts.emplace(check::kBreachKinds.at(kind).name, count);
  }
  return counts;
}

Json json_of(const Outcome& outcome) {
  Json detection = check::json_of(outcome.score);
  detection.erase("falsely_flagged");
  check::Catches all_lies;
  for (const auto& [script, catches] : outcome.score.by_script) all_lies.merge(catches);
  return {{"runs", outcome.runs},
          {"reports", outcome.reports},
          {"detection", detection},
          {"accused_in_ten_minutes", accused_in_ten_minutes(outcome.score)},
          {"false_flag_causes", count_by(outcome, &Accusation::cause)},
          {"all_lies", check::json_of(all_lies)},
          {"breaches", breaches_in(outcome)},
          {"accuracy", check::json_of(outcome.accuracy)},
          {"load", check::json_of(outcome.load)},
          {"cpu_us", cpu_us(outcome)}};
}

std::string counts_text(std::string_view label, const std::map<std::string, int>& counts) {
  if (counts.empty()) return "";
  std::vector<std::pair<std::string, int>> sorted(counts.begin(), counts.end());
  std::ranges::stable_sort(sorted, std::greater{}, &std::pair<std::string, int>::second);
  std::string text = fmt::format("  {}:", label);
  for (const auto& [name, count] : sorted) text += fmt::format(" {} {},", count, name);
  text.back() = '\n';
  return text;
}

double percent(const check::Share& share) { return 100 * share.value(); }

std::string drives_text(const Outcome& drives) {
  if (drives.runs == 0) return "";
  const check::Score& score = drives.score;
  return fmt::format("  accused in ten minutes {:.2f}% ({} of {} in {:.0f} h); null trust {:.2f}%\n",
                     100 * accused_in_ten_minutes(score), score.falsely_flagged.hits,
                     score.falsely_flagged.total, score.driving_hours, percent(score.null_trust)) +
         fmt::format("  in 1,000 driving hours: {:.0f} flags, {:.1f} held ({})\n",
                     1000 * static_cast<double>(score.honest_flags) / score.driving_hours,
                     score.held_per_1000_hours(), score.honest_held) +
         counts_text("causes", count_by(drives, &Accusation::cause)) +
         counts_text("makes", count_by(drives, &Accusation::make)) +
         counts_text("sent", count_by(drives, &Accusation::cadence));
}

std::string lies_text(const Outcome& lies, bool apart) {
  if (lies.runs == 0) return "";
  std::string text = fmt::format("  {:<40}{:>6}{:>7}{:>8}{:>8}{:>13}{:>8}{:>6}\n", "lie", "told", "in 3 s",
                                 "in 10 s", "median", "unwitnessed", "before", "held");
  std::map<std::string, check::Catches> rows = lies.score.by_script;
  if (apart) {
    rows.insert(lies.apart.begin(), lies.apart.end());
    for (const auto& [script, catches] : lies.score.by_script) rows["all"].merge(catches);
  }
  for (const auto& [script, catches] : rows) {
    text += fmt::format("  {:<40}{:>6}{:>6.0f}%{:>7.0f}%{:>8.1f}{:>13}{:>8}{:>6}\n", script,
                        catches.times_s.size(), percent(catches.within(check::kCatchWithinS)),
                        percent(catches.within(10)),
                        catches.times_s.empty() ? NAN : check::quantile(catches.times_s, 0.5),
                        catches.never_witnessed, catches.down_weighted_before, catches.held);
  }
  const check::Accuracy& accuracy = lies.accuracy;
  return text + counts_text("honest accused among the liars", count_by(lies, &Accusation::cause)) +
         fmt::format(
             "  error fused {:.2f} m, single {:.2f} m; covered verified {:.1f}%; surplus {:.1f}%; "
             "real refuted {:.2f}%, people {:.3f}%; ids kept {:.2f}%\n",
             accuracy.fused.root_mean_square(), accuracy.single.root_mean_square(),
             percent(accuracy.covered_verified), percent(accuracy.surplus), percent(accuracy.real_refuted),
             percent(accuracy.people_refuted), percent(accuracy.id_kept));
}

std::string cases_text(const Outcome& outcome, std::size_t most_listed, bool apart) {
  std::string text;
  for (std::size_t listed = 0; const std::string& line : outcome.late) {
    if (apart && listed++ < most_listed) text += fmt::format("    late: {}\n", line);
  }
  const std::span accusations(outcome.accusations);
  for (const Accusation& one : accusations.first(std::min(most_listed, accusations.size()))) {
    text += fmt::format("    {} ({}, {}) --run {} --vehicle {} --at {:.1f}", one.cause, one.make, one.cadence,
                        one.seed, one.vehicle, one.at_s);
    text += one.place ? fmt::format(" --place {:.7f} {:.7f}\n", one.place->lat, one.place->lon) : "\n";
  }
  for (std::size_t kind = 0; kind < check::kBreachKinds.size() && most_listed > 0; ++kind) {
    for (const check::Instance& one : outcome.breaches[static_cast<check::Breach>(kind)].instances)
      text += fmt::format("    at {:.3f}: {}\n", unix_seconds(one.time), one.detail);
  }
  return text;
}

}  // namespace

Json json_of(const Result& result) {
  const variants::Contender product;
  return {
      {"cell", result.cell->name},
      {"method", result.contender.name()},
      {"setting", std::round(100.0 * result.contender.setting) / 100},
      {"product", result.contender.name() == product.name() && result.contender.setting == product.setting},
      {"drives", json_of(result.drives)},
      {"lies", json_of(result.lies)}};
}

std::string text_of(const Result& result, std::size_t most_listed, bool apart) {
  Outcome all = result.drives;
  all.merge(result.lies);
  return fmt::format("{} ({}, {:g})\n", result.cell->name, result.contender.name(),
                     result.contender.setting) +
         drives_text(result.drives) + lies_text(result.lies, apart) +
         fmt::format("  CPU {:.1f} us a report; second tier {:.2f}% of pairs\n", cpu_us(all),
                     percent({all.load.second_tier, all.load.pairs})) +
         counts_text("BREACHES", breaches_in(all)) +
         cases_text(all, result.cell->source == Source::kValidation ? 0 : most_listed, apart);
}

}  // namespace harborline::evaluate
