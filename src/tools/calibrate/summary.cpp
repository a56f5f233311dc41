#include "calibrate/summary.h"

#include <fmt/format.h>

#include "calibrate/limits.h"
#include "judge/pairs.h"

namespace harborline::calibrate {
namespace {

using judge::Lie;

constexpr float kPromisedS = 3;
constexpr float kSeldomS = 0.4F;  // Longer between reports adds much to the time of a catch.
constexpr float kEncounterS = 15;
constexpr float kNever = std::numeric_limits<float>::infinity();
constexpr float kLongestLieS = 120;

Pace pace_of(const Calibration& calibration, const std::string& make) {
  const auto found = calibration.paces.find(make_id(make));
  return found == calibration.paces.end() ? Pace{} : found->second;
}

float time_to_catch_s(const Calibration& calibration, const std::string& make, Lie lie, Family family) {
  const MakeId id = make_id(make);
  return calibrate::time_to_catch_s(calibration.model.of(id), calibration.open_nats.at(id), lie, family,
                                    pace_of(calibration, make));
}

std::string table_of(const Calibration& calibration, const std::string& make) {
  std::string text =
      fmt::format("At {:.1f} Hz, in the open, before two witnesses, a lie is caught after:\n  {:<14}{:>12}\n",
                  1 / pace_of(calibration, make).interval_s, "", fmt::join(sight::kFamilyNames, ""));
  for (std::size_t lie = 0; lie < judge::kLieCount; ++lie) {
    text += fmt::format("  {:<14}", judge::kLieNames[lie]);
    for (std::size_t family = 0; family < kFamilyCount; ++family) {
      const float time_s =
          time_to_catch_s(calibration, make, static_cast<Lie>(lie), static_cast<Family>(family));
      text += time_s == kNever ? fmt::format("{:>12}", "never") : fmt::format("{:>10.1f} s", time_s);
    }
    text += '\n';
  }
  return text;
}

std::string warning_of(const Calibration& calibration, const std::string& make) {
  std::vector<std::string_view> slow;
  for (const auto& [lie, family, name] : kPromisedLies) {
    if (time_to_catch_s(calibration, make, lie, family) > kPromisedS) slow.push_back(name);
  }
  if (slow.empty()) return {};
  const Pace pace = pace_of(calibration, make);
  const bool is_seldom = pace.interval_s > kSeldomS;
  return fmt::format(
      "warning: {} {} for these to be caught within the promised {} s: {}. `harborline diagnose` may find "
      "the cause.\n",
      label_of(make), is_seldom ? "reports too seldom, or errs too much," : "errs too much", kPromisedS,
      fmt::join(slow, ", "));
}

}  // namespace

std::string label_of(const std::string& make) { return make.empty() ? "the default make" : make; }

// The lie is told to the judge's own pairs, so that the figure can't drift from what they do.
float time_to_catch_s(const judge::MakeModel& model, const sight::ByFamily<float>& open_nats, Lie lie,
                      Family family, Pace pace) {
  if ((lie == Lie::kResized || lie == Lie::kTurned) && is_small(family)) return kNever;
  const judge::Cues cues =
      lie == Lie::kHidden ? judge::open_view(open_nats[raw(family)]) : judge::Cues{judge::kStrongestError};
  const judge::Findings findings{{{.lie = lie, .family = family, .cues = cues, .sudden = true}}};
  const Identity sender;
  const Report report;
  judge::Dossier dossier;
  // Nothing is denied until the witnesses, who are taken to be as slow, have reported again.
  const float undenied_s = lie == Lie::kPhantom ? std::max(pace.interval_s - kReportS, 0.0F) : 0;
  for (int earlier = 0; static_cast<float>(earlier) * pace.interval_s < kLongestLieS; ++earlier) {
    const auto charges =
        judge::update_pairs({.sender = sender, .report = report, .elapsed_s = pace.interval_s}, {}, findings,
                            {pace.step_s, model, model.usual}, dossier);
    // With the round that judges the last report, and the one that commits the flag.
    if (!charges.empty())
      return std::round((undenied_s + static_cast<float>(earlier) * pace.interval_s + 2 * kReportS) * 10) /
             10;
  }
  return kNever;
}

std::string summary_of(const Calibration& calibration, const std::map<MakeId, Findings>& findings) {
  std::string text;
  for (const auto& [name, driven_s] : calibration.driven_s) {
    text += fmt::format("{}: {:.0f} minutes of driving among witnesses. ", label_of(name), driven_s / 60);
    text += driven_s < kLeastDrivenS
                ? fmt::format("A fit needs {:.0f}, so it has no model of its own.\n", kLeastDrivenS / 60)
                : table_of(calibration, name) + warning_of(calibration, name);
    if (const auto found = findings.find(make_id(name)); found != findings.end())
      text += text_of(found->second);
    text += '\n';
  }
  return text;
}

std::vector<std::string> toothless_makes(const Calibration& calibration) {
  std::vector<std::string> names;
  for (const auto& [id, make] : calibration.model.makes) {
    const auto escapes = [&, &name = make.name](const PromisedLie& promised) {
      return time_to_catch_s(calibration, name, promised.lie, promised.family) > kEncounterS;
    };
    if (std::ranges::all_of(kPromisedLies, escapes)) names.push_back(label_of(make.name));
  }
  return names;
}

}  // namespace harborline::calibrate
