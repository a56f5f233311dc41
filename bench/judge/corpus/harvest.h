// Plays a recording through the service's own engine, and keeps each ripe run's features with its label.
#pragma once

#include <nlohmann/json.hpp>

#include "corpus/draw.h"
#include "corpus/story.h"
#include "ratio/model.h"

namespace harborline::corpus {

// A corpus stores these as they are, so all are floats.
struct Row {
  float head = 0;
  float vehicle = 0;  // Its place in the story, like the lie's.
  float time_s = 0;
  float lie = -1;         // That the run is about, if any.
  float witnessed_s = 0;  // Of that lie, so far.
  Vec2 place;
  ratio::Features features;
};
inline constexpr auto kLabelNames =
    std::to_array({"head", "vehicle", "time_s", "lie", "witnessed_s", "x", "y"});
static_assert(sizeof(Row) == sizeof(float) * kLabelNames.size() + sizeof(ratio::Features));

struct Harvest {
  Story story;
  std::vector<Row> rows;
  std::string description;
  nlohmann::json verdicts;  // None where liars are restless, since the checker allows each only one lie.
};

// The judge works as in the service, by the model that is built in, so the story has its verdicts too. A liar
// that has been caught teaches nothing, and its later lies are weighed all the same.
Harvest harvest(const Draw& draw);

}  // namespace harborline::corpus
