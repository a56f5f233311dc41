#include "importer/streets.h"

#include <fmt/format.h>

#include <map>

#include "city/city_file.h"
#include "city/shapes.h"

namespace harborline::importer {
namespace {

// Two streets between the same junctions are one road if their middles are this near.
constexpr float kSameRoadM = 12;
// Where three streets or more meet, one continues another if it turns by less than this.
constexpr float kStraightOnDeg = 35;
// A street's direction at a junction is taken over this distance, to look past the kerb's flare.
constexpr float kDirectionOverM = 15;
constexpr std::size_t kNone = SIZE_MAX;

// Of a pair such as "7" and "-7", the plain id comes first.
void sort_by_id(std::vector<Street>& streets) {
  std::ranges::sort(streets, {}, [](const Street& street) {
    return std::tuple(street.id.starts_with('-'), std::string_view(street.id), std::string_view(street.from));
  });
}

void drop_opposite_directions(std::vector<Street>& streets) {
  std::map<std::pair<std::string, std::string>, std::vector<Vec2>> middles;
  std::vector<Street> kept;
  for (Street& street : streets) {
    std::vector<Vec2>& others = middles[std::minmax(street.from, street.to)];
    const Vec2 middle = middle_of(street.line);
    if (std::ranges::any_of(others, [&](Vec2 other) { return norm(other - middle) < kSameRoadM; })) continue;
    others.push_back(middle);
    kept.push_back(std::move(street));
  }
  streets = std::move(kept);
}

std::vector<Vec2> part_of(std::span<const Vec2> line, float from_m, float to_m) {
  std::vector<Vec2> part{point_along(line, from_m)};
  float along_m = 0;
  for (std::size_t point = 1; point + 1 < line.size(); ++point) {
    along_m += norm(line[point] - line[point - 1]);
    if (along_m > from_m && along_m < to_m) part.push_back(line[point]);
  }
  part.push_back(point_along(line, to_m));
  return part;
}

std::vector<Street> cut_long_ones(const std::vector<Street>& streets, float longest_m) {
  std::vector<Street> parts;
  for (const Street& street : streets) {
    const float length_m = length_of(street.line);
    const int count = static_cast<int>(std::ceil(length_m / longest_m));
    if (count <= 1) {
      parts.push_back(street);
      continue;
    }
    const auto name = [&](int part) { return fmt::format("{}/{}", street.id, part); };
    const auto cut = [&](int part) { return fmt::format("{} {}", street.from, name(part)); };
    const float part_m = length_m / static_cast<float>(count);
    for (int part = 0; part < count; ++part) {
      parts.push_back(
          {name(part + 1),
           part_of(street.line, part_m * static_cast<float>(part), part_m * static_cast<float>(part + 1)),
           part == 0 ? street.from : cut(part), part + 1 == count ? street.to : cut(part + 1)});
    }
  }
  return parts;
}

// Street s has two ends: 2s is its start, and 2s + 1 its finish.
class Chains {
 public:
  Chains(std::vector<Street> streets, float longest_m)
      : streets_(std::move(streets)), joined_to_(streets_.size() * 2, kNone), far_end_(joined_to_.size()) {
    for (std::size_t end = 0; end < far_end_.size(); ++end) {
      far_end_[end] = end ^ 1;
      chain_m_.push_back(length_of(streets_[end / 2].line));
    }
    std::vector<Join> joins = continuations();
    std::ranges::stable_sort(
        joins, {}, [&](Join join) { return std::min(chain_m_[join.first], chain_m_[join.second]); });
    for (const auto& [a, b] : joins) join_if_short(a, b, longest_m);
  }

  std::vector<Segment> segments(Account& account) const {
    std::vector<Segment> found;
    for (std::size_t end = 0; end < far_end_.size(); ++end) {
      if (joined_to_[end] != kNone || end >= far_end_[end]) continue;
      if (chain_m_[end] >= kShortestSegmentM) {
        found.push_back(follow(end));
      } else {
        account.note(
            fmt::format("scraps of under {} m that continue no street are left out", kShortestSegmentM),
            streets_[end / 2].id);
      }
    }
    return found;
  }

