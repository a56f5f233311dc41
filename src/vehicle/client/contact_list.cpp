#include "client/contact_list.h"

#include <algorithm>

#include "base/error.h"

namespace harborline::client {

ContactList::ContactList(std::vector<wire::Contact> seeds, std::uint64_t random) : seeds_(std::move(seeds)) {
  if (seeds_.empty()) throw Error("the vehicle's credentials name no node to report to");
  std::rotate(seeds_.begin(), seeds_.begin() + static_cast<std::ptrdiff_t>(random % seeds_.size()),
              seeds_.end());
  steering_ = {kNoRegion, 0, seeds_};
}

bool ContactList::steer(wire::Steering steering) {
  if (steering.contacts.empty()) return false;
  if (steering.region == steering_.region && steering.digest == steering_.digest) return false;
  if (steering.contacts.front().node != first().node) first_in_doubt_ = false;
  steering_ = std::move(steering);
  fallback_turn_ = 0;
  return true;
}

const wire::Contact& ContactList::next_fallback() {
  const std::size_t others = steering_.contacts.size() - 1;
  return others == 0 ? first() : steering_.contacts[1 + fallback_turn_++ % others];
}

const wire::Contact& ContactList::next_seed() { return seeds_[seed_turn_++ % seeds_.size()]; }

const wire::Contact& ContactList::likeliest(std::optional<NodeId> answered_by) {
  const auto& contacts = steering_.contacts;
  const auto contact =
      std::ranges::find_if(contacts, [&](const wire::Contact& one) { return one.node == answered_by; });
  return contact != contacts.end() ? *contact : contacts[lone_turn_++ % contacts.size()];
}

void ContactList::served_by(NodeId node) {
  const auto& contacts = steering_.contacts;
  const auto contact = std::ranges::find(contacts, node, &wire::Contact::node);
  if (contact == contacts.begin()) {
    first_in_doubt_ = false;
  } else if (contact != contacts.end()) {
    fallback_turn_ = contact - contacts.begin() - 1;
  }
}

}  // namespace harborline::client
