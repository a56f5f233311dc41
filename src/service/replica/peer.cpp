#include "replica/peer.h"

#include "replica/timing.h"

namespace harborline::replica {

void Peer::answered(const Ack& ack, Instant now) {
  if (!asked_at) return;
  if (now - *asked_at >= kStall || ack.fitness != Fitness::kFit) {
    steady_since.reset();
  } else if (!steady_since) {
    steady_since = now;
  }
  if (ack.fitness != Fitness::kSlowDisk) last_well = now;
  asked_at.reset();
  version = ack.version;
  fitness = ack.fitness;
}

bool Peer::is_answering(Instant now) const {
  return version && fitness != Fitness::kFailedDisk && !(asked_at && now - *asked_at >= kStall);
}

bool Peer::is_steady(Instant now) const {
  return is_answering(now) && steady_since && now - *steady_since >= kSteady;
}

bool Peer::is_lost(Instant now) const {
  return fitness == Fitness::kFailedDisk || now - last_well >= kAbsence;
}

}  // namespace harborline::replica
