// Which regions are served when a lane can't judge every vehicle before its votes lapse.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::host {

// Even turns then leave every vehicle without witnesses, so nobody is judged. The lane admits only as many
// vehicles as it can judge, and the rest wait for their shift. Whole regions take shifts, since a choice
// among neighbours could leave colluders a majority.
class Shifts {
 public:
  using Vehicles = std::map<RegionId, int>;

  bool are_on() const { return room_.has_value(); }
  bool admits(RegionId region) const;
  // A report has waited in vain, though its vehicle has had no turn since then.
  void note_miss(RegionId region, Instant last_turn, Instant arrived);
  // The lane has spent this long on serving reports.
  void note_serving(Duration took) { serving_ += took; }
  bool is_due(Instant now) const { return now >= next_plan_; }
  void plan(const Vehicles& vehicles, Instant now);

 private:
  struct Shift {
    bool rests = false;
    Instant since;
  };

  void fit_room(const Vehicles& vehicles, Instant now);
  void set(RegionId region, bool rests, Instant now);

  std::map<RegionId, Shift> shifts_;
  std::optional<double> room_;  // In vehicles. Nothing while all can be judged.
  Instant room_until_;
  RegionId first_{};  // Of this shift, and of the next.
  RegionId next_{};
  Instant ends_;
  Instant next_plan_;
  Instant running_since_;
  Duration serving_{};
  Instant planned_;
  Duration unserved_{};  // Summed over the misses since the last plan.
  int misses_ = 0;
  int lapses_ = 0;
};

}  // namespace harborline::host
