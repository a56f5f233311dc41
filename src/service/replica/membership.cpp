#include "replica/membership.h"

#include <algorithm>

namespace harborline::replica {

std::optional<Seat> Roster::seat_of(NodeId node) const {
  const auto seat = std::ranges::find(seats, node, &Seat::node);
  return seat == seats.end() ? std::nullopt : std::optional(*seat);
}

std::vector<NodeId> Roster::nodes() const {
  std::vector<NodeId> seated(seats.size());
  std::ranges::transform(seats, seated.begin(), &Seat::node);
  return seated;
}

bool Roster::is_newer_than(const Roster& other) const {
  return !seats.empty() && (other.seats.empty() || generation > other.generation);
}

bool Roster::is_well_formed() const {
  return seats.size() <= kReplicas && std::ranges::all_of(seats, [this](const Seat& seat) {
           return seat.since <= generation && std::ranges::count(seats, seat.node, &Seat::node) == 1;
         });
}

bool Membership::is_voter(NodeId node) const {
  return roster.seat_of(node) && !(replacement && replacement->leaving == node);
}

std::vector<NodeId> Membership::voters_besides(NodeId node) const {
  std::vector<NodeId> voters = roster.nodes();
  std::erase_if(voters, [&](NodeId other) { return other == node || !is_voter(other); });
  return voters;
}

Membership Membership::done() const {
  Roster next{roster.generation + 1, roster.seats};
  std::erase_if(next.seats, [this](const Seat& seat) { return !is_voter(seat.node); });
  if (replacement && replacement->joining) next.seats.push_back({*replacement->joining, next.generation});
  return {next};
}

bool Membership::is_well_formed() const {
  return roster.is_well_formed() && (!replacement || done().roster.is_well_formed());
}

}  // namespace harborline::replica
