#pragma once

#include <span>

#include "intake/kept.h"
#include "model/report.h"

namespace harborline::intake {

// An object that the judge has lately found the sender's lists to lack, or to have elsewhere.
struct Lack {
  Vec2 position;
  Vec2 velocity;
  float length_s = 0;  // Of the run.
};

// What a sender's dossier says, before its report is judged.
struct Past {
  Kept& kept;
  std::optional<Vec2> place;
  float lead_s = 0;  // How far its clock was found to be ahead.
  std::span<const Lack> lacks;
};

}  // namespace harborline::intake
