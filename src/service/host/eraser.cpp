#include "host/eraser.h"

#include "host/erasure.h"
#include "region/keys.h"

namespace harborline::host {
namespace {

// Each looks for one vehicle in all of one region's evidence. More end sooner, and hold up scenes for longer.
constexpr int kSearchesAtOnce = 8;
// In one region. More end sooner, and wake more parked dossiers together.
constexpr std::ptrdiff_t kVehiclesAtOnce = 8;

// Ids are hashes, so it tells erasures apart.
std::uint64_t mark_of(const cluster::Erasure& erasure) { return raw(erasure.vehicle) + erasure.version; }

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
bool erase_records(const cluster::Erasure& erasure, region::Region& region, const State& state, Instant now) {
  Changes changes = erasure_of(erasure.vehicle, state, erasure.before);
  if (changes.empty()) return true;
  region::Archive& archive = region.amend_archive(now);
  archive.carry(std::move(changes));
  archive.forget(erasure.vehicle, erasure.before);
  return false;
}

void drop_some(std::vector<cluster::Erasure>& left, const auto& is_done) {
  const auto first = left.end() - std::min(std::ssize(left), kVehiclesAtOnce);
  left.erase(std::remove_if(first, left.end(), is_done), left.end());
}

}  // namespace

Bytes marks_of(std::span<const cluster::Erasure> erasures) {
  std::vector<std::uint64_t> marks(erasures.size());
  std::ranges::transform(erasures, marks.begin(), mark_of);
  std::ranges::sort(marks);
  return encode(marks);
}

void Eraser::follow(const cluster::Cluster& cluster) {
  std::vector<cluster::Erasure> erasures = cluster::erasures_in(cluster);
  if (erasures == erasures_) return;
  erasures_ = std::move(erasures);
  marks_ = marks_of(erasures_);
  tasks_.clear();
}

// A vehicle that has been admitted again keeps its dossier, which may have pairs against it by now.
Eraser::Task Eraser::task_for(Epoch epoch, ByteView done) const {
  const auto marks = decode<std::vector<std::uint64_t>>(done).value_or(std::vector<std::uint64_t>{});
  Task task{epoch};
  for (const cluster::Erasure& erasure : erasures_) {
    if (std::ranges::binary_search(marks, mark_of(erasure))) continue;
    task.records_left.push_back(erasure);
    if (erasure.before == WallTime::max()) task.dossiers_left.push_back(erasure);
  }
  return task;
}

void Eraser::go_on(const std::shared_ptr<const cluster::Cluster>& cluster, Now now) {
  if (std::exchange(followed_, cluster).lock() != cluster) follow(*cluster);
  if (erasures_.empty()) return;
  int searches = 0;
  for (const auto& led : leaderships_) {
    const RegionId id = led.first;
    region::Region& region = led.second->region();
    const State& state = registers_.state(id);
    const ByteView done = region::value_of(state, region::kErasedKey);
    if (std::ranges::equal(marks_, done)) continue;
    auto found = tasks_.find(id);
    if (found == tasks_.end() || found->second.epoch != led.second->epoch())
      found = tasks_.insert_or_assign(id, task_for(led.second->epoch(), done)).first;
    Task& task = found->second;

    drop_some(task.dossiers_left, [&](const cluster::Erasure& erasure) {
      return strip_dossier(erasure.vehicle, id, region, state, now);
    });
    drop_some(task.records_left, [&](const cluster::Erasure& erasure) {
      return searches++ < kSearchesAtOnce && erase_records(erasure, region, state, now.mono);
    });
    if (task.dossiers_left.empty() && task.records_left.empty())
      region.amend_archive(now.mono).carry({{region::kErasedKey, marks_}});
  }
}

}  // namespace harborline::host
