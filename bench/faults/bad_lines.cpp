#include "bench/faults/bad_lines.h"

#include "bench/faults/stories.h"

namespace harborline::faults {
namespace {

constexpr Duration kStartWithin = 5s;
// A detour needs one silence, and giving way several seconds of measurements.
constexpr Duration kGoesRoundWithin = 5s;
constexpr Duration kGivesWayWithin = 10s;
// A sudden delay may pass for a crash. No leader gives way so soon.
constexpr Duration kTakenOverWithin = 3s;
constexpr Duration kWatchedFor = 4s;
// Long enough for a machine that gave way to think of leading again.
constexpr Duration kLongWatch = 45s;
constexpr Duration kRecoverWithin = 10s;

enum class Flaw : std::uint8_t { kBrokenOneWay, kBroken, kSlowLink, kAllSlow, kSlowLine, kSlowBackhaul };
constexpr std::array<std::string_view, 6> kFlawNames{
    "a link broken one way", "a broken link", "a slow link",
    "all links slow",        "a slow line",   "a line that is slow to other machines"};

class BadLines {
 public:
  explicit BadLines(Testbed& testbed) : testbed_(testbed), world_(testbed.world), network_(testbed.network) {}

  // Both machines lead regions, and all regions are neighbours.
  void inflict(Flaw flaw) {
    const std::size_t regions = testbed_.ledger.region_count();
    const int first = world_.below(regions);
    const int one = testbed_.leader_of(RegionId(first))->number();
    const int other =
        testbed_.leader_of(RegionId((first + 1 + world_.below(regions - 1)) % regions))->number();
    const Duration delay = world_.between(60ms, 200ms);
    world_.trace("FAULT {}: n{}, n{}, {} ms", kFlawNames.at(raw(flaw)), one, other, delay / 1ms);
    world_.tally.count(flaw <= Flaw::kBroken ? Fault::kBrokenLink : Fault::kBadWeather);
    if (flaw <= Flaw::kBroken) block(one, other);
    if (flaw == Flaw::kBroken) block(other, one);
    if (flaw == Flaw::kSlowLink) slow_down(one, other, delay, delay);
    for (int from = 0; flaw == Flaw::kAllSlow && from < kMachines; ++from) {
      for (int to = 0; to < from; ++to) slow_down(from, to, delay / 3, delay / 3);
    }
    // A queue may fill in one direction alone.
    const Duration out = 2 * delay * world_.below(3) / 2;
    const int stations = flaw == Flaw::kSlowLine ? network_.stations() : kMachines;
    for (int to = 0; flaw >= Flaw::kSlowLine && to < stations; ++to) {
      if (to != one) slow_down(one, to, out, 2 * delay - out);
    }
  }

  void mend() {
    for (const auto& [from, to] : blocked_) network_.unblock(from, to);
    for (int from = 0; from < network_.stations(); ++from) {
      for (int to = 0; to < from; ++to) slow_down(from, to, {}, {});
    }
  }

 private:
  void block(int from, int to) {
    network_.block(from, to);
    blocked_.emplace_back(from, to);
  }
  void slow_down(int from, int to, Duration there, Duration back) {
    network_.slow_down(from, to, there);
    network_.slow_down(to, from, back);
  }

  Testbed& testbed_;
  World& world_;
  Network& network_;
  std::vector<std::pair<int, int>> blocked_;
};

void demand_full_service(Testbed& testbed, Duration span) {
  World& world = testbed.world;
  await(world, world.now() + 1s, [&] { return lack_of_service(testbed, true); });
  for (Vehicle& vehicle : testbed.vehicles) vehicle.take_outcomes();
  world.run_for(span);
  for (Vehicle& vehicle : testbed.vehicles) {
    const Vehicle::Outcomes got = vehicle.take_outcomes();
    require(got.fresh >= 19 * (got.degraded + got.missed) && got.whole >= 3 * got.truncated,
            "service returns: v{} had {} fresh scenes and {} others, and {} of {} were marked",
            raw(vehicle.id()), got.fresh, got.degraded + got.missed, got.truncated,
            got.whole + got.truncated);
  }
  require(testbed.referee.caught_at().has_value(), "liars are caught: not beside a bad line");
}

}  // namespace

void spoil_a_line(World& world, const Town& town) {
  Testbed testbed(world, town, Map::kQuarters,
                  world.chance(0.3) ? 0 : world.between(3, Convoy::kTopSpeedMps));
  Nemesis nemesis(testbed);
  testbed.network.cuts_refuse = world.chance(0.3);
  // Vehicles that set out only then must get their dossiers across the flaw.
  const Duration begins = world.between(3s, 4s);
  const Duration set_out = world.chance(0.5) ? begins + world.between(Duration{}, 2s) : Duration{};
  for (Vehicle& vehicle : testbed.vehicles) vehicle.fall_silent(set_out);
  world.run_for(begins);
  await(world, kStartWithin, [&] { return testbed.flaw(); });

  const auto flaw = static_cast<Flaw>(world.below(kFlawNames.size()));
  const Duration watched = world.chance(0.1) ? kLongWatch : kWatchedFor;
  BadLines lines(testbed);
  lines.inflict(flaw);
  const Duration allowed = flaw < Flaw::kAllSlow ? kGoesRoundWithin : kGivesWayWithin;
  world.run_for(flaw == Flaw::kAllSlow ? kTakenOverWithin : std::max(set_out - begins, Duration{}) + allowed);
  const std::uint64_t& takeovers = world.tally.events.at(raw(Event::kTakeover));
  const std::uint64_t settled = takeovers;
  flaw == Flaw::kAllSlow ? world.run_for(kGivesWayWithin) : demand_full_service(testbed, watched);
  require(takeovers == settled, "no flapping: regions changed hands {} times", takeovers - settled);

  lines.mend();
  world.tally.slowest_recovery = demand_recovery(testbed, nemesis, kRecoverWithin);
  world.tally.simulated = world.now();
  world.tally.fingerprint = testbed.network.fingerprint();
}

}  // namespace harborline::faults
