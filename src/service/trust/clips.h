// The last seconds of each second-tier pair, kept to explain a flag if one comes.
#pragma once

#include <deque>

#include "fusion/voters.h"
#include "model/evidence.h"
#include "trust/examiner.h"

namespace harborline::trust {

// What a clip is taken from.
struct Moment {
  const fusion::Voters& voters;
  const fusion::Tracks& tracks;
  const fusion::Voter& suspect;
  const fusion::View& view;
  std::span<const Look> looks;
  Instant now;
};

// One vehicle's clips.
class Clips {
 public:
  // Adds a sample for each second-tier pair and each conviction, and forgets the other clips.
  void record(const Moment& moment, const Dossier& dossier, std::span<const Conviction> convictions);
  // The flag and its clip, for a conviction just recorded. The caller fills in the serial.
  FlagEvidence evidence(const Moment& moment, const Conviction& conviction) const;

 private:
  struct Clip {
    ObjectId track{};
    std::deque<std::pair<Instant, EvidenceSample>> samples;
  };

  std::vector<Clip> clips_;
};

}  // namespace harborline::trust
