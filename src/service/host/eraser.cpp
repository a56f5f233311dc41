#include "host/eraser.h"

#include "host/erasure.h"
#include "region/keys.h"
#include "region/rhythm.h"

namespace harborline::host {
namespace {

// Each looks for one vehicle in all of one region's evidence. More end sooner, and hold up scenes for longer.
constexpr int kSearchesAtOnce = 8;
// In one region. More end sooner, and wake more parked dossiers together.
constexpr std::ptrdiff_t kVehiclesAtOnce = 8;

// A dossier that is away for longer than this is in use.
constexpr Duration kBackHomeWithin = region::kParkAfter + 3s;

bool is_readmitted(const cluster::Erasure& erasure) { return erasure.before != WallTime::max(); }

// Ids are hashes, so it tells erasures apart.
std::uint64_t mark_of(const cluster::Erasure& erasure) { return raw(erasure.vehicle) + erasure.version; }

// Returns whether nothing was left to do. A dossier that is elsewhere may be on its way between two regions
// that have each looked for it, so its home waits until it is back, or its vehicle drives again.
bool strip_dossier(const cluster::Erasure& erasure, RegionId id, region::Region& region, const State& state,
                   Duration waited, Now now) {
  const VehicleId vehicle = erasure.vehicle;
  if (state.contains({Table::kParked, raw(vehicle)}) || has_unstripped(vehicle, state, erasure.before)) {
    region.receive(id, region::order_to_strip(vehicle, {}, erasure.before), now);
    return false;
  }
  return !state.contains({Table::kHome, raw(vehicle)}) ||
         state.contains(region::synced_dossier_key(vehicle)) ||
         (is_readmitted(erasure) && waited >= kBackHomeWithin);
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

void Eraser::follow(const std::shared_ptr<const cluster::Cluster>& cluster) {
  if (std::exchange(followed_, cluster).lock() == cluster) return;
  std::vector<cluster::Erasure> erasures = cluster::erasures_in(*cluster);
  // The last are done first, and a backup waits for these.
  std::ranges::stable_sort(erasures, {}, is_readmitted);
  if (erasures == erasures_) return;
  erasures_ = std::move(erasures);
  marks_ = marks_of(erasures_);
  tasks_.clear();
}

std::vector<cluster::Erasure> Eraser::left_in(const State& state) const {
  const auto marks = decode<std::vector<std::uint64_t>>(region::value_of(state, region::kErasedKey))
                         .value_or(std::vector<std::uint64_t>{});
  std::vector<cluster::Erasure> left = erasures_;
  std::erase_if(
      left, [&](const cluster::Erasure& each) { return std::ranges::binary_search(marks, mark_of(each)); });
  return left;
}

bool Eraser::is_behind_a_readmission(RegionId region,
                                     const std::shared_ptr<const cluster::Cluster>& cluster) {
  follow(cluster);
  const auto led = leaderships_.find(region);
  if (led == leaderships_.end()) return false;
  const auto has_one = [](const auto& left) { return std::ranges::any_of(left, is_readmitted); };
  const auto task = tasks_.find(region);
  if (task != tasks_.end() && task->second.epoch == led->second->epoch())
    return has_one(task->second.dossiers_left) || has_one(task->second.records_left);
  return has_one(left_in(registers_.state(region)));
}

void Eraser::go_on(const std::shared_ptr<const cluster::Cluster>& cluster, Now now) {
  follow(cluster);
  if (erasures_.empty()) return;
  int searches = 0;
  for (const auto& led : leaderships_) {
    const RegionId id = led.first;
    region::Region& region = led.second->region();
    const State& state = registers_.state(id);
    if (std::ranges::equal(marks_, region::value_of(state, region::kErasedKey))) continue;
    auto found = tasks_.find(id);
    if (found == tasks_.end() || found->second.epoch != led.second->epoch()) {
      std::vector<cluster::Erasure> left = left_in(state);
      // An operator's clock may be ahead, and nothing from now on is from before an erasure.
      for (cluster::Erasure& each : left) {
        if (is_readmitted(each)) each.before = std::min(each.before, now.wall);
      }
      found = tasks_.insert_or_assign(id, Task{led.second->epoch(), now.mono, left, left}).first;
    }
    Task& task = found->second;

    drop_some(task.dossiers_left, [&](const cluster::Erasure& erasure) {
      return strip_dossier(erasure, id, region, state, now.mono - task.began, now);
    });
    drop_some(task.records_left, [&](const cluster::Erasure& erasure) {
      return searches++ < kSearchesAtOnce && erase_records(erasure, region, state, now.mono);
    });
    if (task.dossiers_left.empty() && task.records_left.empty())
      region.amend_archive(now.mono).carry({{region::kErasedKey, marks_}});
  }
}

}  // namespace harborline::host
