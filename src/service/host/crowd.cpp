#include "host/crowd.h"

#include <utility>

#include "base/contains.h"
#include "region/rhythm.h"

namespace harborline::host {
namespace {

// A spare that has no vehicles answers once a round. Less takes a dead front's vehicles from it sooner, and
// moves more for a hiccup.
constexpr Duration kLongestSilence = 180ms;

}  // namespace

void Crowd::arrange(Route own, std::size_t dossiers, bool trusted, Instant now) {
  own_ = std::move(own);
  if (now >= round_ends_) {
    round_ends_ = now + region::kRound;
    in_last_round_ = in_this_round_.size();
    in_this_round_.clear();
  }
  vehicles_ = std::max({dossiers, in_last_round_, in_this_round_.size()});
  // It disperses at three quarters of its size, so that one at the limit is not steered to and fro.
  const std::size_t limit = context_.driver.crowd_limit();
  gathered_ = vehicles_ >= (gathered_ ? limit - limit / 4 : limit);
  if (!gathered_) {
    fronts_ = {};
    asked_.clear();
    return;
  }
  std::vector<NodeId> spares = context_.cluster->preferred_nodes(own_.region);
  std::erase_if(spares, [this](NodeId node) { return contains(own_.members, node); });
  // A new leader finds the last one's fronts linked to it, and moves no vehicle while it waits for their
  // word.
  for (const NodeId spare : spares)
    asked_.try_emplace(spare, Spare{context_.driver.has_link(spare) ? now : Instant{}});
  const auto before = fronts_;
  choose_fronts(spares, now);
  for (std::size_t half = 0; half < kHalves; ++half) routes_[half] = route_of_half(half, trusted);
  if (now >= next_recruit_ || fronts_ != before) recruit(spares, now);
}

void Crowd::heard(NodeId node, Instant now) {
  if (const auto spare = asked_.find(node); spare != asked_.end()) spare->second.heard = now;
}

void Crowd::on_enlisted(NodeId node, bool has_room, Instant now) {
  if (const auto spare = asked_.find(node); spare != asked_.end()) spare->second = {now, has_room};
}

// The last spares, since the first is the next member. Every leader chooses alike.
void Crowd::choose_fronts(const std::vector<NodeId>& spares, Instant now) {
  const auto from_last = [&](std::size_t place) -> std::optional<NodeId> {
    if (place >= spares.size()) return std::nullopt;
    const NodeId spare = spares[spares.size() - 1 - place];
    const auto [heard, has_room] = asked_.at(spare);
    return has_room && now - heard < kLongestSilence ? std::optional(spare) : std::nullopt;
  };
  reserve_ = from_last(kHalves);
  for (std::size_t half = 0; half < kHalves; ++half) {
    fronts_[half] = from_last(half);
    if (!fronts_[half]) fronts_[half] = std::exchange(reserve_, std::nullopt);
  }
}

// The fronts carry reports through a takeover, so the members are spared the vehicles' copies. They are
// named when a front is missing, or when one of them may have the majority that this leader lacks.
// With no reserve, the last follower is named: the leader may be the one that is cut off, with its fronts.
Route Crowd::route_of_half(std::size_t half, bool trusted) const {
  if (!fronts_[half]) return own_;
  Route route{.region = own_.region, .leader = fronts_[half], .members = own_.members};
  std::erase(route.members, context_.self);
  route.members.push_back(context_.self);
  if (const auto other = fronts_[1 - half]; other && trusted)
    route.members = {*other, reserve_.value_or(own_.members.back())};
  return route;
}

void Crowd::recruit(const std::vector<NodeId>& spares, Instant now) {
  next_recruit_ = region::next_beat(now, region::kRound);
  peer::Message message;
  *message.mutable_recruit()->mutable_route() = route_message(own_).route();
  for (const auto& front : fronts_) {
    if (front) message.mutable_recruit()->add_fronts(raw(*front));
  }
  for (const NodeId spare : spares) context_.send(spare, own_.region, message, Delivery::kFleeting);
}

const Route& Crowd::route_of(VehicleId vehicle) const {
  return gathered_ ? routes_[raw(vehicle) % kHalves] : own_;
}

}  // namespace harborline::host
