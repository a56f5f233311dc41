// What a pair does while witnesses, or its own vehicle's reports, are not heard.
#pragma once

#include "judge/findings.h"
#include "judge/gates.h"
#include "judge/scales.h"

namespace harborline::judge {

inline bool is_alteration(Lie lie) { return lie != Lie::kHidden && lie != Lie::kPhantom; }

// Whether a look that gave no finding shows that the lie was not told, or that witnesses don't call it one.
bool speaks_for_vehicle(const Look* look, Lie lie);
// Whether a look that gave no finding repeats the disputed claim, and no majority bears that out.
bool is_unproved(const Look& look, const Vote& vote, Lie lie);
// Whether any witness that is not heard could side with the vehicle.
bool may_be_seconded(const Examination& examination, const Finding& finding);
// Takes a run that is under way to have gone on while nobody could judge it.
void carry(Pair& pair, float span_s);

// For one report. `nearest` is its look at the pair's object, if it has one.
class Waiting {
 public:
  Waiting(const Examination& examination, const Scales& scales)
      : examination_(examination), scales_(scales) {}

  // Whether this is the vehicle's first judged report after an outage or a silence.
  bool has_returned() const;
  bool awaits_witnesses(const Pair& pair, const Look* look) const;
  // Whether those that are not heard could overturn the finding.
  bool must_wait(const Pair& pair, const Finding& finding) const;
  // Whether only a fault's absentees could, and no last word or lost report.
  bool waits_only_for_absentees(const Finding& finding) const;
  // Whether something that is not heard may be why the report has nothing against the pair. If so, the pair
  // is kept as far as that allows.
  bool waits(Pair& pair, const Look* nearest) const;
  // For how long a run's phantom may have been gone before this report, if it was seen to be gone on either
  // side of what went unheard. One that is known to flash is taken to have come back meanwhile.
  float pause_s(const Pair& pair, bool was_gone) const;
  // For which a sighting of the pair's object stands.
  float period_s(const Pair& pair) const;
  bool is_still_at_issue(const Pair& pair) const;
  bool still_lacks(const Pair& pair, const Look* nearest) const;
  bool is_left_open(const Pair& pair, const Look* nearest) const;

 private:
  int majority_on(const Finding& finding) const;
  bool is_contestable(const Pair& pair, const Look* nearest) const;
  bool lacks_its_accusers(const Pair& pair, const Look* look) const;
  bool still_stands(const Pair& pair, const Look* nearest) const;
  bool may_go_on_unheard(const Pair& pair) const;
  void bridge_outage(Pair& pair) const;

  const Examination& examination_;
  const Scales& scales_;
};

}  // namespace harborline::judge
