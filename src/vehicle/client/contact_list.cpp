#include "client/contact_list.h"

#include <algorithm>

#include "base/contains.h"
#include "base/error.h"

namespace harborline::client {

ContactList::ContactList(std::vector<wire::Contact> seeds, std::uint64_t random,
                         std::span<const wire::Contact> last_known)
    : seeds_(std::move(seeds)) {
  if (seeds_.empty()) throw Error("the vehicle's credentials name no node to report to");
  std::rotate(seeds_.begin(), seeds_.begin() + static_cast<std::ptrdiff_t>(random % seeds_.size()),
              seeds_.end());
  std::erase_if(seeds_, [&](const wire::Contact& seed) { return contains(last_known, seed); });
  seeds_.insert(seeds_.begin(), last_known.begin(), last_known.end());
  steering_ = {kNoRegion, 0, seeds_};
  newest_node_ = std::ranges::max(seeds_, {}, &wire::Contact::node).node;
}

bool ContactList::steer(wire::Steering steering) {
  if (steering.contacts.empty()) return false;
  if (steering.region == steering_.region && steering.digest == steering_.digest) return false;
  if (steering.contacts.front().node != first().node) first_in_doubt_ = false;
  steering_ = std::move(steering);
  newest_node_ = std::max(newest_node_, std::ranges::max(steering_.contacts, {}, &wire::Contact::node).node);
  fallback_turn_ = 0;
  return true;
}

bool ContactList::is_outdated_by(const wire::Succession& succession) const {
  return std::ranges::any_of(succession.predecessors, [this](NodeId node) {
    return is_contact(node) || contains(seeds_, node, &wire::Contact::node);
  });
}

void ContactList::replace(const wire::Succession& succession) {
  for (std::vector<wire::Contact>* list : {&seeds_, &steering_.contacts}) {
    for (wire::Contact& contact : *list) {
      if (contains(succession.predecessors, contact.node))
        contact = {succession.heir, contact.endpoint, succession.key};
    }
  }
}

const wire::Contact& ContactList::next_fallback() {
  const std::size_t others = steering_.contacts.size() - 1;
  return others == 0 ? first() : steering_.contacts[1 + fallback_turn_++ % others];
}

wire::Contact ContactList::next_seed() {
  if (!leads_.empty()) {
    const wire::Contact lead = leads_.back();
    leads_.pop_back();
    return lead;
  }
  const bool all_contacts =
      std::ranges::all_of(seeds_, [this](const wire::Contact& seed) { return is_contact(seed.node); });
  for (std::size_t passed = 1;; ++passed) {
    const wire::Contact& seed = seeds_[seed_turn_++ % seeds_.size()];
    if (passed == seeds_.size() || (all_contacts ? seed.node != first().node : !is_contact(seed.node)))
      return seed;
  }
}

void ContactList::note_leads(std::span<const wire::Contact> leads) {
  leads_.assign(leads.rbegin(), leads.rend());
  std::erase_if(leads_, [this](const wire::Contact& lead) { return is_contact(lead.node); });
}

bool ContactList::is_contact(NodeId node) const {
  return contains(steering_.contacts, node, &wire::Contact::node);
}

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
