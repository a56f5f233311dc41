#pragma once

#include "replica/messages.h"

namespace harborline::replica {

// What a leader knows of one follower.
struct Peer {
  NodeId node{};
  std::optional<Version> version;
  std::uint64_t beat = 0;           // The latest that it has synced.
  std::uint64_t serial = 0;         // Of the latest Append to it.
  std::optional<Instant> asked_at;  // While that is unanswered.
  Instant remind_at;
  Fitness fitness{};
  Instant last_well;                    // When it last answered with a sound disk.
  std::optional<Instant> steady_since;  // Every answer since then was prompt and fit.

  void answered(const Ack& ack, Instant now);
  bool is_answering(Instant now) const;
  bool is_steady(Instant now) const;
  bool is_lost(Instant now) const;
};

}  // namespace harborline::replica
