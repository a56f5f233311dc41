#include "host/giving_way.h"

namespace harborline::host {
namespace {

// Fewer give way sooner, and to more spells of load that would have passed.
constexpr int kTimesBettered = 3;
// Outlasts one lost answer.
constexpr Duration kOfferStands = 2500ms;
// Only leading again shows that a radio has been mended, so each rest that follows soon on the last is twice
// as long. Shorter brings a mended node's regions back sooner, and costs their vehicles more tries of one
// that is not.
constexpr Duration kShortestRest = 15s;
constexpr Duration kLongestRest = 1h;
constexpr Duration kForgivenAfter = 10min;

}  // namespace

std::optional<NodeId> GivingWay::review(const Route& seat, Symptoms symptoms, Instant now) {
  const bool leads = seat.leader == context_.self;
  if (leads ? !symptoms.slow_members && !symptoms.late_scenes
            : !is_resting(now) || seat.region != given_up_) {
    inquiries_.erase(seat.region);
    return std::nullopt;
  }
  const auto trip = lines_.trip_to_majority(seat.members, now);
  const auto better = better_member(seat, leads ? symptoms : Symptoms{.late_scenes = true}, now);
  ask_members(seat, true, now);
  int& times = inquiries_[seat.region].times_bettered;
  times = better && leads ? times + 1 : 0;
  if (!better || !trip) return std::nullopt;
  if (!leads && !is_much_quicker(*trip, trip_then_))
    rests_until_ = std::max(rests_until_, now + kShortestRest);
  if (times < kTimesBettered) return std::nullopt;
  rest(seat.region, *trip, now);
  return better;
}

std::optional<NodeId> GivingWay::better_member(const Route& seat, Symptoms symptoms, Instant now) {
  const auto own = lines_.trip_to_majority(seat.members, now);
  if (!own) return std::nullopt;
  const bool line_matters = symptoms.late_scenes || *own > kTooSlowTrip;
  const auto& offers = inquiries_[seat.region].offers;
  for (const NodeId member : seat.members) {
    const auto found = offers.find(member);
    if (found == offers.end() || now - found->second.heard > kOfferStands) continue;
    const Offer& offer = found->second;
    if ((line_matters && is_much_quicker(offer.trip, *own)) ||
        (symptoms.all_late && offer.serves_in_time && !is_much_quicker(*own, offer.trip)))
      return member;
  }
  return std::nullopt;
}

void GivingWay::rest(RegionId region, Duration trip, Instant now) {
  if (!is_resting(now))
    last_rest_ = now - rests_until_ > kForgivenAfter ? kShortestRest : std::min(2 * last_rest_, kLongestRest);
  rests_until_ = now + last_rest_;
  given_up_ = region;
  trip_then_ = trip;
}

void GivingWay::ask_members(const Route& seat, bool wants_reach, Instant now) {
  for (const NodeId member : seat.members) {
    if (member != context_.self) lines_.ask(member, seat.region, now, wants_reach);
  }
}

void GivingWay::offer(const Route& seat, bool serves_in_time, Instant now, peer::Route& answer) {
  if (is_resting(now)) return;
  if (const auto trip = lines_.trip_to_majority(seat.members, now)) {
    answer.mutable_reach()->set_trip_to_majority(trip->count());
    answer.mutable_reach()->set_serves_in_time(serves_in_time);
  }
  ask_members(seat, false, now);
}

void GivingWay::on_answer(NodeId from, const peer::Route& answer, Instant now) {
  const auto inquiry = inquiries_.find(static_cast<RegionId>(answer.region()));
  if (inquiry == inquiries_.end() || !answer.has_reach()) return;
  const Duration trip = std::clamp(Duration{answer.reach().trip_to_majority()}, {}, Lines::kBroken);
  inquiry->second.offers[from] = {trip, answer.reach().serves_in_time(), now};
}

}  // namespace harborline::host
