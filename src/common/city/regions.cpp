#include "city/regions.h"

#include <array>
#include <map>
#include <set>
#include <utility>

#include "city/road_index.h"

namespace harborline {
namespace {

// Lines this near are adjacent: their vehicles see each other, whether or not the lines meet.
constexpr float kAdjacentM = 60;
// Lines this near the end of one meet it there.
constexpr float kMeetM = 15;
// A region under the first length joins a neighbour, if together they are under the second.
constexpr float kScrapM = kRegionLengthM * 0.4F;
constexpr float kLongestJoinedM = kRegionLengthM * 1.5F;

// How far along a Hilbert curve over the box the place is. Near values are near places.
std::uint32_t hilbert_rank(Vec2 place, const Bounds& box) {
  constexpr std::uint32_t kLast = 0xFFFF;
  const Vec2 scaled = (place - box.low) * (kLast / std::max({box.extent().x, box.extent().y, 1.0F}));
  auto x = static_cast<std::uint32_t>(scaled.x);
  auto y = static_cast<std::uint32_t>(scaled.y);
  std::uint32_t rank = 0;
  for (std::uint32_t half = (kLast + 1) / 2; half > 0; half /= 2) {
    const bool east = (x & half) != 0;
    const bool north = (y & half) != 0;
    rank = rank * 4 + (east ? (north ? 2 : 3) : (north ? 1 : 0));
    if (north) continue;
    std::swap(x, y);
    if (east) {
      x = kLast - x;
      y = kLast - y;
    }
  }
  return rank;
}

class Grouping {
 public:
  explicit Grouping(std::span<const Segment> segments)
      : segments_(segments), roads_(segments), group_of_(segments.size(), kNone) {
    for (const Segment& segment : segments) {
      lengths_m_.push_back(length_of(segment.line));
      middles_.push_back(middle_of(segment.line));
    }
    const std::vector<std::size_t> order = along_the_curve();
    for (const std::size_t index : order) {
      for (const Vec2 end : ends_of(index)) group_if_lone_junction(end);
    }
    for (const std::size_t seed : order) {
      if (group_of_[seed] == kNone) grow_from({seed}, middles_[seed]);
    }
    for (std::size_t group = 0; group < groups_.size(); ++group) join_if_scrap(group);
    std::erase_if(groups_, [](const Group& group) { return group.members.empty(); });
  }

  struct Group {
    std::vector<std::size_t> members;
    float length_m = 0;
  };
  const std::vector<Group>& groups() const { return groups_; }

 private:
  static constexpr std::size_t kNone = SIZE_MAX;

  std::vector<std::size_t> along_the_curve() const {
    Bounds box;
    for (const Vec2 middle : middles_) box.add(middle);
    std::vector<std::size_t> order(middles_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {},
                             [&](std::size_t index) { return hilbert_rank(middles_[index], box); });
    return order;
  }

  std::set<std::size_t> neighbours_of(std::size_t index) const {
    std::set<std::size_t> found;
    const std::vector<Vec2>& line = segments_[index].line;
    for (std::size_t point = 1; point < line.size(); ++point) {
      each_short_part(line[point - 1], line[point], kAdjacentM, [&](Vec2 from, Vec2 to) {
        roads_.stretches().each_in(Bounds::spanning(from, to).widened(kAdjacentM), [&](const Stretch& other) {
          if (std::min(other.distance_squared(from), other.distance_squared(to)) <= kAdjacentM * kAdjacentM) {
            found.insert(raw(other.segment));
          }
        });
      });
    }
    return found;
  }

  void add(std::size_t index, std::size_t group) {
    group_of_[index] = group;
    groups_[group].members.push_back(index);
    groups_[group].length_m += lengths_m_[index];
  }

  std::array<Vec2, 2> ends_of(std::size_t index) const {
    return {segments_[index].line.front(), segments_[index].line.back()};
  }

  // The segments that meet at a place, or none unless they are enough for a junction.
  std::set<std::size_t> arms_at(Vec2 place) const {
    std::set<std::size_t> arms;
    roads_.stretches().each_in(Bounds::around(place, kMeetM), [&](const Stretch& stretch) {
      if (stretch.distance_squared(place) <= kMeetM * kMeetM) arms.insert(raw(stretch.segment));
    });
    if (arms.size() < 3) arms.clear();
    return arms;
  }

