#include "records/timeline.h"

#include <algorithm>

namespace harborline::records {
namespace {

// Clocks this close agree. It is half of the age at which the service refuses a report.
constexpr Duration kTolerance = 250ms;
// Nothing contradicts a recording's first line or its last. One that is this far from the rest is misdated.
constexpr Duration kLongestLoneGap = 60s;
// Between the reports of the slowest sender.
constexpr Duration kLongestInterval = 1500ms;

}  // namespace

void Timeline::add(RecordedReport recorded, std::uint64_t line) {
  Sender& sender = senders_[recorded.vehicle];
  const WallTime stated = recorded.arrives;
  const bool is_given = stated != recorded.report.measured;
  const std::uint64_t serial = ++added_;
  waiting_.push_back({stated,
                      &sender,
                      serial,
                      std::exchange(sender.last_added, serial),
                      {std::move(recorded), line, is_given}});
}

// Each sender votes with its first line after `index` and before `end`, unless time has long passed that.
Timeline::Vote Timeline::vote(std::size_t index, std::size_t end, auto&& holds) const {
  const std::uint64_t serial = waiting_[index].serial;
  const WallTime oldest = now_ ? *now_ - kLongestLoneGap : WallTime::min();
  Vote vote;
  std::for_each(waiting_.begin() + static_cast<std::ptrdiff_t>(index + 1),
                waiting_.begin() + static_cast<std::ptrdiff_t>(end), [&](const Waiting& later) {
                  if (later.senders_last > serial || later.stated < oldest) return;
                  const bool is_aye = holds(later.stated);
                  vote.margin += is_aye ? 1 : -1;
                  vote.is_lasting |= is_aye && later.sender->last_added > later.serial;
                });
  return vote;
}

// A tie goes to the clock that time has been following. Else it goes to the slower one, since a report that
// is dated ahead is still used and a late one is not.
bool Timeline::is_ahead(std::size_t index) const {
  const Waiting& line = waiting_[index];
  const Sender& sender = *line.sender;
  const WallTime least = line.stated - kTolerance;
  const Vote ahead = vote(index, waiting_.size(), [&](WallTime other) { return other < least; });
  const bool is_followed = sender.lead == 0s && line.stated - sender.last_stated < kLongestInterval;
  return ahead.margin > 0 || (ahead.margin == 0 && ahead.is_lasting && !is_followed);
}

// Those that report before its sender does again are past that second report's time.
bool Timeline::is_behind(std::size_t index) const {
  const Waiting& line = waiting_[index];
  std::size_t again = index + 1;
  while (again < waiting_.size() && waiting_[again].sender != line.sender) ++again;
  const WallTime farthest = line.stated + kLongestLoneGap;
  if (again == waiting_.size() || waiting_[again].stated > farthest)
    return vote(index, waiting_.size(), [&](WallTime other) { return other > farthest; }).margin > 0;
  const WallTime most = std::max(line.stated, waiting_[again].stated) + kTolerance;
  return vote(index, again + 1, [&](WallTime other) { return other > most; }).margin > 0;
}

WallTime Timeline::start() const {
  std::size_t index = 0;
  while (is_ahead(index) || is_behind(index)) ++index;  // The last line is neither.
  return waiting_[index].stated;
}

WallTime Timeline::time_of_first(WallTime now) const {
  const Waiting& line = waiting_.front();
  const Sender& sender = *line.sender;
  // Where only wrong clocks are left to vote, each runs on from where the right ones left it.
  const auto is_wrong = [](const Waiting& other) { return other.sender->lead != 0s; };
  if (abs(line.stated - sender.last_stated) < kLongestLoneGap && line.stated >= sender.last_stated &&
      std::ranges::all_of(waiting_, is_wrong))
    return std::max(now, line.stated - sender.lead);
  // Too few follow a recording's last lines to outvote them.
  const bool is_lone_end = waiting_.size() == 1 && line.stated > now + kLongestLoneGap;
  const bool is_wrong_to_the_end = ended_ && sender.lead > 0s && sender.last_added == line.serial &&
                                   line.stated - sender.last_stated < kLongestInterval &&
                                   line.stated > now + kTolerance;
  return line.stated <= now || is_lone_end || is_wrong_to_the_end || is_ahead(0) ? now : line.stated;
}

std::optional<Arrival> Timeline::take() {
  if (wants_more() || waiting_.empty()) return std::nullopt;
  const WallTime now = time_of_first(now_ ? *now_ : start());
  now_ = now;
  Waiting& line = waiting_.front();
  line.sender->lead = abs(line.stated - now) > kTolerance ? line.stated - now : 0s;
  line.sender->last_stated = line.stated;
  line.arrival.recorded.arrives = now;
  std::optional arrival(std::move(line.arrival));
  waiting_.pop_front();
  return arrival;
}

}  // namespace harborline::records
