// One report on the city's plane, as its holder understands it. Neighbours get the part that concerns them.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/lanes.h"
#include "model/cause.h"
#include "model/footprint.h"
#include "model/report.h"
#include "tracker/parameters.h"

namespace harborline::tracker {

using Slot = std::uint16_t;  // A track's place in its table.
inline constexpr Slot kNoSlot = 0xFFFF;

constexpr float in_seconds(Duration span) { return static_cast<float>(span.count()) * 1e-6F; }

// What to add to a vehicle's claims.
struct Alignment {
  Vec2 shift;
  float turn_rad = 0;  // Clockwise, about the vehicle.
  float lead_s = 0;    // How far its clock is ahead.

  // No fit goes so far by itself. The report is then judged, and has no weight.
  bool is_mended() const { return norm_squared(shift) > square(kMostShiftM + 0.1F); }
  // False only for damaged state, since a fit keeps well inside this.
  bool is_possible() const {
    return norm(shift) < 2 * kMostMendedM && std::abs(turn_rad) < 2 * kMostTurnRad &&
           std::abs(lead_s) < 2 * kMostLagS;
  }
  void fields(auto& io) { io(shift, turn_rad, lead_s); }
};

// As size_or_typical().
inline Floats sides_of(Size given, ObjectClass kind) {
  static constexpr auto kTypical = [] {
    std::array<std::array<float, 4>, kObjectClassCount> sides{};
    std::ranges::transform(kTypicalSizes, sides.begin(), [](Size size) {
      return std::array{size.length, size.width, size.height, 0.0F};
    });
    return sides;
  }();
  return lanes_of(given) > 0 ? lanes_of(given) : std::bit_cast<Floats>(kTypical[raw(kind)]);
}

// A box with a length is whole. One without counts as unmeasured, and keeps what it has for the scene.
inline Size box_of(Size given, ObjectClass kind) {
  return given.length > 0 ? size_or_typical(given, kind) : given;
}

// What a vehicle says of one object. Its own position is a claim like any other.
struct Claim {
  Vec2 position;
  Vec2 velocity;
  Size size;             // Its length is zero if that was not given.
  float variance = 0;    // Of the position, on each axis.
  float confidence = 1;  // As given. It doesn't reach neighbours.
  float age_s = 0;       // Above zero, a thinned list gave it this long ago and may leave it out now.
  ObjectId object{};     // Of its track, in the holder's region.
  std::optional<std::uint32_t> senders_id;  // A hint. It doesn't reach neighbours.
  Slot slot = kNoSlot;
  ObjectClass kind{};
  Heading heading = 0;
  std::uint8_t stated_error = 0;  // An index of kStatedSigmasM.
  bool has_velocity = false;
  bool followed = false;  // Its velocity is from two sightings, and is not its sender's word.
  bool has_heading = false;
  bool has_height = true;  // If not, a box with a length has its class's.
  bool own_body = false;
  bool sure = false;       // Its confidence is at least its profile's least.
  bool by_extent = false;  // Its box fits its track's, though their centres are apart.
  bool in_parts = false;   // It is the box round several that the vehicle listed.
  bool stacked = false;    // The map has more than one level at its place.
  bool apart = false;      // The holder knows its track from another on nearly the same spot.

  Family family() const { return family_of(apparent_class(kind, size.length)); }
  Footprint ground() const {
    return {position, has_heading ? kDirections[heading] : Vec2{}, size_or_typical(size, kind)};
  }
  // How far beyond its centre it concerns an area.
  float extent_m() const {
    const Size box = size_or_typical(size, kind);
    return is_extensive(box) ? norm({box.length, box.width}) / 2 : 0;
  }
};

// The vehicle had some view of a track, and listed nothing there.
struct Miss {
  Vec2 position;
  ObjectId object{};
  float nats = 0;  // How surprising that would be of a real object.
  Slot slot = kNoSlot;
  bool covered = false;       // The view was good enough to make it a witness in scenes.
  bool inconclusive = false;  // Its sensors may not detect such a thing, so no scene refutes it on this miss.
};

struct Sender {
  VehicleId vehicle{};
  GroupId group{};
  bool thinned = false;
  bool on_trial = false;
};

struct View {
  Sender sender;
  Instant measured;     // By the report's date.
  Alignment alignment;  // Places have had it added.
  float weight = 1;     // Of its places. It falls if they needed much alignment, so that they drag nobody.
  Vec2 standpoint;
  Heading ahead = 0;                      // The way that an object lies if nobody knows better.
  Duration interval = kShortestInterval;  // Between the sender's reports.
  Duration next_within = interval;        // The same at its likely longest, while that is unsure.
  Duration lists_within = interval;       // In this time it lists all that it sees.
  bool displaced = false;                 // Another vehicle already holds the spot that this one claims.
  bool follows_loss = false;    // Its gateway lost the reports before it. It doesn't reach neighbours.
  bool keeps_voice = false;     // Only a fault has cost it its weight, so it can still keep a question open.
  bool lacks_listings = false;  // Of a thinned list: lost reports may have had anything that it omits.
  Cause withheld{};             // Why it has no stamp, if it has none. It travels beside the packed view.
  std::vector<Claim> claims;
  std::vector<Miss> misses;
  Bytes sight;  // Its judge's word on how far it sees, now and then. It travels beside the packed view.

  // What the claims describe.
  Instant instant() const { return measured - Duration{static_cast<int>(alignment.lead_s * 1e6F)}; }
  // Where an aligned place was said to be, at `measured`.
  struct Unaligner {
    Vec2 standpoint, origin, turn;

    Vec2 operator()(Vec2 place) const { return origin + turned(place - standpoint, turn); }
  };
  Unaligner unaligner() const {
    return {standpoint, standpoint - alignment.shift,
            Vec2{-alignment.turn_rad, 1} * (1 / (1 + square(alignment.turn_rad)))};
  }
  void realign(const Alignment& to);
};

// With a thinned list's standing sightings.
inline constexpr std::size_t kMaxClaims = 1 + kMaxDetections + 128;
inline constexpr std::size_t kMaxMisses = 1024;

// Fills the view from a report, unaligned. `north_deg` is the plane's heading of true north.
void place_report(const Identity& sender, const Report& report, Vec2 position, float north_deg,
                  Instant measured, View& view);

}  // namespace harborline::tracker
