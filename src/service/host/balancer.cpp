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
// No busy lane has room for a region of this cost, until it has shed smaller ones.
constexpr float kLarge = 0.3F;
// A lane that has this much in large regions can't be relieved by shedding the others.
constexpr float kFullOfLarge = 0.8F;
// A region costs more in its first second, so a lane asks for no more once it has asked for this much in one
// interval. More is sooner to fill a node that has come back, and swamps it.
constexpr float kMostIntake = 0.2F;
// A region that has a suspect stays for this many, which is time to catch a liar. In one that always has
// some, no later moment would be better.
constexpr int kIntervalsForAVerdict = 4;
// A decliner tells of a new load once that differs by this much. Less changes a region's followers more
// often.
constexpr float kLeastNews = 0.15F;
// It ranks such a lane behind any that is only overloaded.
constexpr float kLoadOfTheUnfit = 100;
// Outlasts two lost messages.
constexpr Duration kDeclinedFor = 3 * Balancer::kInterval + Balancer::kInterval / 2;

// Each move marks the scenes of a region and its neighbours for a second or two, so more is asked of one that
// ends no overload. Large regions are spread first, whatever that does to the taker, which then sheds others.
bool is_worth_moving(float cost, Balancer::Load from, Balancer::Load to) {
  if (cost >= kLarge && to.all > kFullForAnHeir)
    return from.large > kFullOfLarge && to.large + 2 * kLeastGain <= from.large;
  const bool ends_overload = from.all > kFullForAnHeir && to.all < 1;
  return to.all + (ends_overload ? kLeastGain : 2 * kLeastGain * std::max(from.all, 1.0F)) <= from.all;
}

enum class Rank : std::uint8_t { kGrantee, kStays, kHome, kKeepsGuest, kMember, kDeclines };

}  // namespace

Balancer::Load Balancer::Load::with(float cost) const {
  return {all + cost, large + (std::abs(cost) >= kLarge ? cost : 0)};
}

bool Balancer::Choice::awaits_verdict() const {
  return times_with_suspect > 0 && times_with_suspect <= kIntervalsForAVerdict;
}

Balancer::Decision Balancer::decide(std::vector<Seat> seats, float other_load) {
  std::ranges::stable_sort(seats, std::greater{},
                           [](const Seat& seat) { return std::pair(seat.leaders_load.all, seat.cost); });
  load_ = {std::ranges::any_of(seats, &Seat::serves_crowd) ? 1 : other_load};
  for (const Seat& seat : seats) follow(seat);
  times_full_ = load_.all > kFull ? times_full_ + 1 : 0;
  Promise promised{load_};
  Decision decision{decline(seats, promised)};
  decision.bids = bid(seats, promised);
  return decision;
}

void Balancer::follow(const Seat& seat) {
  Choice& choice = choices_[seat.region];
  const auto ranking = [&] {
    return std::tuple(choice.seat.leads, choice.seat.serves_crowd, choice.was_bid_for, choice.granted_to,
                      choice.awaits_verdict());
  };
  const auto before = ranking();
  choice.deal_stands_for = seat.leads != choice.seat.leads ? 0 : std::max(choice.deal_stands_for - 1, 0);
  choice.seat = seat;
  choice.times_with_suspect = seat.has_suspect ? choice.times_with_suspect + 1 : 0;
  choice.rests_for = std::max(choice.rests_for - 1, 0);
  if (choice.deal_stands_for == 0) {
    if (choice.granted_to && seat.leads) choice.rests_for = kIntervalsToHandOver;
    choice.granted_to.reset();
    choice.must_go = false;
    choice.was_bid_for &= seat.leads;
  }
  if (seat.leads && !choice.granted_to) load_ = load_.with(seat.cost);
  orders_changed_ |= ranking() != before;
}

// The order is fixed, so that of two regions that come together it is always the same that looks elsewhere.
std::map<RegionId, Balancer::Load> Balancer::loads_before_inheriting(std::vector<Seat> seats) const {
  std::ranges::sort(seats, {}, &Seat::region);
  std::map<RegionId, Load> loads;
  std::map<std::pair<std::uint16_t, NodeId>, Load> inherited;
  for (const Seat& seat : seats) {
    const std::pair failure(seat.leaders_zone, seat.leaders_zone == 0 ? seat.leader : NodeId{});
    Load& load = inherited.try_emplace(failure, load_).first->second;
    loads[seat.region] = load;
    if (seat.is_first_heir) load = load.with(seat.cost);
  }
  return loads;
}

