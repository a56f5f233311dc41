#pragma once

#include <deque>

#include "sim/ghost_sender.h"
#include "sim/reporter.h"
#include "sim/world.h"

namespace harborline::sim {

// A part of the world that nothing outside it affects. A process runs all of a district's traffic, which is
// cheap, and the sensors of its own shard's vehicles alone.
class District {
 public:
  District(const Scenario& scenario, const City& city, int index, const WorldOptions& options);

  // Whether any of the shard's vehicles is in the district.
  static bool concerns(Shard shard, int index, int districts);

  // Adds the step's truth and reports. False when a trace has run out.
  bool advance(std::int64_t step, std::vector<Workspace>& workspaces, TruthFrame& truth,
               std::vector<RecordedReport>& reports);
  void append_slips(std::vector<Lie>& slips) const;

 private:
  bool owns(BodyId vehicle) const;
  std::uint32_t object_id(BodyId body) const;
  std::string name_of(BodyId vehicle) const;
  void cast();
  void place_roadside(std::vector<TrueVehicle>& joined);
  void raise_ghosts(std::vector<TrueVehicle>& joined);
  void enrol(BodyId vehicle, std::vector<TrueVehicle>& joined);
  void append_objects(std::vector<TrueObject>& objects) const;

  const Scenario& scenario_;
  const City& city_;
  const WorldOptions& options_;
  int index_;
  std::uint64_t seed_;
  std::unique_ptr<Traffic> traffic_;
  std::optional<Circle> hot_spot_;
  std::vector<Vec2> corners_;  // That have roadside sensors.
  std::vector<Body> bodies_;
  Snapshot snapshot_;
  Rigs rigs_;
  Witnesses witnesses_;
  std::deque<Plot> plots_;  // Those of the shard's own vehicles. Reporters point into it.
  std::vector<Reporter> reporters_;
  std::vector<Announcer> announcers_;
  std::vector<GhostSender> ghosts_;
  std::vector<bool> met_;  // By body.
};

}  // namespace harborline::sim
