// The boxes and walls round one sensor, and how much of a box they leave in view.
#pragma once

#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "sight/bearing.h"

namespace harborline::sight {

// What casts a shadow. A doubtful object is one that neither the sensor nor two witnesses have. A sweep
// is all that a vehicle with no heading could fill, whichever way it lies. A lone person hides nothing that
// is much taller, unless she stands so near that she covers most of it.
// It is a whole word, since g++ assigns a struct that ends in padding by way of the stack, and then stalls.
enum class Matter : std::int32_t { kNone, kUnconfirmed, kPerson, kVehicle, kWall, kSweep, kLonePerson };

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
  kFlat,       // Any vehicle or wall.
  kFlatWide,   // The same, a little wider.
  kFlatWider,  // And wider still, with its slack.
  kRound,      // The same, taken for a disc as wide as it is long.
  kTall,       // What is nearly as tall as the object.
  kTallWider,  //
  kTallRound,
  kAboveSensor,  // What reaches the sensor's height.
  kLowerThird,   // What blocks the line of sight to that height of the object.
  kMiddle,       //
  kMiddleWider,  //
  kTop,          //
  kTopWider,     //
  kIfTaller,     // What would block the middle if it were a van, taller than it seems.
  kPeople,       // Any vehicle, wall or person.
  kUnconfirmed,  // Any doubtful object.
  kWallsWider,   //
  kRuleCount
};

// Which rules a make's sensors are taken to follow, each from 0 to 1.
struct Optics {
  float lower_hides = 1;      // A lower vehicle hides all that is behind it.
  float blocking_hides = 1;   // It does so if it blocks part of the line of sight.
  bool round_shadows = true;  // A long vehicle hides more than its box.
  bool people_hide = true;
};

struct Exposure {
  std::array<float, kRuleCount> shares{};  // Of its outline that shows, by each rule.
  // The same by the make's optics: with narrow margins, with wide ones, and for the rays near its centre.
  float expected = 0;
  float expected_wider = 0;
  float expected_centre = 0;
  float people_centre = 0;  // By kPeople.
  float span_deg = 0;
  float tallest_m = 0;  // Of the vehicles that hide any of it, with wide margins.
};

// An angular depth buffer: each box is the chord between its outermost corners, over a range of bearings.
class Shadows {
 public:
  // A box as the sensor sees it, in one cache line.
  struct alignas(64) Shadow {
    Vec2 place, right, left;
    float height_m, near_m, far_m;
    int matter;
    int first, span, centre;  // Bearings. The last is counted from the first.
    int wide, wider, round;   // How far it is widened on each side, and its disc's half span.
  };
  // So many shadows by the widest rule, in few enough bits that a search takes 32 at once.
  struct alignas(64) Sectors {
    std::array<std::uint16_t, 64> first, span, near;
  };

  // Starts again, with no boxes.
  void stand(float sensor_height_m);
  // Boxes are numbered from zero as they are added.
  std::size_t add(const Box& box) { return &(add_if(true) = box) - boxes_.data(); }
  const Box& box(std::size_t number) const { return boxes_[number]; }
  // Room for the next, which is added only if it is wanted.
  Box& add_if(bool wanted) {
    if (boxes_.begin() + count_ == boxes_.end()) boxes_.resize(2 * count_ + 1);
    return boxes_[std::exchange(count_, count_ + wanted)];
  }
  void set(std::size_t number, const Box& box) {
    (boxes_[number] = box).centre = box.centre - projected_from_;
    is_stale_ = true;
  }
  void drop_from(std::size_t number) { count_ = number; }
  Matter matter_of(std::size_t box) const { return boxes_[box].matter; }
  // The box, which has been projected, casts no shadow any more.
  void remove_matter(std::size_t box) { shadows_[box].matter = raw(boxes_[box].matter = Matter::kNone); }
  void add_wall(Vec2 from, Vec2 to, float height_m);
  // Its place is counted from where it first stood. After this or `set`, the bearings follow when they are
  // next needed.
  void move_sensor(Vec2 to) { is_stale_ |= std::exchange(sensor_, to) != to; }
  Vec2 sensor() const { return sensor_; }
  // Works out the bearings. Call it after the boxes have been added.
  void project();

  // False if next to nothing of the box shows by any rule. `twin` is another box of the same object.
  bool expose(std::size_t box, const Optics& optics, Exposure& exposure,
              std::optional<std::size_t> twin = {});

 private:
  Vec2 sensor_, projected_from_;
  bool is_stale_ = false;
  float sensor_height_m_ = 0;
  std::size_t count_ = 0;
  std::vector<Box> boxes_;
  std::vector<Shadow> shadows_;
  std::vector<Sectors> sectors_;
  std::vector<const Shadow*> in_the_way_;  // Room for those of one box.
};

}  // namespace harborline::sight