// A lane's own regions come back to it unless it declines them, so it must have room for all of those at
// once.
std::vector<RegionId> Balancer::decline(const std::vector<Seat>& seats, Promise& promised) {
  std::vector<RegionId> declined;
  const std::map<RegionId, Load> loads = loads_before_inheriting(seats);
  for (const Seat& seat : seats) {
    Choice& choice = choices_[seat.region];
    const Load before = loads.at(seat.region);
    const float load = seat.is_home ? promised.load.all : before.all;
    // An heir can make room by shedding its small regions, so the large count twice.
    const float load_with = before.all + before.large + seat.cost + (seat.is_unfit ? kLoadOfTheUnfit : 0);
    if (std::abs(load_with - choice.load_with) > kLeastNews) choice.load_with = load_with;
    const float room = (seat.is_home ? kFull : kFullForAnHeir) * (choice.declined ? 0.75F : 1);
    const bool fits = !seat.is_unfit && (load < kLeastGain || load + seat.cost <= room);
    choice.times_with_room = fits && choice.declined ? choice.times_with_room + 1 : 0;
    if (seat.leads || (seat.serves_crowd && !seat.is_unfit)) {
      choice.declined = choice.granted_to.has_value();
    } else {
      choice.declined = !fits || (choice.declined && choice.times_with_room < kIntervalsToTakeBack);
      if (seat.is_home && fits) promised.load = promised.load.with(seat.cost);
    }
    const bool comes_home = seat.is_home && !seat.leads && !choice.declined && seat.cost >= kLeastCost;
    const bool was_recalled = choice.is_recalled;
    choice.is_recalled = comes_home && (was_recalled || promised.intake < kMostIntake);
    if (choice.is_recalled && !was_recalled) promised.intake += seat.cost;
    if (choice.declined || (comes_home && !choice.is_recalled)) declined.push_back(seat.region);
  }
  return declined;
}

std::vector<Balancer::Bid> Balancer::bid(const std::vector<Seat>& seats, Promise promised) {
  std::vector<Bid> bids;
  std::map<NodeId, Load> leaders_loads;
  for (const Seat& seat : seats) {
    Choice& choice = choices_[seat.region];
    if (seat.is_unfit || seat.cost < kLeastCost || seat.leaders_load.all == 0 ||
        (promised.intake >= kMostIntake && !choice.is_recalled))
      continue;
    // One that is recalled has been counted. A bid brings it before this lane's last refusal has lapsed.
    const Promise with_it =
        choice.is_recalled ? promised : Promise{promised.load.with(seat.cost), promised.intake + seat.cost};
    Load& leaders_load = leaders_loads.try_emplace(seat.leader, seat.leaders_load).first->second;
    if (!is_worth_moving(seat.cost, leaders_load, with_it.load)) continue;
    promised = with_it;
    leaders_load = leaders_load.without(seat.cost);
    bids.push_back({seat.region, seat.leader, promised.load});
    choice.deal_stands_for = kIntervalsToHandOver;
    orders_changed_ |= !std::exchange(choice.was_bid_for, true);
  }
  return bids;
}

// A lane that needs more than a whole core is losing reports, and can't wait to see whether that lasts.
Balancer::Load Balancer::load_to_shed(RegionId region) const {
  const auto found = choices_.find(region);
  if (found == choices_.end()) return {};
  const Choice& choice = found->second;
  const bool can_go = choice.seat.leads && !choice.seat.serves_crowd && !choice.granted_to &&
                      choice.rests_for == 0 && !choice.awaits_verdict();
  return can_go && load_.all > (times_full_ >= kIntervalsToShed ? kFull : 1) ? load_ : Load{};
}

bool Balancer::grant(RegionId region, NodeId bidder, Load bid) {
  Choice& choice = choices_[region];
  if (!is_worth_moving(choice.seat.cost, load_to_shed(region), bid)) return false;
  load_ = load_.without(choice.seat.cost);
  choice.granted_to = bidder;
  choice.deal_stands_for = kIntervalsToHandOver;
  choice.declined = true;
  return true;
}

void Balancer::give_way(RegionId region, NodeId heir) {
  Choice& choice = choices_[region];
  choice.granted_to = heir;
  choice.deal_stands_for = kIntervalsToHandOver;
  choice.declined = choice.must_go = orders_changed_ = true;
}

bool Balancer::is_giving_way(RegionId region) const {
  const auto found = choices_.find(region);
  return found != choices_.end() && found->second.must_go;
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
    if (node == self_ && choice.seat.leads && (choice.seat.serves_crowd || choice.awaits_verdict()))
      return Rank::kStays;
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
