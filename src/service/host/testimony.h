#pragma once

#include "base/time.h"

namespace harborline::host {

// What a request says of the time of day. A vehicle may date its reports by one clock, such as GNSS, and
// stamp its requests by another. Only the first is promised to be right, and only the second is exact.
struct Testimony {
  enum class Weight : std::uint8_t {
    kVote,     // The two agree, so it may move the node's clock.
    kWitness,  // It may bear the node's clock out or put it in doubt.
    kHint,     // It is a guess from the report's date, and proves nothing.
  };

  WallTime sent;
  Weight weight = Weight::kVote;
  bool is_seconded =
      false;  // The report's date is nearer to the stamp than to the node's time, and not far from it.
};

// `arrived` is by the node's corrected clock.
Testimony testimony_of(WallTime sent, WallTime measured, WallTime arrived);

}  // namespace harborline::host
