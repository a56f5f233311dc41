// A pair names no track, since those are renumbered. It finds its object again by place and motion.
#pragma once

#include "judge/pair.h"
#include "sight/examination.h"

namespace harborline::judge {

inline bool is_lone(const Look& look) { return look.listing == Listing::kListed && look.others.seen == 0; }

// For one report.
class Gates {
 public:
  explicit Gates(const Examination& examination) : looks_(examination.looks), moved_s_(examination.moved_s) {}

  // How far the place is from the pair's, as a share of its gate, squared.
  float distance(const Pair& pair, Vec2 place, float ago_s) const;
  // A long vehicle's gate takes in the next lane, so a pair keeps to the object that is right in its place.
  bool is_of_another(const Pair& pair, Vec2 found) const;
  // The pair's place is as of `ago_s` before this report.
  const Look* nearest_look(const Pair& pair, float ago_s) const;
  void keep_to(const Look& look, Pair& pair) const;

 private:
  float gate_m(const Pair& pair) const;

  const LookList& looks_;
  float moved_s_;
};

inline float Gates::gate_m(const Pair& pair) const {
  return kPairGateM * kGateShares[pair.lie == Lie::kPhantom ? 1 : raw(pair.family)] +
         std::min(std::abs(moved_s_), 2.0F) * (1 + kSwerveShare * norm(pair.velocity));
}

// A phantom need not move as it claims to.
inline float Gates::distance(const Pair& pair, Vec2 place, float ago_s) const {
  float apart_m2 = norm_squared(pair.position + pair.velocity * (moved_s_ - ago_s) - place);
  if (pair.lie == Lie::kPhantom)
    apart_m2 = std::min(apart_m2, norm_squared(pair.position - pair.velocity * pair.quiet_s - place));
  return apart_m2 / square(gate_m(pair));
}

}  // namespace harborline::judge
