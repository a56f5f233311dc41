#include "calibrate/summary.h"

#include <fmt/format.h>

namespace harborline::calibrate {
namespace {

using trust::Lie;

constexpr float kEncounterS = 15;

std::string label_of(const std::string& make) { return make.empty() ? "the default make" : make; }

}  // namespace

std::string summary_of(const Calibration& calibration) {
  std::string text;
  for (const auto& [name, driven_s] : calibration.driven_s) {
    text += fmt::format("{}: {:.0f} minutes of driving. ", label_of(name), driven_s / 60);
    if (driven_s < kLeastDrivenS) {
      text += fmt::format("A fit needs {:.0f}, so it has no model of its own.\n\n", kLeastDrivenS / 60);
      continue;
    }
    const trust::MakeModel& model = calibration.model.of(make_id(name));
    text += fmt::format("In a clear view, before two witnesses, a lie is caught after:\n  {:<14}{:>12}\n", "",
                        fmt::join(trust::kFamilyNames, ""));
    for (std::size_t lie = 0; lie < trust::kLieCount; ++lie) {
      text += fmt::format("  {:<14}", trust::kLieNames[lie]);
      for (std::size_t family = 0; family < kFamilyCount; ++family) {
        const bool boxed = lie == raw(Lie::kResized) || lie == raw(Lie::kTurned);
        const bool judged = !boxed || !is_small(static_cast<Family>(family));
        text +=
            judged ? fmt::format("{:>10.1f} s", model.limits_s[lie][family]) : fmt::format("{:>12}", "never");
      }
      text += '\n';
    }
    text += '\n';
  }
  return text;
}

std::vector<std::string> toothless_makes(const trust::SensorModel& model) {
  std::vector<std::string> names;
  for (const auto& [id, make] : model.makes) {
    const auto limit_s = [&limits_s = make.limits_s](Lie lie, Family family) {
      return limits_s[raw(lie)][raw(family)];
    };
    if (std::min({limit_s(Lie::kHidden, Family::kLarge), limit_s(Lie::kPhantom, Family::kPedestrian),
                  limit_s(Lie::kMoved, Family::kCar)}) > kEncounterS)
      names.push_back(label_of(make.name));
  }
  return names;
}

}  // namespace harborline::calibrate
