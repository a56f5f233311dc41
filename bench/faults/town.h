// The maps, keys and vehicles that every run starts from.
#pragma once

#include "cluster/cluster.h"
#include "wire/credentials.h"

namespace harborline::faults {

inline constexpr int kMachines = 5;
inline constexpr float kRingRadiusM = 50;

// All are one ring road.
enum class Map : std::uint8_t {
  kQuarters,  // Four regions of one segment each.
  kPickets,   // Segments so short, and so dealt among three regions, that a vehicle changes region every
              // second.
  kWhole,     // One region, whose scenes no neighbour marks.
};

// Built once, since maps and signatures cost more than a short run.
class Town {
 public:
  static constexpr int kEnrolled = 40;

  // Unless their number is given, it has three machines in each zone, or kMachines in none.
  explicit Town(int zones = 0, int machines = 0);

  // A city does that on first use, which each run that is a process of its own would repeat.
  void draw_areas() const;
  const std::shared_ptr<const cluster::Cluster>& cluster(Map map) const { return clusters_.at(raw(map)); }
  const wire::Credentials& credentials(int vehicle, bool thinned = false) const {
    return credentials_.at(thinned ? kEnrolled + vehicle : vehicle);
  }
  static wire::SecretKey machine_key(int machine);
  static wire::SigningKey authority();

 private:
  std::vector<std::shared_ptr<const cluster::Cluster>> clusters_;
  std::vector<wire::Credentials> credentials_;
};

}  // namespace harborline::faults
