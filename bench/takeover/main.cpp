// What a change of leader costs a crowd of 300 on small machines, in simulated time, so the same on any
// computer. The leader goes silent for a second, four times in each run.
//
//   takeover_bench [SLOWDOWN [SEEDS]]
#include "tests/faults/long_road.h"

namespace harborline::faults {
namespace {

constexpr int kNodes = 40;
constexpr int kRegion = 20;
constexpr int kCars = 300;
constexpr int kFaults = 4;

struct Case {
  const char* name;
  bool fronts;
  Duration radio_delay;
  double radio_loss;
};

struct Result {
  std::vector<Duration> gaps;  // The longest of any car, for each fault.
  int missed = 0;
};

void run(const Case& one, double slowdown, std::uint64_t seed, Result& result) {
  LongRoad road(kNodes, seed);
  road.world.crowd_limit = one.fronts ? 160 : SIZE_MAX;
  road.spacing_m = 6;
  road.dial = 2ms;
  road.radio_delay = one.radio_delay;
  road.radio_loss = one.radio_loss;
  for (int car = 0; car < kCars; ++car) road.add_car(kRegion);
  road.world.run_for(2s);
  const auto slowed = [slowdown](Duration cost) { return from_seconds(seconds(cost) * slowdown); };
  road.costs = {slowed(30us), slowed(35us), slowed(150us), slowed(600us), slowed(40us)};
  road.world.run_for(1s);
  for (int fault = 0; fault < kFaults; ++fault) {
    const auto leads = [](const LongRoad::Node& node) {
      return node.host().registers().leading(RegionId{kRegion}).has_value();
    };
    const auto leader = std::ranges::find_if(road.nodes, leads);
    for (LongRoad::Car& car : road.cars) {
      car.missed = car.degraded = 0;
      car.longest_gap = {};
    }
    if (leader != road.nodes.end()) leader->alive = false;
    road.world.run_for(1s);
    if (leader != road.nodes.end()) leader->revive();
    road.world.run_for(3s + road.world.between(Duration{}, 100ms));
    for (const LongRoad::Car& car : road.cars) result.missed += car.missed + car.degraded;
    result.gaps.push_back(std::ranges::max_element(road.cars, {}, &LongRoad::Car::longest_gap)->longest_gap);
  }
}

}  // namespace
}  // namespace harborline::faults

int main(int count, char** arguments) try {
  using namespace harborline;
  using namespace harborline::faults;
  const double slowdown = count > 1 ? std::stod(arguments[1]) : 1.5;
  const int seeds = count > 2 ? std::stoi(arguments[2]) : 2;
  for (const Case& one : {Case{"fronts", true, 2ms, 0}, Case{"no fronts", false, 2ms, 0},
                          Case{"fronts, 50 ms and 1% loss", true, 25ms, 0.01}}) {
    Result result;
    for (int seed = 1; seed <= seeds; ++seed) run(one, slowdown, seed, result);
    std::ranges::sort(result.gaps);
    fmt::print("{:26} gap: median {:4} ms, worst {:4} ms. Missed a fault: {}\n", one.name,
               result.gaps[result.gaps.size() / 2] / 1ms, result.gaps.back() / 1ms,
               result.missed / std::ssize(result.gaps));
  }
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
