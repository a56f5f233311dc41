// One lie, told on top of an otherwise honest report.
#pragma once

#include <optional>

#include "holdout/script.h"
#include "holdout/sensor.h"

namespace harborline::holdout {

class Liar {
 public:
  // Empty if the script has no fit target in this view.
  static std::optional<Liar> begin(const Script& script, std::span<const Body> bodies, int self,
                                   const Sight& sight, const Perception& seen, Dice& dice);

  // Spoils this tick's report. Once the lie is over, it leaves the report alone and returns false.
  bool tell(std::span<const Body> bodies, const Sight& sight, Sensor& sensor, Perception& seen);

  // Whether a view shows the lie's place clearly.
  bool shown_by(std::span<const Body> bodies, const Sight& sight, float range_m) const;
  // This tick's lie, on the town's plane, with neither the liar nor the witnesses filled in.
  Lie lie(std::span<const Body> bodies) const;
  // A lie about a real object is only on trial while the liar has a clear view of that object.
  bool on_trial() const { return on_trial_; }

 private:
  explicit Liar(const Script& script) : script_(&script) {}

  std::optional<Sighting> sighting_in(const Sight& sight) const;
  bool due() const;
  void alter(Detection& object) const;

  const Script* script_;
  std::optional<int> target_;
  Body phantom_;
  Vec2 shift_;
  float scale_ = 1;
  ObjectClass disguise_{};
  int half_period_frames_ = 1;
  int frame_ = -1;
  bool active_ = false;
  bool on_trial_ = false;
};

}  // namespace harborline::holdout
