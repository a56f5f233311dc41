// Who is for whom, when a vehicle's account of an object differs from the reference.
#pragma once

#include "judge/lies.h"
#include "sight/examination.h"

namespace harborline::judge {

// By how many heads the witnesses that bear out the reference of `look` outnumber the vehicle and all the
// others who give that field. The sighting is that of `listed`. Only a margin above zero is a strict
// majority.
int margin_against(const Examination& examination, Lie lie, const Look& look, const Look& listed);

// The same for the witnesses of an object that the vehicle misses, against it and all that miss the object
// too or put it where the vehicle does.
int margin_against_miss(const LookList& looks, const Look& missed);

// Whether those that miss an object too had any chance of seeing it.
bool has_able_allies(const Ballot& others);

// Whether any witness lists both, which shows that they are two objects.
bool share_a_witness(const LookList& looks, const Look& one, const Look& other);

}  // namespace harborline::judge
