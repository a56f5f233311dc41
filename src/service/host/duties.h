#pragma once

#include <map>

#include "base/time.h"
#include "wire/duty.h"

namespace harborline::host {

// Which listener passes a segment's scenes on. Two gateways that send to one roadside unit have nothing but
// the leader in common.
class Duties {
 public:
  // It takes or keeps the turn, unless another has it.
  bool must_stand_by(VehicleId listener, SegmentId segment, Instant now) {
    std::erase_if(turns_, [=](const auto& turn) { return now - turn.second.served > kSilence; });
    Turn& turn = turns_.try_emplace({segment, wire::duty_of(listener)}, Turn{listener}).first->second;
    if (turn.listener == listener) turn.served = now;
    return turn.listener != listener;
  }

 private:
  // Shorter ends a gap sooner, and passes the turn on for one lost request.
  static constexpr Duration kSilence = 200ms;

  struct Turn {
    VehicleId listener{};
    Instant served;
  };

  std::map<std::pair<SegmentId, std::uint64_t>, Turn> turns_;
};

}  // namespace harborline::host
