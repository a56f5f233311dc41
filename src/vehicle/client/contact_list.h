#pragma once

#include "wire/messages.h"

namespace harborline::client {

// Whom to ask: the contacts that a node last gave, leader first, and behind them the seeds.
class ContactList {
 public:
  // Until it is steered, the seeds are the contacts, starting at one that `random` picks.
  ContactList(std::vector<wire::Contact> seeds, std::uint64_t random);

  // False if it changes nothing.
  bool steer(wire::Steering steering);
  const wire::Steering& steering() const { return steering_; }

  const wire::Contact& first() const { return steering_.contacts.front(); }
  // The other contacts in turn, or the first if there is no other.
  const wire::Contact& next_fallback();
  const wire::Contact& next_seed();
  // For a report that can go to only one: the contact that has just answered, or else each in turn.
  const wire::Contact& likeliest(std::optional<NodeId> answered_by);

  // The first contact was silent, or no use. It stays in doubt until it serves again or is replaced.
  void doubt_first() { first_in_doubt_ = true; }
  bool first_in_doubt() const { return first_in_doubt_; }
  // A fallback that served is the next one asked.
  void served_by(NodeId node);

 private:
  std::vector<wire::Contact> seeds_;
  wire::Steering steering_;
  std::size_t fallback_turn_ = 0;
  std::size_t seed_turn_ = 0;
  std::size_t lone_turn_ = 0;
  bool first_in_doubt_ = false;
};

}  // namespace harborline::client