 private:
  using Join = std::pair<std::size_t, std::size_t>;

  std::vector<Vec2> line_from(std::size_t end) const {
    std::vector<Vec2> line = streets_[end / 2].line;
    if (end % 2 == 1) std::ranges::reverse(line);
    return line;
  }

  float heading_from(std::size_t end) const {
    const std::vector<Vec2> line = line_from(end);
    return heading_of(point_along(line, kDirectionOverM) - line.front());
  }

  // At each junction, the straightest pair of ends first.
  std::vector<Join> continuations() const {
    std::map<std::string_view, std::vector<std::size_t>> junctions;
    for (std::size_t end = 0; end < far_end_.size(); ++end) {
      junctions[end % 2 == 0 ? streets_[end / 2].from : streets_[end / 2].to].push_back(end);
    }
    std::multimap<float, Join> by_turn;
    for (const auto& [name, ends] : junctions) {
      for (const std::size_t a : ends) {
        for (const std::size_t b : ends) {
          if (a >= b) continue;
          const float turn_deg = std::abs(std::remainder(heading_from(a) - heading_from(b) + 180, 360.0F));
          if (ends.size() == 2 || turn_deg < kStraightOnDeg) by_turn.emplace(turn_deg, Join{a, b});
        }
      }
    }
    std::vector<Join> joins;
    std::vector<bool> taken(far_end_.size());
    for (const auto& [turn_deg, join] : by_turn) {
      if (taken[join.first] || taken[join.second]) continue;
      taken[join.first] = taken[join.second] = true;
      joins.push_back(join);
    }
    return joins;
  }

  void join_if_short(std::size_t a, std::size_t b, float longest_m) {
    const float total_m = chain_m_[a] + chain_m_[b];
    const bool is_scrap = std::min(chain_m_[a], chain_m_[b]) < kShortestSegmentM;
    if (far_end_[a] == b || total_m > longest_m + (is_scrap ? 2 * kShortestSegmentM : 0)) return;
    joined_to_[a] = b;
    joined_to_[b] = a;
    const std::size_t start = far_end_[a];
    const std::size_t finish = far_end_[b];
    far_end_[start] = finish;
    far_end_[finish] = start;
    chain_m_[start] = chain_m_[finish] = total_m;
  }

  Segment follow(std::size_t first) const {
    Segment segment;
    float longest_m = -1;
    for (std::size_t end = first; end != kNone; end = joined_to_[end ^ 1]) {
      const std::vector<Vec2> line = line_from(end);
      const bool meets = !segment.line.empty() && segment.line.back() == line.front();
      segment.line.insert(segment.line.end(), line.begin() + (meets ? 1 : 0), line.end());
      if (const float length_m = std::round(length_of(line)); length_m > longest_m) {
        longest_m = length_m;
        segment.name = streets_[end / 2].id;
      }
    }
    return segment;
  }

  std::vector<Street> streets_;
  std::vector<std::size_t> joined_to_;
  // These two hold only for the ends of a chain.
  std::vector<std::size_t> far_end_;
  std::vector<float> chain_m_;
};

}  // namespace

std::vector<Segment> segments_from(std::vector<Street> streets, float longest_m, Account& account) {
  sort_by_id(streets);
  drop_opposite_directions(streets);
  std::vector<Segment> segments = Chains(cut_long_ones(streets, longest_m), longest_m).segments(account);
  for (Segment& segment : segments) {
    // Leaves room for the number of a repeated name, and cuts between characters.
    if (segment.name.size() + 10 > kMaxSegmentNameBytes) segment.name = fmt::format("{:.40}", segment.name);
  }
  std::ranges::stable_sort(segments, {}, &Segment::name);
  number_repeated_names(segments);
  return segments;
}

}  // namespace harborline::importer
