#include "clearance/segment_count.h"

#include <absl/container/fixed_array.h>

#include "base/vectorised.h"
#include "clearance/parameters.h"

namespace harborline::clearance {
namespace {

using tracker::Voter;

constexpr int kTileCells = SceneGround::kTileCells;
// An object may move so far before its cells are erased again. With the wire's rounding, that is within its
// margin.
constexpr float kStrayM = 0.1F;

bool is_witness(const Voter* voter, Instant now) {
  return voter != nullptr && voter->counted && voter->trust > 0 && now <= voter->expires &&
         !voter->displaced && !voter->sender.on_trial;
}

// Finds tiles by a table whose sides wrap round, since a scene has hundreds of objects.
class Eraser {
 public:
  explicit Eraser(SceneGround& ground) : tiles_(ground.tiles), earlier_(tiles_.size()) {
    latest_.fill(-1);
    for (int index = 0; const SceneGround::Tile& tile : tiles_) {
      earlier_[index] = std::exchange(latest_[slot_of(tile.x, tile.y)], index);
      ++index;
    }
  }

  // Sets the cells of one row to zero, from one column to another, with both.
  void erase(int row, int first, int last) const {
    constexpr int kShift = std::countr_zero(unsigned{kTileCells});
    for (int x = first >> kShift; x <= last >> kShift; ++x) {
      int index = latest_[slot_of(x, row >> kShift)];
      while (index >= 0 && tiles_[index].place() != std::pair(row >> kShift, x)) index = earlier_[index];
      if (index < 0) continue;
      const unsigned cells = (2U << std::min(last - x * kTileCells, kTileCells - 1)) -
                             (1U << std::max(first - x * kTileCells, 0));
      tiles_[index].clear[row & (kTileCells - 1)] &= ~cells;
      tiles_[index].odd[row & (kTileCells - 1)] &= ~cells;
    }
  }

 private:
  static constexpr int kSide = 16;
  static int slot_of(int x, int y) { return (y & (kSide - 1)) * kSide + (x & (kSide - 1)); }

