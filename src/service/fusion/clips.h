// The last seconds of each second-tier pair, kept to explain a flag if one comes.
#pragma once

#include <deque>

#include "fusion/denials.h"
#include "judge/judge.h"
#include "model/evidence.h"
#include "tracker/tracker.h"

namespace harborline::fusion {

// A report that has just been judged.
struct Moment {
  const tracker::Tracker& tracker;
  const sight::Examination& examination;
  const judge::Verdict& verdict;
  const judge::Dossier& dossier;
  const Denials& denials;
  Instant now;
};

// One vehicle's clips.
class Clips {
 public:
  // Before a report is judged. A refutation may convict later only while its clip names two witnesses, and a
  // silence takes the clip.
  void lapse_unnamed_refutations(std::span<judge::Pair> pairs);
  // Adds a sample for each second-tier pair, and forgets the other clips. Returns the verdict's flags.
  std::vector<FlagEvidence> record(const Moment& moment);

 private:
  struct Clip {
    Vec2 position;  // Of its pair, at the last report.
    FlagKind kind{};
    std::deque<std::pair<Instant, EvidenceSample>> samples;
  };

  std::vector<Clip>::iterator find(Vec2 position, FlagKind kind);
  FlagEvidence evidence(const Moment& moment, const judge::Conviction& conviction);

  std::vector<Clip> clips_;
};

}  // namespace harborline::fusion
