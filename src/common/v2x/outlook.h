// A CPM gives any number of shapes for what its sensors cover, and a report has room for one sector.
#pragma once

#include <array>

#include "base/geometry.h"
#include "v2x/cpm_object.h"

namespace harborline::v2x {

struct Sector {
  float range_m = 0;
  float fov_deg = 0;
  float heading_deg = 0;
};

// The ground that a sender perceives, in metres east and north of its reference position.
class Outlook {
 public:
  explicit Outlook(cpm::Dictionary dictionary) : dictionary_(dictionary) {}

  void add(const cpm::Shape& shape) { append(shape, seen_); }
  void add(Vec2 apex, Sector sector);
  void take_away(const cpm::Shape& shape) { append(shape, unseen_); }
  bool is_empty() const { return seen_.empty(); }

  // The sender answers for every miss in its sector, so this is the largest that lies wholly within the
  // ground. It is centred on `heading_deg`, or on whichever heading gives the most.
  Sector largest_sector(Vec2 apex, std::optional<float> heading_deg) const;
  // Whether it is the other, turned clockwise by so much, but for a message's rounding.
  bool is_turned(const Outlook& other, float turn_deg) const;

 private:
  static constexpr int kRays = 72;
  static constexpr float kRayDeg = 360.0F / kRays;
  template <typename T>
  using OfRays = std::array<T, kRays>;

  // An ellipse, cut down to a wedge if `least_cosine` is over -1; or else a polygon.
  struct Patch {
    Vec2 origin;
    Vec2 axis{1, 0};
    float along_m = 0;
    float across_m = 0;
    float least_cosine = -1;
    std::vector<Vec2> corners;

    // Gives `colour` to each of the places that it contains.
    void paint(const OfRays<Vec2>& places, float colour, OfRays<float>& colours) const;
  };

  static Patch wedge(Vec2 apex, Sector sector);
  void append(const cpm::Shape& shape, std::vector<Patch>& patches) const;
  float heading_at(cpm::AngleValue angle) const;
  Sector sector_of(const cpm::Sweep& sweep) const;
  // How far the ground goes along each ray, clockwise from `ahead`.
  OfRays<float> reaches_m(Vec2 apex, Vec2 ahead) const;

  cpm::Dictionary dictionary_;
  std::vector<Patch> seen_;
  std::vector<Patch> unseen_;
};

}  // namespace harborline::v2x
