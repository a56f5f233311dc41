#pragma once

#include "diagnosis/body.h"
#include "diagnosis/coverage.h"
#include "diagnosis/freezing.h"
#include "diagnosis/motion.h"
#include "diagnosis/placement.h"
#include "diagnosis/ranges.h"
#include "diagnosis/sizes.h"

namespace harborline::diagnosis {

struct Check {
  const char* name;
  Verdict verdict;
};

// The fault that best explains the others. Nothing if there is none.
std::optional<Verdict> likeliest_fault(std::span<const Check> checks);

// Everything learnt of one sender, in bounded memory.
class Examination {
 public:
  Examination(Station station, bool thinned) : sender_{.station = station, .thinned = thinned} {}

  // Returns true about twice a second, when it is worth comparing with its neighbours.
  bool add(Fix fix, WallTime arrives, bool is_arrival_given);
  void compare_with(std::span<const Sender* const> neighbours);
  // Frees its recent reports, and returns true, if none has arrived lately.
  bool forget_if_silent(WallTime now);

  const Sender& sender() const { return sender_; }
  const RangeCheck& ranges() const { return ranges_; }
  // One fault shows in several checks. Only the one that names its cause reports it.
  std::vector<Check> checks(std::optional<float> shared_scale) const;

 private:
  Sender sender_;
  MotionCheck motion_;
  FreezeCheck freezing_;
  AxesCheck axes_;
  ClockCheck clock_;
  BodyCheck body_;
  PlacementCheck placement_;
  RangeCheck ranges_;
  CoverageCheck coverage_;
  SizeCheck sizes_;
};

}  // namespace harborline::diagnosis
