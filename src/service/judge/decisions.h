// Operators' decisions, as the holder of a dossier takes them. An order may come twice, late, or from someone
// whose view is old, so all that decides its fate is in the dossier, and moves with it.
//
// A clear needs the dossier as its operator saw it: no decision since, and no flag that is new or firmer.
// Holds and confirmations take nothing away, so they go in any order. The dossier keeps digests of its latest
// decisions, by which a repeat is known.
#pragma once

#include "judge/dossier.h"
#include "judge/seen.h"

namespace harborline::judge {

// More lets more operators decide on one vehicle at once without asking again, and enlarges its dossier.
inline constexpr std::size_t kDecisionsRemembered = 16;

Firmness firmness_of(const OpenFlag& flag);
// Of an operator who has just read the dossier, and accepts all that is in it.
Seen seen_in(const Dossier& dossier);
// Whether the dossier has a digest of each decision that followed those that were seen.
bool remembers_since(const Seen& seen, const Dossier& dossier);

struct Ruling {
  bool carried_out = false;  // False with no refusal is a repeat, which has been carried out before.
  std::string refusal;
  std::vector<FlagKey> flags;  // Those that it was carried out on.
};

Ruling carry_out(const FlagEvent& order, const Seen& seen, Dossier& dossier);

}  // namespace harborline::judge
