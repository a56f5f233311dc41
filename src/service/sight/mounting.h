// No report says where on its vehicle a sensor sits, or how far down it can look. So a vehicle answers only
// for what it would see from its middle and from either end, and not for what is far below its roof.
#pragma once

#include "sight/examination.h"
#include "sight/reach.h"

namespace harborline::sight {

// Any sensor looks down by this slope, which is 13 degrees. Less frees more hiders on high vehicles.
inline constexpr float kSureSlope = 0.23F;

class Mounting {
 public:
  // A place where its sensor may be, from its centre.
  struct End {
    Vec2 place;
    bool is_usual = false;  // And is too far from the centre for the shadows' margins.
  };

  Mounting() = default;
  // It keeps in the precedent how far down the vehicle has shown that it sees.
  Mounting(const Examination& examination, float step_s, Precedent& precedent);

  // From its centre to the foremost place of a sensor.
  Vec2 front() const { return ends_.front().place; }
  const std::array<End, 2>& ends() const { return ends_; }
  // Whether the object may be under the view.
  bool may_overlook(const Figure& object) const { return ground_behind_m(object) < blind_m_; }

 private:
  // Where the line of sight meets the ground, that passes over the far end of the object.
  float ground_behind_m(const Figure& object) const;

  Vec2 sensor_;
  std::array<End, 2> ends_{};
  float blind_m_ = 0;  // The radius of the ground that it may not see.
  float height_m_ = 0;
};

}  // namespace harborline::sight
