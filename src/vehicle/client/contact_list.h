#pragma once

#include "wire/messages.h"
#include "wire/succession.h"

namespace harborline::client {

// Whom to ask: the contacts that a node last gave, leader first, and behind them the seeds.
class ContactList {
 public:
  // Until it is steered, the seeds are the contacts: first those `last_known`, and then the rest, from one
  // that `random` picks. A node that has an address in each is tried at both.
  ContactList(std::vector<wire::Contact> seeds, std::uint64_t random,
              std::span<const wire::Contact> last_known = {});

  // False if it changes nothing.
  bool steer(wire::Steering steering);
  const wire::Steering& steering() const { return steering_; }
  const std::vector<wire::Contact>& seeds() const { return seeds_; }
  // The highest number that any seed or contact has had.
  NodeId newest_node() const { return newest_node_; }

  // Whether a seed or a contact has been replaced, by its word.
  bool is_outdated_by(const wire::Succession& succession) const;
  // Takes the heir to be at the address of each.
  void replace(const wire::Succession& succession);

  const wire::Contact& first() const { return steering_.contacts.front(); }
  // The other contacts in turn, or the first if there is no other.
  const wire::Contact& next_fallback();
  // A lead, or else each seed in turn, passing over those that are being asked anyway.
  wire::Contact next_seed();
  // Nodes that may know the region, each to be asked once in a seed's place.
  void note_leads(std::span<const wire::Contact> leads);
  // For a report that can go to only one: the contact that has just answered, or else each in turn.
  const wire::Contact& likeliest(std::optional<NodeId> answered_by);

  // The first contact was silent, or no use. It stays in doubt until it serves again or is replaced.
  void doubt_first() { first_in_doubt_ = true; }
  bool first_in_doubt() const { return first_in_doubt_; }
  // A fallback that served is the next one asked.
  void served_by(NodeId node);

 private:
  bool is_contact(NodeId node) const;

  std::vector<wire::Contact> seeds_;
  NodeId newest_node_{};
  std::vector<wire::Contact> leads_;  // The next is last.
  wire::Steering steering_;
  std::size_t fallback_turn_ = 0;
  std::size_t seed_turn_ = 0;
  std::size_t lone_turn_ = 0;
  bool first_in_doubt_ = false;
};

}  // namespace harborline::client
