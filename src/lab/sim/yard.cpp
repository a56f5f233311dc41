#include "sim/yard.h"

#include <fmt/format.h>

#include "base/error.h"
#include "sim/random_vehicle.h"

namespace harborline::sim {
namespace {

constexpr float kMappedEveryM = 12.5F;
constexpr float kTurnM = 6;     // The radius of each corner of a circuit.
constexpr float kEndRoomM = 8;  // Between the lanes' ends and the yard's.
constexpr float kSwingM = 4;    // A lane's head stands back from its end, where long vehicles swing out.
constexpr float kBoardingMps = 4;
constexpr float kCreepingMps = 2;
constexpr float kAccelerationMps2 = 1;
constexpr float kBrakingMps2 = 1.5F;
constexpr float kHeadwayS = 1;
constexpr float kWorthMovingM = 1.5F;
constexpr std::size_t kMostCalled = 10;
constexpr float kWalkingShare = 0.4F;

}  // namespace

YardPlan::YardPlan(const YardSpec& yard, const StreetPlan& streets) : spec(yard) {
  const Street& quay = streets.streets[streets.grid.rows / 2];
  centre = quay.at(quay.length_m + 2 * kEndRoomM + yard.length_m / 2);
}

std::vector<Segment> YardPlan::segments() const {
  const float lines = std::max(1.0F, std::round(spec.width_m / kMappedEveryM));
  std::vector<Segment> segments;
  for (int line = 0; line < static_cast<int>(lines); ++line) {
    const float north_m = spec.width_m * ((static_cast<float>(line) + 0.5F) / lines - 0.5F);
    segments.push_back(
        {fmt::format("yard-{}", line + 1),
         {centre + Vec2{-spec.length_m / 2, north_m}, centre + Vec2{spec.length_m / 2, north_m}}});
  }
  return segments;
}

Yard::Yard(const YardPlan& plan, BodyId first_id, Random random)
    : plan_(plan), lane_m_(plan.spec.length_m - 2 * kEndRoomM), random_(random) {
  const auto lanes_a_half = static_cast<int>(plan.spec.width_m / 2 / kLaneWidthM);
  for (int lane = 0; lane < lanes_a_half; ++lane) {
    const float north_m = kLaneWidthM * (static_cast<float>(lane) + 0.5F);
    halves_[0].circuits.push_back(circuit_of(north_m));
    halves_[1].circuits.push_back(circuit_of(-north_m));
  }
  fill_lanes(first_id);
  add_walkers(first_id);
}

Yard::Circuit Yard::circuit_of(float north_m) const {
  const Vec2 east{1, 0};
  const Vec2 outwards{0, std::copysign(1.0F, north_m)};
  const auto pose = [&](float east_m, float out_m, Vec2 facing) {
    return Pose{plan_.centre + east * east_m + outwards * out_m, facing};
  };
  const float end_m = lane_m_ / 2;
  const float lane_out_m = std::abs(north_m);
  const float road_out_m = plan_.spec.width_m / 2 + 2 * kTurnM;
  const std::array corners{pose(-end_m, lane_out_m, east),
                           pose(end_m, lane_out_m, east),
                           pose(end_m + kTurnM, lane_out_m + kTurnM, outwards),
                           pose(end_m + kTurnM, road_out_m - kTurnM, outwards),
                           pose(end_m, road_out_m, east * -1),
                           pose(-end_m, road_out_m, east * -1),
                           pose(-end_m - kTurnM, road_out_m - kTurnM, outwards * -1),
                           pose(-end_m - kTurnM, lane_out_m + kTurnM, outwards * -1)};
  Circuit circuit;
  for (std::size_t corner = 0; corner < corners.size(); ++corner) {
    circuit.legs.emplace_back(corners[corner], corners[(corner + 1) % corners.size()]);
    circuit.length_m += circuit.legs.back().length_m();
  }
  return circuit;
}

// Marshals put most trucks in the southern lanes, and each vehicle wherever there is room at last.
void Yard::fill_lanes(BodyId& next_id) {
  std::vector<Circuit*> lanes;
  for (Circuit& circuit : halves_[1].circuits) lanes.insert(lanes.begin(), &circuit);
  for (Circuit& circuit : halves_[0].circuits) lanes.push_back(&circuit);
  const auto room_m = [&](const Circuit* lane) {
    return lane->queuers.empty() ? lane_m_ - kSwingM
                                 : lane->queuers.back().along_m - lane->queuers.back().body.size.length / 2;
  };
  const int count = plan_.spec.connected + plan_.spec.unconnected;
  for (int index = 0, connected = plan_.spec.connected; index < count; ++index) {
    Queuer queuer{.body = random_vehicle(plan_.spec.truck_share, random_),
                  .keeps_m = random_.uniform(0.6F, 2)};
    queuer.body.id = next_id++;
    queuer.body.connected = std::cmp_less(random_.below(count - index), connected);
    connected -= queuer.body.connected ? 1 : 0;
    const float needs_m = queuer.body.size.length + queuer.keeps_m;
    const bool is_freight = queuer.body.kind == ObjectClass::kTruck && random_.chance(0.6F);
    Circuit* lane = lanes[random_.below(is_freight ? (lanes.size() + 3) / 4 : lanes.size())];
    if (room_m(lane) < needs_m) lane = std::ranges::max(lanes, {}, room_m);
    if (room_m(lane) < needs_m) throw Error("only {} of the yard's {} vehicles fit in it", index, count);
    queuer.along_m = room_m(lane) - needs_m + queuer.body.size.length / 2;
    lane->queuers.push_back(queuer);
  }
}

// People keep to the strips between the lanes, alone or in small parties.
void Yard::add_walkers(BodyId& next_id) {
  const std::size_t lanes_a_half = halves_[0].circuits.size();
  Vec2 place;
  for (int index = 0; index < plan_.spec.pedestrians; ++index) {
    place.x -= std::copysign(random_.uniform(0.7F, 1.5F), place.x);
    if (index == 0 || random_.chance(0.6F)) {
      const auto strip = static_cast<float>(random_.below(2 * lanes_a_half + 1));
      place = {random_.uniform(-0.5F, 0.5F) * lane_m_,
               (strip - static_cast<float>(lanes_a_half)) * kLaneWidthM};
    }
    Body body{.position = plan_.centre + place,
              .size = typical_size(ObjectClass::kPedestrian),
              .id = next_id++,
              .kind = ObjectClass::kPedestrian};
    body.size.height *= random_.uniform(0.7F, 1.1F);
    body.face(random_.direction());
    walkers_.push_back({body});
  }
}

void Yard::advance() {
  for (Half& half : halves_) {
    call_next(half);
    for (Circuit& circuit : half.circuits) {
      for (std::size_t index = 0; index < circuit.queuers.size(); ++index) drive(circuit, index);
    }
  }
  for (Walker& walker : walkers_) walk(walker);
}

// The next lane waits until the last that was called has passed the ramp, so that no two lanes' paths meet.
void Yard::call_next(Half& half) {
  const Circuit& last = half.circuits[half.boarding];
  const auto is_before_ramp = [&](const Queuer& one) {
    return one.called && one.along_m < last.length_m / 2;
  };
  if (std::ranges::any_of(last.queuers, is_before_ramp)) return;
  half.boarding = random_.below(half.circuits.size());
  Circuit& next = half.circuits[half.boarding];
  if (std::ranges::any_of(next.queuers, &Queuer::called)) return;
  for (std::size_t left = std::min(1 + random_.below(kMostCalled), next.queuers.size()); left > 0; --left) {
    next.queuers[next.head].called = true;
    next.head = (next.head + 1) % next.queuers.size();
  }
}

void Yard::drive(Circuit& circuit, std::size_t index) {
  Queuer& self = circuit.queuers[index];
  const Queuer& ahead = circuit.queuers[(index + circuit.queuers.size() - 1) % circuit.queuers.size()];
  float free_to_m =
      ahead.along_m - ahead.body.size.length / 2 + (ahead.along_m > self.along_m ? 0 : circuit.length_m);
  if (!self.called) free_to_m = std::min(free_to_m, lane_m_ - kSwingM);
  const float room_m = std::max(0.0F, free_to_m - self.along_m - self.body.size.length / 2 - self.keeps_m);

  if (self.speed_mps == 0)
    self.dozes_s = room_m < kWorthMovingM ? random_.lognormal(0.6F) : self.dozes_s - kStepS;
  const bool is_in_queue = !self.called && room_m < kBoardingMps * kBoardingMps;
  const float wanted_mps =
      std::max(self.speed_mps - kBrakingMps2 * kStepS, is_in_queue ? kCreepingMps : kBoardingMps);
  self.speed_mps = std::min({self.speed_mps + kAccelerationMps2 * kStepS, wanted_mps, room_m / kHeadwayS,
                             std::sqrt(2 * kBrakingMps2 * room_m)});
  if (self.dozes_s > 0 || room_m < 0.1F) self.speed_mps = 0;
  self.along_m += self.speed_mps * kStepS;
  if (self.along_m >= circuit.length_m) {
    self.along_m -= circuit.length_m;
    self.called = false;
  }

  float along_m = self.along_m;
  const Path* leg = circuit.legs.data();
  for (; leg != &circuit.legs.back() && along_m > leg->length_m(); ++leg) along_m -= leg->length_m();
  const Pose pose = leg->at(along_m);
  self.body.position = pose.position;
  self.body.velocity = pose.facing * self.speed_mps;
  self.body.face(pose.facing);
}

void Yard::walk(Walker& walker) {
  Body& body = walker.body;
  walker.left_s -= kStepS;
  if (walker.left_s <= 0) {
    walker.pace_mps = random_.chance(kWalkingShare) ? random_.sign() * random_.uniform(0.6F, 1.5F) : 0;
    walker.left_s = random_.uniform(5, 60);
  }
  const float east_m = body.position.x - plan_.centre.x;
  if (std::abs(east_m) > lane_m_ / 2 - kTurnM) walker.pace_mps = std::copysign(walker.pace_mps, -east_m);
  const float most_mps = 2 * kAccelerationMps2 * kStepS;
  body.velocity.x += std::clamp(walker.pace_mps - body.velocity.x, -most_mps, most_mps);
  body.position = body.position_after(kStepS);
  if (body.velocity.x != 0) body.face({std::copysign(1.0F, body.velocity.x), 0});
}

void Yard::append_bodies(std::vector<Body>& bodies) const {
  for (const Half& half : halves_) {
    for (const Circuit& circuit : half.circuits) {
      for (const Queuer& queuer : circuit.queuers) bodies.push_back(queuer.body);
    }
  }
  for (const Walker& walker : walkers_) bodies.push_back(walker.body);
}

}  // namespace harborline::sim
