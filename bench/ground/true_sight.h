// Which ground two witnesses truly see well. It goes by the simulator's geometry and the generator's weather,
// and shares nothing with the service.
#pragma once

#include <map>

#include "evaluate/recording.h"
#include "model/records.h"
#include "sim/sight.h"
#include "sim/sky.h"

namespace harborline::ground {

class TrueSight {
 public:
  // They must outlive it.
  TrueSight(const evaluate::Order& order, const City& city) : order_(order), city_(city), sight_(city) {}

  // The frame must have its objects.
  void advance(const TruthFrame& truth, std::span<const RecordedReport> reports);
  // Only those to whom scenes give weight are witnesses.
  void note(std::span<const Contributor> vehicles);
  // Whether an object touches the cell whose middle that is.
  bool is_taken(const Lattice& lattice, Vec2 place) const;
  // Whether honest witnesses of two groups would see a person there clearly, as the truth counts that.
  bool is_seen_well(Vec2 place);

 private:
  struct Sender {
    sim::Body body;
    GroupId group{};
    sim::SensorKind kind{};
    float range_m = 0;
    float fov_deg = 0;
    WallTime heard;
    bool is_liar = false;
    bool has_weight = false;
  };

  bool is_lit(const Sender& sender, const sim::Body& person) const;

  const evaluate::Order& order_;
  const City& city_;
  sim::Sight sight_;
  sim::Snapshot snapshot_;
  std::vector<sim::Body> bodies_;
  std::map<VehicleId, Sender> senders_;
  WallTime time_;
  int step_ = -1;
};

}  // namespace harborline::ground
