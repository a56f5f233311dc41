#include "raycast/traffic.h"

#include <algorithm>
#include <utility>

namespace harborline::raycast {
namespace {

using enum ObjectClass;

constexpr int kWarmUpSteps = 600;
constexpr float kPhasesInCycle = 5.4F;
constexpr float kGreenShare = 0.8F;  // The rest of a phase clears the junction.
constexpr float kAccelerationMps2 = 2;
constexpr float kBrakingMps2 = 2.5F;
constexpr float kQueueGapM = 3;

Size draw_size(ObjectClass kind, Dice& dice) {
  if (kind == kTruck) return {dice.among({6.5F, 8.0F, 10.0F, 12.0F, 16.5F}), 2.5F, dice.between(2.9F, 4)};
  if (kind == kCar && dice.chance(0.12F)) return {dice.between(5, 6.2F), 2, dice.between(2, 2.7F)};  // A van.
  const Size typical = typical_size(kind);
  return {typical.length * dice.between(0.85F, 1.1F), typical.width * dice.between(0.95F, 1.05F),
          typical.height * dice.between(0.92F, kind == kCar ? 1.2F : 1.08F)};
}

ObjectClass draw_vehicle(Dice& dice, float heavy_share) {
  return dice.chance(heavy_share) ? dice.among({kTruck, kTruck, kTruck, kBus}) : kCar;
}

}  // namespace

Traffic::Traffic(const Town& town, std::uint64_t seed, bool jammed)
    : town_(town), dice_(seed, 2), connected_count_(60 + dice_.below(51)) {
  for (const Link& link : town.links()) {
    const int index = static_cast<int>(first_lane_.size());
    first_lane_.push_back(static_cast<int>(lanes_.size()));
    for (int lane = 0; lane <= link.lanes; ++lane) {
      const float right_m =
          lane < link.lanes ? (static_cast<float>(lane) + 0.5F) * kLaneWidthM : link.edge_m() + 0.7F;
      lanes_.push_back({.link = index, .start = link.at(0, right_m), .end = link.at(link.length_m, right_m)});
    }
  }
  for (int count = Town::kColumns * Town::kRows; count > 0; --count)
    phase_s_.push_back(dice_.between(6, 12) * (jammed ? 3.0F : 1.0F));
  for (std::size_t count = connected_count_; count > 0; --count) add_driver(draw_vehicle(dice_, 0.08F));
  for (int count = (jammed ? 160 : 40) + dice_.below(70); count > 0; --count)
    add_driver(draw_vehicle(dice_, 0.25F));
  for (int count = dice_.below(8); count > 0; --count) add_driver(kMotorcycle);
  for (int count = 8 + dice_.below(20); count > 0; --count) add_driver(kCyclist);
  for (const Link& link : town.links()) add_parked_cars(link);
  for (int count = 60 + dice_.below(80); count > 0; --count) add_party();
  for (int count = kWarmUpSteps; count > 0; --count) step();
}

void Traffic::step() {
  time_s_ += kStepS;
  for (Lane& lane : lanes_) drive(lane);
  for (int index = 0; index < std::ssize(drivers_); ++index) place_driver(index);
  for (Party& party : parties_) walk(party);
}

TrueObject& Traffic::add_object(ObjectClass kind) {
  objects_.push_back(
      {.id = static_cast<std::uint32_t>(objects_.size()), .kind = kind, .size = draw_size(kind, dice_)});
  return objects_.back();
}

void Traffic::add_driver(ObjectClass kind) {
  const int index = static_cast<int>(objects_.size());
  const float room_m = add_object(kind).size.length + kQueueGapM;
  Driver driver{.wish_mps = kind == kCyclist ? dice_.between(3.5F, 6.5F) : dice_.between(9, 15),
                .spacing_m = dice_.between(1, kQueueGapM)};
  int link = 0;
  int next_link = 0;
  do {  // The town holds several times the vehicles that are drawn, so a free lane soon turns up.
    link = dice_.below(town_.links().size());
    next_link = choose_link(link);
    driver.lane = choose_lane(link, next_link, kind);
    driver.along_m = town_.links()[link].length_m - lanes_[driver.lane].taken_m - room_m / 2;
  } while (driver.along_m < room_m / 2);
  lanes_[driver.lane].drivers.push_back(index);
  lanes_[driver.lane].taken_m += room_m;
  drivers_.push_back(driver);
  plan_turn(index, next_link);
}

void Traffic::add_parked_cars(const Link& link) {
  const float filled = dice_.among({0.0F, 0.15F, 0.4F, 0.8F});
  for (int bay = 1; static_cast<float>(bay + 1) * 6.8F < link.length_m; ++bay) {
    if (!dice_.chance(filled)) continue;
    TrueObject& car = add_object(kCar);
    car.position = link.at(static_cast<float>(bay) * 6.8F, link.edge_m() + 2.6F) + dice_.bell2() * 0.12F;
    car.heading_deg = heading_of(link.direction + dice_.bell2() * 0.02F);
  }
}

int Traffic::choose_link(int after) {
  const auto& links = town_.links();
  int chosen = 0;
  float total = 0;
  for (int index = 0; index < std::ssize(links); ++index) {
    if (links[index].from != links[after].to || links[index].to == links[after].from) continue;
    total += links[index].appeal;
    if (dice_.chance(links[index].appeal / total)) chosen = index;
  }
  return chosen;
}

int Traffic::choose_lane(int link, int link_after, ObjectClass kind) {
  const Link& road = town_.links()[link];
  if (kind == kCyclist) return first_lane_[link] + road.lanes;
  const float leftward = cross(road.direction, town_.links()[link_after].direction);
  if (road.lanes == 1 || leftward > 0.6F) return first_lane_[link];
  return first_lane_[link] + (leftward < -0.6F ? road.lanes - 1 : 1 + dice_.below(road.lanes - 1));
}

void Traffic::plan_turn(int index, int link) {
  drivers_[index].link_after = choose_link(link);
  drivers_[index].next_lane = choose_lane(link, drivers_[index].link_after, objects_[index].kind);
}

float Traffic::signal_phase(int junction) const {
  return std::fmod(time_s_ / phase_s_[junction] + static_cast<float>(junction) * 1.7F, kPhasesInCycle);
}

float Traffic::free_road_m(int index, int leader) const {
  const Driver& driver = drivers_[index];
  const auto behind = [&](int other, float its_lane_start_m) {
    return its_lane_start_m + drivers_[other].along_m - driver.along_m - driver.spacing_m -
           (objects_[other].size.length + objects_[index].size.length) / 2;
  };
  if (leader >= 0) return behind(leader, 0);

  const Lane& lane = lanes_[driver.lane];
  const Lane& next = lanes_[driver.next_lane];
  const Link& link = town_.links()[lane.link];
  const float to_line_m = link.length_m - driver.along_m - objects_[index].size.length / 2;
  const float phase = signal_phase(link.to) - static_cast<float>(link.approach);
  const bool has_room = next.taken_m + objects_[index].size.length < town_.links()[next.link].length_m;
  const bool committed = to_line_m < driver.speed_mps * driver.speed_mps / (4 * kBrakingMps2) - 0.5F;
  float free_m = committed || (has_room && phase >= 0 && phase < kGreenShare) ? 100 : to_line_m;
  if (!next.drivers.empty())
    free_m = std::min(free_m, behind(next.drivers.back(), link.length_m + norm(next.start - lane.end)));
  if (lane.last_out >= 0 && drivers_[lane.last_out].came_from == driver.lane) {
    free_m = std::min(free_m, behind(lane.last_out, link.length_m + drivers_[lane.last_out].crossing_m));
  }
  return free_m;
}

void Traffic::drive(Lane& lane) {
  if (lane.drivers.empty()) return;
  int leader = -1;
  for (const int index : lane.drivers) {
    Driver& driver = drivers_[index];
    const float free_m = std::max(0.0F, free_road_m(index, leader) - 0.2F);
    const float safe_mps = std::min({std::sqrt(2 * kBrakingMps2 * free_m), free_m * 1.2F, driver.wish_mps});
    driver.speed_mps = std::clamp(safe_mps, driver.speed_mps - 3 * kBrakingMps2 * kStepS,
                                  driver.speed_mps + kAccelerationMps2 * kStepS);
    leader = index;
  }
  const int index = lane.drivers.front();
  Driver& front = drivers_[index];
  const float length_m = town_.links()[lane.link].length_m;
  if (front.along_m < length_m) {
    // A driver who has stood long enough tries another way, which also undoes gridlock.
    if (front.speed_mps < 0.01F && dice_.chance(0.001F)) plan_turn(index, choose_link(lane.link));
    return;
  }
  Lane& next = lanes_[front.next_lane];
  const float room_m = objects_[index].size.length + kQueueGapM;
  lane.drivers.pop_front();
  lane.taken_m -= room_m;
  lane.last_out = index;
  next.drivers.push_back(index);
  next.taken_m += room_m;
  front.crossing_m = norm(next.start - lane.end);
  front.along_m -= length_m + front.crossing_m;
  front.came_from = std::exchange(front.lane, front.next_lane);
  plan_turn(index, front.link_after);
}

void Traffic::place_driver(int index) {
  Driver& driver = drivers_[index];
  driver.along_m += driver.speed_mps * kStepS;
  const Lane& lane = lanes_[driver.lane];
  const Vec2 direction = town_.links()[lane.link].direction;
  Vec2 place = lane.start + direction * driver.along_m;
  Vec2 tangent = direction;
  if (driver.along_m < 0) {  // A cubic Hermite curve joins the two lanes.
    const Lane& before = lanes_[driver.came_from];
    const Vec2 entry = town_.links()[before.link].direction;
    const Vec2 chord = unit_of(lane.start - before.end);
    const Vec2 square = chord * 3 - entry * 2 - direction;
    const Vec2 cube = entry + direction - chord * 2;
    const float done = 1 + driver.along_m / driver.crossing_m;
    place = before.end + (entry + (square + cube * done) * done) * (done * driver.crossing_m);
    tangent = entry + (square * 2 + cube * (3 * done)) * done;
  }
  objects_[index].position = place;
  objects_[index].velocity = tangent * driver.speed_mps;
  objects_[index].heading_deg = heading_of(tangent);
}

}  // namespace harborline::raycast
