#pragma once

#include "witnesses/last_words.h"

namespace harborline::witnesses {

// The witnesses that have stopped being heard. They may have parked, so scenes wait for them only briefly.
// But no time ends the wait for one that may have lost its radio: a flag that it could overturn waits until
// it is heard again, or two later witnesses have come to its place.
class Silences {
 public:
  // It must outlive them.
  explicit Silences(Roll& roll) : roll_(roll) {}

  void begin_round();
  void call(VehicleId vehicle, const Witness& witness, Instant now);
  void end_round(Instant now);

  bool empty() const { return silent_.empty(); }
  // How many that are near a track have been silent since before it began.
  int silent_on(const tracker::Track& track, Vec2 place) const;
  // How many are awaited within sight of the place, whose word on a track of that age is not known.
  int silenced_near(Vec2 place, float ago_s) const;
  // Of those that only an earlier leader has heard.
  bool has_lost_words_near(Vec2 place, float within_m) const;
  // For the next leader, which can't tell them from the dossiers.
  std::vector<Member> to_hand_on(const LastWords& words, Instant now) const;

 private:
  struct Silent {
    VehicleId vehicle;
    Duration since;  // It has said nothing that is known of a track that is younger.
    Vec2 place;
    float reach_m;  // It is still in range of what is so near that place, wherever it has gone.
  };

  void await_those_that_stopped_together(Instant now);

  Roll& roll_;
  std::vector<Silent> silent_;
  std::vector<VehicleId> awaited_;
};

}  // namespace harborline::witnesses
