// A summary, as people and programs read it.
#pragma once

#include <nlohmann/json.hpp>

#include "check/score.h"

namespace harborline::check {

using Json = nlohmann::ordered_json;

// An infinite time or latency is null.
Json verdict_json(const Summary& summary);
std::string verdict_text(const Summary& summary);

// Parts of the verdict, for figures that span many runs.
Json json_of(const Share& share);
Json json_of(const Catches& catches);
Json json_of(const Score& score);
Json json_of(const Accuracy& accuracy);
Json json_of(const LoadSummary& load);

}  // namespace harborline::check
