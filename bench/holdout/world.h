// The validation set: a second source of recordings and truth, which shares no code with the simulator.
//
// It stands in for traffic that the detector has never met. Never fit the detector to it, nor study single
// cases from it: either would make its figures worthless.
#pragma once

#include <map>

#include "holdout/liar.h"
#include "holdout/traffic.h"

namespace harborline::holdout {

struct Plan {
  std::uint64_t seed = 1;       // Draws the town and its traffic.
  std::uint64_t make_seed = 1;  // Draws how the sensors err, and which fields they send.
  Grade grade = Grade::kProduction;
  double duration_s = 60;
  float liar_share = 0;
  std::vector<Script> scripts{kScripts.begin(), kScripts.end()};  // The liars take them in turn.
};

class World {
 public:
  explicit World(Plan plan);
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  const City& city() const { return city_; }

  // Plays 100 ms, and gives the reports that arrive in it, in that order. False once the run is over.
  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports);

 private:
  struct Member {
    int body = 0;
    TrueVehicle identity;
    VehicleId vehicle{};
    GroupId group{};
    Sensor sensor;
    float phase_s = 0;
    float clock_error_s = 0;
    RegionId region = kNoRegion;
    std::optional<Script> script;
    int earliest_tick = 0;
    std::optional<Liar> liar;
    bool has_lied = false;
    std::vector<GroupId> witnesses;  // Of its lie, in this tick.
  };

  void enrol();
  Vec2 to_city(Vec2 vector) const;
  Vec2 place_in_city(Vec2 place) const { return town_centre_ + to_city(place); }
  std::vector<Ghost> draw_shared_ghosts();
  bool nears_handoff(Member& member) const;
  bool is_lied_about(const Liar& newcomer) const;
  void lie(Member& member, Perception& seen);
  void bear_witness(const Member& member, float range_m);
  void report(Member& member, WallTime tick_start, std::span<const Ghost> shared);
  void write_truth(TruthFrame& truth);

  Plan plan_;
  Dice dice_;
  Town town_;
  City city_;
  Vec2 town_centre_;  // On the city's plane, like the next.
  Vec2 town_north_;
  Make make_;
  Traffic traffic_;
  Sight sight_;
  std::vector<Member> members_;  // Those cast to lie come first, so that the rest can witness them.
  std::size_t liar_count_ = 0;
  std::multimap<WallTime, RecordedReport> in_flight_;
  int tick_ = 0;
};

}  // namespace harborline::holdout
