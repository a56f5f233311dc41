#pragma once

#include "judge/bearings.h"
#include "tracker/view.h"

namespace harborline::fusion {

// A lost vehicle's next reports get the shift that mends this one, so that they can be judged.
judge::Alignment next_alignment(const tracker::View& view, const sight::Examination& examination,
                                const sight::Others& others, const judge::Mending& mending, bool sampled);

}  // namespace harborline::fusion
