#include "records/timeline.h"

#include <algorithm>
#include <array>
#include <optional>

namespace harborline::records {
namespace {

// A sender's next line is dated within these of its last, or else its clock was set or it went away.
constexpr Duration kLongestStepBack = 500ms;
constexpr Duration kLongestStep = 10s;
// Nothing contradicts a recording's earliest line or its latest. One this far from the rest is misdated.
constexpr Duration kLongestLoneGap = 60s;
// By then the slowest sender has reported.
constexpr Duration kOpening = 1500ms;
// A clock that is right at other times must be off for kOpening, and for this many lines.
constexpr std::size_t kShortestRun = 5;
// Votes are counted this often in a round of the senders. More costs time, and places a line more exactly.
constexpr std::size_t kCountsInRound = 8;

// The lines that one sender dated by one setting of its clock.
struct Stint {
  std::vector<std::size_t> lines;
  Duration period{};  // A line may wait this long to be written, and still be the newest.
  bool votes = false;
};

// What the senders that were reporting around a line say that the time was there.
struct Place {
  WallTime earliest;
  WallTime latest;
  std::uint64_t agreed = 0;  // Lines before it that agreed with their places.
  WallTime last_agreed;      // The date of the last of those.
  std::uint32_t voters = 0;
  std::int8_t side = 0;        // 1 if the line is dated later than this, and -1 if earlier.
  bool is_surrounded = false;  // Some voter reports again.
};

class Timeline {
 public:
  explicit Timeline(std::span<const DatedLine> lines)
      : lines_(lines), stint_of_(lines.size()), places_(lines.size()) {
    for (const DatedLine& line : lines) arrivals_.push_back(line.stated);
  }

  std::vector<WallTime> arrivals() && {
    if (find_stints()) {
      // A few wrong clocks may be most of the senders for a while, so they have no vote the second time.
      find_places();
      bool any_wrong = false;
      for (Stint& stint : stints_) {
        if (!stint.votes || !is_mostly_wrong(stint)) continue;
        stint.votes = false;
        any_wrong = true;
      }
      if (any_wrong) find_places();
      for (const Stint& stint : stints_) for_each_wrong_run(stint, [&](Run run) { put_in_place(run); });
    }
    draw_in(std::less{});
    draw_in(std::greater{});
    return std::move(arrivals_);
  }

 private:
  using Run = std::span<const std::size_t>;

  // A voter knows that the time is between its last line and its next.
  struct Voter {
    std::size_t stint = 0;
    std::size_t passed = 0;  // Of its lines.
  };

  bool find_stints();
  void find_places();
  Place count_votes(std::vector<Voter>& voters, std::size_t index, const std::optional<Place>& opening,
                    const Place& before);
  bool is_wrong(const Stint& stint, Run run) const;
  bool is_mostly_wrong(const Stint& stint) const;
  void for_each_wrong_run(const Stint& stint, auto&& act) const;
  void put_in_place(Run run);
  void draw_in(auto is_further_out);

  WallTime stated(std::size_t index) const { return lines_[index].stated; }

