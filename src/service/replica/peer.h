#pragma once

#include "base/time.h"
#include "replica/copy.h"
#include "replica/membership.h"

namespace harborline::replica {

enum class Fitness : std::uint8_t { kFit, kSlowDisk, kRetiring, kFailedDisk, kLast = kFailedDisk };

// What every message says of its sender.
struct Sender {
  NodeId node{};
  std::uint64_t life = 0;
  Recovery recovery{};
  Fitness fitness{};

  Vote vote() const { return {node, recovery, fitness != Fitness::kFailedDisk}; }
};

// What a leader knows of one follower.
struct Peer {
  NodeId node{};
  std::optional<Version> version;
  std::uint64_t beat = 0;           // The latest that it has stored.
  std::uint64_t serial = 0;         // Of the latest Append to it.
  std::optional<Instant> asked_at;  // While that is unanswered.
  std::optional<Version> offered;   // By that Append, if it had changes.
  Duration slowest_transfer{};      // How long it may take over a narrow link. Zero once the link has broken.
  Instant downloading_at{-1h};      // When it last said that it is fetching that Append's slices.
  std::uint64_t answered_serial = 0;
  Duration answered_in{};  // Of the latest that had changes.
  Instant polled_at{-1h};
  Instant reached_at{-1h};        // When the latest Append or poll that it has answered was sent.
  Instant confirmed_at{-1h};      // The same for a poll, if it had recovered.
  Instant far_confirmed_at{-1h};  // And for one that said `far`.
  Instant late_at;                // Later where its fellows are slow too.
  Instant slow_at;                // The same, whatever they do.
  Instant slow_until;
  Instant remind_at;
  Instant refresh_at;  // When it is next asked, if it is a standby.
  Instant late_until;
  // Its own `led_until`, as an earlier leader, is no later. Only an answer in this epoch shows that it has
  // stopped: anything else may have been on its way since before it led.
  Instant led_until = Instant::min();
  bool told_standby = false;  // By the latest Append, with no promotion since.
  bool may_be_active = true;  // In its own belief.
  bool only_heard = false;    // It has recovered and has spoken, but may not hear this leader.
  bool is_revoked = false;
  Fitness fitness{};
  Instant last_well;                       // When it last answered with a sound disk.
  std::optional<Instant> slow_disk_since;  // Every answer since then told of a slow disk.
  bool disk_stays_slow = false;            // They did for longer than one stall accounts for.
  std::optional<Instant> steady_since;     // Every answer since then was prompt and fit.
  std::optional<Instant> unsettled_since;  // It has not been steady for kSettling on end since.
  std::optional<std::uint64_t> life;
  Recovery recovery{};
  std::uint64_t admit_at_beat = 0;  // The first that began in its present life.

  void heard(const Sender& sender, std::uint64_t current_beat);
  void answered(std::optional<Version> held, Instant now);
  Vote vote() const { return {node, recovery, fitness != Fitness::kFailedDisk}; }
  bool awaits_admission() const {
    return recovery != Recovery::kRecovered && fitness != Fitness::kFailedDisk;
  }
  // Since when it may not have heard this leader, if an answer is awaited.
  std::optional<Instant> unheard_since() const;
  bool is_late(Instant now) const;
  // A commit can count on it, with no standby in its place.
  bool is_dependable(Instant now) const;
  // It is dependable, and not only beside others that are as slow.
  bool is_quick(Instant now) const;
  bool is_answering(Instant now) const;
  bool is_steady(Instant now) const;
  // It has had its time to become steady, and waiting for that would be waiting for ever.
  bool stays_unsteady(Instant now) const;
  bool is_downloading(Instant now) const;
  bool is_lost(Instant now) const;
};

}  // namespace harborline::replica
