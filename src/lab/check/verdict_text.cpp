#include <fmt/format.h>

#include "base/counted.h"
#include "check/verdict.h"

namespace harborline::check {
namespace {

constexpr std::size_t kMaxFalseFlagsListed = 20;

std::string percent(const Share& share) {
  return fmt::format("{:.2f}% ({} of {})", 100 * share.value(), share.hits, share.total);
}

std::string or_never(double value, std::string_view unit) {
  return std::isinf(value) ? "never" : fmt::format("{:.1f} {}", value, unit);
}

std::string row(std::string_view label, std::string_view value) {
  return fmt::format("  {:<34}{}\n", label, value);
}

std::string row_if_counted(std::string_view label, const Share& share) {
  return share.total == 0 ? "" : row(label, percent(share));
}

std::string row_if_any(std::string_view label, std::uint64_t scenes) {
  return scenes == 0 ? "" : row(label, "in " + counted(scenes, "scene"));
}

std::string lies_text(const Score& score) {
  if (score.by_script.empty()) return "";
  const auto line = [](const auto&... cells) {
    return fmt::format("{:<36}{:>14}{:>9}{:>9}{:>15}{:>24}\n", cells...);
  };
  std::string text =
      line("Lies", "caught in 3 s", "median", "slowest", "never flagged", "never witnessed for 3 s");
  const auto count = [](const Share& share) { return fmt::format("{} of {}", share.hits, share.total); };
  for (const auto& [script, catches] : score.by_script) {
    const auto time = [&times_s = catches.times_s](double share) {
      return times_s.empty() ? "-" : or_never(quantile(times_s, share), "s");
    };
    text += line("  " + script, count(catches.within(kCatchWithinS)), time(0.5), time(1),
                 count(catches.never_flagged_share()), count(catches.never_witnessed_share()));
    if (catches.down_weighted_before > 0)
      text += fmt::format("    and {} down-weighted before the lie began\n", catches.down_weighted_before);
  }
  return text;
}

std::string honest_text(const Score& score) {
  if (score.falsely_flagged.total == 0) return "";
  std::string text = "Honest vehicles\n";
  text += row(
      "flagged or down-weighted",
      fmt::format("{}, {:.3f} a driving hour", percent(score.falsely_flagged), score.false_flags_per_hour()));
  for (const FalseFlag& flag :
       std::span(score.false_flags).first(std::min(score.false_flags.size(), kMaxFalseFlagsListed)))
    text += fmt::format("    {}: {} at {:.3f}\n", flag.vehicle, flag.cause, unix_seconds(flag.time));
  text += row("held for an operator", fmt::format("{}, {:.1f} in 1,000 driving hours", score.honest_held,
                                                  score.held_per_1000_hours()));
  text += row("with null trust", fmt::format("{:.2f}% of the time", 100 * score.null_trust.value()));
  for (std::size_t cause = 0; cause < kCauseNames.size(); ++cause) {
    if (const std::uint64_t scenes = score.withheld.by_cause.at(cause); scenes > 0)
      text += row(fmt::format("  {}", kCauseNames.at(cause)), percent({scenes, score.null_trust.total}));
  }
  return text;
}

std::string latency_row(std::string_view label, const Responsiveness& service) {
  if (service.fresh.total == 0) return "";
  const auto at = [&](double share) { return or_never(service.latencies.quantile_ms(share), "ms"); };
  return row(label, fmt::format("p50 {}, p99 {}, p99.9 {}, gap {:.0f} ms", at(0.5), at(0.99), at(0.999),
                                1000 * seconds(service.longest_gap))) +
         row("  fresh", percent(service.fresh)) +
         (service.gap_at_10_hz > Duration{} && service.gap_at_10_hz < service.longest_gap
              ? row("  gap of the senders at 10 Hz",
                    fmt::format("{:.0f} ms", 1000 * seconds(service.gap_at_10_hz)))
              : "");
}

std::string scenes_text(const Summary& summary) {
  const Accuracy& accuracy = summary.accuracy;
  std::string text = "Scenes\n" + row_if_counted("degraded", {summary.degraded_scenes, summary.scenes}) +
                     row_if_counted("truncated", {summary.truncated_scenes, summary.scenes}) +
                     row_if_counted("truncated after the warm-up", summary.truncated_when_warm);
  if (accuracy.fused.count > 0)
    text += row("position error, fused", fmt::format("{:.2f} m", accuracy.fused.root_mean_square()));
  if (accuracy.single.count > 0)
    text += row("position error, one vehicle's", fmt::format("{:.2f} m", accuracy.single.root_mean_square()));
  return text + row_if_counted("reports examined", accuracy.reports_examined) +
         row_if_counted("reported objects shown", accuracy.reported_shown) +
         (accuracy.sightings_in_holes > 0
              ? row("sightings in holes of the log", std::to_string(accuracy.sightings_in_holes))
              : "") +
         row_if_counted("well-covered objects verified", accuracy.covered_verified) +
         row_if_counted("verified, but not there", accuracy.verified_unreal) +
         row_if_counted("verified on one vehicle's word", accuracy.verified_lone) +
         row_if_any("three groups' phantom verified", accuracy.colluders_phantoms_verified) +
         row_if_any("phantom on honest ghosts verified", accuracy.seconded_phantoms_verified) +
         row_if_counted("second copies and ghosts shown", accuracy.surplus) +
         row_if_counted("real objects shown as refuted", accuracy.real_refuted) +
         row_if_counted("real objects on clear ground", accuracy.on_clear_ground) +
         row_if_counted("real people on clear ground", accuracy.people_on_clear_ground) +
         row_if_counted("ids kept from scene to scene", accuracy.id_kept) +
         row_if_counted("pairs in the second tier", {summary.load.second_tier, summary.load.pairs}) +
         row("reports refused", std::to_string(summary.load.refused));
}

std::string breach_text(const BreachKind& kind, const Breaches::Tally& tally, const Summary& summary) {
  std::string text = fmt::format("     {} x {}\n", tally.count, kind.meaning);
  for (const Instance& instance : tally.instances) {
    text += "       ";
    if (instance.time != WallTime{}) text += fmt::format("t {:.3f}: ", unix_seconds(instance.time));
    if (instance.vehicle) text += summary.name_of(*instance.vehicle) + ": ";
    text += instance.detail + "\n";
  }
  return text;
}

// What the inputs were too few to check of a promise, if anything.
std::string_view unchecked(int promise, const Summary& summary, const Score& score) {
  if (promise == 4) return summary.seconds.empty() ? "not checked: the log has no deliveries" : "";
  if (promise == 3 && summary.accuracy.examined_too_little())
    return "not checked: most reports could not be examined";
  if (summary.scenes == 0) return "not checked: the log has no scenes";
  if (promise == 3 && summary.accuracy.reported_shown.total == 0)
    return "kept, as far as shows without the reports";
  if (promise == 5 && score.falsely_flagged.total == 0 && score.by_script.empty())
    return "not checked: it needs the truth";
  if (promise == 5 && score.plain_lies_caught.total == 0 && score.left_out.total() > 0)
    return "kept for honest vehicles, and no liar counts";
  return "";
}

std::string left_out_text(const Score& score) {
  const LeftOut& left_out = score.left_out;
  if (left_out.total() == 0) return "";
  std::string text =
      fmt::format("     it covers {} of {} liars, and leaves out\n", score.plain_lies_caught.total,
                  score.plain_lies_caught.total + left_out.total());
  for (const auto& [count, reason] :
       {std::pair{left_out.never_lied, "that never lied"},
        {left_out.down_weighted_before, "that were down-weighted before they lied"},
        {left_out.never_witnessed, "whose lies were not witnessed for 3 s"},
        {left_out.other_lie, "that neither hid a truck nor invented a pedestrian"},
        {left_out.unsteady, "that lied for under 90% of the witnessed time"}}) {
    if (count > 0) text += fmt::format("       {} {}\n", count, reason);
  }
  return text;
}

std::string promises_text(const Summary& summary, const Score& score, const Breaches& breaches) {
  std::string text = "Promises\n";
  for (int promise = 1; promise <= std::ssize(kPromises); ++promise) {
    const std::string_view doubt = unchecked(promise, summary, score);
    text += fmt::format("  {}. {:<46}{}\n", promise, kPromises.at(promise - 1),
                        breaches.of_promise(promise) > 0 ? "BROKEN"
                        : doubt.empty()                  ? "kept"
                                                         : doubt);
    for (std::size_t index = 0; index < kBreachKinds.size(); ++index) {
      const Breaches::Tally& tally = breaches[static_cast<Breach>(index)];
      if (kBreachKinds.at(index).promise == promise && tally.count > 0)
        text += breach_text(kBreachKinds.at(index), tally, summary);
    }
  }
  return text + left_out_text(score);
}

}  // namespace

std::string verdict_text(const Summary& summary) {
  const Score score = score_of(summary);
  const Breaches breaches = breaches_in(summary);
  const std::string latency =
      latency_row("the city", summary.city) + latency_row("the hot spot", summary.hot);
  return fmt::format("{} vehicles, {} scenes, {} flags\n", summary.vehicles.size(), summary.scenes,
                     summary.flags) +
         lies_text(score) + honest_text(score) + (latency.empty() ? "" : "From report to scene\n" + latency) +
         scenes_text(summary) + promises_text(summary, score, breaches) +
         (breaches.any() ? "Verdict: a promise was broken.\n"
          : summary.accuracy.examined_too_little()
              ? "Verdict: none. Most reports were late, under 30 ms apart, in no scene of this log, or not "
                "on this city's map.\n"
              : "Verdict: passed.\n");
}

}  // namespace harborline::check
