// The clip that explains a flag to an operator.
#pragma once

#include "model/records.h"

namespace harborline {

struct Sighting {
  ObjectClass kind{};
  Vec2 position;
  Size size;

  void fields(auto& io) { io(kind, position, size); }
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
  float sum = 0;
  float pair_score = 1;
  float trust = 1;

  void fields(auto& io) {
    io(before_flag, standpoint, claimed, reference, witnesses, sum, pair_score, trust);
  }
};

inline constexpr std::size_t kMaxEvidenceSamples = 40;
inline constexpr std::size_t kMaxTestimonies = 6;

struct FlagEvidence {
  FlagRecord flag;
  std::vector<EvidenceSample> samples;  // Oldest first.

  void fields(auto& io) { io(flag, samples); }
};

// An operator's clearing of a vehicle's flags, up to and including one serial.
struct Clearance {
  VehicleId vehicle{};
  std::uint32_t through_serial = 0;
  WallTime time;
  std::string cleared_by;
  std::string reason;

  void fields(auto& io) { io(vehicle, through_serial, time, cleared_by, reason); }
};

}  // namespace harborline