  std::span<SceneGround::Tile> tiles_;
  std::array<int, std::size_t{kSide} * kSide> latest_;
  absl::FixedArray<int> earlier_;  // In the same slot.
};

}  // namespace

const SceneGround& SegmentCount::ground_for(std::span<const SceneObject> objects, fusion::Engine& engine,
                                            Lookout& lookout, Instant now) {
  const auto still_counts = [&](VehicleId vehicle) { return is_witness(engine.voters().find(vehicle), now); };
  if (now - counted_ >= kRecountAfter || !std::ranges::all_of(witnesses_, still_counts))
    count(engine, lookout, now);
  erase(objects);
  return ground_;
}

void SegmentCount::count(fusion::Engine& engine, Lookout& lookout, Instant now) {
  thread_local std::vector<const Voter*> voters;
  const Area& area = city_.scene_area(segment_);
  const tracker::Tracks& tracks = engine.tracks();
  // Only those count whom the scene names among its vehicles.
  const auto is_inside = [&](const tracker::SeenVote& vote) {
    return tracks.holds(vote.slot, vote.generation) && area.contains(tracks.position(vote.slot, now));
  };
  voters.clear();
  for (const Voter& voter : engine.voters().all()) {
    if (area.may_meet(Bounds::around(voter.standpoint, kFarthestM)) && is_witness(&voter, now) &&
        (area.contains(voter.standpoint) || std::ranges::any_of(voter.sightings, is_inside)))
      voters.push_back(&voter);
  }
  std::ranges::sort(voters, {}, [](const Voter* voter) { return std::pair(voter->sender.group, voter); });

  counted_ = now;
  witnesses_.clear();
  erased_.clear();
  for (auto& [key, sum] : sums_)
    std::tie(sum.by_group, sum.at_least) = std::pair(Rows{}, decltype(sum.at_least){});
  for (const Voter* voter : voters) {
    const Lookout::Outlook* outlook = lookout.outlook_of(*voter, tracks, now);
    if (outlook == nullptr) continue;
    witnesses_.push_back(voter->sender.vehicle);
    add(*outlook, voter->sender.group);
  }
  ground_.tiles.clear();
  for (const auto& [key, sum] : sums_) {
    const auto& [one, two, three] = sum.at_least;
    if (one == Rows{}) continue;
    SceneGround::Tile& tile = ground_.tile_at(std::bit_cast<Key>(key).x, std::bit_cast<Key>(key).y);
    for (int row = 0; row < kTileCells; ++row) {
      tile.clear[row] |= two[row];
      tile.odd[row] |= one[row] ^ two[row] ^ three[row];
    }
  }
}

SegmentCount::Sum& SegmentCount::sum_at(int x, int y, Levels level) {
  const Key key{static_cast<std::int16_t>(x), static_cast<std::int16_t>(y), level.bits};
  const auto found = sums_.find(std::bit_cast<std::uint64_t>(key));
  return found != sums_.end() ? found->second
                              : sums_[std::bit_cast<std::uint64_t>(key)] = {surface_of(x, y, level)};
}

[[gnu::noinline]] SegmentCount::Rows SegmentCount::surface_of(int x, int y, Levels level) const {
  Rows surface{};
  const Area& area = city_.scene_area(segment_);
  for (int cell = 0; cell < kTileCells * kTileCells; ++cell) {
    const auto [row, column] = std::div(cell, kTileCells);
    const Vec2 corner{static_cast<float>(x * kTileCells + column), static_cast<float>(y * kTileCells + row)};
    const bool counts =
        std::ranges::all_of(std::array<Vec2, 4>{{{0, 0}, {0, 1}, {1, 0}, {1, 1}}}, [&](Vec2 way) {
          const Vec2 place = ground_.lattice.place_at(corner + way);
          return area.contains(place) && city_.levels().at(place) == level;
        });
    surface[row] |= (counts ? 1 : 0) << column;
  }
  return surface;
}

HARBORLINE_VECTORISED void SegmentCount::add(const Lookout::Outlook& outlook, GroupId group) {
  const Patch& patch = outlook.patch;
  for (int north = 0; north < Patch::kTiles; ++north) {
    const std::span rows = std::span(patch.rows).subspan(std::size_t{kTileCells} * north).first<kTileCells>();
    std::uint64_t any = 0;
    for (const std::uint64_t row : rows) any |= row;
    for (int east = 0; east < Patch::kTiles; ++east) {
      if (static_cast<std::uint16_t>(any >> kTileCells * east) == 0) continue;
      Sum& sum = sum_at(patch.x + east, patch.y + north, outlook.level);
      if (std::exchange(sum.group, group) != group) sum.by_group = {};
      Rows seen;
      for (int row = 0; row < kTileCells; ++row) seen[row] = rows[row] >> kTileCells * east;
      auto& [one, two, three] = sum.at_least;
      for (int row = 0; row < kTileCells; ++row) {
        const std::uint16_t cells = seen[row] & sum.surface[row] & ~sum.by_group[row];
        sum.by_group[row] |= cells;
        three[row] |= two[row] & cells;
        two[row] |= one[row] & cells;
        one[row] |= cells;
      }
    }
  }
}

HARBORLINE_VECTORISED void SegmentCount::erase(std::span<const SceneObject> objects) {
  thread_local std::vector<Erased> erased;
  erased.clear();
  const Eraser eraser(ground_);
  auto last = erased_.begin();
  for (const SceneObject& object : objects) {
    if (object.status == Status::kRefuted) continue;
    while (last != erased_.end() && last->id < object.id) ++last;
    const Footprint box = ground_under(object);
    if (last != erased_.end() && last->id == object.id && last->size == box.size &&
        last->heading_deg == object.heading_deg &&
        norm_squared(last->position - object.position) < square(kStrayM)) {
      erased.push_back(*last);
      continue;
    }
    erased.push_back({object.id, object.position, box.size, object.heading_deg});
    for_cells_under(ground_.lattice, box, kObjectMarginM + kObjectSigmas * object.sigma_m,
                    [&](int row, int first, int last_column) { eraser.erase(row, first, last_column); });
  }
  erased_.swap(erased);
}

}  // namespace harborline::clearance
