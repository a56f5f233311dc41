// What a sender's neighbours say is around it. Places are from its own position, by true north.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>
#include <span>

#include "diagnosis/sender.h"

namespace harborline::diagnosis {

// More make a firmer reference, at a cost that grows as their square.
inline constexpr std::size_t kMostNeighbours = 8;
// Two honest vehicles place one object within this.
inline constexpr float kSamePlaceM = 1.2F;

// Two of them outvote a faulty one.
inline constexpr std::size_t kSizesKept = 3;

// An object that neighbours list, or a neighbour itself, at the time of the sender's latest report.
struct Reference {
  Detection object;             // As the nearest of them lists it, at the mean of their places.
  std::uint32_t listed_by = 0;  // A bit for each neighbour.
  std::uint32_t body_of = 0;    // The same, for one that says it is here itself.
  absl::InlinedVector<Size, kSizesKept> sizes{};  // As the nearest few of its listers give it.

  int support() const { return std::popcount(listed_by | body_of); }
};

// The neighbours come nearest first.
std::vector<Reference> surroundings_of(const Sender& sender, std::span<const Sender* const> neighbours);

// Where a neighbour says that it is itself, as it would be listed in `now`.
Vec2 place_of(const Sender& neighbour, const Fix& now);

// The objects of an earlier report, or another sender's, as they would be listed in `now`.
void append_as_seen_from(const Fix& now, const Fix& then, std::vector<Detection>& out);

inline bool is_road_vehicle(const Detection& object) {
  return object.kind != ObjectClass::kPedestrian && object.kind != ObjectClass::kCyclist;
}

inline bool is_within(float metres, Vec2 a, Vec2 b) { return norm_squared(a - b) < metres * metres; }

}  // namespace harborline::diagnosis
