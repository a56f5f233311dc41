// What one roof sensor can see, by casting rays at sample points of a target's box.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "city/city.h"
#include "model/truth.h"
#include "raycast/make.h"

namespace harborline::raycast {

inline constexpr std::uint32_t kNothing = 0xFFFFFFFF;
inline constexpr std::uint32_t kBuilding = kNothing - 1;

struct Box {
  std::uint32_t id = kNothing;
  ObjectClass kind{};
  Vec2 centre;
  Vec2 axis;
  Size size;
};

Box box_of(const TrueObject& object);

struct View {
  float share = 0;
  std::uint32_t occluder = kNothing;  // An object's id, or kBuilding.
};

class Sight {
 public:
  Sight(const City& city, const Make& make) : city_(city), make_(make) {}

  // Puts the sensor on the roof of `own`.
  void stand(const Box& own, std::span<const Box> boxes);
  View view_of(const Box& target) const;

 private:
  static constexpr int kSectors = 256;

  // In its own frame: x is along its axis.
  struct Occluder {
    std::uint32_t id;
    Vec2 axis;
    Vec2 low;  // Its corners, from the sensor.
    Vec2 high;
    float height_m;
    float nearest_m;
  };

  static int sector_of(Vec2 direction);
  void add(const Box& box);
  float shadow_height_m(const Occluder& occluder, Vec2 ray, float target_height_m) const;

  const City& city_;
  const Make& make_;
  Vec2 eye_;
  float eye_height_m_ = 0;
  std::vector<Wall> walls_;
  std::vector<Occluder> occluders_;
  std::array<std::vector<std::uint16_t>, kSectors> sectors_;
};

}  // namespace harborline::raycast
