// What one witness says of an object. Scenes and the judge both count heads over these.
#pragma once

#include <span>

#include "base/ids.h"
#include "model/object_class.h"

namespace harborline {

struct Account {
  GroupId group{};
  std::uint32_t voter = 0;  // Its index among the voters, in the round in which this was gathered.
  Vec2 offset;              // From the place that the witnesses give together.
  Vec2 standpoint;          // Of its sender.
  float variance = 0;       // Of its own place, on each axis.
  Vec2 velocity;            // As it was given, or else as its sender's places show it.
  Vec2 axis;                // Zero if no heading was given.
  Size size;                // Each side is zero if it was not given.
  ObjectClass kind{};
  bool own_body = false;    // Its class is then a guess from its length.
  bool is_like_it = false;  // In kind or in size, so that its match is no guess.
  bool stacked = false;     // The map has more than one level at its place.
  bool on_trial = false;
  bool outvoted = false;  // Its sender lists several vehicles that as many deny as see.
  bool has_velocity = false;
  bool moves_so = false;  // Its sender's places are in keeping with that velocity, and show no other.
};

// The accounts of every track, as of the last round.
struct AccountTable {
  struct Shelf {
    std::uint32_t first = 0;
    std::uint16_t count = 0;
    std::uint16_t generation = 0;
    bool outvoted = false;
    bool is_new = false;
  };

  // None for a track that has begun since.
  std::span<const Account> of(std::size_t slot, std::uint16_t generation) const {
    if (slot >= shelves.size() || shelves[slot].generation != generation) return {};
    return accounts.subspan(shelves[slot].first, shelves[slot].count);
  }

  std::span<const Shelf> shelves;  // By slot.
  std::span<const Account> accounts;
};

}  // namespace harborline
