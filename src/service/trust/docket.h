// Keeps a dossier's pairs: ties each to its object from one report to the next, and bounds their number.
#pragma once

#include "trust/examiner.h"

namespace harborline::trust {

// A second-tier pair with no more than this left against it goes back to screening.
inline constexpr float kDemotionNats = 2;
// The slow sum takes what pairs gather beyond promotion, and much of what a dropped pair holds. It convicts
// here.
inline constexpr float kSlowConvictionNats = 26;

// How far an object may stray from its reckoned place in that time.
float drift_m(ObjectClass object, float unseen_s);

class Docket {
 public:
  Docket(const Examination& examination, float step_s, Dossier& dossier)
      : examination_(examination), dossier_(dossier), step_s_(step_s) {}

  // Moves the pair on to this report.
  void follow(Pair& pair) const;
  void bind(Pair& pair, const Look& look) const;
  // A new track at an old place is the old pair, so a liar gains nothing by making tracks churn.
  Pair* pair_at(const Look& look);
  Pair& open_pair();
  // Makes room by dropping the weakest pair of a tier.
  void make_room(bool screened, std::size_t most);
  void drop(Pair& pair);
  // True if the pair is over.
  bool settle(Pair& pair);

 private:
  bool tracked(const Pair& pair) const;
  bool in_hand(const Pair& pair) const;
  void doubt_view(Pair& pair) const;
  void adopt_track(Pair& pair) const;

  const Examination& examination_;
  Dossier& dossier_;
  float step_s_;
};

}  // namespace harborline::trust
