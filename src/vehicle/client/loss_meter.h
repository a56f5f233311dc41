#pragma once

#include "wire/cover.h"

namespace harborline::client {

// How one direction of the radio loses datagrams, by the gaps in their counters.
class LossMeter {
 public:
  // A datagram counts as lost once the receipt after the one that first missed it misses it too.
  void read(const wire::Receipt& receipt, bool spares_were_spread);
  // The next receipt is of other counters.
  void change_source() { cursor_.reset(); }
  // What it has measured was not noise.
  void forget();

  // The share that is lost. Until it has seen enough, it takes the rest to be lost at the `presumed` rate.
  float loss(float presumed) const;
  // These begin at zero, and are never forgotten.
  float lasting_loss() const { return lasting_loss_; }
  float recent_loss() const { return recent_loss_; }
  bool is_bursty() const { return is_bursty_; }

 private:
  struct Cursor {
    std::uint16_t judged = 0;
    std::uint16_t highest = 0;  // Of the last receipt.
  };

  void count(bool is_lost, bool spares_were_spread);

  std::optional<Cursor> cursor_;
  float seen_ = 0;
  float lost_ = 0;
  float lasting_loss_ = 0;
  float recent_loss_ = 0;
  int lost_in_a_row_ = 0;
  float bursts_ = 0;  // The share of losses that took the next datagram too.
  bool is_bursty_ = false;
};

}  // namespace harborline::client
