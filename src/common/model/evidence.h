// The clip that explains a flag to an operator.
#pragma once

#include "model/records.h"

namespace harborline {

struct Sighting {
  ObjectClass kind{};
  Vec2 position;
  Size size;
  std::optional<float> heading_deg;  // On the city's plane, like every heading here.
  std::optional<Vec2> velocity;

  void fields(auto& io) { io(kind, position, size, heading_deg, velocity); }
};

struct Testimony {
  VehicleId vehicle{};
  Vec2 standpoint;
  bool saw = false;  // False: it covered the place and reported nothing there.

  void fields(auto& io) { io(vehicle, standpoint, saw); }
};

struct EvidenceSample {
  Duration before_flag{};
  Vec2 standpoint;                    // Where the suspect was.
  std::optional<Sighting> claimed;    // What it reported at the place.
  std::optional<Sighting> reference;  // What its witnesses saw there.
  std::vector<Testimony> witnesses;
  float sum = 0;         // The screen's cumulative sum, in nats.
  float pair_score = 1;  // The mean of the pair's Beta.
  float trust = 1;
  float heading_deg = 0;  // The suspect's sensors, as it was judged. A range of zero means not known.
  float range_m = 0;
  float fov_deg = 0;
  std::vector<Sighting> occluders;  // The boxes on or near its line of sight to the place.

  void fields(auto& io) {
    io(before_flag, standpoint, claimed, reference, witnesses, sum, pair_score, trust, heading_deg, range_m,
       fov_deg, occluders);
  }
};

inline constexpr std::size_t kMaxEvidenceSamples = 40;
inline constexpr std::size_t kMaxTestimonies = 6;
inline constexpr std::size_t kMaxOccluders = 6;

// One of the things that weighed most towards a flag.
struct Factor {
  std::string name;
  float value = 0;
  float nats = 0;  // That it added to the log odds of a lie. Zero if no trees weighed it.

  void fields(auto& io) { io(name, value, nats); }
};

struct FlagEvidence {
  FlagRecord flag;
  std::vector<EvidenceSample> samples;  // Oldest first.
  std::vector<Factor> factors;          // Weightiest first.

  void fields(auto& io) { io(flag, samples, factors); }
};

}  // namespace harborline
