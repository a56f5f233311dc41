// The boxes and walls round one sensor, and how much of a box they leave in view.
#pragma once

#include <array>
#include <vector>

#include "sight/bearing.h"

namespace harborline::sight {

// What casts a shadow. A doubtful object is one that neither the sensor nor two witnesses have.
enum class Matter : std::uint8_t { kNone, kDoubtful, kPerson, kVehicle, kWall };

struct Box {
  Vec2 centre;  // From the sensor.
  Vec2 axis;
  Size size;
  float slack_m = 0;  // Where its size or heading is a guess, it may reach this much farther.
  Matter matter{};
};

// Sensors differ on what hides what, so a view is measured by several rules, and a make's model weighs them.
// Each names what hides a ray.
enum Rule : std::uint8_t {
  kFlat,         // Any vehicle or wall.
  kFlatWide,     // The same, a little wider.
  kFlatWider,    // And wider still, with its slack.
  kRound,        // The same, taken for a disc as wide as it is long.
  kTall,         // What is nearly as tall as the object.
  kTallWider,    //
  kAboveSensor,  // What reaches the sensor's height.
  kLowerThird,   // What blocks the line of sight to that height of the object.
  kMiddle,       //
  kMiddleWider,  //
  kTop,          //
  kTopWider,     //
  kIfTaller,     // What would block the middle if it were a van, taller than it seems.
  kPeople,       // Any vehicle, wall or person.
  kDoubtful,     // Any doubtful object.
  kWallsWider,   //
  kRuleCount
};

struct Exposure {
  std::array<float, kRuleCount> shares{};  // Of its outline that shows, by each rule.
  float flat_centre = 0;                   // The same for the rays near its centre, by kFlatWide.
  float tall_centre = 0;                   // And by kTallWider.
  float people_centre = 0;                 // And by kPeople.
  float span_deg = 0;
};

// An angular depth buffer: each box is the chord between its outermost corners, over a range of bearings.
class Shadows {
 public:
  // Starts again, with no boxes.
  void stand(float sensor_height_m);
  // Boxes are numbered from zero as they are added.
  void add(const Box& box);
  void add_wall(Vec2 from, Vec2 to, float height_m);

  // False, and quickly, if next to nothing of the box shows by any rule.
  bool expose(std::size_t box, Exposure& exposure);

 private:
  struct Chord {
    Vec2 right, left;
    float near_m, far_m, height_m;
    Bearing first, span, centre;
    // How far it is widened on each side, and the half span of its disc.
    std::uint16_t wide, wider, round;
    Matter matter;
  };

  void add_chord(Vec2 right, Vec2 left, float near_m, const Box& box);

  float sensor_height_m_ = 0;
  std::vector<Chord> chords_;
  // The widest bearings of each chord's shadow and its nearest range, apart, for a vectorised search.
  std::vector<std::uint16_t> firsts_, spans_, nearest_dm_;
  std::vector<std::uint8_t> overlaps_;
};

}  // namespace harborline::sight
