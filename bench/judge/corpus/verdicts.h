// What the checker makes of the judge in one recording, and how long honest vehicles' slips lasted.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "check/checker.h"

namespace harborline::corpus {

class Verdicts {
 public:
  explicit Verdicts(const City& city) : checker_(city) {}

  // A slip ends with the first step that lacks it.
  void add(TruthFrame truth, const std::vector<Lie>& slips);
  void add(std::vector<Record> records);

  nlohmann::json finish();

 private:
  using Slip = std::tuple<VehicleId, LieKind, std::optional<std::uint32_t>>;

  check::Checker checker_;
  std::optional<WallTime> start_;
  std::map<Slip, int> going_on_;  // In witnessed steps, like the next.
  std::map<std::pair<VehicleId, LieKind>, int> longest_;
};

}  // namespace harborline::corpus
