// A holder has no votes on what its vehicle lists beyond the region's area. The region that owns the place
// has them, and sends back those that deny a sighting.
#pragma once

#include "base/bytes.h"
#include "model/evidence.h"
#include "sight/look.h"
#include "tracker/view.h"

namespace harborline::fusion {

struct Denial {
  Vec2 position;  // As the vehicle listed it.
  Vec2 velocity;
  sight::Ballot others;
  float since_witnessed_s = 0;
  bool may_be_misplaced = false;
  std::vector<Testimony> witnesses;

  void fields(auto& io) {
    io(position, velocity, others.seen, others.sure, others.missed, others.seen_weight, others.missed_weight,
       others.miss_nats, others.surest_nats, since_witnessed_s, may_be_misplaced, witnesses);
  }
};

// Whether a look is at a sighting that witnesses deny, and that could be of nothing that they see.
bool is_denied(const sight::Look& look, std::span<const sight::Look> looks);

// What other regions have said of one vehicle's last reports.
class Denials {
 public:
  // Anything malformed is left out.
  void add(ByteView packed, Instant now);
  // Forgets those that came before the vehicle's report before this one could have been answered.
  void begin(const tracker::View& view, Instant now);
  // The latest that is of a sighting in this place, or null.
  const Denial* find(Vec2 place) const;

 private:
  struct Heard {
    Denial denial;
    Instant at;
    float age_s = 0;
  };

  std::vector<Heard> heard_;
};

}  // namespace harborline::fusion
