#include "host/turns.h"

#include "region/rhythm.h"
#include "region/shedding.h"

namespace harborline::host {
namespace {

// A region's reports are served in runs, while its tracks are in the cache. Longer keeps the others waiting.
constexpr int kRun = 16;
// From this rank a vehicle goes before the rotation, since its votes would soon lapse. Higher spares small
// regions for longer, and slows a full one's turns.
constexpr int kOverdueRank = 7;
// A copy has lost much of its deadline, and its vehicle's next report will do better.
constexpr int kRanksLostByACopy = 2;
// A rank with a report that has waited this long has more than can be served, so lower ones have no chance.
constexpr Duration kBacklogAfter = 20ms;
// A suspect is judged this often at least. Lower catches a liar sooner, at the cost of others' turns.
constexpr int kSuspectsRank = 2;
// However many make themselves suspects, so many ordinary turns come between two extra ones.
constexpr int kTurnsBetweenExtras = 3;
constexpr Duration kForgetAfter = 3s;

// A front holds reports back on purpose, which is no wait for a turn.
Duration wait_of(const PendingReport& report, Instant now) {
  return now - (report.caller.from_front ? report.queued : report.caller.arrived);
}

}  // namespace

int Turns::rank_of(Instant last_turn, Instant arrived) {
  const auto rounds = (arrived - last_turn + region::kRound / 2) / region::kRound;
  return static_cast<int>(std::clamp<std::int64_t>(rounds, 0, kHighestRank));
}

bool Turns::is_due_an_extra_turn(const Vehicle& vehicle, Instant arrived) {
  return vehicle.is_suspect && rank_of(vehicle.judged, arrived) >= kSuspectsRank;
}

// A newcomer is overdue, and no more, so that a stream of them can't starve the rest.
Turns::Vehicle& Turns::vehicle_of(const PendingReport& report) {
  const Instant long_ago = report.caller.arrived - kOverdueRank * region::kRound;
  Vehicle& vehicle =
      vehicles_.try_emplace(report.request.sender.vehicle, Vehicle{long_ago, long_ago}).first->second;
  vehicle.heard = report.caller.arrived;
  return vehicle;
}

bool Turns::is_outranked(RegionId region, int rank, Instant now) const {
  const auto found = lines_.find(region);
  if (found == lines_.end()) return false;
  const Line& line = found->second;
  // Those of the first rank have missed no turn, so their region has room.
  for (int higher = line.top(); higher > std::max(rank, 1); --higher) {
    const auto& waiting = line.ranks.at(higher);
    if (!waiting.empty() && wait_of(waiting.front(), now) >= kBacklogAfter) return true;
  }
  return false;
}

bool Turns::has_chance(VehicleId vehicle, RegionId region, Instant arrived, Instant now) const {
  const auto found = vehicles_.find(vehicle);
  if (found == vehicles_.end()) return true;
  const Vehicle& known = found->second;
  const bool has_moved_on = known.sequence && !known.is_located(region, now);
  return has_moved_on || is_due_an_extra_turn(known, arrived) ||
         !is_outranked(region, rank_of(known.answered, arrived), now);
}

bool Turns::is_located(VehicleId vehicle, RegionId region, Instant now) const {
  const auto found = vehicles_.find(vehicle);
  return found != vehicles_.end() && found->second.is_located(region, now);
}

std::optional<Refusal> Turns::add(PendingReport report, Instant now) {
  Vehicle& vehicle = vehicle_of(report);
  if (!vehicle.is_located(report.region, now + kLocateAhead))
    vehicle.located_until = now + region::kLocatedFor;
  vehicle.region = report.region;
  // No scene lacks anything for the loss of a second copy.
  const std::uint32_t sequence = report.request.sequence;
  if (std::exchange(vehicle.sequence, sequence) == sequence && report.request.resent)
    return Refusal::kRepeated;
  const Instant arrived = report.caller.arrived;
  const int rank =
      std::max(rank_of(vehicle.answered, arrived) - (report.request.resent ? kRanksLostByACopy : 0), 0);
  if (!is_outranked(report.region, rank, now)) {
    Line& line = lines_[report.region];
    line.ranks.at(rank).push_back(std::move(report));
    line.occupied |= 1U << rank;
  } else if (is_due_an_extra_turn(vehicle, arrived)) {
    // An answer would tell the vehicle that it is suspected.
    report.caller.unanswered = true;
    extra_turns_.push_back(std::move(report));
  } else {
    return Refusal::kOverloaded;
  }
  ++size_;
  return std::nullopt;
}

Turns::Line& Turns::next_line() {
  if (const auto line = lines_.find(serving_);
      line != lines_.end() && line->second.occupied != 0 && run_left_-- > 0)
    return line->second;
  auto best = lines_.end();
  const auto urgency = [](const Line& line) { return std::max(line.top(), kOverdueRank - 1); };
  auto line = lines_.upper_bound(serving_);
  for (std::size_t tried = 0; tried < lines_.size(); ++tried, ++line) {
    if (line == lines_.end()) line = lines_.begin();
    if (line->second.occupied != 0 && (best == lines_.end() || urgency(line->second) > urgency(best->second)))
      best = line;
  }
  serving_ = best->first;
  run_left_ = kRun - 1;
  return best->second;
}

// Of one rank the newest goes first: not all will be served, and this way those that are have hardly waited.
PendingReport Turns::take() {
  const bool only_extras = size_-- == extra_turns_.size();
  if (!extra_turns_.empty() && (only_extras || since_extra_turn_ >= kTurnsBetweenExtras)) {
    since_extra_turn_ = 0;
    PendingReport report = std::move(extra_turns_.back());
    extra_turns_.pop_back();
    return report;
  }
  since_extra_turn_ = std::min(since_extra_turn_ + 1, kTurnsBetweenExtras);
  Line& line = next_line();
  const int rank = line.top();
  auto& waiting = line.ranks.at(rank);
  PendingReport report = std::move(waiting.back());
  waiting.pop_back();
  if (waiting.empty()) line.occupied &= ~(1U << rank);
  return report;
}

void Turns::expire(Instant now, const std::function<void(const PendingReport&)>& on_drop) {
  const auto drop_old = [&](std::deque<PendingReport>& waiting) {
    for (; !waiting.empty() && wait_of(waiting.front(), now) > kLongestWait; waiting.pop_front(), --size_)
      on_drop(waiting.front());
  };
  drop_old(extra_turns_);
  for (auto& [region, line] : lines_) {
    for (int rank = line.top(); rank >= 0; --rank) {
      drop_old(line.ranks.at(rank));
      if (line.ranks.at(rank).empty()) line.occupied &= ~(1U << rank);
    }
  }
}

bool Turns::spend(const PendingReport& report) {
  Vehicle& vehicle = vehicle_of(report);
  const Instant arrived = report.caller.arrived;
  // A copy has its original's turn, and not that of the report that follows it.
  const bool follows_a_copy =
      vehicle.was_answered_for_a_copy && !report.request.resent && arrived > vehicle.answered;
  if (rank_of(report.caller.unanswered ? vehicle.judged : vehicle.answered, arrived) == 0 && !follows_a_copy)
    return false;
  vehicle.judged = std::max(vehicle.judged, arrived);
  if (report.caller.unanswered) return true;
  vehicle.answered = arrived;
  vehicle.was_answered_for_a_copy = report.request.resent;
  return true;
}

void Turns::set_suspect(VehicleId vehicle, bool is_suspect) {
  if (const auto found = vehicles_.find(vehicle); found != vehicles_.end())
    found->second.is_suspect = is_suspect;
}

void Turns::sweep(Instant now) {
  absl::erase_if(vehicles_, [now](const auto& each) { return now - each.second.heard > kForgetAfter; });
  std::erase_if(lines_, [](const auto& each) { return each.second.occupied == 0; });
}

}  // namespace harborline::host
