#include "sim/kerbside.h"

#include "base/error.h"
#include "sim/random_vehicle.h"

namespace harborline::sim {
namespace {

constexpr float kParkingBayM = 6.5F;
constexpr float kNoParkingM = 90;  // Before a stop line, where the right-turn lane is.
constexpr float kJunctionClearsS = 5;
constexpr float kCrossingPaceMps = 1.4F;
constexpr float kResponseS = 0.6F;
constexpr float kIdlesPerS = 0.01F;
constexpr float kWeaveM = 22;  // To each side of the boundary: more than a region's hysteresis.
constexpr float kWeaveMps = 9;

}  // namespace

Kerbside::Kerbside(const StreetPlan& plan, const City& city, const Scenario& scenario, BodyId first_id,
                   Random random)
    : plan_(plan), signals_(plan.junctions.size()), next_id_(first_id), random_(random) {
  const TrafficSpec& traffic = scenario.traffic;
  add_weavers(city, traffic.weavers);
  park(traffic.parked_per_km, traffic.truck_share / 3);
  int hot_streets = 0;
  for (std::size_t index = 0; index < plan.streets.size(); ++index) {
    const Street& street = plan.streets[index];
    const auto along_street = [&](float per_km) { return static_cast<int>(per_km * street.length_m / 1000); };
    add_pacers(ObjectClass::kPedestrian, index, 0, street.length_m, along_street(traffic.pedestrians_per_km));
    add_pacers(ObjectClass::kCyclist, index, 0, street.length_m, along_street(traffic.cyclists_per_km));

    const auto middle = std::ranges::find(street.junctions, plan.middle_junction);
    if (!scenario.hot_spot || middle == street.junctions.end()) continue;
    const float centre_m = plan.junction_along_m(middle - street.junctions.begin());
    // Two streets cross there, and share the crowd.
    const int count = (scenario.hot_spot->pedestrians + hot_streets++) / 2;
    add_pacers(ObjectClass::kPedestrian, index, std::max(0.0F, centre_m - scenario.hot_spot->radius_m),
               std::min(street.length_m, centre_m + scenario.hot_spot->radius_m), count);
  }
}

void Kerbside::park(float per_km, float truck_share) {
  const float taken_share = per_km * kParkingBayM / 2000;
  for (const Street& street : plan_.streets) {
    for (const float side : {-1.0F, 1.0F}) {
      float along_m = 0;
      while ((along_m += kParkingBayM) < street.length_m - 3 * kParkingBayM) {
        const bool allowed = plan_.distance_to_junction_m(along_m) > plan_.section.frontage_m() + kNoParkingM;
        if (!allowed || !random_.chance(taken_share)) continue;
        Body& body = parked_.emplace_back(random_vehicle(truck_share, random_));
        const float overhang_m = std::max(0.0F, body.size.length + 1 - kParkingBayM);
        body.id = next_id_++;
        body.parked = true;
        body.position = street.at(along_m + overhang_m / 2, side * plan_.section.parking_m());
        body.face(street.direction * side);
        along_m += overhang_m;
      }
    }
  }
}

Kerbside::Pacer& Kerbside::add_pacer(ObjectClass kind, std::size_t street, float from_m, float to_m,
                                     float pace_mps) {
  Pacer pacer{.body = {.size = typical_size(kind), .id = next_id_++, .kind = kind},
              .street = street,
              .from_m = from_m,
              .to_m = to_m,
              .pace_mps = pace_mps * random_.sign(),
              .along_m = random_.uniform(from_m, to_m)};
  pacer.body.size.height *= random_.uniform(0.88F, 1.1F);
  pacer.body.face(plan_.streets[street].direction);
  return pacers_.emplace_back(pacer);
}

void Kerbside::add_pacers(ObjectClass kind, std::size_t street, float from_m, float to_m, int count) {
  const CrossSection& section = plan_.section;
  const bool walks = kind == ObjectClass::kPedestrian;
  for (int added = 0; added < count; ++added) {
    Pacer& pacer =
        add_pacer(kind, street, from_m, to_m, walks ? random_.uniform(0.9F, 1.7F) : random_.uniform(3, 7));
    const float right_m = walks ? section.pavement_m() + random_.uniform(-1.5F, 1.5F)
                                : section.cycle_track_m() + random_.uniform(-0.6F, 0.6F);
    pacer.right_m = right_m * random_.sign();
    pacer.waits_at_m = section.kerb_m() + random_.uniform(1, walks ? 6 : 12);
  }
}

void Kerbside::add_weavers(const City& city, int count) {
  if (count == 0) return;
  const auto region_at = [&](Vec2 place) {
    return city.segment(city.segment_at(place).value_or(SegmentId{})).region;
  };
  std::vector<std::pair<std::size_t, float>> boundaries;
  for (std::size_t index = 0; index < plan_.streets.size(); ++index) {
    const Street& street = plan_.streets[index];
    for (const float along_m : plan_.cuts_m(street)) {
      const bool median_free =
          plan_.distance_to_junction_m(along_m) > plan_.section.frontage_m() + kNoParkingM;
      if (median_free && region_at(street.at(along_m - 1)) != region_at(street.at(along_m + 1))) {
        boundaries.emplace_back(index, along_m);
      }
    }
  }
  if (std::ssize(boundaries) < count) {
    throw Error("traffic.weavers is {}, but the city has room for {}", count, boundaries.size());
  }
  random_.shuffle(boundaries);
  for (const auto& [street, along_m] : std::span(boundaries).first(count)) {
    Body& body =
        add_pacer(ObjectClass::kMotorcycle, street, along_m - kWeaveM, along_m + kWeaveM, kWeaveMps).body;
    body.connected = body.weaver = true;
  }
}

bool Kerbside::must_wait(const Pacer& pacer) const {
  const Street& street = plan_.streets[pacer.street];
  const auto nth = std::min(static_cast<std::size_t>(std::max(0.0F, pacer.along_m) / plan_.grid.spacing_m),
                            street.junctions.size() - 1);
  const float ahead_m = (plan_.junction_along_m(nth) - pacer.along_m) * (pacer.pace_mps > 0 ? 1.0F : -1.0F);
  const float stops_at_m = ahead_m - std::abs(pacer.speed_mps) * kResponseS;
  if (stops_at_m > pacer.waits_at_m || stops_at_m < plan_.section.kerb_m()) return false;
  const SignalTiming::State& signal = signals_[street.junctions[nth]];
  const float crossing_s =
      (ahead_m + plan_.section.kerb_m()) / std::max(std::abs(pacer.pace_mps), kCrossingPaceMps);
  return signal.phase != through_phase(street.axis) || signal.elapsed_s < kJunctionClearsS ||
         signal.remaining_s < crossing_s;
}

void Kerbside::advance(double time_s) {
  for (std::size_t index = 0; index < signals_.size(); ++index) {
    signals_[index] = plan_.junctions[index].timing.at(time_s);
  }
  for (Pacer& pacer : pacers_) {
    const Street& street = plan_.streets[pacer.street];
    if (pacer.pace_mps > 0 ? pacer.along_m > pacer.to_m : pacer.along_m < pacer.from_m) pacer.pace_mps *= -1;
    const bool crossing = plan_.distance_to_junction_m(pacer.along_m) < plan_.section.frontage_m();
    pacer.idle_s -= kStepS;
    if (pacer.body.kind == ObjectClass::kPedestrian && !crossing && random_.chance(kIdlesPerS * kStepS)) {
      pacer.idle_s = random_.uniform(3, 30);
    }
    float wanted_mps = pacer.pace_mps;
    if (crossing) wanted_mps = std::copysign(std::max(std::abs(wanted_mps), kCrossingPaceMps), wanted_mps);
    if (pacer.idle_s > 0 || must_wait(pacer)) wanted_mps = 0;

    pacer.speed_mps += (wanted_mps - pacer.speed_mps) * (kStepS / kResponseS);
    if (std::abs(pacer.speed_mps) < 0.01F) pacer.speed_mps = 0;
    pacer.along_m += pacer.speed_mps * kStepS;
    pacer.body.position = street.at(pacer.along_m, pacer.right_m);
    pacer.body.velocity = street.direction * pacer.speed_mps;
    if (dot(pacer.body.velocity, pacer.body.facing) < 0) pacer.body.face(pacer.body.facing * -1);
  }
}

void Kerbside::append_bodies(std::vector<Body>& bodies) const {
  bodies.insert(bodies.end(), parked_.begin(), parked_.end());
  for (const Pacer& pacer : pacers_) bodies.push_back(pacer.body);
}

}  // namespace harborline::sim
