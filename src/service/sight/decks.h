// Which objects are on a vehicle's own level, where the map has bridges, tunnels or a car park's decks.
//
// Reports have no altitude. A vehicle's level comes from the way that it follows, and an object is on a level
// that those who list it can see. Where ways run along one above the other, two vehicles that see each other
// and the same traffic are on one of them. So doubt is left only where a lister may see what this one can't.
#pragma once

#include "sight/others.h"

namespace harborline::sight {

// It holds for one report.
class Decks {
 public:
  Decks() = default;
  Decks(const LevelIndex& map, const Examination& examination, const Others& others = kNoOthers);

  bool are_near() const { return map_ != nullptr; }
  Levels own() const { return own_; }
  // Whether the object is surely on the vehicle's own surface, so that it can be missed or denied.
  bool shares_a_level(const Examination& examination, const Look& look) const {
    return map_ == nullptr || is_on_its_surface(examination, look);
  }
  // Whether it is surely above or below, so that it hides nothing. Decks must be near.
  bool is_elsewhere(const Figure& figure) const;
  // Whether the sighting of `listed` and the reference of `look` may be of two objects, one above the other.
  bool may_be_stacked(const Look& listed, const Look& look) const;

 private:
  Levels surface_at(Vec2 place) const { return map_->underfoot(standpoint_, place); }
  Levels levels_of(const Figure& figure) const;
  bool is_on_its_surface(const Examination& examination, const Look& look) const;
  bool keeps_company(const Examination& examination, const Lister& lister) const;

  const LevelIndex* map_ = nullptr;  // Only where a way off the ground is near.
  const Others* others_ = nullptr;
  Standpoint standpoint_;
  Levels own_ = kGround;
};

// Whether the vehicle, and most of what it lists, are where ways run along one above the other. A report that
// doesn't fit the others' is then no sign of a wrong position.
bool is_among_decks(const LevelIndex& map, const Examination& examination);

}  // namespace harborline::sight
