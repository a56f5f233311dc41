#include "intake/intake.h"

namespace harborline::intake {

Source* Intake::find(VehicleId vehicle) {
  const auto found = sources_.find(vehicle);
  return found == sources_.end() ? nullptr : &found->second;
}

Duration Intake::end_round(Instant now) {
  upsets_.note_round(now);
  Duration slowest{};
  absl::erase_if(sources_, [&](const auto& entry) {
    slowest = std::max(slowest, entry.second.slowest_listing(now));
    return entry.second.is_gone(now);
  });
  return slowest;
}

void Intake::retime(Duration later) {
  for (auto& [vehicle, source] : sources_) source.retime(later);
}

}  // namespace harborline::intake
