// A radio stack fills in a packet's header from its own fix, and GeoNetworking has no value for a speed or
// a heading that the fix lacks. So each counts only while the sender's places bear it out.
#pragma once

#include <optional>

#include "base/geometry.h"
#include "base/time.h"

namespace harborline::v2x {

// No vehicle backs up so fast. Less knows a slow one's heading sooner, and may turn it round.
inline constexpr float kSurelyForwardsMps = 5;

struct StatedMotion {
  std::optional<float> speed_mps;
  std::optional<float> heading_deg;
};

// A sender's way between two of its places.
struct Stretch {
  StatedMotion first, last;  // By the headers at its ends.
  Vec2 velocity;
  std::optional<float> heading_deg;  // By the message itself.
  bool is_steady = false;            // No single bad fix explains it.
  Duration since_the_last{};
};

class HeaderCheck {
 public:
  void weigh(const Stretch& stretch);
  // Without what is belied, or not yet checked and could be a blank.
  StatedMotion believed(StatedMotion stated) const;

  // Either lasts until the sender moves as its header says.
  bool is_speed_belied() const { return speed_.is_belied; }
  bool is_heading_belied() const { return heading_.is_belied; }

 private:
  struct Verdict {
    bool is_belied = false;
    bool fits_now = false;  // The last stretch alone, which decides until the means have filled.
    float checked = 0;      // In spans of the means.

    bool is_believed() const { return !is_belied && (fits_now || checked >= 1); }
  };

  void weigh_speed(const Stretch& stretch, float stated_mps, float share);
  void weigh_heading(const Stretch& stretch, Vec2 stated, float share);

  // Recent means, since the noise of one place cancels out of the next stretch.
  float speed_error_mps_ = 0;
  Vec2 velocity_;  // Along the stated heading, and across it.
  Verdict speed_;
  Verdict heading_{.fits_now = true};
  bool is_heading_borne_out_ = false;
};

}  // namespace harborline::v2x
