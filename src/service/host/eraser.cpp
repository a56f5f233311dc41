#include "host/eraser.h"

#include "host/erasure.h"
#include "region/keys.h"

namespace harborline::host {
namespace {

// Each looks for one vehicle in all of one region's evidence. More end sooner, and hold up scenes for longer.
constexpr int kSearchesAtOnce = 8;
// In one region. More end sooner, and wake more parked dossiers together.
constexpr std::ptrdiff_t kVehiclesAtOnce = 8;

// Ids are hashes, so their sum tells sets apart.
Bytes mark_of(const std::set<VehicleId>& erased) {
  std::uint64_t sum = 0;
  for (const VehicleId vehicle : erased) sum += raw(vehicle);
  return encode(sum);
}

// Returns whether nothing was left to do. A dossier that is elsewhere may be on its way between two regions
// that have each looked for it, so its home waits until it is back.
bool strip_dossier(VehicleId vehicle, RegionId id, region::Region& region, const State& state, Now now) {
  if (state.contains({Table::kParked, raw(vehicle)}) || has_unstripped(vehicle, state)) {
    region.receive(id, region::order_to_strip(vehicle, {}), now);
    return false;
  }
  return !state.contains({Table::kHome, raw(vehicle)}) || state.contains(region::synced_dossier_key(vehicle));
}

// The same.
bool erase_records(VehicleId vehicle, region::Region& region, const State& state, Instant now) {
  Changes changes = erasure_of(vehicle, state);
  if (changes.empty()) return true;
  region::Archive& archive = region.amend_archive(now);
  archive.carry(std::move(changes));
  archive.forget(vehicle);
  return false;
}

void drop_some(std::vector<VehicleId>& left, const auto& is_done) {
  const auto first = left.end() - std::min(std::ssize(left), kVehiclesAtOnce);
  left.erase(std::remove_if(first, left.end(), is_done), left.end());
}

}  // namespace

void Eraser::go_on(Now now) {
  int searches = 0;
  for (const auto& led : leaderships_) {
    const RegionId id = led.first;
    region::Region& region = led.second->region();
    const std::set<VehicleId>& erased = region.archive().erased();
    if (erased.empty()) continue;
    const State& state = registers_.state(id);
    const Bytes mark = mark_of(erased);
    if (std::ranges::equal(mark, region::value_of(state, region::kErasedKey))) continue;
    Task& task = tasks_[id];
    if (task.epoch != led.second->epoch() || task.mark != mark)
      task = {led.second->epoch(), mark, {erased.begin(), erased.end()}, {erased.begin(), erased.end()}};
    drop_some(task.dossiers_left,
              [&](VehicleId vehicle) { return strip_dossier(vehicle, id, region, state, now); });
    drop_some(task.records_left, [&](VehicleId vehicle) {
      return searches++ < kSearchesAtOnce && erase_records(vehicle, region, state, now.mono);
    });
    if (task.dossiers_left.empty() && task.records_left.empty())
      region.amend_archive(now.mono).carry({{region::kErasedKey, mark}});
  }
}

}  // namespace harborline::host
