#pragma once

#include "diagnosis/surroundings.h"
#include "diagnosis/verdict.h"
#include "diagnosis/votes.h"

namespace harborline::diagnosis {

// Finds the one distortion that takes a sender's objects to where its neighbours agree that they are. Each
// report votes for the distortions that match the most objects, and only if they match more than none does.
class PlacementCheck {
 public:
  void add(const Sender& sender, std::span<const Reference> references);

  // At most one is a fault.
  struct Verdicts {
    Verdict ranges;
    Verdict shift;    // Of all the objects alike.
    Verdict anchors;  // Which point of an object it gives.
    Verdict lag;      // Of the objects behind its stated time.
    bool fits_as_it_is = false;
  };
  Verdicts verdicts() const;

  // Moving objects are where they should be at its stated times, so its clock is right.
  bool is_timely() const;

 private:
  Votes scales_{0.01F};  // The logarithm of its ranges over the true ones.
  Votes forward_m_{0.1F};
  Votes right_m_{0.1F};
  Votes east_m_{0.1F};
  Votes north_m_{0.1F};
  Votes anchors_{0.05F};  // In half lengths ahead of the centre.
  Votes lags_s_{0.02F};
  float matched_ = 0;      // Reports in which anything matched.
  float undistorted_ = 0;  // Those in which no distortion did better.
  float timely_ = 0;       // Those of the latter with a moving object in its place.
  float sigma_m_ = 0;
};

}  // namespace harborline::diagnosis
