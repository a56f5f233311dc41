#include "host/balancer.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

namespace harborline::host {
namespace {

// A lane takes bids once it has been full for this many intervals. Fewer move regions for a burst.
constexpr int kIntervalsToShed = 2;
// It takes one back once it has had a quarter of its room to spare for this many. Fewer follow a crowd more
// closely, and flap.
constexpr int kIntervalsToTakeBack = 10;
// Time for a second try, since a standby may take too long to catch up for the first.
constexpr int kIntervalsToHandOver = 4;
// A move must lower the greater of two loads by this much, and is not worth its handover for a region that
// costs less than the second.
constexpr float kLeastGain = 0.08F;
constexpr float kLeastCost = 0.01F;
// A lane declines to inherit a region that would take it past this. Lower leaves a lost zone's regions to
// fewer heirs.
constexpr float kFullForAnHeir = 0.9F;
// A decliner tells of a new load once that differs by this much. Less changes a region's followers more
// often.
constexpr float kLeastNews = 0.15F;
// Outlasts two lost messages.
constexpr Duration kDeclinedFor = 3 * Balancer::kInterval + Balancer::kInterval / 2;

// Each move marks the scenes of a region and its neighbours for a second or two, so a lane that still keeps
// up asks more of one.
constexpr float least_gain(float load) { return load > kFullForAnHeir ? kLeastGain : 2 * kLeastGain; }

enum class Rank : std::uint8_t { kGrantee, kKeepsCrowd, kHome, kKeepsGuest, kMember, kDeclines };

}  // namespace

Balancer::Decision Balancer::decide(std::vector<Seat> seats, float other_load) {
  std::ranges::stable_sort(seats, std::greater{},
                           [](const Seat& seat) { return std::pair(seat.leaders_load, seat.cost); });
  load_ = std::ranges::any_of(seats, &Seat::serves_crowd) ? 1 : other_load;
  for (const Seat& seat : seats) follow(seat);
  times_full_ = load_ > kFull ? times_full_ + 1 : 0;
  float promised = load_;
  Decision decision{decline(seats, promised)};
  decision.bids = bid(seats, promised);
  return decision;
}

void Balancer::follow(const Seat& seat) {
  Choice& choice = choices_[seat.region];
  const auto ranking = [&] {
    return std::tuple(choice.seat.leads, choice.seat.serves_crowd, choice.was_bid_for, choice.granted_to);
  };
  const auto before = ranking();
  choice.deal_stands_for = seat.leads != choice.seat.leads ? 0 : std::max(choice.deal_stands_for - 1, 0);
  choice.seat = seat;
  if (choice.deal_stands_for == 0) {
    choice.granted_to.reset();
    choice.was_bid_for &= seat.leads;
  }
  if (seat.leads && !choice.granted_to) load_ += seat.cost;
  orders_changed_ |= ranking() != before;
}

// The order is fixed, so that of two regions that come together it is always the same that looks elsewhere.
std::map<RegionId, float> Balancer::loads_before_inheriting(std::vector<Seat> seats) const {
  std::ranges::sort(seats, {}, &Seat::region);
  std::map<RegionId, float> loads;
  std::map<std::pair<std::uint16_t, NodeId>, float> inherited;
  for (const Seat& seat : seats) {
    float& with_it = inherited[{seat.leaders_zone, seat.leaders_zone == 0 ? seat.leader : NodeId{}}];
    loads[seat.region] = load_ + with_it;
    if (seat.is_first_heir) with_it += seat.cost;
  }
  return loads;
}

// A lane's own regions come back to it unless it declines them, so it must have room for all of those at
// once.
std::vector<RegionId> Balancer::decline(const std::vector<Seat>& seats, float& promised) {
  std::vector<RegionId> declined;
  const std::map<RegionId, float> loads = loads_before_inheriting(seats);
  for (const Seat& seat : seats) {
    Choice& choice = choices_[seat.region];
    const float load = seat.is_home ? promised : loads.at(seat.region);
    const float load_with = loads.at(seat.region) + seat.cost;
    if (std::abs(load_with - choice.load_with) > kLeastNews) choice.load_with = load_with;
    const float room = (seat.is_home ? kFull : kFullForAnHeir) * (choice.declined ? 0.75F : 1);
    const bool fits = load < kLeastGain || load + seat.cost <= room;
    choice.times_with_room = fits && choice.declined ? choice.times_with_room + 1 : 0;
    if (seat.leads || seat.serves_crowd) {
      choice.declined = choice.granted_to.has_value();
    } else {
      choice.declined = !fits || (choice.declined && choice.times_with_room < kIntervalsToTakeBack);
      if (seat.is_home && fits) promised += seat.cost;
    }
    if (choice.declined) declined.push_back(seat.region);
  }
  return declined;
}

std::vector<Balancer::Bid> Balancer::bid(const std::vector<Seat>& seats, float promised) {
  std::vector<Bid> bids;
  std::map<NodeId, float> relieved;
  for (const Seat& seat : seats) {
    const float leaders_load = seat.leaders_load - relieved[seat.leader];
    if (seat.cost < kLeastCost || promised + seat.cost + least_gain(leaders_load) > leaders_load) continue;
    promised += seat.cost;
    relieved[seat.leader] += seat.cost;
    bids.push_back({seat.region, seat.leader, promised});
    Choice& choice = choices_[seat.region];
    choice.deal_stands_for = kIntervalsToHandOver;
    orders_changed_ |= !std::exchange(choice.was_bid_for, true);
  }
  return bids;
}

// No burst shows as more than a whole core. Only an inheritance does.
float Balancer::load_to_shed() const {
  return load_ > (times_full_ >= kIntervalsToShed ? kFull : 1) ? load_ : 0;
}

bool Balancer::grant(RegionId region, NodeId bidder, float bid) {
  Choice& choice = choices_[region];
  if (!choice.seat.leads || choice.seat.serves_crowd || choice.granted_to ||
      bid + least_gain(load_) > load_to_shed())
    return false;
  load_ -= choice.seat.cost;
  choice.granted_to = bidder;
  choice.deal_stands_for = kIntervalsToHandOver;
  choice.declined = true;
  return true;
}

bool Balancer::note_declined(NodeId node, RegionId region, Instant now, float load) {
  const auto [word, is_new] = declined_.try_emplace({region, node});
  orders_changed_ |= std::exchange(word->second, {now, load}).load != load && !is_new;
  return is_new;
}

bool Balancer::refresh(Instant now) {
  const auto lapsed =
      std::erase_if(declined_, [now](const auto& word) { return now - word.second.heard > kDeclinedFor; });
  return std::exchange(orders_changed_, false) || lapsed > 0;
}

std::vector<NodeId> Balancer::order(RegionId region, std::vector<NodeId> preferred,
                                    std::size_t members) const {
  if (members == 0) return preferred;
  const auto found = choices_.find(region);
  const Choice choice = found != choices_.end() ? found->second : Choice{};
  const NodeId home = preferred.front();
  const auto rank = [&](NodeId node) {
    if (node == choice.granted_to) return Rank::kGrantee;
    if (node == self_ && choice.seat.leads && choice.seat.serves_crowd) return Rank::kKeepsCrowd;
    if (node == self_ && (choice.seat.leads || choice.was_bid_for || choice.granted_to))
      return Rank::kKeepsGuest;
    if (declined_.contains({region, node})) return Rank::kDeclines;
    return node == home ? Rank::kHome : Rank::kMember;
  };
  std::ranges::stable_sort(std::span(preferred).first(members), {}, [&](NodeId node) {
    const Rank own = rank(node);
    return std::pair(own, own == Rank::kDeclines ? declined_.at({region, node}).load : 0);
  });
  return preferred;
}

}  // namespace harborline::host
