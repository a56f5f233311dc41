#include "bench/faults/zones.h"

#include "bench/faults/nemesis.h"
#include "bench/faults/stories.h"

namespace harborline::faults {
namespace {

constexpr Duration kGlance = 10ms;
constexpr Duration kStartWithin = 5s;
constexpr Duration kLongestGap = 500ms;
// A second more than with no fault.
constexpr Duration kCatchWithin = 4s;
// Members are replaced after 30 s of absence.
constexpr Duration kRebuiltWithin = 40s;
// From the last fault's end until every region is whole, and on the nodes that the cluster file gives it.
constexpr Duration kRestoredWithin = 30s;

enum class Loss : std::uint8_t { kKilled, kDark, kPaused, kCutFromMachines, kCutFromAll };
constexpr std::array<std::string_view, 5> kLossNames{
    "is killed", "loses power", "is paused", "is cut off from the others", "is cut off from everything"};

class LostZone {
 public:
  LostZone(Testbed& testbed, std::uint16_t zone)
      : testbed_(testbed), world_(testbed.world), layout_(testbed.cluster->layout()), zone_(zone) {}

  void strike(Loss loss, Duration span) {
    world_.trace("FAULT zone {} {} for {} ms", zone_, kLossNames.at(raw(loss)), span / 1ms);
    for (Machine& machine : testbed_.machines) {
      if (!has(machine.number())) continue;
      if (loss == Loss::kPaused) {
        world_.tally.count(Fault::kPause);
        machine.pause(span);
      } else if (loss <= Loss::kDark) {
        world_.tally.count(loss == Loss::kKilled ? Fault::kKill : Fault::kPowerLoss);
        machine.crash(loss == Loss::kKilled ? Machine::Crash::kKill : Machine::Crash::kPowerLoss,
                      span - world_.between(Duration{}, 200ms));
      } else {
        world_.tally.count(Fault::kPartition);
        cut_off(machine.number(), loss == Loss::kCutFromAll, span);
      }
    }
  }

  // Five members, none of them lost, and no zone with two more than another.
  void demand_rebuilt() const {
    for (std::size_t region = 0; region < testbed_.ledger.region_count(); ++region) {
      const std::vector<NodeId> members = members_of(static_cast<RegionId>(region));
      require(members.size() == replica::kMembers, "zones: r{} has {} members", region, members.size());
      std::vector<int> counts(testbed_.cluster->zones().size());
      for (const NodeId member : members) ++counts.at(layout_.zone_of(member) - 1);
      require(counts.at(zone_ - 1) == 0, "zones: r{} still has a member in the lost zone", region);
      counts.erase(counts.begin() + zone_ - 1);
      const auto [least, most] = std::ranges::minmax(counts);
      require(most - least <= 1, "zones: r{} has {} members in one zone, and {} in another", region, most,
              least);
    }
  }

  bool is_restored() const {
    for (std::size_t index = 0; index < testbed_.ledger.region_count(); ++index) {
      const auto region = static_cast<RegionId>(index);
      if (!std::ranges::is_permutation(members_of(region), testbed_.cluster->members_of(region)))
        return false;
    }
    return !testbed_.flaw();
  }

 private:
  bool has(int station) const { return layout_.zone_of(static_cast<NodeId>(station)) == zone_; }

  void cut_off(int machine, bool from_vehicles, Duration span) {
    Network& network = testbed_.network;
    const int stations = from_vehicles ? network.stations() : static_cast<int>(testbed_.machines.size());
    for (int other = 0; other < stations; ++other) {
      if (has(other)) continue;
      for (const auto& [from, to] : {std::pair{machine, other}, {other, machine}}) {
        network.block(from, to);
        world_.after(span, [&network, from = from, to = to] { network.unblock(from, to); });
      }
    }
  }

  // By the leader of the latest epoch, since a paused one still thinks that it leads.
  std::vector<NodeId> members_of(RegionId region) const {
    Route latest;
    for (const Machine& machine : testbed_.machines) {
      const auto status = machine.status(region);
      if (status && status->has_majority && status->route.epoch > latest.epoch) latest = status->route;
    }
    return latest.members;
  }

  Testbed& testbed_;
  World& world_;
  Layout layout_;
  std::uint16_t zone_;
};

// Runs until `is_done`, and demands all the while that no vehicle waits long, and that the liar is caught.
void serve_until(Testbed& testbed, const std::function<bool()>& is_done) {
  World& world = testbed.world;
  for (; !is_done(); world.run_for(kGlance)) {
    for (const Vehicle& vehicle : testbed.vehicles) {
      require(world.now() - vehicle.last_served() <= kLongestGap,
              "zones: v{} has had no fresh scene for {} ms", raw(vehicle.id()),
              (world.now() - vehicle.last_served()) / 1ms);
    }
    require(testbed.referee.caught_at() || world.now() < testbed.convoy.lie_begins() + kCatchWithin,
            "zones: the liar is not caught in time");
  }
}

}  // namespace

void lose_a_zone(World& world, const Town& town) {
  Testbed testbed(world, town, world.chance(0.25) ? Map::kPickets : Map::kQuarters,
                  world.between(3, Convoy::kTopSpeedMps));
  Nemesis nemesis(testbed);
  testbed.network.cuts_refuse = world.chance(0.3);
  LostZone zone(testbed, 1 + world.below(testbed.cluster->zones().size()));
  const auto is_served = [](const Vehicle& vehicle) { return vehicle.last_served() > Duration{}; };
  for (; !zone.is_restored() || !std::ranges::all_of(testbed.vehicles, is_served); world.run_for(kGlance))
    require(world.now() < kStartWithin, "zones: the cluster did not start");
  if (world.narrow) narrow_backhaul(testbed);
  world.run_for(world.between(100ms, 3s));

  const bool is_long = world.chance(0.15);
  const bool is_alone = world.chance(0.5);
  const Duration span =
      is_long ? world.between(is_alone ? kRebuiltWithin : 29s, 42s) : world.scattered(300ms, 8s);
  const Duration began = world.now();
  zone.strike(static_cast<Loss>(world.below(kLossNames.size())), span);
  const auto serve_for = [&](Duration since_the_loss) {
    serve_until(testbed, [&] { return world.now() >= began + since_the_loss; });
  };
  if (is_alone && is_long) {
    serve_for(kLongestGap);
    for (Vehicle& vehicle : testbed.vehicles) vehicle.take_outcomes();
    serve_for(span - 300ms);
    zone.demand_rebuilt();
    testbed.demand_fresh(999);
  }
  if (is_alone) {
    serve_for(span);
    serve_until(testbed, [&] { return zone.is_restored() || world.now() >= began + span + kRestoredWithin; });
  } else {
    // The storm meets the takeovers, or the moves to other machines and back.
    world.run_for(std::max(span - world.between(Duration{}, 8s), Duration{}));
    nemesis.rage(began + span + world.between(Duration{}, 4s));
    world.run_for(began + span - world.now());
  }
  world.tally.slowest_recovery = demand_recovery(testbed, nemesis, kRestoredWithin);
  const Duration calm = std::max(began + span, nemesis.calm_at());
  if (world.narrow) demand_fresh_scenes(testbed, calm);
  for (; !zone.is_restored(); world.run_for(kGlance))
    require(world.now() < calm + kRestoredWithin, "zones: the spread is not restored");
  world.tally.simulated = world.now();
  world.tally.fingerprint = testbed.network.fingerprint();
}

}  // namespace harborline::faults
