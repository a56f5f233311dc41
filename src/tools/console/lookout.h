#pragma once

#include <thread>

#include "console/flag_filter.h"
#include "console/weight_book.h"

namespace harborline::diagnosis {
class LiveDiagnosis;
}

namespace harborline::console {

// Follows the feed for vehicles that have no weight, or a likely fault. Safe across threads.
class Lookout {
 public:
  // Faults show only in reports, so examining needs a reviewer, and the audit notes it as a recording.
  enum class Reports : std::uint8_t { kLeft, kExamined };

  // No regions means all.
  Lookout(const cluster::Directory& directory, Desk& desk, Reports reports,
          std::vector<RegionId> regions = {});
  ~Lookout();

  Reports reports() const { return reports_; }
  // Those whose leaders have not lately been heard.
  std::vector<RegionId> silent_regions();
  // Asks holders about vehicles that were lately flagged and have stopped. Returns how many are left.
  std::size_t look_up();
  // Of those that have reported since it began, or have been looked up.
  std::vector<Standing> standings();
  // As docs/console.md has it.
  Json list(const FlagFilter& filter);

 private:
  struct LastReport {
    Instant heard;
    WallTime arrived;
    LatLon position;
  };

  void hear(link::Reply&& reply);
  void examine();
  // With the faulty ones that no scene names, though their reports are coming.
  std::vector<Standing> standings_with(const std::function<bool(VehicleId)>& is_faulty);

  Desk& desk_;
  const Reports reports_;
  const std::vector<RegionId> regions_;
  const Instant began_ = read_clocks().mono;

  std::mutex mutex_;
  WeightBook book_;
  std::map<RegionId, Instant> regions_heard_;
  absl::flat_hash_map<VehicleId, LastReport> last_reports_;
  std::vector<RecordedReport> waiting_;
  std::uint64_t unexamined_ = 0;

  std::mutex diagnosis_turn_;
  std::unique_ptr<diagnosis::LiveDiagnosis> diagnosis_;
  link::OperatorClient feed_;
  std::jthread examiner_;
};

}  // namespace harborline::console
