// The range and field of view that a vehicle answers for.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "model/report.h"
#include "sight/bearing.h"

namespace harborline::sight {

// An object that the vehicle listed.
struct Listed {
  Vec2 offset;
  float radius_m = 0;
  bool confirmed = false;  // Another vehicle sees it too.
  bool standing = false;
  bool large = false;
};

struct Reach {
  float range_m = 0;
  float listed_m = 0;  // To its second farthest object, so that one stray sighting decides nothing.
  Bearing ahead = 0;
  float half_fov_deg = 180;
  // Beyond these, which it claims or is enrolled for, it answers only where its own sightings lie round.
  float claimed_m = 0;
  float claimed_half_deg = 180;
  bool symmetric = false;  // Its heading is known, so what it sees on one side it would see on the other.
  bool belied = false;     // No real sensor would make its claim and have its sightings.
  int room = 0;            // For how many more objects its list is known to have room.

  // How far inside the field of view the place lies. Negative outside it.
  float inside_deg(Vec2 offset) const;
  // The angle between its nearest confirmed sightings on each side of the place, of those that are farther
  // off.
  float gap_deg(Vec2 offset, std::span<const Listed> listed) const;
  // Whether it claims to see the place, or that angle is narrow.
  bool is_shown(Vec2 offset, std::span<const Listed> listed) const;
};

// It has lately lacked a known object so far off, and has seen nothing like it beyond.
struct Lapse {
  float from_m = 0;
  float left_s = 0;  // Of reports, for which that is remembered.
};
inline constexpr std::size_t kLapseKinds = 6;  // One for each family, for fog, and for one side alone.
using Lapses = std::array<Lapse, kLapseKinds>;

// For storing. Each is rounded to the nearer and the longer.
std::string packed(const Lapses& lapses);
Lapses lapses_in(std::string_view bytes);

// For each point of the compass, the seconds for which a low sun is still taken to stand there.
using Sun = std::array<std::uint8_t, 16>;

// What a vehicle has lately shown that it can do. They fade as it reports.
struct Precedent {
  float confirmed_m = 0;  // How far it has seen what others see.
  float longest = 0;      // Of its lists. Zero until it has been judged.
  // The range and the half field that it has claimed.
  float claimed_m = 0;
  float claimed_half_deg = 0;
  // How far into its blind circle a high sensor has seen something stand: a truck or bus, and anything
  // lower.
  float inward_large_m = 0;
  float inward_m = 0;
  Lapses lapses{};
  Sun sun{};                   // As its last judge knew it.
  float usual_range_m = 0;     // That it claims in clear air. It outlasts a fog.
  bool omits_senders = false;  // Its lists leave out connected vehicles as a rule.
};

// What the report claims, widened to the enrolled profile and to all that the vehicle goes on seeing. `ahead`
// is its heading, if it knows one.
Reach reach_of(const Report& report, const SensorProfile& profile, std::optional<Vec2> ahead,
               std::span<const Listed> listed, float step_s, Precedent& precedent);

// A sensor on a pole looks outwards, and may see nothing round its foot.
struct BlindCircle {
  float large_m = 0;  // For a truck or a bus.
  float other_m = 0;
};

// The largest that a sensor of this height may have, less what its sightings have shown that it sees.
BlindCircle blind_circle_of(float sensor_height_m, std::span<const Listed> listed, float step_s,
                            Precedent& precedent);

}  // namespace harborline::sight
