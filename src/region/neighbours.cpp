#include "region/neighbours.h"

#include "base/codec.h"
#include "region/rhythm.h"

namespace harborline::region {
namespace {

// A region with no vehicles of its own still answers its neighbours this often, so they may hand off to it.
constexpr Duration kReplyGap = 100ms;
// A dossier sent to a region that is down is out of reach until it returns, so one goes only to a region
// heard from this recently.
constexpr Duration kJustHeard = 300ms;
// Longer than between a vehicle's reports. With a round added it is under kJustHeard.
constexpr Duration kViewsEndAfter = 130ms;
// A neighbour that was cut off is missed for this long. Longer marks more of a long outage's scenes, and more
// after a takeover that lost only the last batch.
constexpr Duration kMissedFor = 30s;
// Two monotonic clocks drift apart by up to a millisecond a second, so the best reading of a neighbour's
// gives way to any newer one after the first of these, and is dropped after the second.
constexpr Duration kRelearnAfter = 1s;
constexpr Duration kForgetClockAfter = 4s;

}  // namespace

void Neighbours::share(const trust::Engine& engine, const ViewHeader& header, Vec2 position) {
  near_.clear();
  city_.regions_near(position, engine.last_reach_m(), near_);
  for (const RegionId region : near_) {
    if (region == self_) continue;
    Neighbour& neighbour = neighbours_[region];
    if (neighbour.tracked == nullptr) neighbour.tracked = &city_.tracked_area(region);
    view_.clear();
    if (!engine.write_last_view(*neighbour.tracked, view_)) continue;
    Writer{neighbour.views}(header, view_);
    anything_queued_ = true;
    // As a repeat with no stamp, it casts no votes, and a node of release 0.1.0 passes over it.
    view_.clear();
    if (engine.write_last_moved(*neighbour.tracked, view_))
      Writer{neighbour.views}(ViewHeader{header.vehicle, header.group, header.measured, std::nullopt}, view_);
  }
}

bool Neighbours::is_awaited(RegionId region, Instant now) const {
  const auto found = neighbours_.find(region);
  return took_over_ && now - *took_over_ < kMissedFor && (found == neighbours_.end() || !found->second.heard);
}

bool Neighbours::follows_a_break(RegionId from, const ViewBatch& batch, Instant now) const {
  const auto found = neighbours_.find(from);
  const std::optional<ClockLead> best = found != neighbours_.end() ? found->second.clock : std::nullopt;
  if (!best || now - best->learnt >= kForgetClockAfter) return false;
  return best->epoch != batch.sender_time.epoch ||
         best->at_least - (batch.sender_time.instant - now) > kRound;
}

bool Neighbours::any_cut_off(Instant now) const { return any_silent_for(kJustHeard, now); }

bool Neighbours::any_overdue(Instant now) const { return any_silent_for(kRound, now); }

bool Neighbours::any_silent_for(Duration least, Instant now) const {
  return std::ranges::any_of(neighbours_, [=](const auto& entry) {
    const Neighbour& neighbour = entry.second;
    const Duration silence = now - neighbour.heard.value_or(now);
    return neighbour.heard_views && silence >= least && silence < kMissedFor;
  });
}

void Neighbours::end_round(Instant now) {
  for (auto& [region, neighbour] : neighbours_) {
    if (neighbour.sent_views && now - neighbour.sent > kViewsEndAfter)
      anything_queued_ = neighbour.owed_reply = true;
  }
}

Instant Neighbours::heard(RegionId from, const ViewBatch& batch, Instant now) {
  Neighbour& neighbour = neighbours_[from];
  neighbour.heard = now;
  neighbour.heard_views = !batch.views.empty();
  const ClockLead lead{batch.sender_time.epoch, batch.sender_time.instant - now, now};
  std::optional<ClockLead>& best = neighbour.clock;
  if (!best || now - best->learnt > kRelearnAfter ||
      std::tie(lead.epoch, lead.at_least) > std::tie(best->epoch, best->at_least)) {
    best = lead;
  }

  const bool knows_our_clock = batch.weight_until && batch.weight_until->epoch == epoch_;
  if (!batch.views.empty() && (!knows_our_clock || now - neighbour.sent >= kReplyGap))
    anything_queued_ = neighbour.owed_reply = true;
  return knows_our_clock ? batch.weight_until->instant : Instant::min();
}

bool Neighbours::just_heard(RegionId region, Instant now) const {
  const auto found = neighbours_.find(region);
  return found != neighbours_.end() && found->second.heard && now - *found->second.heard < kJustHeard;
}

Instant Neighbours::flush(Outlet& outlet, Instant commit_sent, Now now) {
  if (!anything_queued_) return Instant::max();
  if (now.mono < next_flush_) return next_flush_;
  for (auto& [region, neighbour] : neighbours_) {
    if (neighbour.views.empty() && !neighbour.owed_reply) continue;
    std::optional<LeaderTime> weight_until;
    if (const auto& clock = neighbour.clock; clock && now.mono - clock->learnt < kForgetClockAfter) {
      weight_until = {clock->epoch, commit_sent + kForeignLease + clock->at_least};
    }
    outlet.send(region, ViewBatch{now.wall, {epoch_, now.mono}, weight_until, neighbour.views}, now);
    neighbour.sent_views = !neighbour.views.empty();
    neighbour.views.clear();
    neighbour.owed_reply = false;
    neighbour.sent = now.mono;
  }
  anything_queued_ = false;
  next_flush_ = next_beat(now.mono, kViewGap);
  return Instant::max();
}

}  // namespace harborline::region
