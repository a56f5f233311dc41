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
// A neighbour sends pulses for this long after it was last asked, and a far one is listened to for this long
// after its last view. Longer makes fewer requests, and more needless pulses.
constexpr Duration kListenFor = 1s;
// A leader attests no later than this after its last commit, since it may then have a successor. It must
// exceed a round.
constexpr Duration kAttestFor = 130ms;
// A leader of an earlier release attests nothing, and only answers batches. It is given this much longer.
constexpr Duration kOlderLeadersLeeway = 200ms;
constexpr float kRoadSampleM = 20;
// Two monotonic clocks drift apart by up to a millisecond a second, so the best reading of a neighbour's
// gives way to any newer one after the first of these, and is dropped after the second.
constexpr Duration kRelearnAfter = 1s;
constexpr Duration kForgetClockAfter = 4s;

}  // namespace

std::vector<RegionId> regions_around(const City& city, RegionId region, float radius_m) {
  std::vector<RegionId> near;
  for (const SegmentId segment : city.segments_of(region)) {
    const std::vector<Vec2>& line = city.segment(segment).line;
    for (std::size_t index = 1; index < line.size(); ++index) {
      const Vec2 stretch = line[index] - line[index - 1];
      const int pieces = 1 + static_cast<int>(norm(stretch) / kRoadSampleM);
      const Vec2 half = stretch * (0.5F / static_cast<float>(pieces));
      for (int piece = 0; piece < pieces; ++piece)
        city.regions_near(line[index - 1] + half * static_cast<float>(2 * piece + 1), norm(half) + radius_m,
                          near);
    }
  }
  std::ranges::sort(near);
  near.erase(std::unique(near.begin(), near.end()), near.end());
  std::erase(near, region);
  return near;
}

Neighbours::Neighbours(const City& city, RegionId self, Epoch epoch)
    : city_(city), self_(self), epoch_(epoch) {
  for (const RegionId region : regions_around(city, self, 0)) neighbours_[region].adjoins = true;
}

void Neighbours::share(const fusion::Engine& engine, const ViewHeader& header, Vec2 position) {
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

Instant Neighbours::heard(RegionId from, const ViewBatch& batch, Instant now) {
  std::optional<ClockLead>& best = neighbours_[from].clock;
  const ClockLead lead{batch.sender_time.epoch, batch.sender_time.instant - now, now};
  if (!best || now - best->learnt > kRelearnAfter ||
      std::tie(lead.epoch, lead.at_least) > std::tie(best->epoch, best->at_least)) {
    best = lead;
  }
  const bool knows_our_clock = batch.weight_until && batch.weight_until->epoch == epoch_;
  return knows_our_clock ? batch.weight_until->instant : Instant::min();
}

bool Neighbours::account_for(RegionId from, const ViewBatch& batch, bool had_views,
                             const std::optional<Postscript>& postscript, Instant now) {
  Neighbour& neighbour = neighbours_[from];
  const bool was_awaited = awaits(neighbour);
  neighbour.heard = now;
  if (had_views) neighbour.heard_views = now;
  if (!was_awaited && awaits(neighbour)) {
    neighbour.attested = now;
    owe_reply(neighbour);
  }

  const bool knows_our_clock = batch.weight_until && batch.weight_until->epoch == epoch_;
  if (had_views && (!knows_our_clock || now - neighbour.sent >= kReplyGap)) owe_reply(neighbour);

  const Epoch leader = batch.sender_time.epoch;
  if (neighbour.leader > leader) return !had_views;
  const bool same_leader = std::exchange(neighbour.leader, leader).value_or(leader) == leader;
  if (!postscript) {
    neighbour.attested = now + kOlderLeadersLeeway;
    return same_leader;
  }
  if (postscript->listens) {
    if (now >= neighbour.listens_until || !same_leader) owe_reply(neighbour);
    neighbour.listens_until = now + kListenFor;
  }
  if (knows_our_clock) neighbour.attested = std::max(neighbour.attested, postscript->attested);
  const std::uint32_t before = std::exchange(neighbour.batches_heard, postscript->batches);
  return same_leader && postscript->batches == before + (had_views ? 1 : 0);
}

bool Neighbours::just_heard(RegionId region, Instant now) const {
  const auto found = neighbours_.find(region);
  return found != neighbours_.end() && now - found->second.heard < kJustHeard;
}

bool Neighbours::awaits(const Neighbour& neighbour) const {
  return listening_ && (neighbour.adjoins || neighbour.heard - neighbour.heard_views < kListenFor);
}

void Neighbours::owe_reply(Neighbour& neighbour) { anything_queued_ = neighbour.owed_reply = true; }

void Neighbours::listen(bool listening) {
  if (std::exchange(listening_, listening) == listening) return;
  for (auto& [region, neighbour] : neighbours_) {
    if (awaits(neighbour)) owe_reply(neighbour);
  }
}

bool Neighbours::any_overdue(Instant now) const {
  return std::ranges::any_of(neighbours_, [&](const auto& entry) {
    return now - entry.second.attested > kViewsDueWithin && awaits(entry.second);
  });
}

Instant Neighbours::flush(Outlet& outlet, Instant commit_sent, Now now) {
  const Instant due = anything_queued_ ? next_flush_ : next_pulse_;
  if (now.mono < due) return due;
  next_pulse_ = Instant::max();
  for (auto& [region, neighbour] : neighbours_) {
    const auto pulse_due = [&sent = neighbour.sent] { return next_beat(sent + kPulse - kViewGap, kViewGap); };
    const bool pulses = awaits(neighbour) || now.mono < neighbour.listens_until;
    if (!neighbour.views.empty() || neighbour.owed_reply || (pulses && now.mono >= pulse_due()))
      send(region, neighbour, outlet, commit_sent, now);
    if (pulses) next_pulse_ = std::min(next_pulse_, pulse_due());
  }
  anything_queued_ = false;
  next_flush_ = next_beat(now.mono, kViewGap);
  return next_pulse_;
}

void Neighbours::send(RegionId to, Neighbour& neighbour, Outlet& outlet, Instant commit_sent, Now now) {
  neighbour.batches_sent += neighbour.views.empty() ? 0 : 1;
  Postscript postscript{.batches = neighbour.batches_sent, .listens = awaits(neighbour)};
  std::optional<LeaderTime> weight_until;
  if (const auto& clock = neighbour.clock; clock && now.mono - clock->learnt < kForgetClockAfter) {
    weight_until = {clock->epoch, commit_sent + kForeignLease + clock->at_least};
    if (now.mono >= withheld_until_)
      postscript.attested = std::min(now.mono, commit_sent + kAttestFor) + clock->at_least;
  }
  Writer{neighbour.views}(postscript);
  outlet.send(to, ViewBatch{now.wall, {epoch_, now.mono}, weight_until, neighbour.views}, now);
  neighbour.views.clear();
  neighbour.owed_reply = false;
  neighbour.sent = now.mono;
}

}  // namespace harborline::region
