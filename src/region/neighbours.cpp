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
  }
}

void Neighbours::heard(RegionId from, bool wants_reply, Instant now) {
  Neighbour& neighbour = neighbours_[from];
  neighbour.heard = now;
  if (wants_reply && now - neighbour.sent >= kReplyGap) anything_queued_ = neighbour.owed_reply = true;
}

bool Neighbours::just_heard(RegionId region, Instant now) const {
  const auto found = neighbours_.find(region);
  return found != neighbours_.end() && found->second.heard && now - *found->second.heard < kJustHeard;
}

Instant Neighbours::flush(Outlet& outlet, Now now) {
  if (!anything_queued_) return Instant::max();
  if (now.mono < next_flush_) return next_flush_;
  for (auto& [region, neighbour] : neighbours_) {
    if (neighbour.views.empty() && !neighbour.owed_reply) continue;
    outlet.send(region, ViewBatch{now.wall, neighbour.views}, now);
    neighbour.views.clear();
    neighbour.owed_reply = false;
    neighbour.sent = now.mono;
  }
  anything_queued_ = false;
  next_flush_ = next_beat(now.mono, kViewGap);
  return Instant::max();
}

}  // namespace harborline::region
