#include "sim/random_vehicle.h"

namespace harborline::sim {

Body random_vehicle(float truck_share, Random& random) {
  Body body{.kind = ObjectClass::kCar};
  float stretch = random.uniform(0.85F, 1.15F);
  if (random.chance(truck_share)) {
    body.kind = random.chance(0.2F) ? ObjectClass::kBus : ObjectClass::kTruck;
    if (body.kind == ObjectClass::kTruck) stretch = random.chance(0.06F) ? 1.8F : random.uniform(0.65F, 1.2F);
  } else if (random.chance(0.03F)) {
    body.kind = ObjectClass::kMotorcycle;
  }
  const Size typical = typical_size(body.kind);
  const bool van = body.kind == ObjectClass::kCar && random.chance(0.15F);
  body.size = {typical.length * stretch, typical.width * random.uniform(0.95F, 1.05F),
               typical.height * (van ? random.uniform(1.15F, 1.5F) : random.uniform(0.92F, 1.08F))};
  return body;
}

}  // namespace harborline::sim
