#include "admin/last_copy.h"

#include "base/error.h"
#include "base/replace_file.h"
#include "cluster/revocations.h"
#include "region/archive.h"

namespace harborline::admin {

bool has_lost_any(const std::vector<RecordMark>& earlier, const std::vector<RecordMark>& present,
                  const cluster::Cluster& cluster) {
  constexpr Duration kTimesDifferBy = 1ms;  // A CSV file has no finer ones.
  constexpr std::size_t kKept = region::Archive::kMostRecords;
  std::map<std::pair<RecordMark::Kind, RegionId>, std::vector<WallTime>> times;
  for (const RecordMark& mark : present) times[{mark.kind, mark.region}].push_back(mark.time);
  for (auto& [place, own] : times) std::ranges::sort(own);
  std::map<VehicleId, WallTime> erased_before;
  for (const cluster::Erasure& erasure : cluster::erasures_in(cluster))
    erased_before[erasure.vehicle] = erasure.before;

  return std::ranges::any_of(earlier, [&](const RecordMark& mark) {
    const std::vector<WallTime>& own = times[{mark.kind, mark.region}];
    const auto same = std::ranges::lower_bound(own, mark.time - kTimesDifferBy);
    if (same != own.end() && *same <= mark.time + kTimesDifferBy) return false;
    if (mark.kind == RecordMark::Kind::kAct) return true;
    if (own.size() >= kKept && mark.time < own[own.size() - kKept]) return false;
    return std::ranges::none_of(mark.vehicles, [&](VehicleId vehicle) {
      return erased_before.contains(vehicle) && mark.time < erased_before.at(vehicle);
    });
  });
}

void keep_aside(const std::filesystem::path& file) {
  const std::filesystem::path real = canonical(file);
  std::filesystem::path copy;
  for (int number = 1; copy.empty() || exists(symlink_status(copy)); ++number)
    copy = fmt::format("{}.before-loss-{}", real.string(), number);
  if (std::error_code error; !copy_file(real, copy, error)) {
    const std::string cause = error.message();
    remove(copy, error);
    throw Error(
        "{} may have records that the cluster has lost, and can't be copied to {}: {}. Move it away first",
        file.string(), copy.string(), cause);
  }
  sync_path(copy);
  sync_path(copy.parent_path());
  fmt::print(stderr, "harborline: {} may have records that the cluster has lost, so it is kept as {}\n",
             file.string(), copy.string());
}

}  // namespace harborline::admin
