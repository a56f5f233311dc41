#include "replica/peer.h"

#include <utility>

#include "replica/timing.h"

namespace harborline::replica {

void Peer::heard(const Sender& sender, std::uint64_t current_beat) {
  if (std::exchange(life, sender.life) != sender.life) {
    admit_at_beat = current_beat + 1;
    beat = 0;
    steady_since.reset();
  }
  recovery = sender.recovery;
  fitness = sender.fitness;
}

void Peer::answered(std::optional<Version> held, Instant now) {
  if (!asked_at) return;
  if (now - *asked_at >= kStall || fitness != Fitness::kFit || recovery != Recovery::kRecovered) {
    steady_since.reset();
  } else if (!steady_since) {
    steady_since = now;
  }
  if (steady_since && now - *steady_since >= kSettling) {
    unsettled_since.reset();
  } else if (!unsettled_since) {
    unsettled_since = now;
  }
  if (is_late(now)) late_until = now + kLateMemory;
  if (now >= slow_at) slow_until = now + kLateMemory;
  if (fitness != Fitness::kSlowDisk) last_well = now;
  slow_disk_since =
      fitness == Fitness::kSlowDisk ? std::optional(slow_disk_since.value_or(now)) : std::nullopt;
  disk_stays_slow = slow_disk_since && now - *slow_disk_since > kSlowDiskMemory + kStall;
  reached_at = std::max(reached_at, *asked_at);
  if (offered) answered_in = now - *asked_at;
  asked_at.reset();
  answered_serial = serial;
  version = held;
  only_heard = false;
  led_until = Instant::min();
}

std::optional<Instant> Peer::unheard_since() const {
  if (asked_at) return std::max(*asked_at, reached_at);
  return polled_at > reached_at ? std::optional(reached_at) : std::nullopt;
}

bool Peer::is_late(Instant now) const { return asked_at && now >= late_at; }

bool Peer::is_dependable(Instant now) const {
  return recovery == Recovery::kRecovered && fitness == Fitness::kFit && !is_late(now) && now >= late_until;
}

bool Peer::is_quick(Instant now) const {
  return is_dependable(now) && now >= slow_until && !(asked_at && now >= slow_at);
}

bool Peer::is_answering(Instant now) const {
  return version && recovery == Recovery::kRecovered && fitness != Fitness::kFailedDisk &&
         !(asked_at && now - *asked_at >= kStall);
}

bool Peer::is_steady(Instant now) const {
  return is_answering(now) && steady_since && now - *steady_since >= kSteady;
}

bool Peer::stays_unsteady(Instant now) const {
  const bool keeps_up = version && vote() == Vote{node} && !(asked_at && now - *asked_at >= kServed);
  return unsettled_since && now - *unsettled_since >= (keeps_up ? kSettling : kAbsence) &&
         !is_downloading(now);
}

bool Peer::is_downloading(Instant now) const {
  return asked_at && downloading_at >= *asked_at && now - downloading_at < kLongestSliceWait;
}

bool Peer::is_lost(Instant now) const {
  // It can answer nothing while a large copy is on its way.
  const bool may_be_receiving = is_downloading(now) || (asked_at && now - *asked_at < slowest_transfer);
  return is_revoked || fitness == Fitness::kFailedDisk || (now - last_well >= kAbsence && !may_be_receiving);
}

}  // namespace harborline::replica
