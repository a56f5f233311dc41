// What the other vehicles say one by one, where a look's sums are not enough. Each answer is slow to find and
// is seldom needed, so the stages that gather evidence ask for it. The judge never does.
#pragma once

#include <optional>
#include <vector>

#include "city/levels.h"
#include "sight/examination.h"

namespace harborline::sight {

struct Lister {
  Standpoint standpoint;
  bool is_witness = false;     // It has weight, and is independent of the judged vehicle.
  std::vector<Vec2> vehicles;  // Where it sees the others, apart from this object.
};

// The places of all that one vehicle lists.
using Layout = std::vector<Vec2>;

// What an object that is a witness itself says of the judged vehicle.
enum class Regard : std::uint8_t {
  kNone,    // It lists it, or is no independent witness.
  kOmits,   // It doesn't list it, and may not be looking that way.
  kMisses,  // It misses it in a view that it claims to have.
};

// Each answer is for the vehicle whose report is being examined. As it stands, there are no others.
class Others {
 public:
  virtual ~Others() = default;

  virtual std::vector<Lister> listers_of(const Look& /*look*/) const { return {}; }
  // What each other group nearby lists, with weight or without.
  virtual std::vector<Layout> layouts() const { return {}; }
  virtual Regard regard_of(const Look& /*look*/) const { return Regard::kNone; }
  // If the object is another sender: the error of place that it owns to, or zero if a list shows where it is.
  virtual std::optional<float> owned_sigma_m(const Look& /*look*/) const { return {}; }
  // Of an object that has a regard.
  virtual VehicleId occupant_of(const Look& /*look*/) const { return {}; }
};

inline const Others kNoOthers;

}  // namespace harborline::sight
