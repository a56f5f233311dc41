#include "flatland/traffic.h"

#include <fmt/format.h>

namespace harborline::flatland {
namespace {

constexpr float kCornerM = 5;  // A rounded turn starts this far before the lanes cross.
constexpr float kQueueGapM = 2;
constexpr float kBrakingMps2 = 3;
constexpr float kAccelerationMps2 = 2;
constexpr float kAllRedS = 3;
constexpr int kWarmUpFrames = 400;  // Lets the queues form.

}  // namespace

Traffic::Traffic(const Town& town, std::uint64_t seed, std::vector<Body>& bodies)
    : town_(town),
      dice_(seed, 3),
      connected_(dice_.whole(60, 110)),
      rounds_corners_(dice_.chance(0.5F)),
      keeps_apart_(dice_.chance(0.5F)),
      heavy_connected_(dice_.chance(0.4F)),
      green_s_(keeps_apart_ ? dice_.between(12, 18) : dice_.between(20, 40)),
      left_share_(dice_.between(0.1F, 0.3F)) {
  using enum ObjectClass;
  for (int i = 0; i < connected_; ++i) {
    add_driver(heavy_connected_ && dice_.chance(0.1F) ? dice_.one_of({kTruck, kBus}) : kCar, bodies);
  }
  for (int left = dice_.whole(10, 30) * town.lanes; left > 0; --left) add_driver(kCar, bodies);
  for (int left = dice_.whole(10, 20); left > 0; --left)
    add_driver(dice_.one_of({kTruck, kTruck, kTruck, kBus}), bodies);
  for (int left = dice_.whole(0, 20); left > 0; --left) add_driver(kCyclist, bodies);
  for (int left = dice_.one_of({0, 40, 80, 140}); left > 0; --left) add_kerbside(kCar, bodies);
  for (int left = dice_.whole(40, 160); left > 0; --left) add_kerbside(kPedestrian, bodies);
  for (int i = 0; i < kWarmUpFrames; ++i) step(bodies);
}

void Traffic::add_driver(ObjectClass kind, std::vector<Body>& bodies) {
  const bool cyclist = kind == ObjectClass::kCyclist;
  Size size = typical_size(kind);
  size.length *= kind == ObjectClass::kTruck ? dice_.between(0.75F, 1.3F) : dice_.between(0.92F, 1.08F);
  Driver driver{.wish_mps = cyclist ? dice_.between(4, 6) : dice_.between(9, 14), .length_m = size.length};
  const auto in_the_way = [&](const Driver& other) {
    return other.lane == driver.lane &&
           std::abs(other.along_m - driver.along_m) < (other.length_m + size.length) / 2 + 1;
  };
  for (int tries = 0; tries == 0 || (tries < 50 && std::ranges::any_of(drivers_, in_the_way)); ++tries) {
    const int axis = dice_.whole(0, 1);
    driver.lane = {axis, dice_.whole(0, town_.roads(axis) - 1), dice_.one_of({-1, 1}),
                   cyclist ? town_.lanes : dice_.whole(0, town_.lanes - 1)};
    driver.along_m = driver.lane.sign * dice_.between(15 - town_.stub_m, town_.end_m(axis) - 15);
  }
  choose_way(driver);
  drivers_.push_back(driver);
  bodies.push_back({.nature = Nature::kReal, .kind = kind, .size = size});
}

void Traffic::add_kerbside(ObjectClass kind, std::vector<Body>& bodies) {
  const bool walks = kind == ObjectClass::kPedestrian;
  const int axis = dice_.whole(0, 1);
  const float along_m = dice_.between(-town_.stub_m, town_.end_m(axis));
  const float side = dice_.one_of({-1.0F, 1.0F});
  const float across_m = side * (walks ? town_.pavement_m() + dice_.between(-1, 1) : town_.parking_m());
  const Vec2 position =
      on_axis(axis, along_m, dice_.whole(0, town_.roads(axis) - 1) * town_.block_m + across_m);
  if (walks) {
    walkers_.push_back({bodies.size(), axis, dice_.one_of({-1.0F, 1.0F}) * dice_.between(0.9F, 1.7F)});
  } else {
    const auto touches = [&](const Body& other) { return norm(other.position - position) < 5.5F; };
    if (std::abs(std::remainder(along_m, town_.block_m)) < town_.pavement_m() + 6 ||
        std::ranges::any_of(bodies, touches))
      return;
    ++parked_;
  }
  bodies.push_back({Nature::kReal, kind, position, {}, on_axis(axis, side, 0), typical_size(kind)});
}

Vec2 Traffic::point(const Lane& lane, float along_m) const {
  const float right_m = lane.index == town_.lanes ? town_.cycle_lane_m() : (lane.index + 0.5F) * kLaneWidthM;
  return on_axis(lane.axis, lane.sign * along_m, lane.road * town_.block_m) +
         right_of(on_axis(lane.axis, lane.sign, 0)) * right_m;
}

float Traffic::corner_m(const Driver& driver) const {
  return dot(point(driver.next, 0), on_axis(driver.lane.axis, driver.lane.sign, 0));
}

bool Traffic::green(int axis, int sign, Vec2 junction) const {
  const float phases = (frame_ * kStepS + 0.13F * junction.x + 0.29F * junction.y) / green_s_;
  const int phase = static_cast<int>(phases);
  if ((phase + 1 - phases) * green_s_ < kAllRedS) return false;
  return keeps_apart_ ? phase % 4 == axis + (sign > 0 ? 2 : 0) : phase % 2 == axis;
}

void Traffic::choose_way(Driver& driver) {
  const Lane& lane = driver.lane;
  driver.next = lane;
  driver.junction = lane.sign * static_cast<int>(std::ceil((driver.along_m + 12) / town_.block_m));
  const auto exists = [&](int axis, int junction) {
    return junction >= 0 && junction < town_.junctions(axis);
  };
  if (!exists(lane.axis, driver.junction)) return;
  const bool ring = town_.edge == Edge::kRing;
  const bool forced = ring && !exists(lane.axis, driver.junction + lane.sign);
  const bool left = lane.index == 0 && dice_.chance(left_share_);
  if (!forced && !left && !(lane.index >= town_.lanes - 1 && dice_.chance(0.2F))) return;
  const int rightwards = lane.axis == 0 ? -lane.sign : lane.sign;
  driver.next = {1 - lane.axis, driver.junction, left ? -rightwards : rightwards, lane.index};
  if (ring && !exists(driver.next.axis, lane.road + driver.next.sign)) {
    driver.next.sign *= -1;
    if (!forced) driver.next = lane;
  }
}

// How far it may go before it must stand.
float Traffic::room_m(const Driver& driver) const {
  const Lane& lane = driver.lane;
  const bool merges = keeps_apart_ && driver.next != lane;
  const float to_corner_m = corner_m(driver) - driver.along_m;
  const float entry_m = dot(point(lane, 0), on_axis(driver.next.axis, driver.next.sign, 0));
  float room = 1000;
  for (const Driver& other : drivers_) {
    float ahead_m = 0;
    if (other.lane == lane)
      ahead_m = other.along_m - driver.along_m;
    else if (merges && other.lane == driver.next && other.along_m > entry_m)
      ahead_m = to_corner_m + other.along_m - entry_m;
    if (ahead_m > 0) room = std::min(room, ahead_m - (driver.length_m + other.length_m) / 2 - kQueueGapM);
  }
  if (driver.junction < 0 || driver.junction >= town_.junctions(lane.axis)) return room;
  const float junction_m = driver.junction * town_.block_m;
  const float line_m = lane.sign * junction_m - town_.pavement_m() - 2 - driver.along_m - driver.length_m / 2;
  const bool can_stop = line_m + 0.5F > driver.speed_mps * driver.speed_mps / (4 * kBrakingMps2);
  const bool go = green(lane.axis, lane.sign, on_axis(lane.axis, junction_m, lane.road * town_.block_m));
  return can_stop && !go ? std::min(room, line_m) : room;
}

void Traffic::drive(Driver& driver) {
  const bool turns = driver.next != driver.lane;
  float limit_mps = std::min(driver.wish_mps, std::sqrt(2 * kBrakingMps2 * std::max(0.0F, room_m(driver))));
  if (turns && rounds_corners_) {
    limit_mps =
        std::min(limit_mps, std::sqrt(25 + kBrakingMps2 * std::max(0.0F, corner_m(driver) - driver.along_m)));
  }
  driver.speed_mps = std::min(limit_mps, driver.speed_mps + kAccelerationMps2 * kStepS);
  driver.along_m += driver.speed_mps * kStepS;
  Lane& lane = driver.lane;
  const float end_m = lane.sign > 0 ? town_.end_m(lane.axis) : town_.stub_m;
  if (turns) {
    const float past_m = driver.along_m - corner_m(driver);
    if (past_m < 0) return;
    driver.came_from = on_axis(lane.axis, lane.sign, 0);
    driver.turned_at_m = dot(point(lane, 0), on_axis(driver.next.axis, driver.next.sign, 0));
    driver.along_m = driver.turned_at_m + past_m;
    lane = driver.next;
  } else if (town_.edge != Edge::kRing && driver.along_m > end_m) {
    driver.turned_at_m = -1e6F;
    if (town_.edge == Edge::kWrap) {
      driver.along_m -= town_.end_m(lane.axis) + town_.stub_m;
    } else {
      lane.sign *= -1;
      driver.along_m *= -1;
    }
  } else if (driver.along_m < lane.sign * driver.junction * town_.block_m) {
    return;
  }
  choose_way(driver);
}

void Traffic::place(const Driver& driver, Body& body) const {
  Vec2 tangent = on_axis(driver.lane.axis, driver.lane.sign, 0);
  body.position = point(driver.lane, driver.along_m);
  const float before_m = driver.next != driver.lane ? corner_m(driver) - driver.along_m : kCornerM;
  const float after_m = driver.along_m - driver.turned_at_m;
  if (rounds_corners_ && std::min(before_m, after_m) < kCornerM) {
    // A quadratic Bezier curve, written as its departure from the nearer lane.
    const Vec2 other = before_m < after_m ? on_axis(driver.next.axis, driver.next.sign, 0) : driver.came_from;
    const float blend = (kCornerM - std::min(before_m, after_m)) / (2 * kCornerM);
    body.position += (other - tangent) * ((before_m < after_m ? kCornerM : -kCornerM) * blend * blend);
    tangent += (other - tangent) * blend;
  }
  body.velocity = tangent * driver.speed_mps;
  body.facing = tangent * (1 / norm(tangent));
}

void Traffic::walk(Walker& walker, Body& body) {
  const float along_m = dot(body.position, on_axis(walker.axis, 1, 0));
  if (along_m < -town_.stub_m - 10) walker.speed_mps = std::abs(walker.speed_mps);
  if (along_m > town_.end_m(walker.axis) + 10) walker.speed_mps = -std::abs(walker.speed_mps);
  walker.pause_frames = dice_.chance(0.001F) ? dice_.whole(20, 200) : std::max(0, walker.pause_frames - 1);
  const int sign = walker.speed_mps > 0 ? 1 : -1;
  const bool at_kerb = std::abs(sign * std::remainder(along_m, town_.block_m) + town_.parking_m() + 1) < 0.2F;
  const Vec2 junction =
      Vec2{std::round(body.position.x / town_.block_m), std::round(body.position.y / town_.block_m)} *
      town_.block_m;
  const bool waits = walker.pause_frames > 0 || (at_kerb && !green(walker.axis, sign, junction));
  body.facing = on_axis(walker.axis, sign, 0);
  body.velocity = on_axis(walker.axis, waits ? 0 : walker.speed_mps, 0);
  body.position += body.velocity * kStepS;
}

void Traffic::step(std::vector<Body>& bodies) {
  ++frame_;
  for (std::size_t i = 0; i < drivers_.size(); ++i) {
    drive(drivers_[i]);
    place(drivers_[i], bodies[i]);
  }
  for (Walker& walker : walkers_) walk(walker, bodies[walker.body]);
}

std::string Traffic::describe() const {
  constexpr std::array kEdges{"ring", "wrap", "u_turn"};
  return fmt::format(
      "junctions={}x{} block={:.0f} lanes={} edge={} buildings={} setback={:.1f} connected={} "
      "heavy_connected={:d} "
      "moving={} parked={} pedestrians={} rounds_corners={:d} keeps_apart={:d} green_s={:.0f} left={:.2f}",
      town_.counts[0], town_.counts[1], town_.block_m, town_.lanes,
      kEdges.at(static_cast<std::size_t>(town_.edge)), town_.buildings.size(), town_.setback_m, connected_,
      heavy_connected_, drivers_.size(), parked_, walkers_.size(), rounds_corners_, keeps_apart_, green_s_,
      left_share_);
}

}  // namespace harborline::flatland