  std::span<const DatedLine> lines_;
  std::vector<Stint> stints_;
  std::vector<std::uint32_t> stint_of_;
  std::vector<Place> places_;
  std::vector<WallTime> arrivals_;
  std::vector<WallTime> lasts_;  // Room for counting votes.
  std::vector<WallTime> nexts_;
};

// False if the senders' own times often fall, as when the newest is first. Such an order shows nothing.
bool Timeline::find_stints() {
  std::vector<std::vector<std::uint32_t>> by_sender;
  std::size_t falls = 0;
  for (std::size_t index = 0; index < lines_.size(); ++index) {
    const std::uint32_t sender = lines_[index].sender;
    if (sender >= by_sender.size()) by_sender.resize(sender + 1);
    std::vector<std::uint32_t>& own = by_sender[sender];
    const auto step_from = [&](std::uint32_t stint) {
      return stated(index) - stated(stints_[stint].lines.back());
    };
    const auto continues = [&](std::uint32_t stint) {
      return step_from(stint) >= -kLongestStepBack && step_from(stint) <= kLongestStep;
    };
    falls += !own.empty() && step_from(own.back()) < 0s ? 1 : 0;
    if (own.size() > 1 && !continues(own.back()) && stints_[own.back()].lines.size() == 1 &&
        continues(own[own.size() - 2]))
      own.pop_back();  // One misdated line.
    if (own.empty() || !continues(own.back())) {
      own.push_back(static_cast<std::uint32_t>(stints_.size()));
      stints_.emplace_back();
    }
    Stint& stint = stints_[stint_of_[index] = own.back()];
    stint.lines.push_back(index);
  }
  for (Stint& stint : stints_) {
    stint.votes = stint.lines.size() > 1;
    if (!stint.votes) continue;
    const Duration mean =
        abs(stated(stint.lines.back()) - stated(stint.lines.front())) / (std::ssize(stint.lines) - 1);
    stint.period = std::min(mean, kOpening);
  }
  return 3 * falls <= lines_.size();
}

// The medians of the voters' bounds. A tie goes to the clock that time has been following. At the opening it
// goes to the slower one, since a report that is dated ahead is still used and a late one is not.
Place Timeline::count_votes(std::vector<Voter>& voters, std::size_t index,
                            const std::optional<Place>& opening, const Place& before) {
  // A sender has left once its next line is well overdue.
  std::erase_if(voters, [&](const Voter& voter) {
    const Run own = stints_[voter.stint].lines;
    return index > own.back() + 2 * (own.back() - own[own.size() - 2]);
  });
  Place place{.voters = static_cast<std::uint32_t>(voters.size())};
  if (voters.empty()) return place;
  lasts_.clear();
  nexts_.clear();
  for (Voter& voter : voters) {
    const Run own = stints_[voter.stint].lines;
    while (voter.passed < own.size() && own[voter.passed] <= index) ++voter.passed;
    const bool goes_on = voter.passed < own.size();
    const WallTime last = stated(own[voter.passed - 1]);
    place.is_surrounded |= goes_on;
    lasts_.push_back(last);
    nexts_.push_back(std::max(
        last, goes_on ? stated(own[voter.passed]) : last + 2 * (last - stated(own[own.size() - 2]))));
  }
  const auto ranked = [](std::vector<WallTime>& times, std::size_t rank) {
    std::ranges::nth_element(times, times.begin() + static_cast<std::ptrdiff_t>(rank));
    return times[rank];
  };
  std::size_t rank = (voters.size() - 1) / 2;
  if (voters.size() % 2 == 0 && opening && abs(before.earliest - opening->earliest) > kOpening) {
    const WallTime slower = ranked(lasts_, rank);
    const WallTime faster = ranked(lasts_, rank + 1);
    rank += abs(faster - before.earliest) < abs(slower - before.earliest) ? 1 : 0;
  }
  place.earliest = ranked(lasts_, rank);
  place.latest = ranked(nexts_, rank);
  return place;
}

void Timeline::find_places() {
  std::vector<Voter> voters;
  std::optional<Place> opening;
  Place place;
  std::uint64_t agreed = 0;
  WallTime last_agreed;
  std::size_t next_count = 0;
  for (std::size_t index = 0; index < lines_.size(); ++index) {
    const Stint& stint = stints_[stint_of_[index]];
    if (stint.votes && stint.lines.front() == index) voters.push_back({stint_of_[index]});
    if (index >= next_count) {
      place = count_votes(voters, index, opening, place);
      if (place.voters == 0) {
        opening.reset();
      } else if (!opening || place.earliest < opening->earliest) {
        opening = place;
      }
      next_count = index + 1 + voters.size() / kCountsInRound;
    }
    Place& own = places_[index] = place;
    own.agreed = agreed;
    own.last_agreed = last_agreed;
    if (place.voters == 0) continue;
    const Duration slack = kClockTolerance + stint.period;
    if (stated(index) > place.latest + slack) own.side = 1;
    if (stated(index) < place.earliest - slack) own.side = -1;
    if (own.side != 0) continue;
    ++agreed;
    last_agreed = stated(index);
  }
}

// `run` is to one side of its places wherever it has any.
bool Timeline::is_wrong(const Stint& stint, Run run) const {
  const auto is_off = [&](std::size_t index) { return places_[index].side != 0; };
  const std::size_t first = *std::ranges::find_if(run, is_off);
  const std::size_t last = *std::find_if(run.rbegin(), run.rend(), is_off);
  const Place& from = places_[first];
  const Place& to = places_[last];
  // One line can't run beside the others.
  if (stint.lines.size() == 1)
    return (from.is_surrounded && !lines_[first].is_given) ||
           abs(stated(first) - from.earliest) > kLongestLoneGap;
  if (lines_[first].is_given || to.agreed == from.agreed) return false;
  if (2 * run.size() <= stint.lines.size() &&
      (run.size() < kShortestRun || to.earliest - from.earliest < kOpening))
    return false;
  // Between a sender's batches, the others' time leaps and its own does not.
  Duration beside{};
  Duration own{};
  for (std::size_t step = 1; step < run.size(); ++step) {
    const Place& before = places_[run[step - 1]];
    const Place& after = places_[run[step]];
    if (before.voters == 0 || after.voters == 0) continue;
    const Duration own_step = stated(run[step]) - stated(run[step - 1]);
    own += own_step;
    beside += std::min(std::max(after.earliest - before.earliest, Duration{}),
                       own_step + (before.latest - before.earliest));
  }
  return beside > 0s && 2 * beside > own;
}

void Timeline::for_each_wrong_run(const Stint& stint, auto&& act) const {
  const Run own = stint.lines;
  bool acted = false;
  for (std::size_t begin = 0; begin < own.size();) {
    int side = 0;
    std::size_t end = begin;
    for (; end < own.size(); ++end) {
      const Place& place = places_[own[end]];
      if (place.voters == 0) continue;
      if (place.side == 0 || place.side == -side) break;
      side = place.side > 0 ? 1 : -1;
    }
    const Run run = own.subspan(begin, end - begin);
    if (side != 0 && is_wrong(stint, run)) {
      // Before the others had reported, its first lines may have had only its own vote to agree with.
      const bool opens = abs(stated(own[begin]) - stated(own.front())) < kOpening && !acted;
      act(opens ? own.first(end) : run);
      acted = true;
    }
    begin = std::max(end, begin + 1);
  }
}

// Each line counts for as many other senders as were there.
bool Timeline::is_mostly_wrong(const Stint& stint) const {
  const auto weight_of = [&](Run run) {
    std::uint64_t weight = 0;
    for (const std::size_t index : run) weight += std::max(places_[index].voters, 1U) - 1;
    return weight;
  };
  std::uint64_t wrong = 0;
  for_each_wrong_run(stint, [&](Run run) { wrong += weight_of(run); });
  return 2 * wrong > weight_of(stint.lines);
}

// A line that follows others arrives with them. Where there are none, its own clock measures the time.
void Timeline::put_in_place(Run run) {
  std::optional<Duration> lead;
  std::uint64_t agreed = 0;
  for (std::size_t step = 0; step < run.size(); ++step) {
    const std::size_t index = run[step];
    const Place& place = places_[index];
    // In a recording's first lines, not all who know the time have spoken.
    const bool is_settled = place.agreed >= 2 * std::uint64_t{place.voters} || step + 1 == run.size();
    if (place.side != 0 && is_settled && (!lead || place.agreed > agreed)) {
      const WallTime arrives = std::clamp(place.last_agreed, place.earliest, place.latest);
      if (!lead)
        for (const std::size_t earlier : run.first(step)) arrivals_[earlier] -= stated(index) - arrives;
      lead = stated(index) - arrives;
      agreed = place.agreed;
    }
    arrivals_[index] -= lead.value_or(0s);
  }
  for (std::size_t step = run.size() - 1; step-- > 0;)
    arrivals_[run[step]] = std::min(arrivals_[run[step]], arrivals_[run[step + 1]]);
}

// The outermost line arrives with its neighbour, if it is far from the second and that is close to the third.
void Timeline::draw_in(auto is_further_out) {
  std::array<WallTime, 3> outer;
  if (arrivals_.size() < outer.size()) return;
  std::ranges::partial_sort_copy(arrivals_, outer, is_further_out);
  if (abs(outer[0] - outer[1]) <= kLongestLoneGap || abs(outer[1] - outer[2]) > kLongestLoneGap) return;
  const auto lone = std::ranges::find(arrivals_, outer[0]);
  *lone = lone == arrivals_.begin() ? lone[1] : lone[-1];
}

}  // namespace

std::vector<WallTime> arrivals_of(std::span<const DatedLine> lines) { return Timeline(lines).arrivals(); }

}  // namespace harborline::records
