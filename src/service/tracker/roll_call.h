// What a tracker tells, and asks, of whoever keeps account of the witnesses that are not in its tallies.
#pragma once

#include "tracker/view.h"

namespace harborline::tracker {

struct Voter;

// This one keeps no account, so every vote that there is to be had is taken to be in.
class RollCall {
 public:
  virtual ~RollCall() = default;

  // The track is new, or is listed again after the judge had stopped looking for it.
  virtual void open(Slot /*slot*/, const Voter* /*lister*/, Instant /*now*/) {}
  // The voter's votes are about to lose their weight, with none to replace them.
  virtual void lapse(const Voter& /*voter*/) {}
  // Its votes have been counted with weight.
  virtual void count(const Voter& /*voter*/) {}
  // The round's votes and merges are done, and its tracks are about to be aged.
  virtual void call(Instant /*now*/) {}
  // Whether so many witnesses that a fault keeps away may have a view of the place.
  virtual bool may_be_denied(Vec2 /*place*/, int /*needed*/) const { return false; }
};

}  // namespace harborline::tracker
