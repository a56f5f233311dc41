// The boxes and walls round one sensor, and how much of a box they leave in view.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/geometry.h"

namespace harborline::fusion {

enum class Matter : std::uint8_t { kNone, kPerson, kVehicle, kWall };

// Its centre is from the sensor.
struct Box {
  Vec2 centre;
  Vec2 axis;
  Size size;
  float margin_m = 0;    // For the error in its place. It widens both its shadow and its outline.
  Matter matter{};       // What casts its shadow.
  float overhang_m = 0;  // Where its length is a guess, its shadow reaches this far beyond each end.
};

// Sensors differ on what hides what. The defaults are the cautious answers.
struct Optics {
  bool wide_shadows = true;  // A long object hides more than its box, as if it were round.
  bool people_hide = true;
};

// The share of a box's outline that shows, by three accounts of a lower object in the way.
struct Exposure {
  enum class Test : std::uint8_t { kNone, kWideShadows, kPeopleHide };

  float flat = 0;      // It hides all that is behind it.
  float solid = 0;     // It hides what lies below the line of sight over it.
  float above = 0;     // It hides nothing.
  bool roomy = false;  // Nothing would be in the way, even with wide shadows.
  Test test{};         // The box is in plain view if this one of the optics is false, and else mostly hidden.
};

class Shadows {
 public:
  void clear() { boxes_.clear(); }
  void add(const Box& box) { boxes_.push_back(box); }
  // Works out the bearings of the boxes. Call it after the last add(), and before what follows.
  void project(float sensor_height_m);

  float half_span_turns(std::size_t box) const;
  // Casts rays across each of these boxes' outlines, at whatever shares its bearings.
  void expose(std::span<const std::uint16_t> boxes, Optics optics, std::vector<Exposure>& out);

  // The widened boxes, laid out for vector instructions.
  struct Columns {
    std::vector<float> x, y, axis_x, axis_y, half_length, half_width, radius;
    // Bearings are in 65,536ths of a turn, so that they wrap.
    std::vector<std::uint16_t> first, span, nearest;
  };

 private:
  void expose_batch(std::span<const std::uint16_t> boxes, Optics optics, Exposure* out);

  float sensor_height_m_ = 0;
  std::vector<Box> boxes_;
  Columns columns_;
  std::vector<std::uint8_t> in_the_way_;  // For each box of a batch, a mark for every box.
};

}  // namespace harborline::fusion
