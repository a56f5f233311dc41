#include "host/shifts.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace harborline::host {
namespace {

constexpr Duration kPlanGap = 500ms;
// A vehicle that is refused so long after its last turn has no votes left.
constexpr Duration kLapse = 1450ms;
// Turns have failed once that is so for one refusal in this many. More takes shifts sooner.
constexpr int kMissesForALapse = 10;
// Shifts begin only if serving takes less of a lane's time than this.
constexpr double kMostlyServing = 0.5;
// In shifts, vehicles are refused for about this long. Longer rests fewer regions, and serves fewer reports.
constexpr Duration kAim = 100ms;
// Long enough to fill a scene and then catch a liar. Longer keeps the others waiting.
constexpr Duration kShift = 4s;
// Even turns are then tried again, since what made them fail may have passed.
constexpr Duration kRetryAfter = 60s;

}  // namespace

bool Shifts::admits(RegionId region) const {
  const auto found = shifts_.find(region);
  return found == shifts_.end() || !found->second.rests;
}

// A rest, or a stall of the lane, says nothing of how many it can serve.
void Shifts::note_miss(RegionId region, Instant last_turn, Instant arrived) {
  Instant since = std::max(last_turn, running_since_);
  if (const auto found = shifts_.find(region); found != shifts_.end())
    since = std::max(since, found->second.since);
  unserved_ += std::max(arrived - since, Duration{});
  ++misses_;
  lapses_ += arrived - since > kLapse ? 1 : 0;
}

void Shifts::fit_room(const Vehicles& vehicles, Instant now) {
  int all = 0;
  int admitted = 0;
  for (const auto& [region, count] : vehicles) {
    all += count;
    admitted += admits(region) ? count : 0;
  }
  // A lane that spends most of its time on the reports that it serves would serve no more of fewer vehicles.
  const double serving = seconds(std::exchange(serving_, {})) / seconds(now - std::exchange(planned_, now));
  const bool have_failed = std::exchange(lapses_, 0) * kMissesForALapse > misses_ && serving < kMostlyServing;
  const Duration wait = std::exchange(unserved_, {}) / std::max(std::exchange(misses_, 0), 1);
  if (have_failed) {
    room_ = admitted / 2.0;
    room_until_ = now + kRetryAfter;
  } else if (room_) {
    room_ = std::max(*room_ * std::max(1.25 - 0.25 * wait / kAim, 0.85), admitted / 2.0);
  }
  if (room_ >= all || now >= room_until_) room_.reset();
}

void Shifts::plan(const Vehicles& vehicles, Instant now) {
  if (now - std::exchange(next_plan_, now + kPlanGap) > kPlanGap) running_since_ = now;
  fit_room(vehicles, now);
  if (!room_) return shifts_.clear();
  std::erase_if(shifts_, [&](const auto& each) { return !vehicles.contains(each.first); });

  // A small region's rest would make little room.
  const double small = *room_ / (2.0 * static_cast<double>(vehicles.size()));
  double left = *room_;
  std::vector<RegionId> ring;  // Regions with close numbers lie close, and witness for each other.
  for (const auto& [region, count] : vehicles) {
    if (count > small) {
      ring.push_back(region);
    } else {
      left -= count;
      set(region, false, now);
    }
  }
  if (now >= ends_) {
    first_ = next_;
    ends_ = now + kShift;
  }
  std::rotate(ring.begin(), std::ranges::lower_bound(ring, first_), ring.end());
  bool is_full = false;
  for (const RegionId region : ring) {
    const int count = vehicles.at(region);
    if (region != ring.front() && left < count / 2.0 && !std::exchange(is_full, true)) next_ = region;
    left -= count;
    set(region, is_full, now);
  }
}

void Shifts::set(RegionId region, bool rests, Instant now) {
  Shift& shift = shifts_.try_emplace(region, Shift{rests, now}).first->second;
  if (shift.rests != rests) shift = {rests, now};
}

}  // namespace harborline::host
