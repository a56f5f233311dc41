// What each witness, here or in a neighbour, has earned by being heard: its spot, and the credit for which
// its last word stands. The next reports make the votes again, but these take up to a minute. Its
// place is kept too, since a neighbour's witness that falls silent in a takeover is in no dossier here.
#pragma once

#include "base/state.h"
#include "fusion/engine.h"

namespace harborline::region {

class Tenures {
 public:
  // They change slowly, so most rounds add nothing.
  void prepare_commit(fusion::Engine& engine, Instant now, Changes& out);
  // Comes after the tracks and the roll have been restored. The last round is `age` old, which costs no
  // witness its credit.
  static void restore(const State& committed, Duration age, fusion::Engine& engine, Instant now);
  // Takes the vehicle out of the stored ones.
  static void erase(VehicleId vehicle, const State& state, Changes& out);

 private:
  std::optional<Bytes> saved_;
  Instant due_ = Instant::min();
};

}  // namespace harborline::region
