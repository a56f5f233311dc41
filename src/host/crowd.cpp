#include "host/crowd.h"

#include "base/contains.h"

namespace harborline::host {

// A crowd disperses at three quarters of its size, so that one at the limit is not steered to and fro.
void Crowd::count(std::size_t vehicles, std::size_t limit) {
  gathered_ = vehicles >= (gathered_ ? limit - limit / 4 : limit);
}

// Each seat but the first has its half of the vehicles, and the first stands in for the one that leads. So a
// change of leader moves no vehicle from a member that still follows.
void Crowd::arrange(Route route, std::span<const NodeId> steady) {
  direct_ = std::move(route);
  halves_.clear();
  const std::vector<NodeId>& seats = direct_.members;
  for (std::size_t seat = 1; gathered_ && seat < seats.size(); ++seat) {
    const NodeId front = seats[seat] == direct_.leader ? seats.front() : seats[seat];
    Half& half = halves_.emplace_back(Half{direct_, contains(steady, front)});
    half.route.leader = front;
    // A second try through the other follower costs a leader that is only slow less than a datagram does.
    std::ranges::stable_sort(half.route.members, {}, [&](NodeId member) {
      return member == direct_.leader ? 1 : contains(steady, member) ? 0 : 2;
    });
  }
}

const Route& Crowd::route_of(VehicleId vehicle, const Caller& caller) const {
  if (halves_.empty()) return direct_;
  const Half& half = halves_[raw(vehicle) % halves_.size()];
  // To a new leader no follower is steady yet, but one that has just brought a report keeps its vehicle.
  const bool brought_it = caller.packed && caller.path.node == half.route.leader;
  return half.steady || brought_it ? half.route : direct_;
}

}  // namespace harborline::host
