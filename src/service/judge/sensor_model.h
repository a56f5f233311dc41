// How honest sensors err, for each make. The built-in model serves every make that `harborline calibrate` has
// not fitted.
#pragma once

#include <memory>
#include <string>

#include "judge/lies.h"
#include "sight/forest.h"
#include "sight/rates.h"

namespace harborline::judge {

struct MakeModel {
  std::string name;     // Empty for the default make.
  std::string version;  // A digest of the rest, or "built-in".
  sight::Forest forest;
  sight::Forest truck_forest;  // The odds of seeing a truck or bus, from a closer look. It may be empty.
  // The odds of a lie at which a run of misses has a strength of 1. Higher asks for better views.
  ByFamily<float> bar_nats{};
  // The length of run that honest sensors almost never reach, and so the shortest that convicts. Longer means
  // fewer false flags and slower catches.
  std::array<ByFamily<float>, kLieCount> limits_s{};
  // For a make that loses trucks in some plain views. In those, the rule for plain view waits for a run this
  // long.
  float plain_truck_limit_s = 0;
  Rates usual{};  // Assumed until a region has counted them.
  Rates least{};  // What a region counts can only raise these, and so only makes the judge more cautious.
  bool has_passed = false;  // `calibrate` has shown promise 5 for it. Only `admit` asks.

  bool operator==(const MakeModel&) const = default;
};

const MakeModel& built_in_model();

// The service always uses two tiers. Benchmarks compare the others with it.
enum class Method : std::uint8_t { kTwoTiers, kScreenAlone, kBroadAlone };

struct SensorModel {
  std::vector<std::pair<MakeId, MakeModel>> makes;
  bool hold_all_flags = false;
  Method method = Method::kTwoTiers;

  // A make with no model of its own has the default make's, or else the built-in one.
  const MakeModel& of(MakeId make) const;
  // In place of any model of the same name.
  void put(MakeModel model);

  bool operator==(const SensorModel&) const = default;
};

}  // namespace harborline::judge
