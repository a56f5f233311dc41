#pragma once

#include <deque>

#include "fusion/engine.h"
#include "region/outlet.h"

namespace harborline::region {

// A region's engines. Most have only the chief, which cuts the frames and is saved. A crowded region has
// clerks too, and each engine judges a share of the vehicles, on a core of its own. Each tracks the whole
// region and hears the others' views, as a neighbour would, so they have no memory in common.
//
// An engine does its chores in order, so the results are the same on any number of threads.
class Panel {
 public:
  using Chore = std::function<void(fusion::Engine&)>;

  // More gain little, since each fuses every view.
  static constexpr std::size_t kMostEngines = 4;

  // So many engines begin together, and judge at once.
  Panel(const City& city, RegionId region, const judge::SensorModel& model,
        std::unique_ptr<judge::Observer> observer, std::size_t engines, Outlet& outlet);

  fusion::Engine& chief() { return chief_.engine; }
  std::size_t size() const { return 1 + clerks_.size(); }
  // A new clerk only listens, until it has heard the slowest witnesses. No report may be waiting.
  void resize(std::size_t engines, Instant now);
  // The engine that judges the vehicle. The chief is 0.
  std::size_t desk_of(VehicleId vehicle, Instant now) const;

  void assign(std::size_t desk, Chore chore) { at(desk).chores.push_back(std::move(chore)); }
  void assign_to_all_but(std::size_t desk, const Chore& chore);
  // The chief does it at once if it can, and the clerks with their next work.
  void each(const auto& chore) {
    if (chief_.chores.empty()) {
      chore(chief_.engine);
    } else {
      assign(0, chore);
    }
    if (!clerks_.empty()) assign_to_all_but(0, chore);
  }
  // Every engine does its chores and then this one, side by side, before it returns.
  void together(absl::FunctionRef<void(fusion::Engine&)> chore);
  bool has_chores(std::size_t desk) { return !at(desk).chores.empty(); }
  // Threads may call it at the same time, for different desks.
  void catch_up(std::size_t desk);

  // As the engine's, for all of them.
  void close(VehicleId vehicle);
  void expire_by(VehicleId vehicle, Instant latest);
  bool renew(VehicleId vehicle, const Stamp& committed, Instant latest, Instant now);
  void restore(ByteView saved, Duration age, Instant now, bool is_sure);
  fusion::Load end_round(Instant now);
  // Only the chief keeps the roll of the region's vehicles, so a clerk is told of those that are missing too,
  // and of lost reports.
  void lack_beyond(std::span<const witnesses::Whereabouts> missing);

 private:
  struct Desk {
    Desk(const City& city, RegionId region, const judge::SensorModel& model,
         std::unique_ptr<judge::Observer> observer = nullptr)
        : engine(city, region, model, std::move(observer)) {}

    fusion::Engine engine;
    std::vector<Chore> chores;
    Instant judges_from = Instant::min();
  };

  Desk& at(std::size_t desk) { return desk == 0 ? chief_ : clerks_.at(desk - 1); }

  const City& city_;
  RegionId region_;
  const judge::SensorModel& model_;
  Outlet& outlet_;
  Desk chief_;
  std::deque<Desk> clerks_;
};

}  // namespace harborline::region
