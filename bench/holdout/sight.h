// What can be seen from a roof, by casting rays at each object's outline.
#pragma once

#include <span>
#include <vector>

#include "holdout/town.h"

namespace harborline::holdout {

enum class SightRule : std::uint8_t {
  kArea,       // The share of the outline's area that shows over what stands in front.
  kMidHeight,  // The share of rays, aimed at half the object's height, that reach it.
};

struct Sighting {
  int body = 0;
  Vec2 offset;
  float range_m = 0;
  float visible = 0;

  bool clear(ObjectClass kind) const { return visible >= kClearlyVisible && range_m <= clear_range_m(kind); }
};

class Sight {
 public:
  // The sensors stand `mount_m` above the roof.
  Sight(const Town& town, SightRule rule, float mount_m = 0) : town_(town), rule_(rule), mount_m_(mount_m) {}

  // Takes the view of one body, `elapsed_s` after the bodies were placed.
  void look(std::span<const Body> bodies, int viewer, float elapsed_s, float range_m, float fov_deg);

  // Everything within the range and field of view, hidden or not, nearest first.
  std::span<const Sighting> sightings() const { return sightings_; }
  // How that view would show a body that isn't there.
  Sighting sighting_of(const Body& imagined) const;

 private:
  // An upright panel that blocks rays, from its anticlockwise end to its clockwise end.
  struct Panel {
    Vec2 left;
    Vec2 right;
    float height_m = 0;
    std::uint64_t sectors = 0;
    float nearest_m = 0;  // No part of it is nearer.
  };

  static Panel panel_between(Vec2 one, Vec2 other, float height_m);
  static Panel outline_of(const Body& body, Vec2 offset);
  bool in_field(Vec2 offset, float range_m) const;
  void add_walls();
  float visible_share(const Panel& outline) const;

  const Town& town_;
  SightRule rule_;
  float mount_m_;
  Vec2 eye_;
  Vec2 facing_;
  float eye_height_m_ = 0;
  float elapsed_s_ = 0;
  float range_m_ = 0;
  float least_cosine_ = -1;
  std::vector<Panel> panels_;
  mutable std::vector<const Panel*> in_the_way_;  // Storage for visible_share.
  std::vector<Sighting> sightings_;
};

}  // namespace harborline::holdout
