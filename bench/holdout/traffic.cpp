#include "holdout/traffic.h"

#include <algorithm>
#include <map>
#include <utility>

namespace harborline::holdout {
namespace {

constexpr float kLongestGreenS = 18;
constexpr float kWalkPhaseS = 9;
constexpr float kAskWithinM = 35;
constexpr float kTurnSpeedMps = 6.5F;
constexpr int kStraightOn = 1;
constexpr int kSettlingTicks = 900;

// The intelligent driver model.
constexpr float kAccelerationMps2 = 1.8F;
constexpr float kBrakingMps2 = 2.5F;
constexpr float kHardestBrakingMps2 = 7;
constexpr float kHeadwayS = 1.1F;
constexpr float kStandingGapM = 1.8F;

float crowding(float speed_mps, float gap_m, float leader_mps) {
  const float closing =
      speed_mps * (speed_mps - leader_mps) / (2 * std::sqrt(kAccelerationMps2 * kBrakingMps2));
  const float ratio =
      (kStandingGapM + std::max(0.0F, speed_mps * kHeadwayS + closing)) / std::max(gap_m, 0.1F);
  return ratio * ratio;
}

ObjectClass draw_motor_class(Dice& dice) {
  const float draw = dice.between(0, 1);
  if (draw < 0.09F) return ObjectClass::kTruck;
  if (draw < 0.11F) return ObjectClass::kBus;
  return draw < 0.14F ? ObjectClass::kMotorcycle : ObjectClass::kCar;
}

}  // namespace

Traffic::Traffic(const Town& town, Dice dice) : town_(town), dice_(dice), signals_(town.junctions.size()) {
  for (Signal& signal : signals_) signal.phase = dice_.below(kWays);
  lay_lanes();
  add_drivers(static_cast<int>(town.road_km() * dice_.between(60, 100)));
  add_walkers(static_cast<int>(town.road_km() * dice_.between(130, 330)));
  park_cars(dice_.between(0.05F, 0.35F));
  for (int tick = 0; tick < kSettlingTicks; ++tick) step();
}

Body Traffic::draw_body(ObjectClass kind, Dice& dice) {
  const Size typical = typical_size(kind);
  const float stretch = kind == ObjectClass::kTruck ? dice.between(0.7F, 1.4F) : dice.between(0.87F, 1.13F);
  return {kind,
          {typical.length * stretch, typical.width * dice.between(0.95F, 1.05F),
           typical.height * dice.between(0.92F, 1.15F)}};
}

void Traffic::lay_lanes() {
  std::map<std::array<int, 3>, int> leaving;  // By junction, way and rank.
  for (int from = 0; from < std::ssize(town_.junctions); ++from) {
    const Junction& junction = town_.junctions[from];
    for (int way = 0; way < kWays; ++way) {
      const std::optional<int> to = junction.neighbour.at(way);
      if (!to) continue;
      const Vec2 along = town_.ways.at(way);
      const float length = norm(town_.junctions[*to].position - junction.position) - 2 * kStopLineM;
      for (int rank = 0; rank < std::ssize(kLaneOffsetM); ++rank) {
        leaving[{from, way, rank}] = static_cast<int>(lanes_.size());
        lanes_.push_back({*to, way, rank,
                          junction.position + along * kStopLineM + right_of(along) * kLaneOffsetM.at(rank),
                          length});
      }
    }
  }
  for (Lane& lane : lanes_) {
    for (int turn = 0; turn < std::ssize(lane.exits); ++turn) {
      const auto exit = leaving.find({lane.junction, turned(lane.way, turn - kStraightOn), lane.rank});
      if (exit != leaving.end()) lane.exits.at(turn) = exit->second;
    }
  }
}

void Traffic::add_drivers(int count) {
  while (std::ssize(drivers_) < count) {
    const int chosen = dice_.below(lanes_.size());
    Lane& lane = lanes_[chosen];
    const bool cycles = lane.rank == kCycleLane;
    if (cycles && dice_.chance(0.75F)) continue;
    const float along = lane.length_m - 8 - 16 * static_cast<float>(lane.queue.size());
    if (along < 0) continue;
    lane.queue.push_back(static_cast<int>(drivers_.size()));
    bodies_.push_back(draw_body(cycles ? ObjectClass::kCyclist : draw_motor_class(dice_), dice_));
    drivers_.push_back({chosen, along, cycles ? dice_.between(4, 6.5F) : dice_.between(10, 15)});
    choose_turn(drivers_.back());
  }
}

void Traffic::park_cars(float taken_share) {
  constexpr float kBayM = 6.5F;
  for (const Lane& lane : lanes_) {
    if (lane.rank != 0) continue;
    const Vec2 along = town_.ways.at(lane.way);
    for (int bay = 2; bay < static_cast<int>(lane.length_m / kBayM) - 1; ++bay) {
      if (!dice_.chance(taken_share)) continue;
      Body car = draw_body(ObjectClass::kCar, dice_);
      car.facing = along;
      car.position = lane.start + along * (static_cast<float>(bay) * kBayM) +
                     right_of(along) * (kParkingOffsetM - kLaneOffsetM[0]);
      bodies_.push_back(car);
    }
  }
}

void Traffic::step() {
  for (int junction = 0; junction < std::ssize(signals_); ++junction) change_phase(junction);
  for (const Lane& lane : lanes_) {
    std::optional<int> ahead;
    for (const int index : lane.queue) drive(index, std::exchange(ahead, index));
  }
  for (Lane& lane : lanes_)
    if (!lane.queue.empty() && drivers_[lane.queue.front()].along_m > lane.length_m) leave_lane(lane);
  for (int index = 0; index < std::ssize(drivers_); ++index) place(index);
  for (std::size_t index = 0; index < walkers_.size(); ++index)
    walk(walkers_[index], bodies_[drivers_.size() + index]);
}

void Traffic::change_phase(int junction) {
  Signal& signal = signals_[junction];
  signal.age_s += kTickS;
  const bool wanted = std::ranges::any_of(lanes_, [&](const Lane& lane) {
    return lane.junction == junction && lane.way == signal.phase && !lane.queue.empty() &&
           lane.length_m - drivers_[lane.queue.front()].along_m < kAskWithinM;
  });
  const float limit_s = signal.phase == kWalkPhase ? kWalkPhaseS : wanted ? kLongestGreenS : 0;
  if (signal.age_s < limit_s) return;
  signal.phase = (signal.phase + 1) % (kWalkPhase + 1);
  signal.age_s = 0;
}

void Traffic::choose_turn(Driver& driver) {
  const auto& exits = lanes_[driver.lane].exits;
  // Few turn across the other lanes.
  const int across = lanes_[driver.lane].rank == 0 ? kStraightOn + 1 : kStraightOn - 1;
  do {
    driver.turn = dice_.below(exits.size());
  } while (!exits.at(driver.turn) || (driver.turn == across && dice_.chance(0.7F)));
}

int Traffic::next_lane(const Driver& driver) const {
  return lanes_[driver.lane].exits.at(driver.turn).value_or(driver.lane);
}

float Traffic::turn_length_m(int from, int to) const {
  constexpr float kArcOverChord = 1.1107F;  // Of a quarter circle.
  const Lane& lane = lanes_[from];
  const float chord = norm(lanes_[to].start - (lane.start + town_.ways.at(lane.way) * lane.length_m));
  return lane.way == lanes_[to].way ? chord : chord * kArcOverChord;
}

bool Traffic::may_enter(int index) const {
  const Driver& driver = drivers_[index];
  const Lane& lane = lanes_[driver.lane];
  const Signal& signal = signals_[lane.junction];
  if (signal.phase != lane.way || lane.length_m - driver.along_m > kAskWithinM) return false;
  const Lane& next = lanes_[next_lane(driver)];
  float room_m = next.length_m - bodies_[index].size.length;
  for (const int other : next.queue) room_m -= bodies_[other].size.length + 2 * kStandingGapM;
  const auto crosses = [&](int other_lane, int turn) {
    const Lane& theirs = lanes_[other_lane];
    return theirs.way != lane.way || (theirs.rank - lane.rank) * (turn - driver.turn) < 0;
  };
  // An approach's lanes are numbered in a row. Whoever has waited longest beside this one goes first.
  for (int rank = 0; rank < std::ssize(kLaneOffsetM); ++rank) {
    const auto& beside = lanes_[driver.lane - lane.rank + rank].queue;
    if (beside.empty()) continue;
    const Driver& other = drivers_[beside.front()];
    if (!other.admitted && other.waited_s > driver.waited_s && crosses(other.lane, other.turn)) return false;
  }
  return room_m > 10 &&
         std::ranges::none_of(signal.passes, [&](const Pass& pass) { return crosses(pass.lane, pass.turn); });
}

float Traffic::acceleration(int index, std::optional<int> ahead) const {
  const Driver& driver = drivers_[index];
  const Body& body = bodies_[index];
  const Lane& lane = lanes_[driver.lane];
  const float to_line = lane.length_m - driver.along_m;
  float worst = driver.admitted ? 0 : crowding(body.speed_mps, to_line - body.size.length / 2, 0);
  const auto follow = [&](int leader, float distance_m) {
    const float gap = distance_m - (body.size.length + bodies_[leader].size.length) / 2;
    worst = std::max(worst, crowding(body.speed_mps, gap, bodies_[leader].speed_mps));
  };
  const auto follow_through_junction = [&](int leader) {
    follow(leader, to_line + turn_length_m(driver.lane, drivers_[leader].lane) + drivers_[leader].along_m);
  };
  if (ahead) {
    follow(*ahead, drivers_[*ahead].along_m - driver.along_m);
  } else {
    if (lane.last_out && drivers_[*lane.last_out].came_from == driver.lane)
      follow_through_junction(*lane.last_out);
    const auto& next = lanes_[next_lane(driver)].queue;
    if (driver.admitted && !next.empty()) follow_through_junction(next.back());
  }
  const bool turning = (driver.along_m < 0 && lanes_[driver.came_from].way != lane.way) ||
                       (to_line < 15 && driver.turn != kStraightOn);
  const float pace =
      body.speed_mps / (turning ? std::min(kTurnSpeedMps, driver.cruise_mps) : driver.cruise_mps);
  const float free_road = std::max(-1.5F, 1 - pace * pace * pace * pace);
  return std::max(-kHardestBrakingMps2, kAccelerationMps2 * (free_road - worst));
}

void Traffic::drive(int index, std::optional<int> ahead) {
  Driver& driver = drivers_[index];
  if (!driver.admitted && (!ahead || drivers_[*ahead].admitted) && may_enter(index)) {
    driver.admitted = true;
    signals_[lanes_[driver.lane].junction].passes.push_back({index, driver.lane, driver.turn});
  }
  Body& body = bodies_[index];
  body.speed_mps = std::max(0.0F, body.speed_mps + acceleration(index, ahead) * kTickS);
  if (body.speed_mps < 0.5F) driver.waited_s += kTickS;
  const bool was_turning = driver.along_m < 0;
  driver.along_m += body.speed_mps * kTickS;
  if (was_turning && driver.along_m >= 0) {
    std::erase_if(signals_[lanes_[driver.came_from].junction].passes,
                  [&](const Pass& pass) { return pass.driver == index; });
  }
}

void Traffic::leave_lane(Lane& lane) {
  const int index = lane.queue.front();
  lane.queue.pop_front();
  lane.last_out = index;
  Driver& driver = drivers_[index];
  driver.came_from = std::exchange(driver.lane, next_lane(driver));
  driver.along_m -= lane.length_m + turn_length_m(driver.came_from, driver.lane);
  driver.admitted = false;
  driver.waited_s = 0;
  lanes_[driver.lane].queue.push_back(index);
  choose_turn(driver);
}

void Traffic::place(int index) {
  const Driver& driver = drivers_[index];
  const Lane& lane = lanes_[driver.lane];
  Body& body = bodies_[index];
  body.facing = town_.ways.at(lane.way);
  const Lane& from = lanes_[driver.came_from];
  if (driver.along_m >= 0 || from.way == lane.way) {
    body.position = lane.start + body.facing * driver.along_m;
    return;
  }
  const Vec2 entering = town_.ways.at(from.way);
  const Vec2 entry = from.start + entering * from.length_m;
  const float radius = dot(lane.start - entry, entering);
  const float angle =
      (1 + driver.along_m / turn_length_m(driver.came_from, driver.lane)) * std::numbers::pi_v<float> / 2;
  body.position =
      entry + entering * (radius * std::sin(angle)) + body.facing * (radius * (1 - std::cos(angle)));
  body.facing = entering * std::cos(angle) + body.facing * std::sin(angle);
}

}  // namespace harborline::holdout
