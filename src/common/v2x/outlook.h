// A CPM gives any number of shapes for what its sensors cover, and a report has one sector and some rays.
#pragma once

#include <array>
#include <span>

#include "base/geometry.h"
#include "model/ground.h"
#include "v2x/cpm_object.h"

namespace harborline::v2x {

struct Sector {
  float range_m = 0;
  float fov_deg = 0;
  float heading_deg = 0;
};

inline constexpr int kRays = Ground::kRays;

// What a sender's ground comes to, from its centre.
struct Vista {
  // The sender answers for every miss in its sector, so this is the largest that lies wholly within the
  // ground, but for gaps beside the sender.
  Sector sector;
  bool has_more = false;                            // Ground outside that, or a gap in it beside the sender.
  std::array<float, kRays> farthest_m{};            // That it may list anything.
  std::array<std::uint64_t, kRays> metres{};        // A bit for each that a shape covers wholly.
  std::array<std::uint64_t, kRays> blind_metres{};  // And for each that a blind region touches.
  std::array<std::uint64_t, kRays> gap_metres{};    // And for each of the sector's that no shape covers.

  bool explains(Vec2 offset, float heading_deg) const;
  // With their rays counted from this one.
  std::vector<Ground::Swath> swaths(int first_ray) const;
  // Takes these, counted from its first ray, for all that its shapes cover.
  void cover_only(std::span<const Ground::Swath> swaths);
  // Keeps only what it covers on every ray.
  void forget_bearings();
};

// The ground that a sender perceives, in metres east and north of its reference position.
class Outlook {
 public:
  explicit Outlook(cpm::Dictionary dictionary) : dictionary_(dictionary) {}

  void add(const cpm::Shape& shape) { append(shape, seen_); }
  void add(Vec2 apex, Sector sector);
  void take_away(const cpm::Shape& shape) { append(shape, unseen_); }
  // All that a screen between these two places hides from the origin.
  void take_away_behind(Vec2 one, Vec2 other);
  // A sensor that may list objects, and can't be relied on to. With no shape, it may do so anywhere.
  void add_unsure(const std::optional<cpm::Shape>& shape);
  // It is no part of the sector, and still of the ground.
  void add_crowd(Vec2 centre, float radius_m) { crowds_.push_back(wedge(centre, {radius_m, 360})); }
  bool has_unsure() const { return !unsure_.empty(); }
  bool is_empty() const { return seen_.empty() && unsure_.empty(); }

  // `apex` is the centre of a sender that is `length_m` long. The sector is centred on `heading_deg`, or on
  // whichever heading gives the most.
  Vista vista_from(Vec2 apex, float length_m, std::optional<float> heading_deg) const;
  // How far a shape goes from the point that it is given about.
  static float extent_m(const cpm::Shape& shape);
  // Whether it is the other, turned clockwise by so much, but for a message's rounding.
  bool is_turned(const Outlook& other, float turn_deg) const;

 private:
  // Of a ray.
  struct Stretch {
    float from_m = 0;
    float to_m = 0;
  };

  // An ellipse, cut down to a wedge if `least_cosine` is over -1; or else a polygon.
  struct Patch {
    Vec2 origin;
    Vec2 axis{1, 0};
    float along_m = 0;
    float across_m = 0;
    float least_cosine = -1;
    std::vector<Vec2> corners;

    // Appends where the ray lies within it.
    void cross_with(Vec2 start, Vec2 direction, std::vector<Stretch>& out) const;
    // The centre and the radius of a circle that holds it.
    std::pair<Vec2, float> bounds() const;
  };

  static Patch wedge(Vec2 apex, Sector sector);
  void append(const cpm::Shape& shape, std::vector<Patch>& patches) const;
  static Sector sector_of(const cpm::Sweep& sweep, cpm::Dictionary angles);
  // How far the ground goes along each ray, unbroken and with no crowd. Fills in the vista's rays.
  std::array<float, kRays> reaches_m(Vec2 apex, float length_m, float heading_deg, Vista& vista) const;

  cpm::Dictionary dictionary_;
  std::vector<Patch> seen_;
  std::vector<Patch> unseen_;
  std::vector<Patch> crowds_;
  std::vector<Patch> unsure_;
};

}  // namespace harborline::v2x
