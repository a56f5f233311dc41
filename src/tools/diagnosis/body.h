#pragma once

#include "diagnosis/clock.h"
#include "diagnosis/surroundings.h"

namespace harborline::diagnosis {

// Compares what a vehicle says of itself with how its neighbours see it.
class BodyCheck {
 public:
  // Each place where they may have seen it is a sighting for its clock too.
  void add(const Sender& sender, std::span<const Reference> references, ClockCheck& clock);

  Verdict reference_point() const;
  // The stated position is one end of the vehicle, which a clock would match only by chance.
  bool is_at_a_bumper() const;
  Verdict heading_at_rest() const;
  Verdict station() const;

 private:
  std::optional<float> misplaced_by_m() const;
  float steadiness() const;

  Votes ahead_m_{0.1F};  // Its stated position, from the centre of what they see on its line.
  Votes turns_deg_;      // Twice its stated heading less that of the box they see, which has no front.
  // Of those votes, the ones that are far from zero, and the sum of their directions over the ground.
  float large_errors_ = 0;
  Vec2 error_directions_;
  float looks_misplaced_ = 0;  // The reports that gave those.
  float length_m_ = 0;
  float sigma_m_ = 0;
  float looks_ = 0;   // Reports in which it listed two near neighbours.
  float unseen_ = 0;  // Those in which it stood, and nobody listed anything there.
};

}  // namespace harborline::diagnosis
