#include "judge/flags.h"

#include <algorithm>

namespace harborline::judge {

FlagEvent event_of(VehicleId vehicle, const OpenFlag& flag, FlagEventKind kind) {
  return {.vehicle = vehicle,
          .serial = flag.serial,
          .kind = kind,
          .hold = flag.hold,
          .first_serial = flag.serial,
          .flags = {flag.key()}};
}

const OpenFlag* raise_flag(FlagKind kind, float lied_s, bool hold_all, Dossier& dossier) {
  if (dossier.open_flags.size() >= kMaxFlags) return nullptr;
  const HoldCause hold = dossier.history >= kHeldHistory ? HoldCause::kHistory
                         : hold_all                      ? HoldCause::kSetting
                                                         : HoldCause::kNone;
  dossier.history += 1;
  dossier.lied_s += lied_s;
  for (OpenFlag& flag : dossier.open_flags) flag.agreed_s = 0;
  dossier.flags_raised = dossier.last_serial() + 1;
  return &dossier.open_flags.emplace_back(OpenFlag{dossier.flags_raised, kind, hold});
}

void hold_flags_by_rule(VehicleId vehicle, float gap_s, bool hold_all, Dossier& dossier,
                        std::vector<FlagEvent>& events) {
  for (OpenFlag& flag : dossier.open_flags) {
    if (flag.held_until_cleared()) continue;
    const HoldCause before = flag.hold;
    const auto is_going_on = [&](const Pair& pair) {
      return pair.serial == flag.serial && pair.length_s > 0 && pair.quiet_s <= kLongestPauseS;
    };
    if (dossier.lied_s >= kHeldLieS) {
      flag.hold = HoldCause::kDuration;
    } else if (gap_s > kInterruptionS && std::ranges::any_of(dossier.pairs, is_going_on)) {
      flag.hold = HoldCause::kInterrupted;
    } else {
      flag.hold = hold_all ? HoldCause::kSetting : HoldCause::kNone;
    }
    if (flag.held() && flag.hold != before) events.push_back(event_of(vehicle, flag, FlagEventKind::kHeld));
  }
}

void work_off(VehicleId vehicle, float agreed_s, Dossier& dossier, std::vector<FlagEvent>& events) {
  dossier.history *= 1 - agreed_s / kHistoryS;
  for (OpenFlag& flag : dossier.open_flags) flag.agreed_s += flag.held() ? 0 : agreed_s;
  std::vector<OpenFlag> worked_off;
  for (const OpenFlag& flag : dossier.open_flags) {
    if (flag.held() || flag.agreed_s < kWorkOffS) continue;
    worked_off.push_back(flag);
    events.push_back(event_of(vehicle, flag, FlagEventKind::kWorkedOff));
    // A pair that has raised a flag raises no other.
    for (Pair& pair : dossier.pairs) {
      if (pair.serial == flag.serial) pair.serial = 0;
    }
  }
  if (!worked_off.empty()) dossier.close_flags(worked_off);
  if (dossier.open_flags.empty()) dossier.lied_s = 0;
}

}  // namespace harborline::judge
