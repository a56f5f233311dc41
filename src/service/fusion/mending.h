#pragma once

#include "tracker/view.h"
#include "trust/bearings.h"

namespace harborline::fusion {

// A lost vehicle's next reports get the shift that mends this one, so that they can be judged.
trust::Alignment next_alignment(const tracker::View& view, const trust::Examination& examination,
                                const trust::Mending& mending, bool sampled);

}  // namespace harborline::fusion
