// What each report adds to a run: of a miss, of a sighting that others deny, or of an account unlike theirs.
#pragma once

#include "ratio/run.h"
#include "sight/cues.h"
#include "sight/examination.h"
#include "sight/lies.h"
#include "sight/sight.h"

namespace harborline::ratio {

using sight::Lie;

// One report's disagreement with the witnesses, as the screen has found it.
struct Dispute {
  const sight::Examination& examination;
  const sight::Sight& sight;
  Lie lie{};
  Family family{};
  const sight::Look& look;    // At the object, or at a phantom.
  const sight::Look& listed;  // The same, or the sighting that stands for the object.
  const sight::Cues& cues;
  float pace = 1;         // The share of its time that counts. It may be zero.
  float doubted = 0;      // The strength that it would have besides, if it could be no honest error.
  int margin = 0;         // In votes.
  bool waits = false;     // For witnesses that are not heard.
  float length_s = 0;     // Of the run before it, with the time that waits.
  float span_s = 0;       // That it adds to that,
  float uncounted_s = 0;  // and the rest of the time since the last that added any.
};

void add(const Dispute& dispute, Run& run);

// Of the run's sender. Zero and false until the run has details.
float interval_s(const Run& run);
bool is_thinned(const Run& run);

// In the order of a run's details.
std::span<const sight::FeatureTraits> details_of(Lie lie);

}  // namespace harborline::ratio
