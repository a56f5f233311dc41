// Whole runs. Each throws Breach at the first broken rule.
#pragma once

#include "bench/faults/nemesis.h"
#include "bench/faults/referee.h"
#include "bench/faults/town.h"
#include "bench/faults/world.h"

namespace harborline::faults {

// Of witnessed agreement, in which a vehicle on probation earns its weight. The convoy has less than full.
inline constexpr Duration kProbation = 10s;

// Draws a story and its faults, plays it, then stops the faults and demands recovery.
void play(World& world, const Town& town);
// The liar is flagged, and then every region goes back to before its lie. One machine alone keeps the flag.
void vouch_for_old_copies(World& world, const Town& town);

// Vehicles come and go for `span`, with no faults. Prints the size of the state and the heap, and demands
// that neither grows in the second half.
void soak(World& world, const Town& town, Duration span);

// Runs until `lack` gives nothing, which it must by the deadline.
void await(World& world, Duration deadline, const std::function<std::optional<std::string>()>& lack);
// Names a vehicle that has just had no fresh scene, or no weight.
std::optional<std::string> lack_of_service(const Testbed& testbed, bool wants_weight);
// Every machine that runs soon stores the liar's row as committed.
void demand_row_on_every_disk(Testbed& testbed);

// Measures a calm cluster's traffic, and leaves the backhaul little more bandwidth than that.
void narrow_backhaul(Testbed& testbed);

// From 5 s after the last fault has ended, at `calm`, 99% of scenes must be fresh.
void demand_fresh_scenes(Testbed& testbed, Duration calm);

// Waits for the last fault to end, and then for service and for the liar's catch. Returns how long service
// took.
Duration demand_recovery(Testbed& testbed, const Nemesis& nemesis, Duration within);

// With the vehicles' clocks right, and whatever the nodes' have said.
void check_times_and_places(Referee& referee, bool had_slow_radio);

}  // namespace harborline::faults
