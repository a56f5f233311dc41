// No report says where on its vehicle a sensor sits, or how far down it can look. So a vehicle answers only
// for what it would see both from its middle and from its front, and not for what is far below its roof.
#pragma once

#include "sight/reach.h"
#include "trust/look.h"

namespace harborline::trust {

class Mounting {
 public:
  Mounting() = default;
  // It keeps in the precedent how far down the vehicle has shown that it sees.
  Mounting(const Examination& examination, float step_s, sight::Precedent& precedent);

  // From its centre to the foremost place of a sensor.
  Vec2 front() const { return front_; }
  // Whether the object may be under the view.
  bool may_overlook(const Figure& object) const { return ground_behind_m(object) < blind_m_; }

 private:
  // Where the line of sight meets the ground, that passes over the far end of the object.
  float ground_behind_m(const Figure& object) const;

  Vec2 sensor_;
  Vec2 front_;
  float blind_m_ = 0;  // The radius of the ground that it may not see.
  float height_m_ = 0;
};

}  // namespace harborline::trust
