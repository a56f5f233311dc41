// The boxes and walls round one sensor, and how much of a box they leave in view.
#pragma once

#include <array>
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
  // Makes room for up to this many boxes, in place of the last.
  void clear(std::size_t room);
  void add(const Box& box) {
    Block& block = blocks_[count_ / kLanes];
    const std::size_t lane = count_++ % kLanes;
    block.x[lane] = box.centre.x;
    block.y[lane] = box.centre.y;
    block.axis_x[lane] = box.axis.x;
    block.axis_y[lane] = box.axis.y;
    block.length[lane] = box.size.length;
    block.width[lane] = box.size.width;
    block.height[lane] = box.size.height;
    block.margin[lane] = box.margin_m;
    block.overhang[lane] = box.overhang_m;
    block.matter[lane] = static_cast<std::int32_t>(box.matter);
  }
  // Works out the bearings of the boxes. Call it after the last add(), and before what follows.
  void project(float sensor_height_m);

  float half_span_turns(std::size_t box) const {
    return static_cast<float>(blocks_[box / kLanes].span[box % kLanes]) / (2 * kBearingsPerTurn);
  }
  // Casts rays across each of these boxes' outlines, at whatever shares its bearings.
  void expose(std::span<const std::uint16_t> boxes, Optics optics, std::vector<Exposure>& out);

  static constexpr float kBearingsPerTurn = 65536;  // So that they wrap.
  static constexpr std::size_t kLanes = 32;

  // Boxes, laid out for vector instructions.
  struct alignas(64) Block {
    template <class T>
    using Lanes = std::array<T, kLanes>;

    Lanes<float> x, y, axis_x, axis_y, length, width, height, margin, overhang;
    Lanes<std::int32_t> matter;
    // As it casts a shadow: widened, and taken for round.
    Lanes<float> half_length, half_width, radius;
    // From its centre to the corner that is farthest to the right, as the sensor sees it.
    Lanes<float> diagonal_x, diagonal_y;
    Lanes<std::uint16_t> first, span;       // Its bearings.
    Lanes<std::uint16_t> nearest, deepest;  // The range of its shadow, and of the longest ray at it.
  };

 private:
  std::span<Block> used() { return std::span(blocks_).first((count_ + kLanes - 1) / kLanes); }

  float sensor_height_m_ = 0;
  std::size_t count_ = 0;
  std::vector<Block> blocks_;
};

}  // namespace harborline::fusion
