#include "sim/drivers.h"

#include "base/error.h"
#include "sim/random_vehicle.h"

namespace harborline::sim {
namespace {

constexpr float kStandingGapM = 2;
constexpr float kHeadwayS = 1;
constexpr float kComfortableBrakingMps2 = 2.2F;
constexpr float kHardestBrakingMps2 = 8;
constexpr float kClaimFromM = 10;  // Beyond the braking distance.
constexpr float kAmberS = 4;
constexpr float kShortestGreenS = 6;  // However long the junction took to clear.
constexpr float kTurnShare = 0.2F;    // Of drivers in a lane that forks.
constexpr float kForkClearedM = 7;    // A vehicle on another branch is in the way until its rear is this far.
constexpr float kLaneChangesPerS = 0.03F;
constexpr float kLaneChangeMps = 1.1F;
constexpr float kLaneChangeFromMps = 6;
constexpr float kLaneChangeRoomM = 130;  // Before the lane's end: more than anyone claims from.
constexpr int kHotSpotSlack = 10;        // More exchanges vehicles faster, and holds their number less well.
constexpr float kLoopSpareM = 40;        // Room for the two longest vehicles.
constexpr float kWidestHalfM = 25;       // Of a street.
constexpr float kFarM = 1000;

float room_for(const Body& body) { return body.size.length + kStandingGapM + 0.2F; }

}  // namespace

Drivers::Drivers(const StreetPlan& plan, const Scenario& scenario, BodyId first_id, Random random)
    : graph_(plan, scenario.has_gates() ? std::optional(scenario.hot_spot->radius_m) : std::nullopt),
      queues_(graph_.lanes.size()),
      crossings_(graph_.signals.size()),
      middle_(plan.junctions[plan.middle_junction].centre),
      main_roads_(scenario.traffic.main_roads),
      next_id_(first_id),
      random_(random) {
  const TrafficSpec& traffic = scenario.traffic;
  const HotSpotSpec hot = scenario.hot_spot.value_or(HotSpotSpec{});
  populate(hot.connected, true, true, traffic.truck_share);
  populate(traffic.connected - hot.connected, true, false, traffic.truck_share);
  populate(hot.unconnected, false, true, traffic.truck_share);
  populate(traffic.unconnected - hot.unconnected, false, false, traffic.truck_share);
  for (LaneId lane = 0; lane < std::ssize(queues_); ++lane) space_out(lane);
}

void Drivers::populate(int count, bool connected, bool in_hot_spot, float truck_share) {
  std::vector<LaneId> tickets;  // One for each 10 m of a quiet lane.
  for (LaneId id = 0; id < std::ssize(queues_); ++id) {
    const Lane& lane = graph_.lanes[id];
    if (lane.is_link() || lane.in_hot_spot != in_hot_spot) continue;
    tickets.insert(tickets.end(), static_cast<std::size_t>(busyness_of(id) * lane.path.length_m() / 10) + 1,
                   id);
  }
  for (int placed = 0; placed < count; ++placed) {
    Driver driver{.body = random_vehicle(truck_share, random_),
                  .share_of_limit = random_.uniform(0.88F, 1.12F)};
    driver.body.id = next_id_++;
    driver.body.connected = connected;
    driver.acceleration_mps2 = random_.uniform(1.7F, 2.5F) * (driver.body.size.length > 6 ? 0.6F : 1);
    for (std::size_t tries = 0;; ++tries) {
      if (tries >= 10 * tickets.size()) throw Error("the scenario's vehicles don't fit on its streets");
      const LaneId lane = tickets[random_.below(tickets.size())];
      if (queues_[lane].reserved_m + room_for(driver.body) > graph_.lanes[lane].path.length_m()) continue;
      queues_[lane].reserved_m += room_for(driver.body);
      queues_[lane].drivers.push_back(driver);
      break;
    }
  }
}

float Drivers::busyness_of(LaneId lane) const {
  const Pose start = graph_.lanes[lane].path.at(0);
  return std::abs(cross(start.position - middle_, start.facing)) < kWidestHalfM ? main_roads_ : 1;
}

void Drivers::space_out(LaneId lane) {
  Queue& queue = queues_[lane];
  random_.shuffle(queue.drivers);
  float free_from_m = graph_.lanes[lane].path.length_m();
  const float slack_m = (free_from_m - queue.reserved_m) / static_cast<float>(queue.drivers.size() + 1);
  for (Driver& driver : queue.drivers) {
    free_from_m -= slack_m + room_for(driver.body);
    driver.along_m = free_from_m + driver.body.size.length / 2;
    choose_exit(lane, driver);
  }
}

void Drivers::choose_exit(LaneId lane, Driver& driver) {
  const std::size_t exits = graph_.lanes[lane].exits.size();
  driver.first_exit =
      exits > 1 && random_.chance(kTurnShare / busyness_of(lane)) ? 1 + random_.below(exits - 1) : 0;
}

void Drivers::switch_signals(double time_s) {
  for (std::size_t signal = 0; signal < crossings_.size(); ++signal) {
    const SignalTiming& timing = graph_.signals[signal];
    const SignalTiming::State due = timing.at(time_s);
    Crossing& crossing = crossings_[signal];
    if (!crossing.green && crossing.claims == 0 && crossing.phase != due.phase) {
      crossing.phase = (crossing.phase + 1) % static_cast<int>(timing.phases_s.size());
      crossing.began_s = time_s;
    }
    crossing.green = time_s < crossing.began_s + kShortestGreenS ||
                     (crossing.phase == due.phase && due.remaining_s > kAmberS);
  }
}

void Drivers::advance(double time_s) {
  switch_signals(time_s);
  for (LaneId lane = 0; lane < std::ssize(queues_); ++lane) {
    for (std::size_t index = 0; index < queues_[lane].drivers.size(); ++index) drive(lane, index);
  }
  // Nobody moves until all have looked, so that a gap is always between two places at one instant.
  for (Queue& queue : queues_) {
    for (Driver& driver : queue.drivers) {
      driver.along_m += driver.speed_mps * kStepS;
      driver.right_m -= std::clamp(driver.right_m, -kLaneChangeMps * kStepS, kLaneChangeMps * kStepS);
    }
  }
  for (LaneId lane = 0; lane < std::ssize(queues_); ++lane) {
    pass_on(lane);
    try_change_lane(lane);
  }
}

void Drivers::drive(LaneId lane_id, std::size_t index) {
  const Lane& lane = graph_.lanes[lane_id];
  Driver& driver = queues_[lane_id].drivers[index];
  const Driver* ahead = index > 0 ? &queues_[lane_id].drivers[index - 1] : nullptr;
  const float speed = driver.speed_mps;
  const float to_end_m = lane.path.length_m() - driver.along_m - driver.body.size.length / 2;
  const bool near_end =
      !lane.is_link() && to_end_m < speed * speed / (2 * kComfortableBrakingMps2) + kClaimFromM;
  if (near_end && driver.claimed == kNoLane && (!ahead || ahead->claimed != kNoLane))
    try_claim(lane_id, driver);

  float wanted_mps = lane.speed_limit_mps * driver.share_of_limit;
  if (driver.claimed != kNoLane) {
    const float beyond_mps = graph_.lanes[driver.claimed].speed_limit_mps * driver.share_of_limit;
    const float braking_m = std::max(0.0F, to_end_m);
    wanted_mps =
        std::min(wanted_mps, std::sqrt(beyond_mps * beyond_mps + kComfortableBrakingMps2 * braking_m));
  }
  const auto crowding = [&](Obstacle obstacle) {
    const float closing_m = speed * (speed - obstacle.speed_mps) /
                            (2 * std::sqrt(driver.acceleration_mps2 * kComfortableBrakingMps2));
    return (kStandingGapM + std::max(0.0F, speed * kHeadwayS + closing_m)) / std::max(obstacle.gap_m, 0.1F);
  };
  float crowded = crowding(ahead ? Obstacle{ahead->along_m - driver.along_m -
                                                (ahead->body.size.length + driver.body.size.length) / 2,
                                            ahead->speed_mps}
                                 : obstacle_beyond(lane_id, driver));
  if (near_end && driver.claimed == kNoLane) crowded = std::max(crowded, crowding({to_end_m + 1.5F, 0}));

  // The model's two terms are taken apart, not summed, so that a queue leaves as briskly as a real one.
  const float pace = speed * speed / (wanted_mps * wanted_mps);
  const float acceleration = driver.acceleration_mps2 * (1 - std::max(pace * pace, crowded * crowded));
  driver.speed_mps = std::max(0.0F, speed + std::max(acceleration, -kHardestBrakingMps2) * kStepS);
}

bool Drivers::may_claim(LaneId from, LaneId link_id, const Driver& driver) const {
  const Lane& link = graph_.lanes[link_id];
  if (link.signal && !(crossings_[*link.signal].green && crossings_[*link.signal].phase == link.phase))
    return false;
  if (link.in_hot_spot != graph_.lanes[from].in_hot_spot) {
    const int surplus = hot_spot_surplus_[driver.body.connected];
    if (link.in_hot_spot ? surplus >= kHotSpotSlack : surplus <= 0) return false;
  }
  // A queue may stand on a link only where it holds up nobody but those behind it.
  if (!link.signal && link_id == graph_.lanes[from].exits.front()) return true;
  const LaneId beyond = link.exits.front();
  const float reserved_m = queues_[beyond].reserved_m;
  const float length_m = graph_.lanes[beyond].path.length_m();
  // Going straight on leads round a loop, which would lock for good if those who turn into it could fill it.
  const float spare_m = link.is_turn ? std::min(kLoopSpareM, 0.6F * length_m) : 0;
  // An empty lane takes even a vehicle that is too long for it.
  return reserved_m < 1 || reserved_m + room_for(driver.body) + spare_m <= length_m;
}

void Drivers::try_claim(LaneId lane_id, Driver& driver) {
  const Lane& lane = graph_.lanes[lane_id];
  for (std::size_t attempt = 0; attempt < lane.exits.size(); ++attempt) {
    const LaneId link_id = lane.exits[(driver.first_exit + attempt) % lane.exits.size()];
    if (!may_claim(lane_id, link_id, driver)) continue;
    const Lane& link = graph_.lanes[link_id];
    if (link.signal) ++crossings_[*link.signal].claims;
    hot_spot_surplus_[driver.body.connected] += int{link.in_hot_spot} - int{lane.in_hot_spot};
    queues_[link.exits.front()].reserved_m += room_for(driver.body);
    driver.claimed = link_id;
    return;
  }
}

Drivers::Obstacle Drivers::obstacle_beyond(LaneId lane_id, const Driver& driver) const {
  const Lane& lane = graph_.lanes[lane_id];
  const float to_end_m = lane.path.length_m() - driver.along_m - driver.body.size.length / 2;
  Obstacle nearest{kFarM, 0};
  const auto look_into = [&](LaneId other, float starts_in_m, float within_m) {
    if (queues_[other].drivers.empty()) return;
    const Driver& last = queues_[other].drivers.back();
    const float rear_m = last.along_m - last.body.size.length / 2;
    if (rear_m < within_m && starts_in_m + rear_m < nearest.gap_m)
      nearest = {starts_in_m + rear_m, last.speed_mps};
  };
  for (const LaneId exit : lane.exits) {
    look_into(exit, to_end_m, lane.is_link() || exit == driver.claimed ? kFarM : kForkClearedM);
  }
  if (lane.is_link()) {
    for (const LaneId branch : graph_.lanes[lane.source].exits) {
      const std::vector<Driver>& others = queues_[branch].drivers;
      if (others.empty() || others.back().along_m <= driver.along_m) continue;
      look_into(branch, to_end_m - lane.path.length_m(), kForkClearedM);
    }
  }
  if (driver.claimed != kNoLane) {
    const Lane& link = graph_.lanes[driver.claimed];
    look_into(link.exits.front(), to_end_m + link.path.length_m(), kFarM);
  }
  return nearest;
}

void Drivers::pass_on(LaneId lane_id) {
  const Lane& lane = graph_.lanes[lane_id];
  Queue& queue = queues_[lane_id];
  if (queue.drivers.empty() || queue.drivers.front().along_m < lane.path.length_m()) return;
  Driver driver = queue.drivers.front();
  const LaneId next = lane.is_link() ? lane.exits.front() : std::exchange(driver.claimed, kNoLane);
  if (next == kNoLane) return;
  queue.drivers.erase(queue.drivers.begin());
  if (!lane.is_link()) queue.reserved_m -= room_for(driver.body);
  if (lane.signal) --crossings_[*lane.signal].claims;
  driver.along_m -= lane.path.length_m();
  choose_exit(next, driver);
  queues_[next].drivers.push_back(driver);
}

void Drivers::try_change_lane(LaneId lane_id) {
  const Lane& lane = graph_.lanes[lane_id];
  std::vector<Driver>& drivers = queues_[lane_id].drivers;
  if (lane.neighbours.empty() ||
      !random_.chance(kLaneChangesPerS * kStepS * static_cast<float>(drivers.size()))) {
    return;
  }
  const auto chosen = drivers.begin() + static_cast<std::ptrdiff_t>(random_.below(drivers.size()));
  Driver driver = *chosen;
  const float clear_m = driver.speed_mps * kHeadwayS + room_for(driver.body) + 5;
  if (driver.speed_mps < kLaneChangeFromMps || driver.right_m != 0 || driver.claimed != kNoLane ||
      driver.along_m < clear_m || driver.along_m > lane.path.length_m() - kLaneChangeRoomM) {
    return;
  }
  const LaneId other_id = lane.neighbours[random_.below(lane.neighbours.size())];
  Queue& other = queues_[other_id];
  const auto too_near = [&](const Driver& near) {
    const float closing_m = 3 * std::abs(near.speed_mps - driver.speed_mps);
    return std::abs(near.along_m - driver.along_m) < clear_m + closing_m;
  };
  if (std::ranges::any_of(other.drivers, too_near)) return;

  const Pose there = graph_.lanes[other_id].path.at(0);
  driver.right_m = dot(lane.path.at(0).position - there.position, right_of(there.facing));
  choose_exit(other_id, driver);
  drivers.erase(chosen);
  queues_[lane_id].reserved_m -= room_for(driver.body);
  other.reserved_m += room_for(driver.body);
  const auto is_behind = [&](const Driver& near) { return near.along_m < driver.along_m; };
  other.drivers.insert(std::ranges::find_if(other.drivers, is_behind), driver);
}

void Drivers::append_bodies(std::vector<Body>& bodies) const {
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    const Lane& lane = graph_.lanes[index];
    for (const Driver& driver : queues_[index].drivers) {
      const Pose pose = lane.path.at(driver.along_m);
      const float sideways_mps = std::clamp(-driver.right_m / kStepS, -kLaneChangeMps, kLaneChangeMps);
      Body& body = bodies.emplace_back(driver.body);
      body.position = pose.position + right_of(pose.facing) * driver.right_m;
      body.velocity = pose.facing * driver.speed_mps + right_of(pose.facing) * sideways_mps;
      body.face(driver.speed_mps > kLaneChangeFromMps ? body.velocity * (1 / norm(body.velocity))
                                                      : pose.facing);
      body.in_left_turn_lane = lane.is_left_turn;
    }
  }
}

}  // namespace harborline::sim
