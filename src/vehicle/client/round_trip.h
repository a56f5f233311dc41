#pragma once

#include <array>

#include "base/time.h"

namespace harborline::client {

// How long answers have been taking, the wait for a frame included.
class RoundTrip {
 public:
  void add(Duration sample);

  // How long to wait for an answer before asking again.
  Duration patience() const;
  // The second longest of the recent ones, short of those that a stall held up.
  Duration slow() const { return slow_; }
  // Whether an answer took longer than the recent ones give reason to wait. False until there are enough of
  // those.
  bool is_unusual(Duration sample) const { return next_ >= samples_.size() && sample > patience(); }

 private:
  static constexpr Duration kFirstGuess = 30ms;

  std::array<Duration, 16> samples_{kFirstGuess, kFirstGuess};
  std::size_t next_ = 2;
  Duration slow_ = kFirstGuess;
};

}  // namespace harborline::client
