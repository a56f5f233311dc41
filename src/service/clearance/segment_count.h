// One segment's ground: the sum of its witnesses' outlooks, less what its objects stand on.
#pragma once

#include "clearance/lookout.h"

namespace harborline::clearance {

class SegmentCount {
 public:
  // The city must outlive it.
  SegmentCount(const City& city, SegmentId segment, const Lattice& lattice)
      : city_(city), segment_(segment), ground_{lattice} {}

  // Of a scene with these objects, which is cut now.
  const SceneGround& ground_for(std::span<const SceneObject> objects, fusion::Engine& engine,
                                Lookout& lookout, Instant now);

 private:
  using Rows = SceneGround::Rows;

  // A tile, for the witnesses on one level.
  struct Key {
    std::int16_t x = 0;
    std::int16_t y = 0;
    std::uint32_t level = 0;
  };
  struct Sum {
    Rows surface{};  // The cells that are in the scene's area, and have no other level.
    GroupId group{};
    Rows by_group{};  // The cells that the last group has added to.
    std::array<Rows, SceneGround::kMostWitnesses> at_least{};
  };
  // An object whose cells are zero.
  struct Erased {
    ObjectId id{};
    Vec2 position;
    Size size;
    float heading_deg = 0;
  };

  void count(fusion::Engine& engine, Lookout& lookout, Instant now);
  Sum& sum_at(int x, int y, Levels level);
  Rows surface_of(int x, int y, Levels level) const;
  void add(const Lookout::Outlook& outlook, GroupId group);
  void erase(std::span<const SceneObject> objects);

  const City& city_;
  SegmentId segment_;
  SceneGround ground_;
  Instant counted_ = tracker::kLongAgo;
  std::vector<VehicleId> witnesses_;              // That were counted.
  absl::flat_hash_map<std::uint64_t, Sum> sums_;  // By Key.
  std::vector<Erased> erased_;                    // Since the count, in rising order of id.
};

}  // namespace harborline::clearance
