#pragma once

#include "bench/faults/testbed.h"

namespace harborline::faults {

// Inflicts faults, and undoes each after a while. It stays within what the design survives: every machine
// that it stops comes back, and it harms a disk only when the cluster has been whole since it last did.
class Nemesis {
 public:
  explicit Nemesis(Testbed& testbed);

  // Draws faults until `end`, from a random few of the kinds from `first_kind` on. A few kinds at a time go
  // deeper than all at once, where one fault hides another.
  void rage(Duration end, Fault first_kind = Fault::kKill);
  // A few faults at once, long enough to matter.
  void ambush();
  // Kills the leader that holds the liar's dossier, every second until `end`.
  void hunt(Duration end);
  void take_down(Machine& machine, Duration span);
  void maroon(const Machine& machine, Duration span);
  void stop_all(Duration span);
  void silence(Duration span);
  // These strike every machine at once.
  void cut_backhaul(Duration span);
  void choke_backhaul(double share_left, Duration span);
  void slow_all_disks(Duration span);
  // Answers come so late that every client resends.
  void slow_radio(Duration span);
  // These two go beyond that. Every machine stops, and three or four come back blank.
  void lose_most_disks(Duration span);
  void vouch(Machine& machine, RegionId region);

  // When the last fault so far is undone.
  Duration calm_at() const { return calm_at_; }

 private:
  void strike_again(Duration end);
  void inflict(Fault fault, Duration span);
  void undo_after(Duration span, std::function<void()> undo);
  Machine* liars_leader();
  Machine& victim();
  Machine::Crash any_crash();

  void set_trap(Duration span);
  void stop_later(Machine& machine, Duration span);
  void harm_disk(Fault fault, Duration span);
  void partition(bool one_way, Duration span);
  void spoil_weather(Duration span);
  void slow_uplink(Duration span);
  void drain(Duration span);
  void publish_map();
  void publish(const cluster::Cluster& cluster);
  void inquire();
  Duration clock_error(char kind, std::uint64_t number);

  Testbed& testbed_;
  World& world_;
  Weather fair_weather_;
  Duration disk_delay_;
  std::vector<Fault> kinds_;
  Duration mean_gap_{};
  Duration calm_at_{};
  std::vector<std::vector<Machine::Backup>> backups_;  // By machine.
  Machine* harmed_ = nullptr;                          // Its disk was, and it has not yet made up for that.
};

}  // namespace harborline::faults