  // Traffic queues at a junction, and every region that has an arm of it fuses all of that traffic. Where the
  // arms end in mid-block, that is the cheaper place for the boundaries.
  void group_if_lone_junction(Vec2 place) {
    const std::set<std::size_t> arms = arms_at(place);
    float length_m = 0;
    for (const std::size_t arm : arms) {
      if (group_of_[arm] != kNone) return;
      length_m += lengths_m_[arm];
      for (const Vec2 end : ends_of(arm)) {
        if (norm(end - place) > kAdjacentM && !arms_at(end).empty()) return;
      }
    }
    if (!arms.empty() && length_m <= kLongestJoinedM) grow_from(arms, place);
  }

  // Takes the seeds, and then the free neighbours nearest the centre, while each brings the length nearer to
  // a region's.
  void grow_from(const std::set<std::size_t>& seeds, Vec2 centre) {
    const std::size_t group = groups_.size();
    groups_.emplace_back();
    std::set<std::pair<float, std::size_t>> frontier;
    for (const std::size_t seed : seeds) frontier.emplace(-1, seed);
    while (!frontier.empty()) {
      const std::size_t next = frontier.extract(frontier.begin()).value().second;
      if (!seeds.contains(next) && groups_[group].length_m + lengths_m_[next] / 2 >= kRegionLengthM * 0.99F)
        continue;
      add(next, group);
      for (const std::size_t other : neighbours_of(next)) {
        if (group_of_[other] == kNone && !seeds.contains(other))
          frontier.emplace(norm(middles_[other] - centre), other);
      }
    }
  }

  void join_if_scrap(std::size_t scrap) {
    if (groups_[scrap].length_m >= kScrapM) return;
    std::size_t host = kNone;
    float host_length_m = kLongestJoinedM - groups_[scrap].length_m;
    for (const std::size_t member : groups_[scrap].members) {
      for (const std::size_t other : neighbours_of(member)) {
        const std::size_t group = group_of_[other];
        if (group == scrap || groups_[group].length_m >= host_length_m) continue;
        host = group;
        host_length_m = groups_[group].length_m;
      }
    }
    if (host == kNone) return;
    for (const std::size_t member : std::exchange(groups_[scrap], {}).members) add(member, host);
  }

  std::span<const Segment> segments_;
  RoadIndex roads_;
  std::vector<float> lengths_m_;
  std::vector<Vec2> middles_;
  std::vector<std::size_t> group_of_;
  std::vector<Group> groups_;
};

}  // namespace

std::size_t assign_regions(std::vector<Segment>& segments) {
  const Grouping grouping(segments);
  std::size_t count = 0;
  for (const Grouping::Group& group : grouping.groups()) {
    for (const std::size_t member : group.members) segments[member].region = static_cast<RegionId>(count);
    ++count;
  }
  std::vector<Segment*> all;
  all.reserve(segments.size());
  for (Segment& segment : segments) all.push_back(&segment);
  renumber_regions(all);
  return count;
}

void renumber_regions(std::span<Segment* const> segments) {
  Bounds box;
  for (const Segment* segment : segments) box.add(middle_of(segment->line));
  std::map<RegionId, std::uint32_t> ranks;
  for (const Segment* segment : segments) {
    std::uint32_t& least = ranks.try_emplace(segment->region, UINT32_MAX).first->second;
    least = std::min(least, hilbert_rank(middle_of(segment->line), box));
  }
  std::vector<std::pair<RegionId, std::uint32_t>> by_rank(ranks.begin(), ranks.end());
  std::ranges::stable_sort(by_rank, {}, &std::pair<RegionId, std::uint32_t>::second);
  std::map<RegionId, RegionId> renumbered;
  for (auto next = by_rank.begin(); const auto& [id, rank] : ranks) renumbered[(next++)->first] = id;
  for (Segment* segment : segments) segment->region = renumbered[segment->region];
}

}  // namespace harborline
