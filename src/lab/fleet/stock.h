#pragma once

#include <deque>

#include "base/codec.h"
#include "sim/world.h"

namespace harborline::fleet {

// A world's steps, of which some are made before the run starts. Those are used up evenly over the whole run,
// so the cores that it leaves to the clients are spared throughout. The reports go on the wire the same.
class Stock {
 public:
  // Makes the steps of `ahead`, out of the world's `duration`. The world must outlive it.
  Stock(sim::World& world, Duration duration, Duration ahead);

  // As World::advance.
  bool advance(sim::Step& step);
  std::size_t size() const { return steps_.size(); }

 private:
  // The objects are kept as on the wire, in a quarter of the memory.
  struct Packed {
    explicit Packed(sim::Step whole);
    sim::Step unpack() &&;

    sim::Step step;
    Bytes bytes;
    std::vector<std::uint32_t> sizes;  // Zero for a report that the wire can't carry, and that stays whole.
  };

  sim::World& world_;
  std::deque<Packed> steps_;
  double used_per_step_;
  double to_keep_ = 0;
};

}  // namespace harborline::fleet
